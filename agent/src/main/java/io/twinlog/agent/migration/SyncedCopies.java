package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.SyncedLogs;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.migration.Migration;
import java.time.Duration;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.internals.Topic;

/**
 * Puts the copies and their offsets on every replica's disk before they open. Kafka leaves that to the kernel, so a loss of
 * power would take records that the source acknowledged, and nothing would fetch them again.
 */
final class SyncedCopies {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** To each broker. */
    record SyncCopies(UUID migration) implements Call<Done> {}

    private SyncedCopies() {}

    static void serve(Broker broker) {
        broker.calls().serve(SyncCopies.class, Access.NODE, (call, caller) -> here(broker, call));
    }

    /** Blocks, and fails unless every live broker has done it. */
    static void everywhere(Broker broker, Migration migration) {
        SyncCopies call = new SyncCopies(migration.spec().id());
        Futures.await(Futures.all(broker.liveBrokers().stream()
                .map(id -> broker.network().call(new Address.Broker(id), call, TIMEOUT))
                .toList()));
    }

    private static Done here(Broker broker, SyncCopies call) {
        LinkView view = broker.view();
        Migration migration = view.migration();
        if (migration == null || !migration.spec().id().equals(call.migration())) {
            throw new NoAnswer("broker " + broker.brokerId() + " has another migration");
        }
        SyncedLogs.sync(
                broker,
                SyncedLogs.replicas(
                        broker,
                        Stream.concat(
                                migration.topics().keySet().stream(), Stream.of(Topic.GROUP_METADATA_TOPIC_NAME))));
        return Done.DONE;
    }
}

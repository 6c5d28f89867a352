package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.SyncedLogs;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.migration.Migration;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The source's producer IDs that the copies remember. Only these can clash with one of this cluster's own. */
record CopiedProducers(Set<Long> ids) {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final int MOST_IDS = 100_000;

    /** To each broker. */
    record ListCopiedProducers(Set<String> topics) implements Call<CopiedProducers> {}

    static void serve(Broker broker) {
        broker.calls().serve(ListCopiedProducers.class, Access.NODE, (call, caller) -> here(broker, call));
    }

    /** Blocks. Null if they are too many to list. */
    static @Nullable Set<Long> everywhere(Broker broker, Migration migration) {
        var call = new ListCopiedProducers(migration.topics().keySet());
        Set<Long> ids = Futures.await(Futures.all(broker.liveBrokers().stream()
                        .map(id -> broker.network().call(new Address.Broker(id), call, TIMEOUT))
                        .toList()))
                .stream()
                .flatMap(some -> some.ids().stream())
                .collect(Collectors.toSet());
        return ids.size() < MOST_IDS ? ids : null;
    }

    private static CopiedProducers here(Broker broker, ListCopiedProducers call) {
        return new CopiedProducers(SyncedLogs.replicas(broker, call.topics().stream())
                .flatMap(log -> log.activeProducers().stream())
                .map(producer -> producer.producerId())
                .distinct()
                .limit(MOST_IDS)
                .collect(Collectors.toSet()));
    }
}

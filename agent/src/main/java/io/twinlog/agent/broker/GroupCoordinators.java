package io.twinlog.agent.broker;

import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.metadata.PartitionRegistration;

/** Finds the brokers that lead this cluster's offsets log, and so coordinate its groups. */
public final class GroupCoordinators {
    /** To a group's coordinator, which refuses unless the members are Kafka Connect's workers. */
    public record ConfirmWorkers(String group) implements Call<Done> {}

    private GroupCoordinators() {}

    /** The log's partitions by their index; none until Kafka has made it. */
    public static Map<Integer, PartitionRegistration> all(LinkView view) {
        return view.partitions(Topic.GROUP_METADATA_TOPIC_NAME);
    }

    /** A broker's ID, or -1 if the group has no coordinator now. */
    public static int of(Broker broker, String group) {
        return broker.view()
                .leaderOf(
                        Topic.GROUP_METADATA_TOPIC_NAME,
                        broker.server().groupCoordinator().partitionFor(group));
    }

    public static <T> CompletableFuture<T> ask(Broker broker, String group, Call<T> question, Duration timeout) {
        int coordinator = of(broker, group);
        return coordinator < 0
                ? CompletableFuture.failedFuture(new NoAnswer(group + " has no coordinator"))
                : broker.network().call(new Address.Broker(coordinator), question, timeout);
    }
}

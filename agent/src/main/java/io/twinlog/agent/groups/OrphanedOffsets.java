package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Unsupported;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;

/** Aborts the offsets of a transaction that a rejoin overwrites. The rejoin itself aborts only those that the link covers. */
public final class OrphanedOffsets {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** To the leader of that partition of the offsets log. */
    record AbortOffsets(LinkVersion link, int log, long producerId) implements Call<Done> {}

    private OrphanedOffsets() {}

    public static void serve(Broker broker) {
        broker.calls().serve(AbortOffsets.class, Access.NODE, (call, caller) -> {
            Coordinator coordinator =
                    new Coordinator(broker, broker.awaitLink(call.link()).spec(), call.log());
            try {
                OpenOffsets.abortAll(coordinator, (shard, records) -> Set.of(call.producerId()));
            } catch (ApiException e) {
                throw new NoAnswer("the groups' offsets cannot be written yet: " + e.getMessage());
            }
            return Done.DONE;
        });
    }

    /** Blocks. */
    public static void abort(Broker broker, Link link, Collection<TopicPartition> partitions, long producerId) {
        TopicImage logs = broker.view().image().topics().getTopic(Coordinator.TOPIC);
        for (TopicPartition partition : partitions) {
            PartitionRegistration log = logs != null && partition.topic().equals(Coordinator.TOPIC)
                    ? logs.partitions().get(partition.partition())
                    : null;
            try {
                if (log != null) {
                    AbortOffsets call = new AbortOffsets(link.at(), partition.partition(), producerId);
                    broker.network().await(new Address.Broker(log.leader), call, TIMEOUT);
                }
            } catch (Unsupported earlierRelease) {
                // It must not hold up the rejoin.
            }
        }
    }
}

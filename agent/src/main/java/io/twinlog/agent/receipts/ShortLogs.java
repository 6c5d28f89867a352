package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Doubts;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;

/**
 * On the writer: finds a log, whoever leads it, of which the standby may hold more than this cluster. One that went offline
 * while the standby was there does not count, since losing only the standby must not stop the other logs' writes.
 */
final class ShortLogs {
    private final Broker broker;
    private final Doubts doubts;
    /** With the link's stamp when each was first seen. Only the standby raises that. */
    private volatile Map<Outage, Long> offline = Map.of();

    private record Outage(UUID link, TopicPartition log, int leaderEpoch) {}

    ShortLogs(Broker broker, Doubts doubts) {
        this.broker = broker;
        this.doubts = doubts;
    }

    /** For one thread, whenever leaders or links have changed. */
    void noteOutages() {
        LinkView view = broker.view();
        Map<Outage, Long> now = new HashMap<>();
        for (Link link : view.links()) {
            long stamp = Restores.stamp(view, link);
            for (TopicImage topic : Ledgers.mirrored(view, link)) {
                topic.partitions().forEach((index, state) -> {
                    if (!state.hasLeader()) {
                        Outage outage = new Outage(
                                link.spec().id(), new TopicPartition(topic.name(), index), state.leaderEpoch);
                        now.put(outage, offline.getOrDefault(outage, stamp));
                    }
                });
            }
        }
        offline = now;
    }

    /** Completes "since ...". */
    Optional<String> find(Link link) {
        long stamp = Restores.stamp(broker.view(), link);
        for (TopicImage topic : Ledgers.mirrored(broker.view(), link)) {
            if (link.spec().isJoining(topic.name())) {
                continue;
            }
            for (var partition : topic.partitions().entrySet()) {
                TopicPartition name = new TopicPartition(topic.name(), partition.getKey());
                PartitionRegistration state = partition.getValue();
                if (!isLed(name, state)
                        && !stoppedInOrder(state)
                        && offline.getOrDefault(new Outage(link.spec().id(), name, state.leaderEpoch), stamp)
                                == stamp) {
                    return Optional.of(
                            name
                                    + " lost its leader while the standby was away, and may return without records that only the standby holds");
                }
                if (doubts.isInDoubt(link, Shadow.sharedId(topic.name(), LinkView.id(topic.id()), name.partition()))) {
                    return Optional.of(name + " may lack records that the standby holds");
                }
            }
        }
        return Optional.empty();
    }

    /** {@code OrderlyStop} syncs such a replica first. Kafka keeps the mark until the broker registers again. */
    private boolean stoppedInOrder(PartitionRegistration state) {
        return IntStream.concat(IntStream.of(state.isr), IntStream.of(state.elr))
                .mapToObj(broker.view().image().cluster()::broker)
                .anyMatch(replica -> replica != null && replica.inControlledShutdown());
    }

    /** This broker doubts its own log only as Kafka applies the election, which is after the view shows it. */
    private boolean isLed(TopicPartition name, PartitionRegistration state) {
        return state.leader == broker.brokerId()
                ? Logs.partition(broker, name).filter(Partition::isLeader).isPresent()
                : state.hasLeader();
    }
}

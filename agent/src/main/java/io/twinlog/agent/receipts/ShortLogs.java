package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Doubts;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.util.Optional;
import java.util.stream.IntStream;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;

/** On the writer: finds a log, whoever leads it, of which the standby may hold more than this cluster. */
final class ShortLogs {
    private final Broker broker;
    private final Doubts doubts;

    ShortLogs(Broker broker, Doubts doubts) {
        this.broker = broker;
        this.doubts = doubts;
    }

    /** Completes "since ...". */
    Optional<String> find(Link link) {
        for (TopicImage topic : Ledgers.mirrored(broker.view(), link)) {
            if (link.spec().isJoining(topic.name())) {
                continue;
            }
            for (var partition : topic.partitions().entrySet()) {
                TopicPartition name = new TopicPartition(topic.name(), partition.getKey());
                if (!isLed(name, partition.getValue()) && !stoppedInOrder(partition.getValue())) {
                    return Optional.of(name + " has no leader, and may return without records that the standby holds");
                }
                if (doubts.isInDoubt(link, Shadow.sharedId(topic.name(), LinkView.id(topic.id()), name.partition()))) {
                    return Optional.of(name + " may lack records that the standby holds");
                }
            }
        }
        return Optional.empty();
    }

    /** Kafka syncs its logs at an orderly stop, and keeps that mark until the broker registers again. */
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

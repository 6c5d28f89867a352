package org.apache.kafka.controller;

import static org.apache.kafka.metadata.LeaderConstants.NO_LEADER;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.apache.kafka.server.common.TopicIdPartition;

/** The brokers' sessions, which are private to Kafka's package. It decides nothing. For the active controller's thread. */
public final class TwinlogSessions {
    private final ClusterControlManager cluster;
    private final ReplicationControlManager replication;

    public TwinlogSessions(QuorumController controller) {
        cluster = controller.clusterControl();
        replication = controller.replicationControl();
    }

    /** Empty unless the broker is active in that epoch. */
    public OptionalLong lastHeartbeatNanos(int broker, long epoch) {
        return cluster.isActive(broker) && cluster.registration(broker).epoch() == epoch
                ? cluster.heartbeatManager().tracker().contactTime(new BrokerIdAndEpoch(broker, epoch))
                : OptionalLong.empty();
    }

    /** A broker's place in one ISR. */
    public record Seat(TopicIdPartition id, String topic, PartitionRegistration partition, int minInSync) {}

    public List<Seat> seats(int broker) {
        List<Seat> seats = new ArrayList<>();
        replication.brokersToIsrs().partitionsWithBrokerInIsr(broker).forEachRemaining(id -> {
            String topic = replication.getTopic(id.topicId()).name();
            PartitionRegistration partition = replication.getPartition(id.topicId(), id.partitionId());
            seats.add(new Seat(id, topic, partition, replication.getTopicEffectiveMinIsr(topic)));
        });
        return seats;
    }

    /** What fencing would do to the chosen seats. One record for each partition. */
    public List<ApiMessageAndVersion> planLeaving(int broker, Predicate<Seat> chosen) {
        List<TopicIdPartition> left =
                seats(broker).stream().filter(chosen).map(Seat::id).toList();
        List<ApiMessageAndVersion> records = new ArrayList<>();
        replication.generateLeaderAndIsrUpdates("leaveIsrs", broker, NO_LEADER, NO_LEADER, records, left.iterator());
        return records;
    }

    /** Nothing changes if {@code append} throws. */
    public void fence(int broker, Consumer<List<ApiMessageAndVersion>> append) {
        List<ApiMessageAndVersion> records = new ArrayList<>();
        replication.handleBrokerFenced(broker, records);
        append.accept(records);
        cluster.heartbeatManager().fence(broker);
    }
}

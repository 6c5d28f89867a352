package org.apache.kafka.controller;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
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

    /** Whether some partition has other replicas, of which none is in sync. */
    public boolean isLastInSync(int broker) {
        for (var each = replication.brokersToIsrs().partitionsWithBrokerInIsr(broker); each.hasNext(); ) {
            TopicIdPartition id = each.next();
            PartitionRegistration partition = replication.getPartition(id.topicId(), id.partitionId());
            if (partition.isr.length == 1 && partition.replicas.length > 1) {
                return true;
            }
        }
        return false;
    }

    /** Nothing changes if {@code append} throws. */
    public void fence(int broker, Consumer<List<ApiMessageAndVersion>> append) {
        List<ApiMessageAndVersion> records = new ArrayList<>();
        replication.handleBrokerFenced(broker, records);
        append.accept(records);
        cluster.heartbeatManager().fence(broker);
    }
}

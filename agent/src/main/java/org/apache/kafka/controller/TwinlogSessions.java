package org.apache.kafka.controller;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.server.common.ApiMessageAndVersion;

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

    /** @param needed whether the ISR would be below its minimum without it */
    public record InSyncReplica(String topic, boolean needed) {}

    public Set<InSyncReplica> inSyncReplicas(int broker) {
        Set<InSyncReplica> replicas = new HashSet<>();
        replication.brokersToIsrs().partitionsWithBrokerInIsr(broker).forEachRemaining(id -> {
            String topic = replication.getTopic(id.topicId()).name();
            int inSync = replication.getPartition(id.topicId(), id.partitionId()).isr.length;
            replicas.add(new InSyncReplica(topic, inSync <= replication.getTopicEffectiveMinIsr(topic)));
        });
        return replicas;
    }

    /** Nothing changes if {@code append} throws. */
    public void fence(int broker, Consumer<List<ApiMessageAndVersion>> append) {
        List<ApiMessageAndVersion> records = new ArrayList<>();
        replication.handleBrokerFenced(broker, records);
        append.accept(records);
        cluster.heartbeatManager().fence(broker);
    }
}

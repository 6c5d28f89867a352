package org.apache.kafka.controller;

import static org.apache.kafka.metadata.LeaderConstants.NO_LEADER;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

    /** @param needed whether the ISR would be below its minimum without it */
    public record InSyncReplica(String topic, boolean needed) {}

    public Set<InSyncReplica> inSyncReplicas(int broker) {
        Set<InSyncReplica> replicas = new HashSet<>();
        replication
                .brokersToIsrs()
                .partitionsWithBrokerInIsr(broker)
                .forEachRemaining(id -> replicas.add(describe(id)));
        return replicas;
    }

    private InSyncReplica describe(TopicIdPartition id) {
        String topic = replication.getTopic(id.topicId()).name();
        int inSync = replication.getPartition(id.topicId(), id.partitionId()).isr.length;
        return new InSyncReplica(topic, inSync <= replication.getTopicEffectiveMinIsr(topic));
    }

    /** What fencing would do to the chosen topics, where their ISRs can spare the broker. One record for each partition. */
    public List<ApiMessageAndVersion> planLeaving(int broker, Predicate<String> topics) {
        List<TopicIdPartition> left = new ArrayList<>();
        replication.brokersToIsrs().partitionsWithBrokerInIsr(broker).forEachRemaining(id -> {
            InSyncReplica replica = describe(id);
            if (!replica.needed() && topics.test(replica.topic())) {
                left.add(id);
            }
        });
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

package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Private;
import java.lang.reflect.Field;
import java.util.Map;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.server.purgatory.DelayedProduce.ProducePartitionStatus;

/**
 * A waiting write looks at all of its partitions whenever one of them wakes it. Here several of each producer's wait at
 * once, and one thread takes in the receipts that wake them. So a write first looks at that partition alone.
 */
final class WideWrites {
    private static final Field PENDING = Private.field(ProducePartitionStatus.class, "acksPending");
    private static final Field REQUIRED = Private.field(ProducePartitionStatus.class, "requiredOffset");

    private WideWrites() {}

    /** Whether Kafka would leave the waking partition's part of the write as it is. */
    static boolean isUnchanged(Partition waking, Map<TopicIdPartition, ProducePartitionStatus> write) {
        var id = waking.topicId();
        ProducePartitionStatus part =
                id.isDefined() ? write.get(new TopicIdPartition(id.get(), waking.topicPartition())) : null;
        if (part == null) {
            return false;
        }
        if (!Private.get(PENDING, part, Boolean.class)) {
            return true;
        }
        var outcome = waking.checkEnoughReplicasReachOffset(Private.get(REQUIRED, part, Long.class));
        return !(Boolean) outcome._1() && outcome._2() == Errors.NONE;
    }
}

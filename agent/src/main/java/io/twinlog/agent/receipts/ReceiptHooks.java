package io.twinlog.agent.receipts;

import io.twinlog.agent.mirror.Wakes;
import java.io.IOException;
import java.util.function.UnaryOperator;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceResponse.PartitionResponse;
import org.apache.kafka.server.LogAppendResult;
import org.apache.kafka.server.purgatory.DelayedProduce.ProducePartitionStatus;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import scala.Function1;
import scala.Tuple2;
import scala.collection.Map;
import scala.runtime.BoxedUnit;

/** What the advice of synchronous links calls. */
public final class ReceiptHooks {
    static volatile @Nullable BoundedWatermarks watermarks;
    static volatile @Nullable HeldWrites writes;
    static volatile @Nullable HeldMarkers markers;

    /**
     * @param lacking the markers that Kafka is to append
     * @param results adds the places of the others to Kafka's
     */
    public record MarkerAppend(
            Map<TopicIdPartition, MemoryRecords> lacking,
            UnaryOperator<Map<TopicIdPartition, LogAppendResult>> results) {}

    private ReceiptHooks() {}

    public static LogOffsetMetadata watermark(UnifiedLog log, LogOffsetMetadata wanted) throws IOException {
        BoundedWatermarks running = watermarks;
        return running == null ? wanted : running.bound(log, wanted);
    }

    /** @param stock whether the watermark has reached a write, and the error to answer it with */
    public static Tuple2<Object, Errors> replicated(Partition partition, Tuple2<Object, Errors> stock) {
        BoundedWatermarks running = watermarks;
        boolean waits = !(Boolean) stock._1() && stock._2() == Errors.NONE;
        return waits && running != null && running.holdsInVain(partition)
                ? new Tuple2<>(false, Errors.NOT_LEADER_OR_FOLLOWER)
                : stock;
    }

    /** Whether a waiting write can go on waiting without a look at its other partitions. */
    public static boolean sleepsOn(java.util.Map<TopicIdPartition, ProducePartitionStatus> write) {
        BoundedWatermarks running = watermarks;
        Partition waking = Wakes.waking();
        return running != null
                && waking != null
                && WideWrites.isUnchanged(waking, write)
                && running.holds(waking.topic());
    }

    public static short acks(short asked, Map<TopicIdPartition, ?> records) {
        HeldWrites running = writes;
        return running == null ? asked : running.acks(asked, records);
    }

    public static long timeoutMs(long asked, AppendOrigin origin, Map<TopicIdPartition, ?> records) {
        HeldWrites running = writes;
        return running == null ? asked : running.timeoutMs(asked, origin, records);
    }

    public static Function1<java.util.Map<TopicIdPartition, PartitionResponse>, BoxedUnit> answering(
            AppendOrigin origin,
            Map<TopicIdPartition, MemoryRecords> records,
            Function1<java.util.Map<TopicIdPartition, PartitionResponse>, BoxedUnit> stock) {
        HeldMarkers running = markers;
        return running == null || origin != AppendOrigin.COORDINATOR ? stock : running.answering(records, stock);
    }

    /** Null for anything but markers in topics that may wait for the standby. */
    public static @Nullable MarkerAppend appending(AppendOrigin origin, Map<TopicIdPartition, MemoryRecords> records) {
        HeldMarkers running = markers;
        return running == null || origin != AppendOrigin.COORDINATOR ? null : running.appending(records);
    }

    public static void appended(short acks, Map<TopicIdPartition, LogAppendResult> results) {
        HeldWrites running = writes;
        if (running != null) {
            running.appended(acks, results);
        }
    }
}

package io.twinlog.agent.receipts;

import io.twinlog.agent.log.LocalMarks;
import java.io.IOException;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.server.replica.Replica;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import scala.collection.Map;

/** What the advice of synchronous links calls. */
public final class ReceiptHooks {
    private static final short ALL = -1;
    private static final long MARKER_TIMEOUT_MS = 1000;

    static volatile @Nullable BoundedWatermarks watermarks;

    private ReceiptHooks() {}

    public static LogOffsetMetadata watermark(UnifiedLog log, LogOffsetMetadata wanted) throws IOException {
        BoundedWatermarks running = watermarks;
        return running == null ? wanted : running.bound(log, wanted);
    }

    /** A follower that joined below the local mark could be elected without records that the standby has. */
    public static boolean hasLocalMark(Partition partition, Replica follower) {
        var log = partition.leaderLogIfLocal();
        return log.isDefined() && follower.stateSnapshot().logEndOffset() >= LocalMarks.of(log.get());
    }

    /** Otherwise a failover could lose a result, and keep the commit that its producer made next. */
    public static short acks(short asked, Map<TopicIdPartition, ?> records) {
        return asked == 1 && holdsAny(records) ? ALL : asked;
    }

    /** A coordinator sends a broker one request of markers at a time, and repeats those that time out. */
    public static long timeoutMs(long asked, AppendOrigin origin, Map<TopicIdPartition, ?> records) {
        return origin == AppendOrigin.COORDINATOR && holdsAny(records) ? Math.min(asked, MARKER_TIMEOUT_MS) : asked;
    }

    private static boolean holdsAny(Map<TopicIdPartition, ?> records) {
        BoundedWatermarks running = watermarks;
        return running != null && records.keySet().exists(name -> running.holds(name.topic()));
    }
}

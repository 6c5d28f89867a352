package io.twinlog.agent.point;

import io.twinlog.agent.broker.Private;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Keeps a transaction's records from read-committed readers when a truncation cuts off its abort marker. Kafka forgets
 * the abort first, and lowers the stable offset later, or not until the next append if the high watermark was lagging.
 */
final class CutAborts {
    private static final Method FIND_UNSTABLE = Private.method(UnifiedLog.class, "maybeIncrementFirstUnstableOffset");

    private final Map<UnifiedLog, Integer> underWay = new ConcurrentHashMap<>();
    private final AtomicLong ended = new AtomicLong();

    void truncationBegins(UnifiedLog log) {
        underWay.merge(log, 1, Integer::sum);
    }

    void truncationEnds(UnifiedLog log, boolean succeeded) {
        try {
            if (succeeded) {
                Private.run(() -> FIND_UNSTABLE.invoke(log));
            }
        } finally {
            ended.incrementAndGet();
            underWay.computeIfPresent(log, (same, depth) -> depth == 1 ? null : depth - 1);
        }
    }

    long readBegins() {
        return ended.get();
    }

    /** A read that may have overlapped a truncation gives nothing, and its fetch reads again. */
    FetchDataInfo readEnds(UnifiedLog log, long began, FetchDataInfo read) {
        return underWay.containsKey(log) || ended.get() != began
                ? new FetchDataInfo(read.fetchOffsetMetadata, MemoryRecords.EMPTY)
                : read;
    }
}

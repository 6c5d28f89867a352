package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.log.RemoteRetention;
import io.twinlog.agent.log.RemoteTier;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * What a log's retention no longer promises to keep. Each replica expires whole segments of its own, so another one may
 * rightly have deleted any of that.
 */
final class Retention {
    private Retention() {}

    static long expiredBelow(UnifiedLog log) {
        try {
            if (RemoteTier.hasRemoteHead(log)) {
                return tiered(log);
            }
            return log.config().delete ? Math.max(byTime(log), bySize(log)) : 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Without a read of the store it goes by whole segments. What is lost below a hole is excused too. */
    private static long tiered(UnifiedLog log) throws IOException {
        RemoteTier tier = RemoteTier.of(log);
        if (!tier.isKnown()) {
            return SourceLogs.SourceLog.UNKNOWN;
        }
        long whole = tier.wholeFrom();
        if (!RemoteRetention.isLimited(log.config())) {
            return whole;
        }
        RemoteRetention remote = RemoteRetention.of(log);
        long local = Math.max(remote.expiredBelow(), Math.max(byTime(log), bySize(log)));
        return Math.max(whole, remote.excusedBelow().orElse(local));
    }

    private static long byTime(UnifiedLog log) throws IOException {
        if (log.config().retentionMs < 0) {
            return 0;
        }
        long end = log.logEndOffset();
        long oldest = System.currentTimeMillis() - log.config().retentionMs;
        for (LogSegment segment : log.logSegments()) {
            if (segment.size() > 0 && segment.largestTimestamp() >= oldest) {
                // Records without timestamps go by their file's.
                if (segment.largestRecordTimestamp().isEmpty()) {
                    return segment.baseOffset();
                }
                long indexed = segment.timeIndex().lookup(oldest).offset();
                for (RecordBatch batch : segment.log()
                        .batchesFrom(segment.offsetIndex().lookup(indexed).position())) {
                    if (batch.maxTimestamp() >= oldest && batch.nextOffset() > log.logStartOffset()) {
                        return batch.baseOffset();
                    }
                }
            }
        }
        return end;
    }

    /** Kafka keeps at least that many bytes. */
    private static long bySize(UnifiedLog log) throws IOException {
        long spare = log.size() - log.config().retentionSize;
        if (log.config().retentionSize < 0 || spare <= 0) {
            return 0;
        }
        long below = 0;
        for (LogSegment segment : log.logSegments()) {
            below = segment.readNextOffset();
            if (segment.size() > spare) {
                return lastStartWithin(segment, below, spare);
            }
            spare -= segment.size();
        }
        return below;
    }

    /** The last offset whose batch begins within so many bytes of a segment's start. */
    private static long lastStartWithin(LogSegment segment, long end, long bytes) throws IOException {
        long low = segment.baseOffset();
        for (long high = end - 1; low < high; ) {
            long middle = (low + high + 1) >>> 1;
            var batch = segment.translateOffset(middle);
            if (batch != null && batch.position <= bytes) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}

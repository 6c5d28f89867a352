package io.twinlog.agent.receipts;

import io.twinlog.core.receipts.Flow;
import kafka.cluster.Partition;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** Feeds a {@link Flow} from a log's segments, without reading them. One thread uses it. */
final class LogBytes {
    private final Partition partition;
    private @Nullable Flow flow;
    private @Nullable UnifiedLog lastLog;
    private LogOffsetMetadata last = LogOffsetMetadata.UNKNOWN_OFFSET_METADATA;

    LogBytes(Partition partition) {
        this.partition = partition;
    }

    Flow.Look look(long receipt) {
        var local = partition.log();
        if (local.isEmpty()) {
            return Flow.Look.IDLE;
        }
        UnifiedLog log = local.get();
        LogOffsetMetadata end = log.logEndOffsetMetadata();
        // A move to another disk brings a log with other segments.
        long appended = log == lastLog ? appendedUntil(log, end) : 0;
        if (flow == null) {
            flow = new Flow(log.logStartOffset(), end.messageOffset, log.size());
        }
        last = end;
        lastLog = log;
        return flow.look(end.messageOffset, appended, receipt, log.highWatermark());
    }

    private long appendedUntil(UnifiedLog log, LogOffsetMetadata end) {
        long rolled = end.segmentBaseOffset == last.segmentBaseOffset
                ? 0
                : log.logSegments().stream()
                        .filter(each -> each.baseOffset() >= last.segmentBaseOffset
                                && each.baseOffset() < end.segmentBaseOffset)
                        .mapToLong(each -> each.size())
                        .sum();
        return Math.max(0, rolled + end.relativePositionInSegment - last.relativePositionInSegment);
    }
}

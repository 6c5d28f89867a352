package io.twinlog.agent.point;

import java.io.IOException;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogOffsetSnapshot;
import org.apache.kafka.storage.internals.log.OffsetResultHolder;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Keeps readers of the standby from seeing what a failover would cut off or abort. Each method narrows an answer that
 * Kafka has already worked out, so any marker in that answer is known by then. Replication is not held.
 */
record ReaderHold(ReplicaCoverage coverage) {
    long stableOffset(UnifiedLog log, long offset) {
        return Math.min(
                offset, Math.max(log.logStartOffset(), coverage.readable(log).stableOffset()));
    }

    LogOffsetMetadata stableBound(UnifiedLog log, LogOffsetMetadata bound) throws IOException {
        return lower(log, bound, stableOffset(log, bound.messageOffset));
    }

    LogOffsetSnapshot snapshot(UnifiedLog log, LogOffsetSnapshot offsets) throws IOException {
        LogOffsetMetadata end =
                lower(log, offsets.highWatermark(), coverage.readable(log).cutOffset());
        return end == offsets.highWatermark()
                ? offsets
                : new LogOffsetSnapshot(
                        offsets.logStartOffset(), offsets.logEndOffset(), end, offsets.lastStableOffset());
    }

    FetchDataInfo read(UnifiedLog log, FetchDataInfo read) throws IOException {
        long cut = coverage.readable(log).cutOffset();
        if (cut == Long.MAX_VALUE || !(read.records instanceof FileRecords records)) {
            return read;
        }
        LogOffsetMetadata start = read.fetchOffsetMetadata;
        LogOffsetMetadata end = coverage.replica(log).bound(cut);
        if (start.messageOffset < cut && start.onOlderSegment(end)) {
            return read;
        }
        int bytes = start.messageOffset < cut && start.onSameSegment(end) ? end.positionDiff(start) : 0;
        return bytes > 0
                ? new FetchDataInfo(start, records.slice(0, bytes), read.firstEntryIncomplete, read.abortedTransactions)
                : new FetchDataInfo(start, MemoryRecords.EMPTY);
    }

    void seek(UnifiedLog log, long timestamp, OffsetResultHolder found) {
        long cut = coverage.readable(log).cutOffset();
        found.lastFetchableOffset(found.lastFetchableOffset().map(offset -> Math.min(offset, cut)));
        if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
            found.timestampAndOffsetOpt(found.timestampAndOffsetOpt()
                    .map(end -> new FileRecords.TimestampAndOffset(
                            end.timestamp, Math.min(end.offset, cut), end.leaderEpoch)));
        }
    }

    private LogOffsetMetadata lower(UnifiedLog log, LogOffsetMetadata bound, long offset) throws IOException {
        return offset < bound.messageOffset ? coverage.replica(log).bound(offset) : bound;
    }
}

package io.twinlog.agent.point;

import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;

/** Shortens what Kafka has read from a log. */
public final class Reads {
    private Reads() {}

    /** @param end the start of a batch */
    public static FetchDataInfo below(FetchDataInfo read, LogOffsetMetadata end) {
        LogOffsetMetadata start = read.fetchOffsetMetadata;
        boolean begins = start.messageOffset < end.messageOffset;
        if (!(read.records instanceof FileRecords records) || (begins && start.onOlderSegment(end))) {
            return read;
        }
        int bytes = begins && start.onSameSegment(end) ? end.positionDiff(start) : 0;
        return bytes > 0
                ? new FetchDataInfo(start, records.slice(0, bytes), read.firstEntryIncomplete, read.abortedTransactions)
                : nothing(read);
    }

    public static FetchDataInfo nothing(FetchDataInfo read) {
        return new FetchDataInfo(read.fetchOffsetMetadata, MemoryRecords.EMPTY);
    }
}

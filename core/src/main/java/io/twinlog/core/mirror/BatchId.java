package io.twinlog.core.mirror;

import java.util.Map;

/**
 * What tells one batch from another that has its offsets and its epoch.
 *
 * @param checksum {@link #REWRITTEN} if compaction may have changed it; the other fields survive that
 * @param lastRecords of a compacted log, a hash of each of the batch's last few records, by offset
 */
public record BatchId(
        long baseOffset,
        long lastOffset,
        long producerId,
        int baseSequence,
        long checksum,
        Map<Long, Integer> lastRecords) {
    public static final long REWRITTEN = -1;

    public boolean holds(long offset) {
        return baseOffset <= offset && offset <= lastOffset;
    }

    /** Otherwise compaction has left only the headers to compare, and those of two markers are easily the same. */
    public boolean showsRecordsOf(BatchId other) {
        return (checksum != REWRITTEN && other.checksum != REWRITTEN)
                || lastRecords.keySet().stream().anyMatch(other.lastRecords::containsKey);
    }

    public boolean matches(BatchId other) {
        return baseOffset == other.baseOffset
                && lastOffset == other.lastOffset
                && producerId == other.producerId
                && baseSequence == other.baseSequence
                && (checksum == other.checksum || checksum == REWRITTEN || other.checksum == REWRITTEN)
                && lastRecords.entrySet().stream()
                        .allMatch(record -> record.getValue()
                                .equals(other.lastRecords.getOrDefault(record.getKey(), record.getValue())));
    }
}

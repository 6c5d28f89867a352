package io.twinlog.agent.records;

import org.apache.kafka.storage.internals.log.UnifiedLog;

/** An offset and the leader epoch of the record before it, which name all the records up to there. */
record RangeEnd(long offset, int epoch) {
    static RangeEnd of(UnifiedLog log, long offset) {
        return new RangeEnd(
                offset, log.leaderEpochCache().epochForOffset(offset - 1).orElse(-1));
    }

    /** False once the log was truncated below it, even if it has grown again. Retention does not count. */
    boolean standsIn(UnifiedLog log) {
        return log.logEndOffset() >= offset
                && log.leaderEpochCache().epochForOffset(offset - 1).orElse(epoch) == epoch;
    }
}

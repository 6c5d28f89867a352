package io.twinlog.agent.log;

import org.apache.kafka.storage.internals.log.UnifiedLog;

/** A log's local mark is what its high watermark would be if it waited for no standby. Mirroring reads up to there. */
public final class LocalMarks {
    private LocalMarks() {}

    public static long of(UnifiedLog log) {
        return log.highWatermark();
    }
}

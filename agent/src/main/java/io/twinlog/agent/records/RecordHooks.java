package io.twinlog.agent.records;

import io.twinlog.core.link.Link;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** What the hooks in Kafka's classes call of this package. */
public final class RecordHooks {
    static volatile @Nullable Testimonies testimonies;
    static volatile @Nullable Disks disks;

    private RecordHooks() {}

    /** Touches no log directory, and throws nothing. */
    public static void diskFailed() {
        Disks running = disks;
        if (running != null) {
            running.noteFailure();
        }
    }

    /** Waits for no other broker, and throws nothing. */
    public static void beforeTruncation(Link link, UnifiedLog log, long offset) {
        Testimonies running = testimonies;
        if (running != null) {
            running.beforeTruncation(link, log, offset);
        }
    }
}

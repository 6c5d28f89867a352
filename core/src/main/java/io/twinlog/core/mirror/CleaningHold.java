package io.twinlog.core.mirror;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long a source's compaction surely still waits for a copy. Like a lease, it counts from when the standby asked. Answers
 * to fetches say nothing of it: they do not prolong the wait, and may have been on their way for long.
 */
public final class CleaningHold {
    private final long nanos;
    private @Nullable Long askedNanos;

    /** @param wait the least that a writer waits for a silent standby. A tenth is left for clocks that differ. */
    public CleaningHold(Duration wait) {
        nanos = wait.toNanos() / 10 * 9;
    }

    /** The source has begun to wait, and has said how far it had compacted by then. */
    public synchronized void begin(long asked) {
        askedNanos = asked;
    }

    /** One that has lapsed stays so, since the source may have compacted in between. */
    public synchronized void renew(long asked, long nowNanos) {
        if (!hasLapsed(nowNanos)) {
            askedNanos = asked;
        }
    }

    public synchronized boolean hasLapsed(long nowNanos) {
        return askedNanos == null || nowNanos - askedNanos > nanos;
    }
}

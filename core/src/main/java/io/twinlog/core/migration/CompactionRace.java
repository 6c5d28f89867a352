package io.twinlog.core.migration;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether a hole in what a source sends may have held a tombstone or a marker that the copy needs. A source without
 * the agent neither waits for the copy nor says how far it has cleaned, so only time can tell: it keeps both for
 * {@code delete.retention.ms}.
 */
public final class CompactionRace {
    /** A first copy gets this long in any case. Otherwise a topic that keeps no tombstones could never be copied. */
    public static final Duration LEAST_FOR_FIRST_COPY = Duration.ofMinutes(1);

    private @Nullable Long lackedNothingNanos;
    private @Nullable Origin origin;

    /** The replica from which a first copy began, and where that ended then. */
    private record Origin(int broker, long end) {}

    public void startsFromNothing(int sourceBroker, long sourceEnd, long askedNanos) {
        origin = new Origin(sourceBroker, sourceEnd);
        lackedNothingNanos = askedNanos;
    }

    public void level(long askedNanos) {
        origin = null;
        lackedNothingNanos = askedNanos;
    }

    public boolean isLost(int sourceBroker, long holeEnd, long deleteRetentionMs, long nowNanos) {
        // Each replica cleans by itself, so another may long since have dropped what the first still had.
        if (lackedNothingNanos == null || (origin != null && origin.broker() != sourceBroker)) {
            return true;
        }
        long leastMs = origin != null && holeEnd <= origin.end() ? LEAST_FOR_FIRST_COPY.toMillis() : 0;
        return TimeUnit.NANOSECONDS.toMillis(nowNanos - lackedNothingNanos) >= Math.max(leastMs, deleteRetentionMs / 2);
    }
}

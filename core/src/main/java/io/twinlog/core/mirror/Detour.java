package io.twinlog.core.mirror;

import java.util.concurrent.TimeUnit;

/**
 * When a partition keeps away from those that are level: while it has a backlog, and for a while after. That while grows
 * each time, so that one which is too hot for a shared connection does not disturb it again and again.
 */
public final class Detour {
    private static final long FIRST_STAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Outlasts the first answers on a narrow line, before which no lag shows. */
    private static final long EXPECTED_STAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long LONGEST_STAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** As in {@link Width}, a busy broker takes up to half of this to send. */
    private static final long QUEUED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private long stayNanos;
    private long laggedNanos;

    /**
     * An answer tells only where the source ended when it was sent, so a copy seems level while its backlog is on the line.
     * Leaving then would have all of that sent again.
     *
     * @param delayNanos of the last answer on its connection for backlogs, by {@link Transit}
     */
    public void answered(long delayNanos, long nowNanos) {
        laggedNanos = delayNanos > QUEUED_NANOS ? nowNanos : laggedNanos;
    }

    /** For a partition that is known to be hot before it has had a backlog. */
    public void begin(long nowNanos) {
        stayNanos = EXPECTED_STAY_NANOS;
        laggedNanos = nowNanos;
    }

    public boolean isAway(boolean lags, long nowNanos) {
        boolean away = stayNanos > 0 && nowNanos - laggedNanos < stayNanos;
        if (lags && !away) {
            boolean relapse = stayNanos > 0 && nowNanos - laggedNanos < stayNanos + LONGEST_STAY_NANOS;
            stayNanos = relapse ? Math.min(2 * stayNanos, LONGEST_STAY_NANOS) : FIRST_STAY_NANOS;
        }
        if (lags) {
            laggedNanos = nowNanos;
        }
        return away || lags;
    }
}

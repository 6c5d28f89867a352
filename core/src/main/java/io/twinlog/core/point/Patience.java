package io.twinlog.core.point;

import java.time.Duration;

/**
 * How long a round waits for a commit before calling it stuck. On a busy cluster some commit is always slow, and a
 * fixed wait would never find a point, so the wait follows what commits have lately taken.
 */
public final class Patience {
    public static final Duration LEAST = Duration.ofMillis(700);
    public static final Duration MOST = Duration.ofSeconds(3);

    /** A flight that took longer was stuck rather than slow, and says nothing about the next. */
    private static final Duration SLOWEST = Duration.ofSeconds(5);

    private static final Duration MEMORY = Duration.ofSeconds(10);

    private long windowStartNanos;
    private long slowestNanos;
    private long slowestBeforeNanos;

    Patience(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** Commits are held no longer than this, whatever becomes of the driver: from 1.05 to 4.5 seconds. */
    public static Duration holdLimit(Duration patience) {
        return patience.plus(patience.dividedBy(2));
    }

    void landed(long flightNanos, long nowNanos) {
        advance(nowNanos);
        if (flightNanos <= SLOWEST.toNanos()) {
            slowestNanos = Math.max(slowestNanos, flightNanos);
        }
    }

    Duration needed(long nowNanos) {
        advance(nowNanos);
        long wanted = Math.max(slowestNanos, slowestBeforeNanos) * 3 / 2;
        return Duration.ofNanos(Math.min(MOST.toNanos(), Math.max(LEAST.toNanos(), wanted)));
    }

    private void advance(long nowNanos) {
        long windows = (nowNanos - windowStartNanos) / MEMORY.toNanos();
        if (windows > 0) {
            slowestBeforeNanos = windows == 1 ? slowestNanos : 0;
            slowestNanos = 0;
            windowStartNanos = nowNanos;
        }
    }
}

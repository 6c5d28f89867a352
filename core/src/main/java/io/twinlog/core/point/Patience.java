package io.twinlog.core.point;

import java.time.Duration;
import java.util.Arrays;

/**
 * How long a round waits for a commit before calling it stuck. On a busy cluster some commit is always slow, and a
 * fixed wait would never find a point, so the wait follows what commits have lately taken.
 */
public final class Patience {
    public static final Duration LEAST = Duration.ofMillis(700);

    /** The most that a few slow commits can ask of all the others. */
    public static final Duration FOR_STRAGGLERS = Duration.ofSeconds(3);

    /** Reached only while the usual commit takes seconds, and holding one adds little to that. */
    public static final Duration MOST = Duration.ofSeconds(20);

    /** A straggler that took longer was stuck rather than slow, and says nothing about the next. */
    private static final Duration SLOWEST_STRAGGLER = Duration.ofSeconds(5);

    private static final Duration MEMORY = Duration.ofSeconds(10);
    private static final int RECENT_FLIGHTS = 33;
    private static final int PER_USUAL_FLIGHT = 4;

    private final long[] recentNanos = new long[RECENT_FLIGHTS];
    private int next;
    private long windowStartNanos;
    private long landedAtNanos;
    private long slowestNanos;
    private long slowestBeforeNanos;

    Patience(long nowNanos) {
        windowStartNanos = nowNanos;
        landedAtNanos = nowNanos;
    }

    /** Commits are held no longer than this, whatever becomes of the driver. */
    public static Duration holdLimit(Duration patience) {
        return patience.plus(patience.dividedBy(2));
    }

    void landed(long flightNanos, long nowNanos) {
        advance(nowNanos);
        landedAtNanos = nowNanos;
        recentNanos[next] = flightNanos;
        next = (next + 1) % RECENT_FLIGHTS;
        if (flightNanos <= SLOWEST_STRAGGLER.toNanos()) {
            slowestNanos = Math.max(slowestNanos, flightNanos);
        }
    }

    Duration needed(long nowNanos) {
        advance(nowNanos);
        long[] sorted = recentNanos.clone();
        Arrays.sort(sorted);
        long usual = Math.min(MOST.toNanos(), PER_USUAL_FLIGHT * sorted[RECENT_FLIGHTS / 2]);
        long stragglers = Math.min(FOR_STRAGGLERS.toNanos(), Math.max(slowestNanos, slowestBeforeNanos) * 3 / 2);
        return Duration.ofNanos(Math.max(LEAST.toNanos(), Math.max(usual, stragglers)));
    }

    private void advance(long nowNanos) {
        if (nowNanos - landedAtNanos > MOST.toNanos()) {
            Arrays.fill(recentNanos, 0);
        }
        long windows = (nowNanos - windowStartNanos) / MEMORY.toNanos();
        if (windows > 0) {
            slowestBeforeNanos = windows == 1 ? slowestNanos : 0;
            slowestNanos = 0;
            windowStartNanos = nowNanos;
        }
    }
}

package io.twinlog.core.mirror;

import java.util.concurrent.TimeUnit;

/**
 * How many connections carry the traffic from one broker. One is cheapest, but its window or a lossy line may not carry
 * the rate, and then large answers come late or full. So the number doubles while that goes on, and later halves to try again.
 */
public final class Width {
    public static final int MOST = 16;

    /** Smaller answers are late for other reasons, such as a busy broker, which more requests would only make worse. */
    private static final int LARGE_BYTES = 64 << 10;

    /** A busy broker takes up to half of this to send. A line that cannot carry the rate soon takes more. */
    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A pause or a burst passes sooner. It is also the time that new connections get to show their effect. */
    private static final long STRAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long CALM_NANOS = TimeUnit.MINUTES.toNanos(5);

    private int lanes = 1;
    private int answers;
    private int strained;
    private long countedNanos;
    private long strainNanos;

    public Width(long nowNanos) {
        countedNanos = nowNanos;
        strainNanos = nowNanos;
    }

    /**
     * @param delayNanos by {@link Transit}
     * @param leftBehind whether the answer had no room for all that the source has
     */
    public synchronized void answered(int bytes, long delayNanos, boolean leftBehind) {
        answers++;
        strained += bytes >= LARGE_BYTES && (delayNanos > LATE_NANOS || leftBehind) ? 1 : 0;
    }

    public synchronized int lanes(long nowNanos) {
        if (nowNanos - countedNanos >= STRAIN_NANOS) {
            if (strained > 3 && strained > answers / 2) {
                lanes = Math.min(MOST, lanes * 2);
                strainNanos = nowNanos;
            } else if (nowNanos - strainNanos > CALM_NANOS) {
                lanes = Math.max(1, lanes / 2);
                strainNanos = nowNanos;
            }
            answers = 0;
            strained = 0;
            countedNanos = nowNanos;
        }
        return lanes;
    }
}

package io.twinlog.core.receipts;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Holds one link's producers on one broker to half of the bytes a second that they wrote before, and never to less. */
public final class Brake {
    /** Of one order, so that it ends by itself if its driver dies. */
    public static final Duration LONGEST = Duration.ofSeconds(60);

    /** A client makes up for a shorter one with larger requests, but may hear of a flip that much later. */
    private static final long LONGEST_THROTTLE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long CREDIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final double MEMORY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Each byte fades, so that this is the rate times the memory. */
    private double recentBytes;

    private long wroteNanos;
    private long endNanos;
    private double nanosAByte;
    /** When what has been written will have been earned. */
    private long paidNanos;

    public Brake(long nowNanos) {
        wroteNanos = nowNanos;
        endNanos = nowNanos;
    }

    /** While it is on, this only moves its end. */
    public synchronized void applyFor(Duration time, long nowNanos) {
        if (!isOn(nowNanos)) {
            fade(nowNanos);
            // Producers that were silent have no rate to halve.
            nanosAByte = recentBytes < 1 ? 0 : 2 * MEMORY_NANOS / recentBytes;
            paidNanos = nowNanos;
        }
        endNanos = nowNanos + Math.min(time.toNanos(), LONGEST.toNanos());
    }

    public synchronized boolean isOn(long nowNanos) {
        return endNanos - nowNanos > 0;
    }

    /** Counts a write, and returns how long its connection must then rest. */
    public synchronized Duration wrote(int bytes, long nowNanos) {
        if (!isOn(nowNanos)) {
            fade(nowNanos);
            recentBytes += bytes;
            return Duration.ZERO;
        }
        // The slowed rate is not remembered, or the next use would halve it again.
        wroteNanos = nowNanos;
        // The time that producers spend waiting for answers counts as rest.
        long before = Math.max(-CREDIT_NANOS, paidNanos - nowNanos);
        long owed = (long) Math.min(LONGEST_THROTTLE_NANOS, before + bytes * nanosAByte);
        paidNanos = nowNanos + owed;
        return Duration.ofNanos(Math.max(0, owed));
    }

    private void fade(long nowNanos) {
        recentBytes *= Math.exp((wroteNanos - nowNanos) / MEMORY_NANOS);
        wroteNanos = nowNanos;
    }
}

package io.twinlog.lab.sandbox.relay;

import java.util.concurrent.atomic.AtomicLong;

/** One direction between two sites, shared by every connection that crosses it. */
final class Line {
    private static final int SMALLEST_TURN_BYTES = 1500;
    private static final int TURNS_A_SECOND = 100;

    volatile boolean cut;
    volatile long delayNanos;

    /** Zero is no limit. */
    volatile long bytesPerSecond;

    private final AtomicLong freeAtNanos = new AtomicLong(System.nanoTime());

    /** How much one connection may send at once. Short turns keep a slow line fair. */
    long turnBytes() {
        long rate = bytesPerSecond;
        return rate == 0 ? Long.MAX_VALUE : Math.max(SMALLEST_TURN_BYTES, rate / TURNS_A_SECOND);
    }

    /** Books the line for some bytes and returns the time at which the last has left. */
    long book(int bytes, long nowNanos) {
        long rate = bytesPerSecond;
        if (rate == 0) {
            return nowNanos;
        }
        long costNanos = bytes * 1_000_000_000L / rate;
        return freeAtNanos.updateAndGet(free -> (free - nowNanos > 0 ? free : nowNanos) + costNanos);
    }
}

package io.twinlog.core.mirror;

import java.util.concurrent.TimeUnit;

/**
 * How much longer than the quickest an answer took from the writer's clock to the standby's. The time since its request
 * would not do: that also counts the wait for records, and for a busy writer, which smaller answers only make worse.
 */
public final class Transit {
    /** The clocks may drift apart by one part in so many. */
    private static final long DRIFT = 1_000;

    /** The most that a connection's first request, which waits for nothing, is taken to have spent on the writer. */
    private static final long HANDLING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final long roundTripNanos;
    private boolean known;
    private long quickestNanos;
    private long heardNanos;

    public Transit(long roundTripNanos) {
        this.roundTripNanos = roundTripNanos;
    }

    /** @param stampNanos the writer's clock when it made the answer */
    public long delayNanos(long askedNanos, long stampNanos, long nowNanos) {
        long took = nowNanos - stampNanos;
        long expected = known
                ? quickestNanos + (nowNanos - heardNanos) / DRIFT
                : askedNanos + roundTripNanos + HANDLING_NANOS - stampNanos;
        long delay = Math.max(0, took - expected);
        known = true;
        quickestNanos = took - delay;
        heardNanos = nowNanos;
        return delay;
    }
}

package io.twinlog.core.mirror;

/** A budget of bytes a second, shared by threads. It may be overdrawn, since a response's size is known only later. */
public final class Throttle {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final double BURST_SECONDS = 0.1;

    private long bytesPerSecond;
    private double balance;
    private long updatedNanos;

    /** @param limit bytes a second; 0 for none */
    public synchronized void setLimit(long limit, long nowNanos) {
        if (limit != bytesPerSecond) {
            bytesPerSecond = limit;
            balance = 0;
            updatedNanos = nowNanos;
        }
    }

    public synchronized long limit() {
        return bytesPerSecond;
    }

    public synchronized void spend(long bytes, long nowNanos) {
        if (bytesPerSecond > 0) {
            refill(nowNanos);
            balance -= bytes;
        }
    }

    public synchronized boolean isSpent(long nowNanos) {
        refill(nowNanos);
        return balance < 0;
    }

    private void refill(long nowNanos) {
        if (nowNanos > updatedNanos) {
            double earned = (nowNanos - updatedNanos) / NANOS_PER_SECOND * bytesPerSecond;
            balance = Math.min(balance + earned, bytesPerSecond * BURST_SECONDS);
            updatedNanos = nowNanos;
        }
    }
}

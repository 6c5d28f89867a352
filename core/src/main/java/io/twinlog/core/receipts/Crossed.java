package io.twinlog.core.receipts;

/** What has lately crossed into one copy, as its source's {@link Pushback} counts it. */
public final class Crossed {
    private double bytes;
    private long lastNanos;

    public Crossed(long nowNanos) {
        lastNanos = nowNanos;
    }

    public synchronized void add(int more, long nowNanos) {
        bytes = bytesAt(nowNanos) + more;
        lastNanos = nowNanos;
    }

    public synchronized double bytesAt(long nanos) {
        return bytes * Pushback.remembered(Math.max(0, nanos - lastNanos));
    }

    public synchronized long lastNanos() {
        return lastNanos;
    }
}

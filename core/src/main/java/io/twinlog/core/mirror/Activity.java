package io.twinlog.core.mirror;

import java.util.concurrent.TimeUnit;

/**
 * Whether a partition gets records so seldom that it should leave the session of those that are busy. Kafka walks a whole
 * session for each request. A stray record changes nothing, since each move costs a round trip.
 */
public final class Activity {
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long BUSY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private long lastNanos;
    private long secondLastNanos;
    private long thirdLastNanos;
    private boolean quiet;

    public Activity(long nowNanos) {
        lastNanos = nowNanos;
        secondLastNanos = nowNanos;
        thirdLastNanos = nowNanos;
    }

    public synchronized void gotRecords(long nowNanos) {
        thirdLastNanos = secondLastNanos;
        secondLastNanos = lastNanos;
        lastNanos = nowNanos;
    }

    public synchronized boolean isQuiet(long nowNanos) {
        quiet = quiet ? nowNanos - thirdLastNanos > BUSY_NANOS : nowNanos - secondLastNanos > QUIET_NANOS;
        return quiet;
    }
}

package io.twinlog.lab.drill.record;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Wall time that never steps: read once, then advanced by the monotonic clock. */
public final class Clock {
    public static final long SECOND_US = 1_000_000;
    // Nothing slow comes between these two, so that the processes of one machine agree.
    private static final Instant ORIGIN = Instant.now();
    private static final long ORIGIN_NS = System.nanoTime();
    private static final long ORIGIN_US = ChronoUnit.MICROS.between(Instant.EPOCH, ORIGIN);

    private Clock() {}

    public static long nowUs() {
        return ORIGIN_US + (System.nanoTime() - ORIGIN_NS) / 1_000;
    }

    public static void sleepUntil(long dueUs) throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(dueUs - nowUs());
    }

    /** A length of time in seconds, to the millisecond. */
    public static double seconds(long lengthUs) {
        return Math.round(lengthUs / 1e3) / 1e3;
    }

    public static String format(long atUs) {
        return Instant.ofEpochMilli(atUs / 1_000).toString();
    }
}

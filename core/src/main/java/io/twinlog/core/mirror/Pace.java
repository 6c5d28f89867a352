package io.twinlog.core.mirror;

import java.util.concurrent.TimeUnit;

/**
 * How often a feed asks, and how many of its requests are under way. An answer costs both clusters work for each
 * partition in it, so heavy traffic is gathered for a whole interval. Light traffic would gain little by waiting.
 */
public final class Pace {
    /** So many bytes take about as long as one more partition. */
    private static final int BYTES_A_PARTITION = 32 << 10;

    /** And so do this many partitions of the session that have nothing. */
    private static final int WALKED_A_PARTITION = 32;

    private static final int LIGHT = 12;
    private static final int MODERATE = 32;
    private static final double SMOOTHING = 0.1;
    private static final int MOST_IN_FLIGHT = 32;
    private static final int MOST_IN_FLIGHT_FOR_BACKLOG = 8;

    /** So many answers in a row with records, each this late, mean that requests queue on a busy writer. */
    private static final int LATE_IN_A_ROW = 8;

    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** The pace then stays slow for this many answers. */
    static final int SLOWED_ANSWERS = 1000;

    private final long intervalNanos;
    private int late;
    private int slowed;
    private double load = MODERATE + 1;
    private boolean backlog;

    public Pace(long intervalNanos) {
        this.intervalNanos = intervalNanos;
    }

    /** @param leftBehind whether the answer had no room for all that the source has */
    public void answered(int session, int partitions, int bytes, boolean leftBehind) {
        backlog = leftBehind;
        load += SMOOTHING
                * (partitions + (double) bytes / BYTES_A_PARTITION + (double) session / WALKED_A_PARTITION - load);
    }

    /**
     * More requests would only lengthen a busy writer's queue, and make each answer smaller.
     *
     * @param delayNanos of an answer with records, less the round trip; 0 for one without
     */
    public void delayed(long delayNanos) {
        late = delayNanos > LATE_NANOS ? Math.min(late + 1, LATE_IN_A_ROW) : 0;
        slowed = late == LATE_IN_A_ROW ? SLOWED_ANSWERS : Math.max(0, slowed - 1);
    }

    /** The requests in one interval, which share its bytes. */
    public int requests() {
        return backlog || slowed > 0 || load > MODERATE ? 1 : load > LIGHT ? 2 : 4;
    }

    /** All feeds keep one beat, so that their answers come together and followers fetch them at once. */
    public long dueAfter(long sentNanos) {
        return backlog ? sentNanos : (Math.floorDiv(sentNanos, beatNanos()) + 1) * beatNanos();
    }

    /** As many as fill the round trip. */
    public int inFlight(long roundTripNanos) {
        long filling = 1 + (roundTripNanos + beatNanos() / 2) / beatNanos();
        return (int) Math.min(filling, backlog ? MOST_IN_FLIGHT_FOR_BACKLOG : MOST_IN_FLIGHT);
    }

    private long beatNanos() {
        return intervalNanos / requests();
    }
}

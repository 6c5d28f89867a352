package io.twinlog.core.mirror;

import java.util.concurrent.TimeUnit;

/**
 * How long the writer gathers records between two answers to a feed. An answer costs both clusters work for each
 * partition in it, so the pause grows with the traffic. Whatever that is, there are under 400 answers a second.
 */
public final class Pace {
    /** So many bytes take about as long as one more partition. */
    private static final int BYTES_A_PARTITION = 32 << 10;

    /** The pause for each partition that is sent in a second. */
    private static final long PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(10);

    private static final double MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private double partitionsASecond;
    private long answeredNanos;
    private boolean backlog;

    public Pace(long nowNanos) {
        answeredNanos = nowNanos;
    }

    /** @param leftBehind whether the answer had no room for all that there is */
    public void answered(int partitions, int bytes, boolean leftBehind, long nowNanos) {
        backlog = leftBehind;
        if (partitions > 0) {
            double work = partitions + (double) bytes / BYTES_A_PARTITION;
            partitionsASecond = partitionsASecond * Math.exp((answeredNanos - nowNanos) / MEMORY_NANOS)
                    + work * TimeUnit.SECONDS.toNanos(1) / MEMORY_NANOS;
            answeredNanos = nowNanos;
        }
    }

    /** When the next records may go. */
    public long dueNanos(long longestPauseNanos) {
        return answeredNanos + (backlog ? 0 : Math.min(longestPauseNanos, (long) (partitionsASecond * PAUSE_NANOS)));
    }
}

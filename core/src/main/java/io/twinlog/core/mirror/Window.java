package io.twinlog.core.mirror;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * How many requests a feed keeps under way, and how large an answer each allows. The writer holds the oldest until it has
 * records, so some must always be waiting there. But it serves them one after the other, and a change of partitions
 * waits behind them all. So their number follows the answers that really come: those of a round trip and a little more.
 */
public final class Window {
    public static final int MOST = 32;

    /** How long requests queue at the writer, however slow it is. It also covers a line that has grown longer. */
    private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int SPARE = 2;

    /** A transaction's commit is several appends in a row. */
    private static final int FOR_BURST = 8;

    /** Each overdraws a throttle, and delays the partitions that keep up. */
    private static final int MOST_FOR_BACKLOG = 8;

    /** So many full answers may be on the line before a sudden backlog is noticed. */
    private static final int FULL_ANSWERS = 4;

    private static final int ROOM_TO_GROW = 3;

    private record Answer(long nanos, int bytes) {}

    private final long roundTripNanos;
    private final Deque<Answer> recent = new ArrayDeque<>();
    private long recentBytes;
    private long recordsNanos;
    private boolean backlog;

    public Window(long roundTripNanos, long nowNanos) {
        this.roundTripNanos = roundTripNanos;
        recordsNanos = nowNanos;
    }

    /** @param leftBehind whether the answer had no room for all that the source has */
    public void answered(int bytes, boolean leftBehind, long nowNanos) {
        backlog = leftBehind;
        if (bytes > 0) {
            recordsNanos = nowNanos;
            recent.add(new Answer(nowNanos, bytes));
            recentBytes += bytes;
        }
        while (recent.size() > MOST
                || (!recent.isEmpty() && nowNanos - recent.getFirst().nanos() > roundTripNanos + QUEUE_NANOS)) {
            recentBytes -= recent.removeFirst().bytes();
        }
    }

    /** @param awaited whether clients wait for these records, so that even the first after a long silence must not */
    public int requests(boolean awaited, long nowNanos) {
        if (backlog) {
            return Math.min(MOST_FOR_BACKLOG, recent.size() + SPARE);
        }
        boolean idle = !awaited && nowNanos - recordsNanos > IDLE_NANOS;
        return idle ? SPARE : Math.min(MOST, Math.max(FOR_BURST, recent.size() + SPARE));
    }

    /** The bytes that one of so many requests allows, of those that an answer may have at most. */
    public int bytes(int requests, int most) {
        long usual = recent.isEmpty() ? 0 : recentBytes / recent.size();
        long share = Math.max((long) most * FULL_ANSWERS / requests, usual * ROOM_TO_GROW);
        return backlog ? most : (int) Math.min(most, share);
    }
}

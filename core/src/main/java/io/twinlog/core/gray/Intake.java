package io.twinlog.core.gray;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * The rate at which a broker has taken bytes in, over no more time than it takes to be found slow. An older rate would tell of
 * the time before a line filled. One thread uses it.
 */
public final class Intake {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(3500);

    private record Total(long bytes, long nanos) {}

    private final Deque<Total> totals = new ArrayDeque<>();

    /** @param bytes all that have arrived, parts of answers too. On a narrow line whole ones are a minute apart */
    public long bytesPerSecond(long bytes, long nowNanos) {
        while (totals.size() > 1 && nowNanos - totals.getFirst().nanos() > WINDOW_NANOS) {
            totals.removeFirst();
        }
        totals.add(new Total(bytes, nowNanos));
        Total first = totals.getFirst();
        return Math.round(Math.max(0, bytes - first.bytes()) * 1e9 / Math.max(1, nowNanos - first.nanos()));
    }
}

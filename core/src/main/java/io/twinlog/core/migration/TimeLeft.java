package io.twinlog.core.migration;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Estimates when a backlog ends from how fast it has shrunk lately, and so counts the source's new records too. */
public final class TimeLeft {
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Deque<Sample> samples = new ArrayDeque<>();

    private record Sample(long nanos, long lag, long sourceEnds) {}

    /**
     * @param sourceEnds the sum of the source's ends
     * @return milliseconds, or null if the lag is not shrinking
     */
    public synchronized @Nullable Long after(long lag, long sourceEnds, long nowNanos) {
        while (samples.size() > 1 && nowNanos - samples.getFirst().nanos() > MEMORY_NANOS) {
            samples.removeFirst();
        }
        Sample oldest = samples.peekFirst();
        Sample latest = samples.peekLast();
        samples.add(new Sample(nowNanos, lag, sourceEnds));
        // Under steady traffic some records are always on their way, and those are no backlog.
        if (lag == 0 || (latest != null && lag <= writtenInASecond(latest, sourceEnds, nowNanos))) {
            return 0L;
        }
        if (oldest == null || oldest.lag() <= lag) {
            return null;
        }
        return (long) ((nowNanos - oldest.nanos()) / 1e6 * lag / (oldest.lag() - lag));
    }

    private static double writtenInASecond(Sample since, long sourceEnds, long nowNanos) {
        return (sourceEnds - since.sourceEnds()) / Math.max(1, (nowNanos - since.nanos()) / 1e9);
    }
}

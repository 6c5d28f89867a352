package io.twinlog.core.gray;

import io.twinlog.core.waits.Histogram;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.TimeUnit;

/**
 * Whether a writer's broker is slow even within its own cluster. Its records then come late and in lumps, so the standby's
 * broker that copies them is not judged by that.
 */
public final class OwnStrain {
    public static final Duration EVERY = Duration.ofSeconds(1);

    /** Outlasts the backlog that such a time leaves on the line. */
    private static final long LASTS_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** As late as a slow follower is. */
    private static final double SLOW_MS = 300;

    private volatile long untilNanos;
    private long count;
    private double totalMs;

    public OwnStrain(long nowNanos) {
        untilNanos = nowNanos;
    }

    /** @param replications of each link, the times from an append until its followers had it */
    public synchronized void look(Collection<Histogram> replications, long nowNanos) {
        long nextCount = replications.stream()
                .mapToLong(each -> each.countUpTo(Long.MAX_VALUE))
                .sum();
        double nextTotalMs =
                replications.stream().mapToDouble(Histogram::totalMs).sum();
        if (nextCount > count && nextTotalMs - totalMs >= SLOW_MS * (nextCount - count)) {
            untilNanos = nowNanos + LASTS_NANOS;
        }
        count = nextCount;
        totalMs = nextTotalMs;
    }

    public boolean isStrained(long nowNanos) {
        return untilNanos - nowNanos > 0;
    }
}

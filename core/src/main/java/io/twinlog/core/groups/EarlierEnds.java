package io.twinlog.core.groups;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where a standby's copies ended at the last moment before which everything has crossed. A member whose start
 * is lost began after that moment, and so no earlier than those ends.
 *
 * @param <T> the ends at one moment
 */
public final class EarlierEnds<T> {
    /** Beyond this many, every second is dropped. That only makes a member read more. */
    static final int MAX_SAMPLES = 32;

    private static final long LONG_NANOS = GroupMark.Failover.RECENT.toNanos();
    private static final long OLDER_APART_NANOS = LONG_NANOS / 10;

    private record Sample<T>(long nanos, T ends) {}

    private final List<Sample<T>> samples = new ArrayList<>();
    private final List<Sample<T>> older = new ArrayList<>();
    private boolean early;

    /** @param crossedNanos all that the writer acknowledged before then has crossed; null if that is not known */
    public synchronized void add(T ends, long nowNanos, @Nullable Long crossedNanos) {
        if (samples.size() >= MAX_SAMPLES) {
            for (int i = samples.size() - 1; i > 0; i -= 2) {
                samples.remove(i);
            }
        }
        samples.add(new Sample<>(nowNanos, ends));
        while (samples.size() > 1 && (crossedNanos == null || samples.get(1).nanos() - crossedNanos <= 0)) {
            Sample<T> passed = samples.remove(0);
            if (older.isEmpty() || passed.nanos() - older.get(older.size() - 1).nanos() >= OLDER_APART_NANOS) {
                older.add(passed);
            }
        }
        while (older.size() > 1 && isLongBefore(older.get(1))) {
            older.remove(0);
        }
        early = crossedNanos != null && samples.get(0).nanos() - crossedNanos <= 0;
    }

    /** Whether those of {@link #get} are known to be as old as that moment. */
    public synchronized boolean areEarlyEnough() {
        return early;
    }

    /** Ends from at least five minutes before those of {@link #get}; null if there are none. */
    public synchronized @Nullable T getLongBefore() {
        return !older.isEmpty() && isLongBefore(older.get(0)) ? older.get(0).ends() : null;
    }

    private boolean isLongBefore(Sample<T> sample) {
        return samples.get(0).nanos() - sample.nanos() >= LONG_NANOS;
    }

    /** The earliest that there are, if none are as old as that moment; null if none were added. */
    public synchronized @Nullable T get() {
        return samples.isEmpty() ? null : samples.get(0).ends();
    }
}

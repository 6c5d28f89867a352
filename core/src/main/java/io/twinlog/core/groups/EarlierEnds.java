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

    private record Sample<T>(long nanos, T ends) {}

    private final List<Sample<T>> samples = new ArrayList<>();

    /** @param crossedNanos all that the writer acknowledged before then has crossed; null if that is not known */
    public synchronized void add(T ends, long nowNanos, @Nullable Long crossedNanos) {
        if (samples.size() >= MAX_SAMPLES) {
            for (int i = samples.size() - 1; i > 0; i -= 2) {
                samples.remove(i);
            }
        }
        samples.add(new Sample<>(nowNanos, ends));
        while (samples.size() > 1 && (crossedNanos == null || samples.get(1).nanos() - crossedNanos <= 0)) {
            samples.remove(0);
        }
    }

    /** The earliest that there are, if none are as old as that moment; null if none were added. */
    public synchronized @Nullable T get() {
        return samples.isEmpty() ? null : samples.get(0).ends();
    }
}

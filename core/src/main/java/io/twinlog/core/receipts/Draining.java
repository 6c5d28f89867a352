package io.twinlog.core.receipts;

import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.function.Supplier;

/** The logs that take no write before a switchover. They are chosen once, so that what is left only shrinks. */
final class Draining<L> {
    /** So that it ends by itself if a driver dies. */
    static final Duration LASTS = Duration.ofSeconds(3);

    /** Less crosses in the pause, on any line. */
    private static final long LITTLE_BYTES = 64 << 10;

    private Set<L> closed = Set.of();
    private long endNanos;

    Draining(long nowNanos) {
        endNanos = nowNanos;
    }

    /** Whether a log needs over a second to cross. */
    static boolean isFarBehind(Arrears log) {
        return log.bytes() > log.bytesPerSecond() + LITTLE_BYTES;
    }

    /** Begins or prolongs it, and returns the logs. */
    Set<L> order(Supplier<Set<L>> farBehind, long nowNanos) {
        closed = isOn(nowNanos) ? closed : farBehind.get();
        endNanos = nowNanos + LASTS.toNanos();
        return closed;
    }

    boolean closesAny(Set<L> logs, long nowNanos) {
        return !Collections.disjoint(closed(nowNanos), logs);
    }

    Set<L> closed(long nowNanos) {
        return isOn(nowNanos) ? closed : Set.of();
    }

    private boolean isOn(long nowNanos) {
        return endNanos - nowNanos > 0;
    }
}

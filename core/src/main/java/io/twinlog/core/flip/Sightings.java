package io.twinlog.core.flip;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** When the other cluster was last known to depend on its grantors, and so not to have been told to go on alone. */
final class Sightings {
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final long ABSENCE_MS = 10_000;

    /** A witness that wakes from a freeze grants the requests that had reached it before. */
    private static final long WAKING_MS = 2000;

    private final LongSupplier nanos;
    private long seenMs = NEVER;
    private long witnessAnsweredMs;
    private long grantsCountFromMs = NEVER;

    Sightings(LongSupplier nanos) {
        this.nanos = nanos;
        witnessAnsweredMs = now();
    }

    void peerAnswered(long askedNanos) {
        seenMs = Math.max(seenMs, TimeUnit.NANOSECONDS.toMillis(askedNanos));
    }

    /** @param quietMs since its last grant to the other cluster */
    void witnessAnswered(long quietMs) {
        long now = now();
        if (now - witnessAnsweredMs > ABSENCE_MS) {
            grantsCountFromMs = now + WAKING_MS;
        }
        witnessAnsweredMs = now;
        if (quietMs < now - grantsCountFromMs) {
            seenMs = Math.max(seenMs, now - quietMs);
        }
    }

    long agoMs() {
        return now() - seenMs;
    }

    private long now() {
        return TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong());
    }
}

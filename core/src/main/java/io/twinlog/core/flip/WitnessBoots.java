package io.twinlog.core.flip;

import io.twinlog.core.call.LeaseCalls.Seat;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Notices two witnesses behind one name: a boot that has ended never answers again. */
final class WitnessBoots {
    private static final Duration ALARM = Duration.ofSeconds(10);
    private static final int REMEMBERED = 16;

    private final LongSupplier nanos;
    private final Deque<UUID> heard = new ArrayDeque<>();

    private @Nullable Seat seat;
    private @Nullable UUID last;
    private long lastSinceNanos;
    private @Nullable Long returnedNanos;

    WitnessBoots(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** An answer to a call from before the last change of boot may only be late. */
    void answered(Seat at, UUID boot, long askedNanos) {
        if (boot.equals(last) || (last != null && askedNanos - lastSinceNanos <= 0)) {
            return;
        }
        if (!at.equals(seat)) {
            seat = at;
            heard.clear();
            returnedNanos = null;
        }
        last = boot;
        lastSinceNanos = nanos.getAsLong();
        if (heard.contains(boot)) {
            returnedNanos = lastSinceNanos;
        } else {
            heard.add(boot);
        }
        if (heard.size() > REMEMBERED) {
            heard.removeFirst();
        }
    }

    boolean alternate() {
        return returnedNanos != null && nanos.getAsLong() - returnedNanos < ALARM.toNanos();
    }
}

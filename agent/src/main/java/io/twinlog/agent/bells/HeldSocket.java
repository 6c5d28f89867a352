package io.twinlog.agent.bells;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A socket that never gets past its greeting, so that its client neither uses it nor lets it idle out. */
final class HeldSocket {
    private static final long LONGEST_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

    private Greeting last;
    private boolean waits = true;
    private long greetedNanos;
    private long activeNanos;
    /** The correlation ID that the last greeting would have, had the client only greeted since it was last active. */
    private int ifQuiet;

    HeldSocket(Greeting first, long now) {
        last = first;
        greetedNanos = now;
        activeNanos = now;
        ifQuiet = first.correlation();
    }

    boolean carries(Greeting greeting) {
        return last.connection().equals(greeting.connection());
    }

    /** @param sockets how many held sockets its client may have here. Each greets once a round, in any order */
    void greeted(Greeting greeting, int sockets, long now) {
        last = greeting;
        waits = true;
        // A client that was held up, as by its garbage collector, had no chance to send anything else.
        activeNanos += Math.max(0, now - greetedNanos - LONGEST_ROUND_NANOS);
        greetedNanos = now;
        ifQuiet += sockets;
        int others = greeting.correlation() - ifQuiet;
        if (others >= sockets) {
            activeNanos = now;
        }
        if (Math.abs(others) >= sockets) {
            ifQuiet = greeting.correlation();
        }
    }

    /** The greeting that awaits an answer, which the caller must give; null if the next is still on its way. */
    @Nullable
    Greeting take() {
        Greeting waiting = waits ? last : null;
        waits = false;
        return waiting;
    }

    Greeting last() {
        return last;
    }

    long greetedNanos() {
        return greetedNanos;
    }

    /** When its client was last seen to have sent anything but greetings. */
    long activeNanos() {
        return activeNanos;
    }
}

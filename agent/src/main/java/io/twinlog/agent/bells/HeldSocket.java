package io.twinlog.agent.bells;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A socket that never gets past its greeting, so that its client neither uses it nor lets it idle out. */
final class HeldSocket {
    private static final long LONGEST_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);
    /** Longer than {@code follow.WaitingRoom} keeps a request. */
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private Greeting last;
    private boolean waits = true;
    private long greetedNanos;
    private long activeNanos;
    private long lastRequestNanos;
    private int otherGreetings;
    private boolean rung;
    /** The correlation ID that the last greeting would have, had the client only greeted since it was last active. */
    private int ifQuiet;

    HeldSocket(Greeting first, long now) {
        last = first;
        greetedNanos = now;
        activeNanos = now;
        lastRequestNanos = now;
        ifQuiet = first.correlation();
    }

    boolean carries(Greeting greeting) {
        return last.connection().equals(greeting.connection());
    }

    /** @param sockets how many held sockets its client may have here. Each greets once a round, in any order */
    void greeted(Greeting greeting, int sockets, long now) {
        int between = greeting.correlation() - last.correlation() - 1;
        boolean alone = between <= otherGreetings;
        // One may still be on its way.
        otherGreetings = alone ? Math.min(1, otherGreetings - between) : 0;
        last = greeting;
        waits = true;
        // A client that was held up, as by its garbage collector, had no chance to send anything else.
        long heldUpNanos = Math.max(0, now - greetedNanos - LONGEST_ROUND_NANOS);
        activeNanos += heldUpNanos;
        lastRequestNanos = alone ? lastRequestNanos + heldUpNanos : now;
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

    /** Another of its client's held sockets is about to greet. */
    void expectOther() {
        otherGreetings++;
    }

    /** Its client has just been given a reason to send a request. */
    void expectRequest(long now) {
        lastRequestNanos = now;
    }

    /**
     * Rings once its client has sent no request at all for so long that none can be waiting at a live broker, and otherwise has
     * it greet again. An answer that reaches Java together with a ring makes it throw, and forget every request that the ring
     * cancels. Its transaction would then hang for good.
     */
    void ringIfStuck(long now) {
        boolean fresh = now - greetedNanos <= FRESH_NANOS;
        if (waits && fresh && greetedNanos - lastRequestNanos >= STUCK_NANOS) {
            waits = false;
            rung = true;
            last.ring();
        } else if (waits && now - greetedNanos >= PROBE_NANOS) {
            waits = false;
            last.repeat();
        }
    }

    boolean wasRung() {
        return rung;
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

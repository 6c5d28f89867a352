package io.twinlog.core.waits;

import java.util.Locale;

/** Where a write waits. Each is timed by one broker's own clock. See journal/finding-the-slow-machine.md. */
public enum Stage {
    /** On the writer: from a produce request's arrival until its answer leaves. */
    WRITE,
    /** On the writer: until a handler takes the request, with any time for which it was held back. */
    QUEUE,
    /** A handler's work on one request, or a feed's on one answer. */
    APPEND,
    /** From a leader's append until all of its in-sync followers have it. */
    REPLICATION,
    /** The same for each follower, which is the peer. */
    FOLLOWER,
    /** On the writer: from then until the receipt. The peer is the standby's broker. */
    RECEIPT,
    /** On the standby: a call to the writer's broker, which is the peer, and back. */
    ROUND_TRIP,
    /** On the standby: how much longer than the quickest the peer's records took on the line. */
    LINE_QUEUE,
    /** How late a timer fires, as when the machine or the JVM stands still. */
    PAUSE;

    private final String label = name().toLowerCase(Locale.ROOT);

    public String label() {
        return label;
    }
}

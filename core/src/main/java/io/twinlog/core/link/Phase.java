package io.twinlog.core.link;

/** Where one cluster stands in a link. */
public enum Phase {
    /** Takes writes while its brokers hold a lease. */
    WRITING,
    /** A switchover has begun, and writes go on. Only earlier releases store it, on their way to FENCED. */
    DRAINING,
    /** Refuses writes for a switchover, and may still reopen. */
    FENCED,
    /** An old writer that has heard of a later generation, and waits for the operator's rejoin. */
    DEPOSED,
    /** Mirrors the writer, but has yet to reconcile its past or finish its first copy. */
    REJOINING,
    /** Mirrors the writer. */
    FOLLOWING,
    /** Has stopped mirroring and makes its cuts. There is no way back. */
    PROMOTING;

    public boolean writerSide() {
        return this == WRITING || this == DRAINING || this == FENCED || this == DEPOSED;
    }

    public boolean takesWrites() {
        return this == WRITING || this == DRAINING;
    }

    public boolean mirrors() {
        return this == REJOINING || this == FOLLOWING;
    }

    /** The word that operators see. */
    public String role() {
        return takesWrites() ? "writer" : writerSide() ? "fenced" : "standby";
    }
}

package io.twinlog.core.link;

import com.fasterxml.jackson.annotation.JsonAlias;

/** Where one cluster stands in a link. */
public enum Phase {
    /** Takes writes while its brokers hold a lease. */
    WRITING,

    /** Refuses writes for a switchover, and may still reopen. Releases before 0.3.0 stored a step before it. */
    @JsonAlias("DRAINING")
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
        return this == WRITING || this == FENCED || this == DEPOSED;
    }

    public boolean takesWrites() {
        return this == WRITING;
    }

    public boolean mirrors() {
        return this == REJOINING || this == FOLLOWING;
    }

    /** The word that operators see. */
    public String role() {
        return takesWrites() ? "writer" : writerSide() ? "fenced" : "standby";
    }
}

package io.twinlog.core.producers;

import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;

/** What a following listener does with its clients. */
public enum Route {
    /** This cluster writes, and serves them. */
    HERE,
    /** A switchover has fenced this cluster: it serves reads, and writes wait. */
    PAUSED,
    /** The other cluster writes, and clients are sent there. */
    PEER,
    /** This cluster is being promoted: clients are told its leaders already, and wait at them. */
    OPENING,
    /** No writer is known, but one is expected here or there: clients wait for a while. */
    WAITING,
    /** This cluster may have been replaced without hearing of it, so it must let its clients go. */
    AWAY;

    /** What this broker knows of its lease. */
    public enum Lease {
        HELD,
        /** Missing only for a moment so far, as just after a start or a promotion. */
        AWAITED,
        LOST
    }

    /**
     * Nobody is sent to a cluster before it writes, since a client would stay there if it fell silent and the link came back.
     *
     * @param peerWrites the generation that the other cluster was just seen to write; -1 if none
     */
    public static Route of(LinkState local, Lease lease, int peerWrites) {
        Phase phase = local.phase();
        if (phase.takesWrites() && lease == Lease.HELD) {
            return HERE;
        }
        if (peerWrites > local.generation() || (phase.mirrors() && peerWrites == local.generation())) {
            return PEER;
        }
        return switch (phase) {
            case WRITING -> lease == Lease.LOST ? AWAY : WAITING;
            case FENCED -> PAUSED;
            case DEPOSED -> AWAY;
            case REJOINING, FOLLOWING -> WAITING;
            case PROMOTING -> OPENING;
        };
    }

    public boolean leadsToPeer() {
        return this == PEER;
    }

    public boolean servesReads() {
        return this == HERE || this == PAUSED;
    }
}

package io.twinlog.core.groups;

import io.twinlog.core.link.Link;
import org.jspecify.annotations.Nullable;

/** What a coordinator lets clients do with a link's groups. */
public enum GroupAccess {
    /** The writer serves them. Changes to offsets still need the lease. */
    OPEN,
    /** A switchover is carrying them over, so neither offsets nor membership may change. */
    FROZEN,
    /** They are what the old writer had. Clients may read there, but not commit. */
    DEPOSED,
    /** They are copies. A group may run here, and is then left alone. */
    COPIES,
    /** They have yet to be settled or replaced, so their offsets may lie beyond the log. */
    CLOSED;

    /**
     * @param promoted whether a flip began this generation here, rather than the link's creation
     * @param mark the coordinator's own
     */
    public static GroupAccess of(Link link, boolean promoted, @Nullable GroupMark mark) {
        boolean settled = !promoted || (mark != null && mark.writes(link.generation()));
        return switch (link.phase()) {
            case WRITING -> settled ? OPEN : CLOSED;
            case FENCED -> settled ? FROZEN : CLOSED;
            case DEPOSED -> settled ? DEPOSED : CLOSED;
            case REJOINING, FOLLOWING -> mark == null || mark.follows(link) ? COPIES : CLOSED;
            case PROMOTING -> CLOSED;
        };
    }

    public boolean servesOffsets() {
        return this != CLOSED;
    }

    public boolean servesMembers() {
        return this != CLOSED && this != FROZEN;
    }
}

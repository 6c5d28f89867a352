package io.twinlog.core.groups;

import io.twinlog.core.link.Position;

/**
 * What becomes of a commit after a failover. Only one that takes a group's offset past the cut is in doubt, since it
 * may count lost records. It is stored if its sender took its position from this cluster.
 */
public enum Verdict {
    STORE,
    /** Its own leader epoch shows that it counts lost records, so the cut is stored. */
    LOWER,
    /** Nothing shows whether it counts lost records or new ones. */
    REFUSE;

    /**
     * @param end where the generation ends in which the sender may have read
     * @param stored the group's present offset, or -1
     * @param member whether Kafka takes the sender for a member. A failover leaves none to a group that has offsets
     * @param upToDate whether the sender's connection has read the group here, or has gone back
     */
    public static Verdict of(Position committed, long end, long stored, boolean member, boolean upToDate) {
        if (committed.offset() <= end || stored > end || isBelieved(committed, stored, member, upToDate)) {
            return STORE;
        }
        return committed.leaderEpoch() >= 0 ? LOWER : REFUSE;
    }

    /** Whether it is stored wherever the cut lies. Refusing first commits would keep some clients from ever starting. */
    public static boolean isBelieved(Position committed, long stored, boolean member, boolean upToDate) {
        return upToDate || (stored >= 0 ? member : committed.leaderEpoch() < 0);
    }
}

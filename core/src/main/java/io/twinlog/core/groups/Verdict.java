package io.twinlog.core.groups;

import io.twinlog.core.link.Position;

/**
 * What becomes of a commit after a failover. Only one that takes a group's offset past the cut is in doubt, since it
 * may count lost records. It is stored if its sender took its position from this cluster.
 */
public enum Verdict {
    STORE,
    /** The cut is stored: the commit's epoch shows that it counts lost records, or its group needs somewhere to resume. */
    LOWER,
    /** Nothing shows whether it counts lost records or new ones. */
    REFUSE;

    /**
     * @param end where the generation ends in which the sender may have read
     * @param stored the group's present offset, or -1
     * @param member whether Kafka takes the sender for a member. A failover leaves none to a group that has offsets
     * @param upToDate whether the sender's connection has read the group here, or has gone back
     * @param recent whether a consumer may still be working on a poll from before the failover
     */
    public static Verdict of(
            Position committed, long end, long stored, boolean member, boolean upToDate, boolean recent) {
        if (committed.offset() <= end || stored > end || isBelieved(committed, stored, member, upToDate, recent)) {
            return STORE;
        }
        // A member that is refused joins again, and with no offset it would skip to the end.
        return committed.leaderEpoch() >= 0 || member ? LOWER : REFUSE;
    }

    /** Whether it is stored wherever the cut lies. Doubting first commits for good would keep some clients from starting. */
    public static boolean isBelieved(
            Position committed, long stored, boolean member, boolean upToDate, boolean recent) {
        return upToDate || (stored >= 0 ? member : committed.leaderEpoch() < 0 && !recent);
    }
}

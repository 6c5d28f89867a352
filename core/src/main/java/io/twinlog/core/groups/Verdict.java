package io.twinlog.core.groups;

import io.twinlog.core.link.Position;

/**
 * What becomes of a commit after a failover. Only one that takes a group's offset past the cut is in doubt, since it
 * may count lost records, and the first of a member that was kept. It is stored if its sender took its position from
 * this cluster.
 */
public enum Verdict {
    STORE,
    /** The cut is stored, since the commit's own epoch shows that it counts lost records. */
    LOWER,
    /** Nothing shows whether it counts lost records or new ones. */
    REFUSE,
    /** The same. Its sender now joins again, so the cut is stored for it to resume from. */
    REFUSE_AT_CUT;

    /** What is known of where a commit's sender took its position. */
    public enum Sender {
        /** A member that has joined since the failover, or a connection that has read the group or gone back. */
        UP_TO_DATE,
        /** A member that the failover kept, and that a refusal sends back to where its group began. */
        KEPT_AND_RESETTABLE,
        /** Any other member that the failover kept. */
        KEPT_MEMBER,
        STRANGER
    }

    /**
     * @param end where the generation ends in which the sender may have read
     * @param stored the group's present offset, or -1
     */
    public static Verdict of(Position committed, long end, long stored, Sender sender) {
        // Even below the cut, since what it made of those records may be lost.
        if (sender == Sender.KEPT_AND_RESETTABLE) {
            return REFUSE;
        }
        if (committed.offset() <= end || stored > end || sender == Sender.UP_TO_DATE) {
            return STORE;
        }
        if (committed.leaderEpoch() >= 0) {
            return LOWER;
        }
        return sender == Sender.KEPT_MEMBER ? REFUSE_AT_CUT : REFUSE;
    }
}

package io.twinlog.core.groups;

import io.twinlog.core.link.Position;

/**
 * What becomes of a commit after a failover. Only one that takes a group's offset past the cut is in doubt, since it
 * may count lost records. No epoch from before the failover is handed out, so one proves that it does.
 */
public enum Verdict {
    STORE,
    /** The offset goes no further than the cut: its epoch shows that it is stale, or its group needs somewhere to resume. */
    LOWER,
    /** Nothing shows whether it counts lost records or new ones. */
    REFUSE;

    /** What is known of where the sender of a commit without an epoch took its position. */
    public enum Sender {
        /** A member that has joined since the failover, or a connection that has read the group or gone back. */
        UP_TO_DATE,
        /** A member that the failover may have kept, since its group has no offset. */
        KEPT_MEMBER,
        STRANGER
    }

    /**
     * @param committed with an epoch from before the failover, or none
     * @param end where the generation ends in which the sender may have read
     * @param stored the group's present offset, or -1
     */
    public static Verdict of(Position committed, long end, long stored, Sender sender) {
        if (committed.offset() <= end || isBelieved(committed, stored, sender)) {
            return STORE;
        }
        if (committed.leaderEpoch() >= 0) {
            return LOWER;
        }
        return stored > end ? STORE : sender == Sender.KEPT_MEMBER ? LOWER : REFUSE;
    }

    /**
     * Whether a commit's epoch tells where its sender has read. Sarama repeats the one that it fetched with its offset, or
     * leaves the field at 0. Older versions do not give their name.
     *
     * @param software as Kafka has it for the connection
     */
    public static boolean isOfLastRecord(int epoch, String software) {
        return !software.equals("sarama") && !(epoch == 0 && software.equals("unknown"));
    }

    /** Whether it is stored wherever the cut lies. */
    public static boolean isBelieved(Position committed, long stored, Sender sender) {
        return committed.offset() <= stored || (committed.leaderEpoch() < 0 && sender == Sender.UP_TO_DATE);
    }
}

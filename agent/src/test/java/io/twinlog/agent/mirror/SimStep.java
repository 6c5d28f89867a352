package io.twinlog.agent.mirror;

/** What a {@link SimSchedule} can do next, each with its weight in the draw. */
enum SimStep {
    PRODUCE(24),
    FOLLOW(8),
    MIRROR(8),
    ROUND(16),
    CHORES(6),
    ROLL(8),
    CLEAN(12),
    FLUSH(3),
    DELETE(2),
    CRASH(5),
    CRASH_ALL(1),
    START(8),
    WIPE(1),
    SHRINK_ISR(1),
    ELECT(2),
    ELECT_UNCLEANLY(3),
    LINE(2),
    FAIL_OVER(2),
    FENCE(1),

    DRIVE(8),
    WAIT_HOURS(2),
    BACK_UP(1),
    RESTORE(1),
    ACCEPT_RESTORE(1),
    FLIP_BIT(1),
    // Each of these is a usual run of the steps above, which chance alone would seldom line up.
    BURST(5),
    SETTLE_AND_COMPACT(5),
    FLIP_AND_REJOIN(2),
    LOSE_FOR_LONG(2),
    RETURN(2),
    REPLACE_DISK(2),
    LONG_OUTAGE(1),
    SWITCH_OVER(2),
    FALL_BEHIND_AND_LEAD(1),
    DELETE_UNHEARD(2),
    MISS_A_FLIP_AND_LEAD(1),
    LOSE_WHAT_WAS_DELETED(1),
    // Only with unclean elections off, and in scenes.
    LOSE_REGIONS_POWER(0),
    GIVE_WORD(0),
    RECEIPT(0),
    LOSE_A_RECEIPTED_TAIL(0),
    HAND_A_DOUBT_ON(0),
    TURN_ROUND(0),
    // Only for a tiered topic.
    TIER(0),
    UPLOAD(0),
    SETTLE_AND_TIER(0),
    STORE_FAILS(0),
    FILL_DISKS(0),
    LOSE_A_SEGMENT(0),
    FAIL_OVER_AFTER_UPLOADS(0),
    FAIL_OVER_WITH_FULL_DISKS(0),
    UPLOAD_BEYOND_THE_POINT(0),
    BRING_AN_UPLOAD_BACK(0),
    UNDO_A_REMOTE_DELETION(0),
    NO_TRANSACTIONS(0),
    LOSE_A_SEGMENT_ON_EACH_SIDE(0),

    // Only for scenes.
    WAKE_A_DEPOSED_LEADER(0),
    ANSWER_BEFORE_THE_RAISE(0),
    BYPASS_A_FOLLOWER(0),
    ACCEPT_RESTORE_AND_UPGRADE(0),
    ELECT_A_HALF_COPIED_WRITER(0),
    CHANGE_LEADER_IN_A_COPY(0),
    CHANGE_LEADER_UNDER_A_FAST_CLOCK(0),
    RESTART_IN_A_BACKFILL(0),
    ANSWER_A_COPY_LATE(0),
    FILE_AN_EPOCH_LATE(0),
    MISS_A_TOMBSTONE(0),
    DELETE_A_TRANSACTION_AND_CUT_ITS_MARKER(0);

    final int weight;

    SimStep(int weight) {
        this.weight = weight;
    }
}

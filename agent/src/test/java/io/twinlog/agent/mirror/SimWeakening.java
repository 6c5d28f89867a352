package io.twinlog.agent.mirror;

import io.twinlog.agent.hook.MirroringHooks;
import java.util.Set;

/** A past fix, taken out to show that the simulation would have found its fault. */
enum SimWeakening {
    NONE(),
    FOLLOWER_KEEPS_A_REUSED_EPOCH("Plan.dropsReusedEpochs"),
    PARTIAL_COPY_REPLACES_A_WHOLE_ONE("Planner.replacesWholeCopy"),
    EPOCHS_STAY_CUT_OFF("EpochCheckpoints.recoverEarliest"),
    FOLLOWER_HIDES_ANOTHER_HISTORY("Truncations.dropBelowLeadersStart"),
    EXPIRED_PRODUCERS_ARE_NOT_REBUILT("Truncations.rebuildProducersAfter"),
    CLEANING_CUT_SHORT_IS_FORGOTTEN("BEGIN_CLEANING"),
    CLEANER_RESUMES_WITH_WRONG_ABORTS("ABORT_RANGE"),
    ABORT_INDEX_OF_MANY_BATCHES("ABORT_INDEX"),
    COMPACTION_ON_A_LOST_MARKER("UndoneCommits.spoil"),
    INHERITED_GAPS_ARE_FORGOTTEN("InheritedGaps.below", "InheritedGaps.isOrphaned"),
    HALF_MADE_COPY_OUTLIVES_ITS_LEADER("InheritedGaps.isOrphaned"),
    FOLLOWER_KEEPS_SPOILT_COMPACTION("TRUNCATE_FOLLOWER"),
    OLD_WRITER_EXPIRES_ITS_SUFFIX("EXPIRE"),
    COMPACTION_DOES_NOT_WAIT("CLEAN"),
    ABSENT_REPLICA_MISSES_A_REJOIN("Absences.note"),
    ABSENT_REPLICA_MISSES_AN_EMPTYING("FOLLOW"),
    PARTIAL_COPY_IS_OPENED("Refills.isPartial"),
    HOLES_GO_UNNOTICED("SourceCompaction.overtakes"),
    CUT_LOSES_AN_EPOCH_FROM_ITS_FILE("FLUSH_LOG"),
    LATER_EPOCH_SHOWS_NO_DIVERGENCE("END_OF_EPOCH"),
    MISSED_CUT_STAYS_OPEN("Elections.findUnfinishedCut"),
    LOST_TAIL_IS_NEVER_DOUBTED("LostTails.mayReturn"),
    ABSENT_REPLICA_MISSES_A_TRUNCATION("Absences.noteTruncated"),
    EPOCHS_ALONE_PROVE_A_PREFIX("SharedPrefixes.contradiction"),
    RESTORED_WRITER_IS_FOLLOWED("!Restores.mayDrop"),
    DAMAGE_PASSES_FOR_COMPACTION("BatchHeaders.isDamaged"),
    SUFFIX_STAYS_BEHIND_THE_LOG_START("Plan.dropsSuffixOnly"),
    COPY_LACKS_ITS_HEAD("Planner.lacksHead", "Copy.lacksHead", "Plan.lowersStart", "Absences.lacksHead"),
    EMPTY_LEADER_LEAVES_NO_NOTE("Plan.goesBackEmpty"),
    SHORT_COPY_IS_OPENED("!LostMarks.isHeld"),
    LOST_MARK_IS_STILL_REQUIRED("LostMarks.note"),
    POINT_OUTLIVES_A_RESTORE("Restores.isNewlyAccepted"),
    NOTE_SHORTENS_AN_EMPTY_LOG("Elections.isSpared"),
    RECOVERY_HIDES_A_LOST_MARKER("UndoneCommits.endOfMarkersAcross"),
    DELETED_TRANSACTION_STAYS_OPEN("DeletedTransactions.forget"),
    HALF_COPIED_REPLICA_IS_OPENED("InheritedGaps.isHalfCopied"),
    LOG_START_HIDES_A_LOST_TAIL("Planner.endsUnvouched"),
    LOG_ENDS_IN_A_GAP("UndoneCommits.endsInHole"),
    UNSEEN_TAIL_GETS_NO_NOTE("Absences.isElectedUncleanly"),
    EPOCHS_END_A_RESTORED_WRITERS_DOUBT("SourceLogs$Followed.isUnlike"),
    RESTORED_WRITER_MOVES_THE_START("Copy.awaitsChoice"),
    EARLIER_ACCEPTANCE_IS_UNKNOWN("EarlierAcceptances.store"),
    STANDBY_FOLLOWS_ANY_LOSS("LastReplica.keeps"),
    NO_LEADER_IS_DOUBTED("SuspectReplicas.contains"),
    DEPOSED_LEADER_VOUCHES("LastReplica.confirmLeaders"),
    FOLLOWER_OUTRUNS_THE_DOUBT("ClosedReads.wouldLoseDoubt"),
    LOSS_BELOW_THE_CUT_IS_FOLLOWED("SourceLogs$SourceLog.lacksItsCut"),
    LOG_OPENS_BELOW_ITS_CUT("DoubtedLogs.endsBelowCut"),
    // The first is an asynchronous link whose failover is called lossless.
    WATERMARK_IGNORES_THE_STANDBY("BOUND_WATERMARK"),
    FOLLOWER_SKIPS_UNTIL_THE_RAISE("MirrorHooks.highestCopiedEpoch"),
    SHRUNK_COPY_STAYS_LEVEL("IntactCopies.mayHaveShrunk"),
    RECEIPT_RISES_BEFORE_THE_SHRINK("!SimBypass.leaderActsOnTheNote"),
    // These show only where leaders push.
    DROPPED_PUSH_COUNTS_AS_TOLD("PushedLog.forgetTold"),
    OVERTAKEN_PUSH_IS_TAKEN("PushWindow.isOvertaken"),
    PUSH_IS_NOT_AWAITED("PushedLog.isUnderWay", "PushWindow.isOvertaken"),
    REST_OF_A_FULL_PUSH_IS_NOT_OWED("PushedLog.owe"),
    // These show only on a tiered topic.
    WRITER_UPLOADS_WHAT_THE_STANDBY_LACKS("!Allowances$Allowance.below"),
    COPY_UPLOADS_BEYOND_THE_POINT("!Allowances.kept"),
    UPLOADS_ARE_TRUNCATED_WITHOUT_A_RESET("Resets.dropsUploads"),
    KAFKA_COUNTS_DELETED_SEGMENTS("UPLOAD_PASS", "!Tiers.freeBelow"),
    SEGMENT_IS_FREED_DURING_ITS_UPLOAD("Resets.dropsUploads", "!Uploads.endOfGap", "!TierHooks.lastUploaded"),
    UNDONE_DELETION_LEAVES_A_HOLE("!Expiry.standbysStart", "EpochCheckpoints.recoverStart", "Holes.look"),
    CRASH_TURNS_A_DELETION_INTO_A_HOLE("Tiers.keepStart"),
    RESET_DESTROYS_THE_LAST_COPY("Holes.requireWholeSource"),
    HOLE_IS_NOT_MENDED("Holes.look"),
    SEGMENTS_OUTLIVE_A_RESET("Resets.isUnderWay"),
    SHORTER_SEGMENT_HIDES_A_LONGER("RemoteCover.misleads"),
    NEW_FOLLOWER_FORGETS_ITS_PRODUCERS("REMOTE_PRODUCERS"),
    HALF_JOINED_FOLLOWER_GOES_ON("REMOTE_JOIN"),
    REMOTE_READ_GIVES_ANOTHER_HISTORY("REMOTE_READ"),

    // These take out no fix, but the waiver for one of Kafka's own faults.
    KEPT_TAIL_COUNTS("SimPromises.noteReturn"),
    KEPT_TAIL_COUNTS_WITHOUT_HOOKS("SimPromises.noteReturn", MirroringHooks.ALL),
    MISSED_TOMBSTONE_COUNTS("SimPromises.noteMissedTombstones"),
    MISSED_TOMBSTONE_COUNTS_WITHOUT_HOOKS("SimPromises.noteMissedTombstones", MirroringHooks.ALL),
    TORN_KEYS_COUNT("SimPromises.excuse"),
    TORN_KEYS_COUNT_WITHOUT_HOOKS("SimPromises.excuse", MirroringHooks.ALL),
    REFILL_ENDS_BEFORE_THE_POINT_MOVES("Refills.guardsAbsentReplica"),
    DEPOSED_WRITER_COMPACTS("Cleaning.mayBeDeposed"),
    NEW_COPY_ALLOWS_COMPACTION("Cleaning.mayPutBack"),
    COPY_GOES_ON_WITH_ANOTHER_LEADER("CompactedFollowers.mayMissMarker"),
    PRODUCERS_CLOCK_HIDES_A_MARKER("!CompactedFollowers.hasBrokersTime"),
    OLD_TIMESTAMPS_EMPTY_A_REPLICA("CompactedFollowers.isRecent"),
    DELETED_RECORDS_STAY_UNCOMPARED("Attacher.dropDeleted"),
    ABSENT_REPLICA_OUTLIVES_A_RESTORE("Aligner.distrustAbsent"),
    LATER_GAP_PASSES_FOR_AN_OLD_ONE("Copy.mayMeetNewGaps"),
    TORN_SOURCE_LEAVES_A_TRANSACTION_OPEN("Planner.leavesOpenWhatTheSourceLacks"),
    SHORT_COPY_IS_PUT_BACK("!Cutter.wouldOpen"),
    A_HOLE_HIDES_A_RESTORE("SharedPrefixes.unvouched");

    /** Hooks, and methods that do nothing and answer false or 0. After a '!' they answer true. */
    @SuppressWarnings("ImmutableEnumChecker")
    final Set<String> removed;

    SimWeakening(String... removed) {
        this.removed = Set.of(removed);
    }
}

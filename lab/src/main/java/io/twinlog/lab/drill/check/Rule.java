package io.twinlog.lab.drill.check;

import java.util.Locale;

/** Everything that fails a drill, under the promise that it belongs to. Each comment says when it fails. */
public enum Rule {
    /** An acknowledged record is not at its offset, and no failover's cut lies at or below it. */
    ACKNOWLEDGED_RECORD_KEPT("P1"),
    /** The log holds a record that nobody sent there, or with changed bytes. */
    ONLY_SENT_RECORDS_STORED("P1"),
    /** At the end the clusters differ in an offset, a record, a leader epoch or what is committed. */
    COPIES_EQUAL("P1"),
    /**
     * At the end any replica of either cluster is missing, is short or differs from the others in a batch. In a
     * compacted partition: in a record that both hold, a key's last value or an open transaction. In an internal
     * topic: within its cluster, in a batch that compaction has not touched.
     */
    REPLICAS_EQUAL("P1"),
    /**
     * At the end a replica's file of leader epochs disagrees with its batches, other than by lacking the latest ones.
     */
    EPOCHS_FILED("P1"),
    /**
     * In the compacted topic, a consumer of either cluster ends up without a key's last surviving write, or with a
     * deleted key.
     */
    LATEST_VALUE_KEPT("P1"),
    /**
     * With {@code deletions}, the writer's log starts later than retention and the surviving deletions allow, or at
     * the end a replica lacks records that the writer serves.
     */
    HEAD_KEPT("P1"),
    /** A reader, other than of a lost region past its cut, saw a record that did not survive. */
    READ_RECORD_KEPT("P1"),
    /** A cut is missing, or is not where the old writer's records end. */
    CUT_REPORTED_EXACTLY("P1"),
    /** A failover drops received records of a partition that no transaction writes. */
    PLAIN_RECORDS_KEPT("P1"),
    /** A cluster accepted a write that was sent after the other had acknowledged one. */
    ONE_WRITER("P2"),
    /** A writer accepted a write that was sent over 4 s after it lost both other sites. */
    LEASE_ENDS("P2"),
    /** A group read a record before an earlier one that survived. */
    NO_RECORD_SKIPPED("P3"),
    /** A group went back below an acknowledged commit, other than exactly to one that had failed in a fault. */
    NO_REREAD_BELOW_COMMIT("P3"),
    /** A running member read a record twice, with none of the causes in {@link Excuses}. */
    MEMBERS_KEEP_PLACE("P3"),
    /** 30 s after the load, a group's offsets still differ between the clusters. */
    OFFSETS_EQUAL("P3"),
    /** A surviving input has no surviving result of the plain pipeline. */
    PIPELINE_AT_LEAST_ONCE("P3"),
    /** A record is stored twice. */
    NO_DUPLICATE("P4"),
    /** A record got an older record's offset. */
    NO_FALSE_DUPLICATE("P4"),
    /** A record overtook another. */
    PRODUCER_ORDER_KEPT("P4"),
    /** Part of a transaction is visible. */
    TRANSACTION_WHOLE("P5"),
    /** A transaction ended otherwise than its producer was told. */
    TRANSACTION_OUTCOME_KEPT("P5"),
    /** A read-committed reader, other than of a lost region, saw a transaction that did not survive. */
    ABORTED_RECORD_NEVER_READ("P5"),
    /** A transaction that began before a failover's cut was committed after it. */
    OPEN_TRANSACTION_ABORTED("P5"),
    /**
     * A switchover aborted a transaction, or a commit or a send failed at one, unless a failover, an unclean election,
     * its timeout or a member's expulsion in a fault explains that.
     */
    OPEN_TRANSACTION_GOES_ON("P5"),
    /** A read-committed reader cannot reach the log end. */
    NO_HANGING_TRANSACTION("P5"),
    /** A failover's list of aborted transactions lacks one, or names one that is visible. */
    ABORT_REPORTED("P5"),
    /** At the end a replica's index of aborts disagrees with its markers. */
    ABORTS_FILED("P5"),
    /** A surviving input has no result or two, or a result has no surviving input. */
    PIPELINE_EXACTLY_ONCE("P5"),
    /** A transaction outside the link is torn or undone. */
    NEIGHBOUR_WHOLE("P5"),
    /** A transaction outside the link fails or takes over 20 s, although its own region was not lost. */
    NEIGHBOUR_LEFT_ALONE("P5"),
    /** A lost record that was acknowledged or served is outside the rejoin's suffix. */
    SUFFIX_REPORTED("P6"),
    /** The rejoin does not list a transaction that the old writer served as committed and the cut aborted. */
    UNDONE_COMMIT_REPORTED("P6"),
    /** {@code quarantine export} lacks such a record, holds a survivor or calls an aborted transaction committed. */
    SUFFIX_QUARANTINED("P6"),
    /** A lost record is in the log again, or is served after the rejoin. */
    SUFFIX_STAYS_GONE("P6"),
    /**
     * {@code lost} leaves out an acknowledged record that is gone, names one twice or one that the writer has, gives
     * too short a window, or is incomplete with no fault, deletion or compaction to explain it.
     */
    LOSS_ACCOUNTED("P6"),
    /**
     * The replay writes a record that the writer has, an aborted one, a part of a transaction or a key's older value,
     * or leaves out one that {@code lost} named.
     */
    REPLAYED_ONCE("P6"),
    /** After a lossless failover an acknowledged record is gone. */
    LOSSLESS_RECORD_KEPT("P7"),
    /** After one, a record that any reader was given is gone, or is aborted although it was read as committed. */
    LOSSLESS_READ_KEPT("P7"),
    /**
     * A coordinator shows an older counter than was acknowledged or shown, with no lossy failover or unclean election
     * in between.
     */
    LOSSLESS_OFFSET_KEPT("P7"),
    /** The same for a counter in topics, a setting or a quota, if it stays lower for 15 s. */
    LOSSLESS_CHANGE_KEPT("P7"),
    /** After one, a transaction that its producer saw commit is not visible. */
    LOSSLESS_COMMIT_KEPT("P7"),
    /** A lossless failover sends a member back. */
    LOSSLESS_PLACE_KEPT("P7"),
    /** One fences a producer, or fails a transaction that began after it. */
    LOSSLESS_PRODUCER_KEPT("P7"),
    /** After a lossless failover, {@code lost} names a record or is incomplete, or the replay writes a record. */
    LOSSLESS_NOTHING_LOST("P7"),
    /** A synchronous link failed over with a loss, and without {@code --accept-loss}. */
    LOSS_NEEDS_CONSENT("P7"),
    /** A client got an error that an application could not go on from. */
    NO_FATAL_ERROR("clients"),
    /** A command or {@code verify} failed. */
    STEPS_DONE("progress"),
    /** A partition, group or transactional producer never got across, or the last took over a minute to commit. */
    CLIENTS_RESUME("progress"),
    /** Under 95% of the rate was acknowledged outside faults and flips. */
    RATE_DELIVERED("progress"),
    /**
     * A synchronous drill loses a region whose link it has not harmed first, but no failover is lossless at its first
     * order.
     */
    FAILOVER_LOSSLESS("progress"),
    /** A failover lost a record that was acknowledged over 15 s before the trouble began. */
    LOSS_BOUNDED("progress"),
    /** Retention overtook a reader, so nobody can vouch for those records. If they were not yet due, P1 fails too. */
    READ_BEFORE_EXPIRY("progress"),
    /** Something that a node holds grew steadily. */
    NO_GROWTH("resources"),
    /** A node logged an error that stock Kafka does not log under the same faults. */
    NO_UNEXPLAINED_ERROR("logs");

    private final String promise;

    Rule(String promise) {
        this.promise = promise;
    }

    public String promise() {
        return promise;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}

package io.twinlog.lab.drill.record;

import io.twinlog.lab.drill.plan.Client;

/** One thing that a client sent or got back. Times are microseconds of {@link Clock}. */
public sealed interface Event {
    /** The partition of events that concern no single one. */
    int NO_PARTITION = -1;

    default int partition() {
        return NO_PARTITION;
    }

    /**
     * A record and its answer. An error says nothing about whether the record was stored.
     *
     * @param transaction zero outside transactions
     * @param offset where the broker said it is, or -1
     * @param sentUs when the schedule called for it, which is never after it left
     */
    record Sent(
            int partition,
            long id,
            long transaction,
            int bytes,
            boolean acknowledged,
            long offset,
            long sentUs,
            long doneUs)
            implements Event {}

    /**
     * A record that a reader was given.
     *
     * @param source the input that the pipeline made it from, or zero
     */
    record Read(
            int partition,
            Client reader,
            long offset,
            int leaderEpoch,
            long id,
            long transaction,
            long source,
            long atUs)
            implements Event {
        public boolean sameRecord(Read other) {
            return offset == other.offset && leaderEpoch == other.leaderEpoch && id == other.id;
        }
    }

    /** The key of a record that was sent to a compacted topic. */
    record Keyed(int partition, long id, int key, boolean tombstone) implements Event {}

    /**
     * A pipeline sent this partition a result of an input.
     *
     * @param transaction for the plain pipeline, the result's own ID
     */
    record Made(int partition, long transaction, long source) implements Event {}

    /**
     * A reader was told that its position is outside the log.
     *
     * @param logStart where the log began then, or -1 if the reader did not ask
     */
    record OutOfRange(int partition, Client reader, long offset, long logStart, long atUs) implements Event {
        public boolean expired(long other) {
            return other >= offset && other < logStart;
        }
    }

    /** A group's acknowledged offset commit. */
    record Committed(int partition, Client group, long offset, long sentUs, long doneUs) implements Event {}

    /** An offset commit that failed. It may still have been stored, even after later ones. */
    record Unanswered(int partition, Client group, long offset, long doneUs) implements Event {}

    /** What a group's coordinator gave as its committed offset. */
    record Fetched(int partition, Client group, long offset, long sentUs, long doneUs) implements Event {}

    /** Where a reader stopped, and where the writer's log ended. */
    record Stopped(int partition, Client reader, long position, long logEnd) implements Event {}

    /**
     * A transaction as its producer saw it end.
     *
     * @param endingUs when the producer first asked to commit or abort
     * @param error what its client gave as the reason; empty if nothing failed
     */
    record Ended(long transaction, int records, Outcome outcome, long beganUs, long endingUs, long doneUs, String error)
            implements Event {
        public Ended(long transaction, int records, Outcome outcome, long beganUs, long endingUs, long doneUs) {
            this(transaction, records, outcome, beganUs, endingUs, doneUs, "");
        }
    }

    /** A quarantine export gave a record of this transaction as committed. */
    record ExportedAsCommitted(long transaction) implements Event {}

    /**
     * What {@code lost} said of a failover, besides its records.
     *
     * @param flip its place in the timeline
     * @param keptUntilUs the start of the loss window, or zero
     * @param unknown why the account is incomplete; empty if it is complete
     */
    record Accounted(int flip, long atUs, long keptUntilUs, String unknown) implements Event {}

    /** The replays have run. Unless they are whole, one said that it left records out. */
    record Replayed(boolean whole) implements Event {}

    /** A replay said that it left out a transaction of this producer. */
    record LeftOut(String producer) implements Event {}

    /**
     * The records below an offset may be deleted from {@code sentUs} on.
     *
     * @param index among the short-lived partitions
     */
    record Deletable(int index, long before, boolean answered, long sentUs) implements Event {}

    /** Where the writer said that a short-lived partition starts. */
    record Started(int index, long start, long sentUs, long doneUs) implements Event {}

    /** An error that an application could not have carried on from. */
    record Failed(Client client, String error, long atUs) implements Event {}

    /** A metadata response reached a client. */
    record Refreshed(Client client, long atUs) implements Event {}

    /** Stored by position. */
    enum Outcome {
        COMMITTED,
        /** Aborted without an attempt to commit. */
        ABORTED,
        /** Aborted because the commit was refused. */
        REFUSED,
        UNKNOWN
    }
}

package io.twinlog.lab.drill.check;

import java.util.Locale;

/** Everything that fails a drill, under the promise that it belongs to. */
public enum Rule {
    ACKNOWLEDGED_RECORD_KEPT("P1"),
    ONLY_SENT_RECORDS_STORED("P1"),
    COPIES_EQUAL("P1"),
    REPLICAS_EQUAL("P1"),
    EPOCHS_FILED("P1"),
    LATEST_VALUE_KEPT("P1"),
    HEAD_KEPT("P1"),
    READ_RECORD_KEPT("P1"),
    CUT_REPORTED_EXACTLY("P1"),
    PLAIN_RECORDS_KEPT("P1"),
    ONE_WRITER("P2"),
    LEASE_ENDS("P2"),
    NO_RECORD_SKIPPED("P3"),
    NO_REREAD_BELOW_COMMIT("P3"),
    MEMBERS_KEEP_PLACE("P3"),
    OFFSETS_EQUAL("P3"),
    PIPELINE_AT_LEAST_ONCE("P3"),
    NO_DUPLICATE("P4"),
    NO_FALSE_DUPLICATE("P4"),
    PRODUCER_ORDER_KEPT("P4"),
    TRANSACTION_WHOLE("P5"),
    TRANSACTION_OUTCOME_KEPT("P5"),
    ABORTED_RECORD_NEVER_READ("P5"),
    OPEN_TRANSACTION_ABORTED("P5"),
    OPEN_TRANSACTION_GOES_ON("P5"),
    NO_HANGING_TRANSACTION("P5"),
    ABORT_REPORTED("P5"),
    ABORTS_FILED("P5"),
    PIPELINE_EXACTLY_ONCE("P5"),
    NEIGHBOUR_WHOLE("P5"),
    NEIGHBOUR_LEFT_ALONE("P5"),
    SUFFIX_REPORTED("P6"),
    UNDONE_COMMIT_REPORTED("P6"),
    SUFFIX_QUARANTINED("P6"),
    SUFFIX_STAYS_GONE("P6"),
    LOSS_ACCOUNTED("P6"),
    REPLAYED_ONCE("P6"),
    LOSSLESS_RECORD_KEPT("P7"),
    LOSSLESS_READ_KEPT("P7"),
    LOSSLESS_OFFSET_KEPT("P7"),
    LOSSLESS_CHANGE_KEPT("P7"),
    LOSSLESS_COMMIT_KEPT("P7"),
    LOSSLESS_PLACE_KEPT("P7"),
    LOSSLESS_PRODUCER_KEPT("P7"),
    LOSSLESS_NOTHING_LOST("P7"),
    LOSS_NEEDS_CONSENT("P7"),
    NO_FATAL_ERROR("clients"),
    STEPS_DONE("progress"),
    CLIENTS_RESUME("progress"),
    RATE_DELIVERED("progress"),
    FAILOVER_LOSSLESS("progress"),
    LOSS_BOUNDED("progress"),
    READ_BEFORE_EXPIRY("progress"),
    NO_GROWTH("resources"),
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

package io.twinlog.cli.quarantine;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A quarantined record, as {@code export} prints it.
 *
 * @param producerId null if its producer was not idempotent
 * @param transaction its transaction's outcome on the cluster that dropped it: committed, aborted or open; null if it
 *     was in none
 * @param transactionEnd the offset of that transaction's marker, if it has one
 */
record LostRecord(
        String topic,
        int partition,
        long offset,
        long timestamp,
        byte @Nullable [] key,
        byte @Nullable [] value,
        List<Header> headers,
        @Nullable Long producerId,
        @Nullable String transaction,
        @Nullable Long transactionEnd) {
    static final String COMMITTED = "committed";
    static final String ABORTED = "aborted";
    static final String OPEN = "open";

    record Header(String key, byte @Nullable [] value) {}
}

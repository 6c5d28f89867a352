package io.twinlog.cli.quarantine;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A quarantined record, as {@code export} prints it.
 *
 * @param producerId null if its producer was not idempotent. It is printed as text, since many readers of JSON round a
 *     number above 2^53.
 * @param transactionalId null outside a transaction, or if no old writer has noted it
 * @param transaction its transaction's outcome on the cluster that dropped it: committed, aborted or open; null if it
 *     was in none
 * @param transactionEnd the offset of that transaction's marker, if it has one
 * @param beforeCut whether it had crossed, and was aborted there with its transaction
 */
record LostRecord(
        String topic,
        int partition,
        long offset,
        long timestamp,
        byte @Nullable [] key,
        byte @Nullable [] value,
        List<Header> headers,

        @JsonFormat(shape = JsonFormat.Shape.STRING) @Nullable
        Long producerId,

        int producerEpoch,
        @Nullable String transactionalId,
        @Nullable String transaction,
        @Nullable Long transactionEnd,
        boolean beforeCut) {
    static final String COMMITTED = "committed";
    static final String ABORTED = "aborted";
    static final String OPEN = "open";

    record Header(String key, byte @Nullable [] value) {}

    /** Whether a read-committed consumer could have seen it. */
    boolean tookEffect() {
        return transaction == null || transaction.equals(COMMITTED);
    }

    /** Its producer, for people. */
    String sender() {
        return transactionalId != null ? transactionalId : Objects.toString(producerId, "none");
    }

    int bytes() {
        return length(key)
                + length(value)
                + headers.stream()
                        .mapToInt(one -> one.key().length() + length(one.value()))
                        .sum();
    }

    private static int length(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }
}

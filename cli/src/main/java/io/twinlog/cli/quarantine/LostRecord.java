package io.twinlog.cli.quarantine;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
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
 * @param unacknowledged whether it lies beyond the cut of a lossless failover, so that its producer got no answer
 * @param appendTime whether a broker set its timestamp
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
        boolean beforeCut,
        boolean unacknowledged,
        @JsonIgnore int leaderEpoch,
        @JsonIgnore int sequence,
        @JsonIgnore boolean appendTime) {
    static final String COMMITTED = "committed";
    static final String ABORTED = "aborted";
    static final String OPEN = "open";

    record Header(String key, byte @Nullable [] value) {}

    /** @param end null outside a transaction */
    static LostRecord of(
            TopicPartition partition,
            RecordBatch batch,
            Record record,
            RangeReader.@Nullable End end,
            @Nullable String transactionalId,
            boolean beforeCut,
            boolean unacknowledged) {
        return new LostRecord(
                partition.topic(),
                partition.partition(),
                record.offset(),
                record.timestamp(),
                Utils.toNullableArray(record.key()),
                Utils.toNullableArray(record.value()),
                record.headers().length == 0
                        ? List.of()
                        : Stream.of(record.headers())
                                .map(header -> new Header(header.key(), header.value()))
                                .toList(),
                batch.hasProducerId() ? batch.producerId() : null,
                batch.producerEpoch(),
                transactionalId,
                end == null ? null : end.outcome(),
                end == null ? null : end.offset(),
                beforeCut,
                unacknowledged,
                batch.partitionLeaderEpoch(),
                record.sequence(),
                batch.timestampType() == TimestampType.LOG_APPEND_TIME);
    }

    /** A record of the writer's, whose transaction's outcome comes later. */
    static LostRecord onWriter(TopicPartition partition, RecordBatch batch, Record record) {
        return of(partition, batch, record, batch.isTransactional() ? RangeReader.End.NONE : null, null, false, false);
    }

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

package io.twinlog.cli.verify;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/**
 * Each cluster compacts at its own pace, so a record may be on one only. That is excused if the cleaner may drop it:
 * a tombstone, a marker, a record of an aborted transaction, or one whose key is written again later.
 */
final class Compaction {
    private static final int MOST_KEYS = 100_000;
    private static final long NO_TRANSACTION = -1;

    /** @param transaction the producer ID while the record's transaction is open */
    private record Unexcused(long offset, long transaction) {}

    private final Map<Long, Unexcused> byKey = new HashMap<>();
    private final Map<Long, Set<Long>> keysByTransaction = new HashMap<>();
    long oneSided;
    long unproven;

    boolean waiting() {
        return !byKey.isEmpty();
    }

    OptionalLong firstUnexcused() {
        return byKey.values().stream().mapToLong(Unexcused::offset).min();
    }

    /** Retention has taken what would have excused the records so far. */
    void forget() {
        byKey.clear();
        keysByTransaction.clear();
    }

    /** Takes the records of both copies in offset order, each once. */
    void see(RecordBatch batch, Record record, boolean onBoth) {
        oneSided += onBoth ? 0 : 1;
        if (batch.isControlBatch()) {
            endTransaction(batch.producerId(), ControlRecordType.parse(record.key()) == ControlRecordType.ABORT);
            return;
        }
        if (!record.hasKey()) {
            return;
        }
        long key = fingerprint(record.key());
        byKey.remove(key);
        if (onBoth || !record.hasValue()) {
            return;
        }
        if (byKey.size() >= MOST_KEYS) {
            unproven++;
        } else if (batch.isTransactional()) {
            byKey.put(key, new Unexcused(record.offset(), batch.producerId()));
            keysByTransaction
                    .computeIfAbsent(batch.producerId(), id -> new HashSet<>())
                    .add(key);
        } else {
            byKey.put(key, new Unexcused(record.offset(), NO_TRANSACTION));
        }
    }

    private void endTransaction(long producerId, boolean aborted) {
        for (long key : Objects.requireNonNullElse(keysByTransaction.remove(producerId), Set.<Long>of())) {
            Unexcused record = byKey.get(key);
            if (record != null && record.transaction() == producerId) {
                byKey.compute(key, (same, open) -> aborted ? null : new Unexcused(record.offset(), NO_TRANSACTION));
            }
        }
    }

    private static long fingerprint(ByteBuffer key) {
        return (long) Utils.murmur2(Utils.toArray(key)) << Integer.SIZE | Integer.toUnsignedLong(key.hashCode());
    }
}

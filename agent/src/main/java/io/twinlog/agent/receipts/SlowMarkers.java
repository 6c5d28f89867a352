package io.twinlog.agent.receipts;

import io.twinlog.agent.log.Internals;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.server.LogAppendResult;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * The markers that one leader has appended to one log, and that have had no answer but a timeout. A repeat waits for such a
 * marker, and is not appended: at the end of a full line's queue it would time out too. See
 * journal/bugs/markers-never-cross-in-time.md.
 */
final class SlowMarkers {
    private final Map<Long, First> byProducer = new ConcurrentHashMap<>();

    record Marker(long producerId, short producerEpoch, EndTransactionMarker end) {
        /** @param records as Kafka makes them for one marker */
        static Marker of(MemoryRecords records) {
            RecordBatch batch = records.firstBatch();
            return new Marker(
                    batch.producerId(),
                    batch.producerEpoch(),
                    EndTransactionMarker.deserialize(batch.iterator().next()));
        }
    }

    private record First(Marker marker, LogAppendResult place) {}

    /** Where the marker is already; null if it must be appended. */
    @Nullable
    LogAppendResult placeOf(Marker marker, UnifiedLog log) {
        First first = byProducer.get(marker.producerId());
        return first != null && first.marker().equals(marker) && !isOpen(marker.producerId(), log)
                ? first.place()
                : null;
    }

    private static boolean isOpen(long producerId, UnifiedLog log) {
        synchronized (Internals.lock(log)) {
            return log.producerStateManager()
                    .lastEntry(producerId)
                    .filter(producer -> producer.currentTxnFirstOffset().isPresent())
                    .isPresent();
        }
    }

    void appended(Marker marker, LogAppendResult place) {
        if (place.error() == Errors.NONE) {
            byProducer.put(marker.producerId(), new First(marker, place));
        }
    }

    /** Before the coordinator hears of it. Under version 1 the next transaction's marker may look the same. */
    void answered(Marker marker, Errors error) {
        if (error != Errors.REQUEST_TIMED_OUT) {
            byProducer.remove(marker.producerId());
        }
    }
}

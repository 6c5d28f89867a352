package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.call.Quarantined.Piece;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.store.Packet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/**
 * Removes what an interrupted save had stored of a range that has since been purged. No index names those pieces, so the
 * topic is read, once for many purges.
 */
final class Leftovers {
    static final Duration EVERY = Duration.ofSeconds(10);

    private final Broker broker;
    private final OwnTopic pieces;
    private final Map<String, Saved> purged = new ConcurrentHashMap<>();

    Leftovers(Broker broker, OwnTopic pieces) {
        this.broker = broker;
        this.pieces = pieces;
    }

    void purged(Saved range) {
        if (!range.pieces().isEmpty()) {
            purged.put(range.id(), range);
        }
    }

    void sweep() {
        purged.values().stream()
                .collect(Collectors.groupingBy(Saved::storePartition))
                .forEach((partition, ranges) -> {
                    sweep(
                            partition,
                            ranges.stream()
                                    .collect(Collectors.toMap(
                                            Saved::id, range -> range.pieces().get(0))));
                    ranges.forEach(range -> purged.remove(range.id(), range));
                });
    }

    /** @param firstPieces where each range's last save began. What lies beyond may be of a save after the purge. */
    private void sweep(int partition, Map<String, Long> firstPieces) {
        LogTail tail = new LogTail(broker, pieces.name(), partition);
        long end = Collections.max(firstPieces.values());
        LogTail.Chunk chunk;
        do {
            chunk = tail.next(Duration.ZERO);
            List<LogCalls.Entry> tombstones = new ArrayList<>();
            for (RecordBatch batch : chunk.batches()) {
                for (Record record : batch) {
                    if (record.hasValue()
                            && record.offset()
                                    < firstPieces.getOrDefault(
                                            Packet.read(Utils.toArray(record.value()), Piece.class)
                                                    .savedId(),
                                            0L)) {
                        tombstones.add(new LogCalls.Entry(Utils.utf8(record.key()), null));
                    }
                }
            }
            if (!tombstones.isEmpty()) {
                pieces.append(partition, tombstones);
            }
        } while (!chunk.atEnd() && chunk.nextOffset() < end);
    }
}

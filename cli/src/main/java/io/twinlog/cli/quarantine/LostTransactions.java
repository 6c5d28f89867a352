package io.twinlog.cli.quarantine;

import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Saved;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.CompressionType;

/** Puts the parts of committed transactions together across ranges, and tells which are not whole. */
final class LostTransactions {
    private final Map<Key, Unit> units = new LinkedHashMap<>();
    private final Set<Long> expired = new HashSet<>();
    private CompressionType codec = CompressionType.NONE;
    private int largestCompressed;
    private int largestBatch;

    /**
     * One transaction. The older transaction protocol keeps an epoch for many, and the logs do not show which parts belong
     * together, so there it is all that the producer committed in the epoch.
     */
    record Key(String link, int generation, long producerId, int producerEpoch) {
        static Key of(Saved saved, LostRecord record) {
            return new Key(
                    saved.link(),
                    saved.generation(),
                    Objects.requireNonNull(record.producerId()),
                    record.producerEpoch());
        }
    }

    static final class Unit {
        final Key key;
        final Set<Saved> ranges = Collections.newSetFromMap(new IdentityHashMap<>());

        /** Its committed records, by their range's ID. */
        final Map<String, Long> records = new TreeMap<>();

        long bytes;
        private boolean ownEpoch;
        private boolean hasOpenPart;

        Unit(Key key) {
            this.key = key;
        }
    }

    void read(RangeReader range) {
        Saved saved = range.saved();
        if (saved.transactions() != null) {
            expired.addAll(saved.transactions().expired());
        }
        range.forEachBatch(batch -> {
            largestBatch = Math.max(largestBatch, batch.sizeInBytes());
            if (batch.compressionType() != CompressionType.NONE && batch.sizeInBytes() > largestCompressed) {
                codec = batch.compressionType();
                largestCompressed = batch.sizeInBytes();
            }
            RangeReader.End end = range.endOf(batch);
            if (end == null || end.outcome().equals(LostRecord.ABORTED)) {
                return;
            }
            Unit unit = units.computeIfAbsent(
                    new Key(saved.link(), saved.generation(), batch.producerId(), batch.producerEpoch()), Unit::new);
            if (end.outcome().equals(LostRecord.OPEN)) {
                unit.hasOpenPart = true;
                return;
            }
            unit.ownEpoch |= end.producerEpoch() > batch.producerEpoch();
            unit.ranges.add(saved);
            range.decode(batch, end, record -> {
                unit.records.merge(saved.id(), 1L, Long::sum);
                unit.bytes += record.bytes();
            });
        });
    }

    /** A record may fit its topic only as compressed as it came. */
    CompressionType codec() {
        return codec;
    }

    int largestBatch() {
        return largestBatch;
    }

    /** Each producer's in the order in which it wrote them. */
    List<Unit> committed() {
        return units.values().stream()
                .filter(unit -> !unit.records.isEmpty())
                .sorted(Comparator.<Unit>comparingInt(unit -> unit.key.generation())
                        .thenComparingInt(unit -> unit.key.producerEpoch())
                        .thenComparingLong(unit -> unit.key.producerId()))
                .toList();
    }

    /** Why the quarantine may not hold all of a transaction. Every range of its generation must have been read. */
    Optional<String> flaw(Unit unit, List<Quarantined.Purged> purged) {
        long producer = unit.key.producerId();
        if (unit.ranges.stream().anyMatch(saved -> saved.transactions() == null)) {
            return Optional.of("only an old writer's rejoin saves all the parts of a transaction, since release 0.3.0");
        }
        if (purged.stream()
                .anyMatch(gone -> gone.link().equals(unit.key.link())
                        && gone.generation() == unit.key.generation()
                        && gone.producers().contains(producer))) {
            return Optional.of("a range with records of its producer was purged");
        }
        if (expired.contains(producer)) {
            return Optional.of("retention had removed records of its producer before they were saved");
        }
        return unit.ownEpoch && unit.hasOpenPart
                ? Optional.of("one partition had lost its commit marker, and perhaps records")
                : Optional.empty();
    }
}

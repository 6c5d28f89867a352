package io.twinlog.agent.producers;

import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.producers.Career;
import io.twinlog.core.producers.Fate;
import io.twinlog.core.producers.Marking;
import io.twinlog.core.producers.OpenPart;
import io.twinlog.core.producers.Outcomes.Epoch;
import io.twinlog.core.producers.TransactionalId;
import io.twinlog.core.producers.TransactionalId.State;
import io.twinlog.core.report.AbortedTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.transaction.TransactionLog;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** Reads from one coordinator's log the {@link Career} of each of some open transactions. */
final class Careers {
    private static final int MAX_TRANSACTIONS = 10_000;

    private final Map<ByteBuffer, List<Reading>> byKey = new HashMap<>();
    private final Map<AbortedTransaction, Reading> byPart = new HashMap<>();
    private long nextOffset;

    /** The first offset after the last record that compaction has removed. */
    private long holeEnd;

    /**
     * Blocks.
     *
     * @param names each one's transactional ID
     */
    Careers(UnifiedLog log, Map<AbortedTransaction, String> names) {
        names.forEach((open, name) -> {
            Reading reading = new Reading(open);
            byPart.put(open, reading);
            byKey.computeIfAbsent(ByteBuffer.wrap(TransactionLog.keyToBytes(name)), key -> new ArrayList<>())
                    .add(reading);
        });
        Batches.scan(log, 0, log.logEndOffset(), this::visit);
    }

    private void visit(RecordBatch batch) {
        if (Logs.holeEnd(batch) > nextOffset) {
            holeEnd = Logs.holeEnd(batch);
        }
        nextOffset = batch.nextOffset();
        for (Record record : batch) {
            List<Reading> readings = byKey.get(record.key());
            if (readings != null
                    && TransactionLog.read(record.key(), record.value()) instanceof TransactionLog.TxnRecord found) {
                Entry entry = Entry.of(found.metadata());
                readings.forEach(reading -> reading.add(entry, record, holeEnd));
            }
        }
    }

    /** @param oneLink whether every mark is of a flip of the transaction's own link */
    Career of(OpenPart open, boolean oneLink, boolean mayLackLast) {
        Reading read = Objects.requireNonNull(byPart.get(open.transaction()));
        boolean forgets = oneLink ? read.forgetsSinceFlip : read.forgetsOwn;
        return read.career(forgets || (open.inherited() && !read.beginsWithIt), mayLackLast);
    }

    private static final class Reading {
        private final AbortedTransaction open;
        private final Deque<Career.Transaction> ended = new ArrayDeque<>();
        private long sinceMs = Career.NOT_YET;
        private long lastOffset = -1;
        private long lastMs;

        /** Whether transactions of this cluster's own are left out, and whether that goes for any since the last mark. */
        private boolean forgetsOwn;

        private boolean forgetsSinceFlip;

        /** Whether the first record after those lists the partition, as that of a transaction which a flip brought does. */
        private boolean beginsWithIt;

        private @Nullable Entry last;

        /** That of the unfinished transaction's records. Its decision may have the next. */
        private @Nullable Epoch writing;

        /** Whether that transaction began under version 2. Kafka's own aborts have the cluster's version. */
        private boolean isAlone;

        /** The only transaction of an epoch of version 2. */
        private Career.@Nullable Transaction sole;

        Reading(AbortedTransaction open) {
            this.open = open;
        }

        void add(Entry entry, Record record, long holeEnd) {
            TransactionalId id = entry.id();
            // A flip leaves a mark, and the other cluster's transactions are not in this log.
            if (holeEnd > lastOffset || id.mark() != null) {
                boolean compacted = holeEnd > Math.max(0, lastOffset);
                forgetsOwn |= compacted || !ended.isEmpty();
                forgetsSinceFlip = compacted && id.mark() == null;
                ended.clear();
                sinceMs = record.timestamp();
                last = null;
                writing = null;
            }
            if (precedes(entry)) {
                ended.clear();
                sole = null;
                sinceMs = Career.WHOLE;
            }
            if (id.state() == State.OPEN) {
                writing = new Epoch(id.producerId(), id.producerEpoch());
                isAlone = id.epochPerTransaction();
            } else if (writing == null && id.state() != State.EMPTY) {
                boolean raised =
                        id.epochPerTransaction() || (entry.isAborting() && id.producerEpoch() > open.producerEpoch());
                writing = new Epoch(id.producerId(), id.producerEpoch() - (raised ? 1 : 0));
                isAlone = false;
            }
            if (entry.unfinished() == null) {
                if (id.state() != State.EMPTY
                        && id.mark() == null
                        && Epoch.of(open).equals(writing)) {
                    complete(id, record.timestamp());
                }
                writing = null;
            }
            Marking before = last == null ? null : last.id().mark();
            if (last == null || (before != null && before.retiredBy() != Marking.CARRIED)) {
                beginsWithIt = entry.lists(open);
            }
            last = entry;
            lastOffset = record.offset();
            lastMs = record.timestamp();
        }

        private boolean precedes(Entry entry) {
            TransactionalId id = entry.id();
            boolean begins = id.producerEpoch() == open.producerEpoch()
                    && (id.state() == State.EMPTY || (id.epochPerTransaction() && entry.unfinished() == null));
            return id.mark() == null
                    && id.producerId() == open.producerId()
                    && (begins || id.producerEpoch() < open.producerEpoch());
        }

        private void complete(TransactionalId id, long timeMs) {
            Fate fate = id.state() == State.COMMITTED ? Fate.COMMITTED : Fate.ABORTED;
            if ((isAlone || (id.epochPerTransaction() && fate == Fate.COMMITTED))
                    && ended.isEmpty()
                    && (last == null || last.lists(open))) {
                sole = new Career.Transaction(fate, Career.NOT_YET, timeMs);
            } else if (last != null && last.lists(open)) {
                ended.add(new Career.Transaction(fate, lastMs, timeMs));
            }
            if (ended.size() > MAX_TRANSACTIONS) {
                sinceMs = ended.remove().completedMs();
            }
        }

        Career career(boolean mayLackFirst, boolean mayLackLast) {
            List<Career.Transaction> all = new ArrayList<>(sole == null ? ended : List.of(sole));
            boolean alone = sole != null;
            if (last != null && last.lists(open) && Epoch.of(open).equals(writing)) {
                alone = isAlone && all.isEmpty();
                boolean decided = last.id().state() == State.ENDING && !alone;
                all.add(new Career.Transaction(Fate.UNDER_WAY, decided ? lastMs : Career.NOT_YET, Career.NOT_YET));
            }
            return new Career(all, alone ? Career.WHOLE : sinceMs, mayLackFirst, mayLackLast && !alone);
        }
    }
}

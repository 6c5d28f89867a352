package io.twinlog.agent.producers;

import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.producers.Fate;
import io.twinlog.core.producers.Outcomes.Epoch;
import io.twinlog.core.producers.TransactionalId;
import io.twinlog.core.producers.TransactionalId.State;
import io.twinlog.core.report.AbortedTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.transaction.TransactionLog;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** Reads from one coordinator's log what the producers of some open transactions have done in their epochs. */
final class Careers {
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

    /**
     * All that one may be; never none. Under version 1 a record does not say which transaction of its epoch it belongs to.
     *
     * @param mayLackLast whether there may have been later transactions than the log shows
     */
    Set<Fate> of(AbortedTransaction open, boolean mayLackLast) {
        return Objects.requireNonNull(byPart.get(open)).fates(mayLackLast);
    }

    private static final class Reading {
        private final AbortedTransaction open;

        /** Of the epoch's transactions that listed the partition. */
        private final Set<Fate> ended = EnumSet.noneOf(Fate.class);

        private boolean whole;
        private long lastOffset = -1;
        private @Nullable Entry last;

        /** That of the unfinished transaction's records. Its decision may have the next. */
        private @Nullable Epoch writing;

        /** Whether that transaction began under version 2. Kafka's own aborts have the cluster's version. */
        private boolean isAlone;

        /** Of the only transaction of an epoch of version 2. */
        private @Nullable Fate sole;
        /** Whether compaction has removed its decision, which listed its partitions. */
        private boolean unlisted;

        Reading(AbortedTransaction open) {
            this.open = open;
        }

        void add(Entry entry, Record record, long holeEnd) {
            TransactionalId id = entry.id();
            // A flip leaves a mark, and the other cluster's transactions are not in this log.
            if (holeEnd > lastOffset || id.mark() != null) {
                whole = false;
                last = null;
                writing = null;
            }
            if (precedes(entry)) {
                ended.clear();
                sole = null;
                whole = true;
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
                    complete(id);
                }
                writing = null;
            }
            last = entry;
            lastOffset = record.offset();
        }

        private boolean precedes(Entry entry) {
            TransactionalId id = entry.id();
            boolean begins = id.producerEpoch() == open.producerEpoch()
                    && (id.state() == State.EMPTY || (id.epochPerTransaction() && entry.unfinished() == null));
            return id.mark() == null
                    && id.producerId() == open.producerId()
                    && (begins || id.producerEpoch() < open.producerEpoch());
        }

        private void complete(TransactionalId id) {
            if (last == null || last.lists(open)) {
                Fate fate = id.state() == State.COMMITTED ? Fate.COMMITTED : Fate.ABORTED;
                boolean ownEpoch = isAlone || (id.epochPerTransaction() && fate == Fate.COMMITTED);
                sole = ownEpoch && ended.isEmpty() ? fate : null;
                unlisted = last == null;
                ended.add(fate);
            }
        }

        Set<Fate> fates(boolean mayLackLast) {
            Set<Fate> fates = EnumSet.copyOf(ended);
            // A log that lost its end may have issued the epoch again, to another instance.
            boolean alone = sole != null && !(unlisted && mayLackLast);
            if (last != null && last.lists(open) && Epoch.of(open).equals(writing)) {
                alone = isAlone && ended.isEmpty();
                fates.add(Fate.UNDER_WAY);
            }
            if (!alone && !whole) {
                fates.add(Fate.FORGOTTEN);
            }
            if (!alone && (mayLackLast || fates.isEmpty())) {
                fates.add(Fate.UNHEARD);
            }
            return fates;
        }
    }
}

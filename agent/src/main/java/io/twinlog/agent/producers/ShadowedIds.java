package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.records.LogTail;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.producers.Outcomes.Epoch;
import io.twinlog.core.producers.Sighting;
import io.twinlog.core.producers.TransactionalId.State;
import io.twinlog.core.report.AbortedTransaction;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.transaction.TransactionLog;
import org.jspecify.annotations.Nullable;

/** The other cluster's transactional IDs in one partition, read ahead so that a promotion has little left to read. */
final class ShadowedIds {
    private final Broker broker;
    private final int partition;
    private final LogTail tail;
    private final Map<String, Logged> latest = new HashMap<>();
    private PastCommits commits = new PastCommits();
    private Instances instances = new Instances();
    private int coordinatorEpoch = -1;

    /**
     * @param decision the entry before it, if this one completes a transaction
     * @param outside whether its last transaction there was no link's
     */
    record Logged(
            Entry entry,
            Sighting sighting,
            @Nullable Entry decision,
            @Nullable Sighting decidedAt,
            boolean outside) {}

    /**
     * @param whole whether it reaches the recovery point
     * @param coordinatorEpoch that of the last record
     */
    record Contents(Map<String, Logged> ids, boolean whole, int coordinatorEpoch) {
        Stream<Entry> entries() {
            return ids.values().stream().map(Logged::entry);
        }
    }

    ShadowedIds(Broker broker, Link link, int partition) {
        this.broker = broker;
        this.partition = partition;
        tail = new LogTail(broker, Shadow.TRANSACTIONS.topic(link.spec()), partition);
    }

    synchronized Contents readAll(boolean whole) {
        catchUp();
        return new Contents(Map.copyOf(latest), whole, coordinatorEpoch);
    }

    /** Fails rather than leave out a decision that a new leader of the shadow does not show yet. */
    synchronized Contents readUpTo(long end) {
        if (catchUp() < end) {
            throw new NoAnswer("transactions shadow " + partition + " is not read to its end");
        }
        return readAll(true);
    }

    synchronized boolean hasCompletedCommit(Epoch transaction) {
        return commits.has(transaction);
    }

    synchronized boolean disowns(AbortedTransaction part) {
        return instances.disown(part);
    }

    /** Returns the first offset not read. */
    synchronized long catchUp() {
        while (true) {
            LogTail.Chunk chunk = tail.next(Duration.ZERO);
            if (chunk.restarted()) {
                latest.clear();
                commits = new PastCommits();
                instances = new Instances();
                coordinatorEpoch = -1;
            }
            chunk.batches().forEach(this::apply);
            if (chunk.atEnd() || (!chunk.restarted() && chunk.batches().isEmpty())) {
                return chunk.nextOffset();
            }
        }
    }

    private void apply(RecordBatch batch) {
        coordinatorEpoch = batch.partitionLeaderEpoch();
        for (Record record : batch) {
            TransactionLog.ReadResult read = TransactionLog.read(record.key(), record.value());
            if (read instanceof TransactionLog.TxnRecord found) {
                Entry entry = Entry.of(found.metadata());
                instances.note(entry, coordinatorEpoch);
                Logged before = latest.get(entry.name());
                boolean completes = before != null
                        && before.entry().id().state() == State.ENDING
                        && (entry.id().state() == State.COMMITTED || entry.id().state() == State.ABORTED);
                Entry decision = before != null && completes ? before.entry() : null;
                if (entry.id().state() == State.COMMITTED) {
                    // A completion may already have the next producer ID.
                    commits.note(decision == null ? entry : decision);
                }
                Link owner = entry.unfinished() == null
                        ? null
                        : Owners.of(broker.view(), entry.partitions(), entry.updatedMs());
                Sighting sighting = Sighting.of(
                        before == null ? null : before.sighting(),
                        entry.id(),
                        coordinatorEpoch,
                        record.offset(),
                        owner == null ? null : owner.spec().id());
                boolean outside = Owners.showsOutside(found.metadata())
                        || (before != null && before.outside() && entry.id().state() == State.EMPTY);
                Sighting decidedAt = before != null && completes ? before.sighting() : null;
                latest.put(entry.name(), new Logged(entry, sighting, decision, decidedAt, outside));
            } else if (read instanceof TransactionLog.TxnTombstone expired) {
                latest.remove(expired.transactionId());
            }
        }
    }
}

package io.twinlog.agent.producers;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Marking;
import io.twinlog.core.producers.Outcomes.Epoch;
import io.twinlog.core.producers.RenewalMark;
import io.twinlog.core.producers.TransactionalId;
import io.twinlog.core.producers.TransactionalId.State;
import io.twinlog.core.report.AbortedTransaction;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.server.common.TransactionVersion;
import org.jspecify.annotations.Nullable;

/**
 * A copy of what Kafka holds for a transactional ID.
 *
 * @param unfinished null if the ID is idle
 * @param renewal null unless the producer ID was made for a returning producer, and is yet to be used
 * @param bumped whether the log shows that the producer took this epoch itself, and has yet to use it
 */
record Entry(
        String name,
        TransactionalId id,
        int timeoutMs,
        long updatedMs,
        TransactionVersion version,
        @Nullable Unfinished unfinished,
        @Nullable RenewalMark renewal,
        boolean bumped) {

    static Entry of(TransactionMetadata kafkas) {
        return kafkas.inLock(() -> new Entry(
                kafkas.transactionalId(),
                new TransactionalId(
                        kafkas.producerId(),
                        kafkas.prevProducerId(),
                        kafkas.producerEpoch(),
                        state(kafkas.state()),
                        kafkas.clientTransactionVersion().supportsEpochBump(),
                        Marking.decode(kafkas.txnStartTimestamp())),
                kafkas.txnTimeoutMs(),
                kafkas.txnLastUpdateTimestamp(),
                kafkas.clientTransactionVersion(),
                Unfinished.of(kafkas),
                RenewalMark.decode(kafkas.txnStartTimestamp()),
                EpochBumps.isMarked(kafkas)));
    }

    static Entry renewed(String name, @Nullable Entry old, long newId, int timeoutMs, RenewalMark renewal) {
        TransactionVersion version = old == null ? TransactionVersion.TV_0 : old.version;
        long previousId = old == null ? -1 : old.id.producerId();
        var id = new TransactionalId(newId, previousId, (short) 0, State.EMPTY, version.supportsEpochBump(), null);
        return new Entry(name, id, timeoutMs, System.currentTimeMillis(), version, null, renewal, false);
    }

    private static State state(TransactionState kafkas) {
        return switch (kafkas) {
            case EMPTY, DEAD -> State.EMPTY;
            case ONGOING, PREPARE_EPOCH_FENCE -> State.OPEN;
            case PREPARE_COMMIT, PREPARE_ABORT -> State.ENDING;
            case COMPLETE_COMMIT -> State.COMMITTED;
            case COMPLETE_ABORT -> State.ABORTED;
        };
    }

    Entry with(TransactionalId changed) {
        boolean stillBumped = bumped && changed.producerEpoch() == id.producerEpoch();
        long timeMs = Owners.isMark(updatedMs) ? System.currentTimeMillis() : updatedMs;
        return new Entry(name, changed, timeoutMs, timeMs, version, null, null, stillBumped);
    }

    Entry updatedSince(long timeMs) {
        return new Entry(name, id, timeoutMs, Math.max(timeMs, updatedMs), version, unfinished, renewal, bumped);
    }

    /** For one that is unfinished. */
    Entry ownedBy(@Nullable Link link) {
        return new Entry(name, id, timeoutMs, Owners.mark(link), version, unfinished, renewal, bumped);
    }

    /** Its transaction, with markers to come in these partitions. An open one is aborted, and its producer fenced. */
    Entry endingIn(Set<TopicPartition> partitions) {
        Unfinished was = Objects.requireNonNull(unfinished);
        short epoch = (short) (was.isDecided() ? id.producerEpoch() : id.producerEpoch() + 1);
        return new Entry(
                name,
                new TransactionalId(
                        id.producerId(), id.previousProducerId(), epoch, State.ENDING, id.epochPerTransaction(), null),
                timeoutMs,
                System.currentTimeMillis(),
                version,
                new Unfinished(
                        was.isDecided() ? was.state() : TransactionState.PREPARE_ABORT,
                        partitions,
                        was.startMs(),
                        was.nextProducerId()),
                null,
                false);
    }

    /** Its transaction as a lossless failover leaves it: an open one is aborted. */
    Entry interrupted() {
        Unfinished was = Objects.requireNonNull(unfinished);
        if (was.isDecided()) {
            return this;
        }
        TransactionalId aborting = id.interrupted();
        Marking mark = Objects.requireNonNull(aborting.mark());
        return new Entry(
                name,
                aborting,
                timeoutMs,
                System.currentTimeMillis(),
                version,
                new Unfinished(TransactionState.PREPARE_ABORT, was.partitions(), mark.encode(), was.nextProducerId()),
                null,
                false);
    }

    /** Whether a lossless failover would end its transaction with an abort. */
    boolean isToAbort() {
        return unfinished != null && interrupted().isAborting();
    }

    /** Whether it shows the commit of that epoch's transaction. Under version 1 an epoch has many. */
    boolean committed(int producerEpoch) {
        return id.epochPerTransaction()
                && id.producerEpoch() == producerEpoch + 1
                && (id.state() == State.COMMITTED || (id.state() == State.ENDING && !isAborting()));
    }

    /**
     * The transaction that its producer may have under way without any decision; empty if an epoch does not tell that.
     *
     * @param verified whether leaders verify writes. Otherwise version 1 may have written outside any transaction
     */
    Optional<Epoch> undecided(boolean verified) {
        if (unfinished != null && unfinished.isDecided() && unfinished.nextProducerId() >= 0) {
            return Optional.of(new Epoch(unfinished.nextProducerId(), 0));
        }
        return Optional.of(new Epoch(id.producerId(), id.producerEpoch()))
                .filter(present -> id.state() == State.EMPTY ? verified : id.epochPerTransaction());
    }

    boolean lists(AbortedTransaction open) {
        return id.producerId() == open.producerId()
                && partitions().contains(new TopicPartition(open.topic(), open.partition()));
    }

    boolean isAborting() {
        return unfinished != null && unfinished.state() == TransactionState.PREPARE_ABORT;
    }

    Set<TopicPartition> partitions() {
        return unfinished == null ? Set.of() : unfinished.partitions();
    }

    boolean holdsOnlyOffsets() {
        return !partitions().isEmpty()
                && partitions().stream().map(TopicPartition::topic).allMatch(Internal::isInternal);
    }

    boolean belongsTo(Link link, LinkView view) {
        Link owner = Owners.of(view, partitions(), updatedMs);
        return partitions().stream().anyMatch(partition -> link.spec().coversTopic(partition.topic()))
                || (owner != null && owner.spec().id().equals(link.spec().id()));
    }

    boolean beganAfter(Entry other) {
        return unfinished != null
                && unfinished.startMs()
                        >= (other.unfinished == null ? other.updatedMs : other.unfinished.startMs() + 1);
    }

    /** The ID with the last epoch that its producer is sure to have heard of. */
    TransactionalId surelyHeard() {
        return new TransactionalId(
                id.producerId(),
                id.previousProducerId(),
                (short) (bumped ? id.producerEpoch() - 1 : id.producerEpoch()),
                id.state(),
                id.epochPerTransaction(),
                id.mark());
    }

    TransactionMetadata toKafkas() {
        return new TransactionMetadata(
                name,
                id.producerId(),
                id.previousProducerId(),
                unfinished == null ? -1 : unfinished.nextProducerId(),
                id.producerEpoch(),
                (short) -1,
                timeoutMs,
                kafkasState(),
                partitions(),
                startTime(),
                updatedMs,
                version);
    }

    private TransactionState kafkasState() {
        return switch (id.state()) {
            case EMPTY -> TransactionState.EMPTY;
            case COMMITTED -> TransactionState.COMPLETE_COMMIT;
            case ABORTED -> TransactionState.COMPLETE_ABORT;
            case OPEN, ENDING -> Objects.requireNonNull(unfinished).state();
        };
    }

    private long startTime() {
        Marking mark = id.mark();
        if (unfinished != null) {
            return unfinished.startMs();
        }
        if (renewal != null) {
            return renewal.encode();
        }
        return mark == null ? -1 : mark.encode() | (bumped ? Marking.UNHEARD_EPOCH : 0);
    }

    boolean isRetiredBy(Link link) {
        Marking mark = id.mark();
        return mark != null && mark.retiredBy() == Marking.tag(link.spec().id());
    }
}

package io.twinlog.agent.producers;

import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Marking;
import io.twinlog.core.producers.RenewalMark;
import io.twinlog.core.producers.TransactionalId;
import io.twinlog.core.producers.TransactionalId.State;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.server.common.TransactionVersion;
import org.jspecify.annotations.Nullable;

/**
 * A copy of what Kafka holds for a transactional ID.
 *
 * @param topics those in its open transaction
 * @param renewal null unless the producer ID was made for a returning producer, and is yet to be used
 * @param bumped whether the log shows that the producer took this epoch itself, and has yet to use it
 */
record Entry(
        String name,
        TransactionalId id,
        int timeoutMs,
        long updatedMs,
        TransactionVersion version,
        Set<String> topics,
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
                kafkas.topicPartitions().stream().map(TopicPartition::topic).collect(Collectors.toSet()),
                RenewalMark.decode(kafkas.txnStartTimestamp()),
                EpochBumps.isMarked(kafkas)));
    }

    static Entry renewed(String name, @Nullable Entry old, long newId, int timeoutMs, RenewalMark renewal) {
        TransactionVersion version = old == null ? TransactionVersion.TV_0 : old.version;
        long previousId = old == null ? -1 : old.id.producerId();
        var id = new TransactionalId(newId, previousId, (short) 0, State.EMPTY, version.supportsEpochBump(), null);
        return new Entry(name, id, timeoutMs, System.currentTimeMillis(), version, Set.of(), renewal, false);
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
        return new Entry(name, changed, timeoutMs, updatedMs, version, Set.of(), null, stillBumped);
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

    /** Only for an idle entry with a mark of either kind. */
    TransactionMetadata toKafkas() {
        TransactionState state =
                switch (id.state()) {
                    case EMPTY -> TransactionState.EMPTY;
                    case COMMITTED -> TransactionState.COMPLETE_COMMIT;
                    case ABORTED -> TransactionState.COMPLETE_ABORT;
                    case OPEN, ENDING -> throw new IllegalStateException("An open transaction never crosses a flip");
                };
        return new TransactionMetadata(
                name,
                id.producerId(),
                id.previousProducerId(),
                -1,
                id.producerEpoch(),
                (short) -1,
                timeoutMs,
                state,
                Set.of(),
                renewal != null
                        ? renewal.encode()
                        : Objects.requireNonNull(id.mark()).encode() | (bumped ? Marking.UNHEARD_EPOCH : 0),
                updatedMs,
                version);
    }

    boolean isRetiredBy(Link link) {
        Marking mark = id.mark();
        return mark != null && mark.retiredBy() == Marking.tag(link.spec().id());
    }
}

package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.producers.Marking;
import io.twinlog.core.producers.TransactionalId;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.transaction.CoordinatorEpochAndTxnMetadata;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;
import scala.Option;

/** Keeps Kafka from acting on an entry that a flip has marked, or has yet to settle. */
final class MarkedEntries {
    private final Broker broker;
    private final Handover handover;

    MarkedEntries(Broker broker, Handover handover) {
        this.broker = broker;
        this.handover = handover;
    }

    /** A partition's leader adds partitions on its producers' behalf, which would bring a retired entry back to life. */
    boolean awaitsSettling(Request request) {
        return request.body().data() instanceof AddPartitionsToTxnRequestData add
                && add.transactions().stream().anyMatch(one -> mayBeRetired(one.transactionalId()));
    }

    private boolean mayBeRetired(String name) {
        var state = Shard.coordinator(broker).transactionManager().getTransactionState(name);
        if (state.isLeft()) {
            return state.swap().toOption().get() == Errors.COORDINATOR_LOAD_IN_PROGRESS
                    && !promoted().isEmpty();
        }
        Option<CoordinatorEpochAndTxnMetadata> found = state.toOption().get();
        if (found.isEmpty()) {
            return awaitsSettling(name, null);
        }
        TransactionMetadata kafkas = found.get().transactionMetadata();
        return holds(name, kafkas)
                || (Marking.decode(kafkas.txnStartTimestamp()) != null && awaitsSettling(name, judged(kafkas)));
    }

    /** Whatever its mark. One that settling has yet to store is removed if that fails, and Kafka would then not know the ID. */
    boolean holds(String name, @Nullable TransactionMetadata kafkas) {
        int partition = Shard.coordinator(broker).partitionFor(name);
        return handover.holdsEveryEntry(partition)
                || (kafkas != null
                        && kafkas.inLock(() -> kafkas.pendingState().equals(Optional.of(kafkas.state())))
                        && broker.links().stream().anyMatch(link -> handover.holdsEveryMark(link, partition)));
    }

    boolean awaitsSettling(String name, @Nullable Entry entry) {
        int partition = Shard.coordinator(broker).partitionFor(name);
        LinkView view = broker.view();
        return view.links().stream()
                .filter(link -> link.phase() == Phase.PROMOTING || Handover.wasPromoted(view, link))
                .filter(link -> entry == null || entry.isRetiredBy(link) || handover.holdsEveryMark(link, partition))
                .anyMatch(link -> !handover.isSettled(link, partition));
    }

    List<Link> promoted() {
        LinkView view = broker.view();
        return view.links().stream()
                .filter(link -> Handover.wasPromoted(view, link))
                .toList();
    }

    /**
     * Once a lossless failover's abort has ended, Kafka alone would let its producer go on with the rest of the transaction.
     * It would refuse a leader's verification with an error that ends Streams 3.
     */
    static Entry judged(TransactionMetadata kafkas) {
        return kafkas.inLock(() -> {
            Marking mark = Marking.decode(kafkas.txnStartTimestamp());
            if (mark != null
                    && mark.interruption() != null
                    && kafkas.state() == TransactionState.COMPLETE_ABORT
                    && !kafkas.pendingTransitionInProgress()) {
                kafkas.setProducerEpoch(TransactionalId.CLOSED_EPOCH);
            }
            return Entry.of(kafkas);
        });
    }

    /** The other cluster may have gone on with the producer ID, and the mirrored partitions refuse a lower epoch. */
    static void closeIfRetired(TransactionMetadata kafkas) {
        kafkas.inLock(() -> {
            Marking mark = Marking.decode(kafkas.txnStartTimestamp());
            if (mark != null && mark.retiredBy() != Marking.CARRIED && !kafkas.pendingTransitionInProgress()) {
                kafkas.setProducerEpoch(TransactionalId.CLOSED_EPOCH);
            }
            return kafkas;
        });
    }
}

package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.agent.fence.TransactionRequest;
import io.twinlog.core.link.ClosedListeners;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Marking;
import io.twinlog.core.producers.Recent;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;
import scala.Function1;
import scala.runtime.BoxedUnit;

/**
 * Says which link a transaction belongs to. Every part of both clusters must agree, or it would go on in both or in neither.
 * Its partitions do not tell if it holds only offsets, or once its markers land. So unless a link covers everything, the owner
 * is stored as a mark, in place of a time that Kafka does not read then: that of the last update while the transaction is
 * unfinished, and that of its start afterwards.
 */
public final class Owners implements TransactionOwners {
    private static final int MAX_REMEMBERED = 100_000;
    private static final long SIGNATURE = 0xAAL << 56;

    /** The mark of a transaction that is no link's. A link's tag is odd. */
    private static final long OUTSIDE = SIGNATURE;

    /** The mark of one that holds nothing yet, and has named only a group. */
    private static final long UNDECIDED = SIGNATURE | 2;

    private static final long UNKNOWN = 0;

    private final Broker broker;
    private final Listeners listeners;

    /** Kafka stores an adding on the thread that took its request. */
    private final ThreadLocal<Announced> announced = new ThreadLocal<>();

    /** By transactional ID, for the entries that have no room for a mark: those of a start, and those that a flip has marked. */
    private final Recent<String, Last> last = new Recent<>(MAX_REMEMBERED);

    /** Judges a state that Kafka shows as pending, and gives it its owner. It throws to refuse. */
    public interface Admitter {
        TxnTransitMetadata toStore(String transactionalId, TxnTransitMetadata next);
    }

    /** Offsets that are yet to come, and can only be this link's. */
    private record Announced(TransactionRequest request, Link link) {}

    private record Last(long mark, long producerId, short producerEpoch) {}

    Owners(Broker broker) {
        this.broker = broker;
        listeners = new Listeners(broker);
        broker.requests().before(ApiKeys.ADD_OFFSETS_TO_TXN, this::noteGroup);
    }

    /** Null if the transaction is no link's. */
    public static @Nullable Link of(LinkView view, Collection<TopicPartition> partitions, long updatedMs) {
        for (TopicPartition partition : partitions) {
            Link link = view.linkOfTopic(partition.topic());
            if (link != null) {
                return link;
            }
        }
        boolean disowned = updatedMs == OUTSIDE || updatedMs == UNDECIDED;
        for (Link link : view.links()) {
            if (link.spec().coversAll()
                    || (TransactionOwners.hasAllTopics(link) && !disowned)
                    || updatedMs == mark(link)) {
                return link;
            }
        }
        return null;
    }

    public static boolean isMark(long time) {
        return time >>> 56 == SIGNATURE >>> 56;
    }

    public static long mark(@Nullable Link link) {
        return link == null
                ? OUTSIDE
                : SIGNATURE | Integer.toUnsignedLong(Marking.tag(link.spec().id()));
    }

    public static boolean isUnfinished(TransactionState state) {
        return state == TransactionState.ONGOING || isDecided(state);
    }

    public static boolean isDecided(TransactionState state) {
        return state == TransactionState.PREPARE_COMMIT || state == TransactionState.PREPARE_ABORT;
    }

    /** A transaction's next state with its owner; null if it has been refused. */
    public static @Nullable TxnTransitMetadata admit(
            String transactionalId, TxnTransitMetadata next, Function1<Errors, BoxedUnit> respond) {
        Broker broker = Broker.running();
        try {
            return broker == null ? next : broker.service(Admitter.class).toStore(transactionalId, next);
        } catch (ApiException refusal) {
            respond.apply(Errors.forException(refusal));
            return null;
        }
    }

    @Override
    public Optional<Boolean> belongs(String transactionalId, Link link) {
        return entry(transactionalId)
                .map(kafkas -> kafkas.inLock(() -> isUnfinished(kafkas.state())
                        ? kafkas.txnLastUpdateTimestamp()
                        : afterMoves(transactionalId, link, latest(kafkas))))
                .filter(Owners::isMark)
                .map(mark -> mark(of(broker.view(), List.of(), mark)) == mark(link));
    }

    /** An ID is at rest when it moves, and keeps its former link's mark until its next transaction. That link may be gone. */
    private long afterMoves(String transactionalId, Link link, long mark) {
        if (link.state().moves() == 0 || !isMark(mark) || mark == OUTSIDE) {
            return mark;
        }
        LinkView view = broker.view();
        Link former = of(view, List.of(), mark);
        return ClosedListeners.following(link.spec()).stream()
                .flatMap(listener -> Stream.ofNullable(view.followedBy(listener)))
                .filter(followed -> former == null || followed.includes(former))
                .map(followed -> mark(followed.ofId(transactionalId)))
                .findFirst()
                .orElse(mark);
    }

    /** Whether the last transaction that held anything was no link's. */
    boolean isOutside(TransactionMetadata kafkas) {
        return latest(kafkas) == OUTSIDE;
    }

    /** The same, by one record of either cluster's log. */
    static boolean showsOutside(TransactionMetadata kafkas) {
        return stored(kafkas) == OUTSIDE;
    }

    private static long stored(TransactionMetadata kafkas) {
        return isUnfinished(kafkas.state()) ? kafkas.txnLastUpdateTimestamp() : kafkas.txnStartTimestamp();
    }

    private long latest(TransactionMetadata kafkas) {
        return kafkas.inLock(() -> {
            long stored = stored(kafkas);
            if (isMark(stored) && stored != UNDECIDED) {
                return stored;
            }
            Last known = stored < 0 ? last.get(kafkas.transactionalId()) : null;
            // An instance that this broker has not seen may write a link.
            return known == null
                            || (known.mark() == OUTSIDE
                                    && (known.producerId() != kafkas.producerId()
                                            || known.producerEpoch() != kafkas.producerEpoch()))
                    ? UNKNOWN
                    : known.mark();
        });
    }

    /**
     * What takes the place of the time of an unfinished transaction's next state.
     *
     * @param offsets the mark of the offsets that it is known to hold
     */
    public long markFor(TransactionMetadata present, TxnTransitMetadata next, OptionalLong offsets) {
        LinkView view = broker.view();
        Announced coming = announced.get();
        announced.remove();
        long time = next.txnLastUpdateTimestamp();
        if (!TransactionOwners.areStored(view)) {
            return time;
        }
        if (!next.topicPartitions().stream().map(TopicPartition::topic).allMatch(Internal::isInternal)) {
            return mark(of(view, next.topicPartitions(), UNKNOWN));
        }
        if (offsets.isPresent()) {
            return offsets.getAsLong();
        }
        boolean adds = next.txnState() == TransactionState.ONGOING;
        boolean namesGroup = adds && !next.clientTransactionVersion().supportsEpochBump();
        var request =
                new TransactionRequest(present.transactionalId(), next.producerId(), next.producerEpoch(), List.of());
        if (namesGroup && coming != null && coming.request().equals(request)) {
            return mark(coming.link());
        }
        long mark;
        if (present.state() == TransactionState.ONGOING) {
            mark = stored(present);
        } else if (adds) {
            mark = namesGroup ? UNDECIDED : UNKNOWN;
        } else {
            // The abort of nothing, which raises the epoch under version 2.
            mark = latest(present);
        }
        return isMark(mark) ? mark : time;
    }

    /** @param updatedMs from {@link #markFor}, for an unfinished transaction */
    public TxnTransitMetadata toStore(TransactionMetadata present, TxnTransitMetadata next, long updatedMs) {
        long mark = isUnfinished(next.txnState()) && updatedMs != UNDECIDED ? updatedMs : latest(present);
        if (isMark(mark)) {
            last.put(present.transactionalId(), new Last(mark, next.producerId(), next.producerEpoch()));
        } else {
            last.remove(present.transactionalId());
        }
        boolean completes = next.txnState() == TransactionState.COMPLETE_COMMIT
                || next.txnState() == TransactionState.COMPLETE_ABORT;
        return withTimes(next, completes && isMark(mark) ? mark : next.txnStartTimestamp(), updatedMs);
    }

    static TxnTransitMetadata withTimes(TxnTransitMetadata next, long startMs, long updatedMs) {
        return new TxnTransitMetadata(
                next.producerId(),
                next.prevProducerId(),
                next.nextProducerId(),
                next.producerEpoch(),
                next.lastProducerEpoch(),
                next.txnTimeoutMs(),
                next.txnState(),
                next.topicPartitions(),
                startMs,
                updatedMs,
                next.clientTransactionVersion());
    }

    /** A group's name alone does not tell: it may read only unlinked topics. */
    private boolean noteGroup(Request request) {
        announced.remove();
        TransactionRequest asked = TransactionRequest.of(request);
        if (asked != null && request.body().data() instanceof AddOffsetsToTxnRequestData add) {
            Link link = broker.view().linkOfGroup(add.groupId());
            if (link != null && (TransactionOwners.hasAllTopics(link) || listeners.followed(request) != null)) {
                announced.set(new Announced(asked, link));
            }
        }
        return false;
    }

    private Optional<TransactionMetadata> entry(String transactionalId) {
        return Shard.coordinator(broker).transactionManager().getTransactionMetadata(transactionalId);
    }
}

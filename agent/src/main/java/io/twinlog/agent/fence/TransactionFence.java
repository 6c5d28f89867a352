package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.agent.broker.Write;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.producers.Marking;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** Keeps a link's transactions from beginning or ending on a cluster that does not write it. */
public final class TransactionFence {
    private static final Set<Errors> SENDING_AWAY =
            Set.of(Errors.NOT_COORDINATOR, Errors.COORDINATOR_NOT_AVAILABLE, Errors.POLICY_VIOLATION);

    private final Broker broker;
    private final Fence fence;
    private final Listeners listeners;

    /** Kafka decides a transaction on the thread that took its request. */
    private final ThreadLocal<Request> ending = new ThreadLocal<>();

    TransactionFence(Broker broker, Fence fence, Listeners listeners) {
        this.broker = broker;
        this.fence = fence;
        this.listeners = listeners;
    }

    void register() {
        broker.provide(TransactionFence.class, this);
        TransactionRequest.APIS.forEach(api -> broker.requests().before(api, this::refuse));
        TransactionRequest.APIS.forEach(api -> broker.requests().after(api, this::answered));
    }

    private boolean refuse(Request request) {
        Link closed = closedLink(request);
        if (closed == null || isMisdirected(request, closed)) {
            if (request.header().apiKey() == ApiKeys.END_TXN) {
                ending.set(request);
            }
            return false;
        }
        // A final error for a transaction's end would hide its outcome.
        boolean isFinal = Fence.isFinal(closed)
                && listeners.followed(request) == null
                && request.header().apiKey() != ApiKeys.END_TXN;
        broker.requests()
                .fail(request, (isFinal ? Errors.POLICY_VIOLATION : Errors.COORDINATOR_LOAD_IN_PROGRESS).exception());
        return true;
    }

    private boolean isMisdirected(Request request, Link closed) {
        TransactionRequest asked = TransactionRequest.of(request);
        return asked != null
                && asked.topics().isEmpty()
                && listeners.followed(request) == null
                && !closed.spec().coversAll()
                && isElsewhere(broker, asked.id());
    }

    /**
     * Judges a commit again once Kafka shows it as pending. So either the final point waits for it, or it is taken back
     * here. Decided later, it would stand on this cluster while the other aborts it.
     */
    boolean takesBack(String transactionalId) {
        Request request = ending.get();
        ending.remove();
        if (request == null
                || !request.body(EndTxnRequest.class).data().transactionalId().equals(transactionalId)
                || closedLink(request) == null) {
            return false;
        }
        entry(broker, transactionalId)
                .ifPresent(kafkas -> kafkas.inLock(() -> {
                    kafkas.pendingState(
                            kafkas.pendingState().filter(state -> state != TransactionState.PREPARE_COMMIT));
                    return kafkas;
                }));
        return true;
    }

    static Optional<TransactionMetadata> entry(Broker broker, String transactionalId) {
        return broker.requests().apis().txnCoordinator().transactionManager().getTransactionMetadata(transactionalId);
    }

    /** Only its coordinator knows an ID's owner. A refusal on a guess would keep the client from hearing that it must look for that. */
    static boolean isElsewhere(Broker broker, String transactionalId) {
        var state =
                broker.requests().apis().txnCoordinator().transactionManager().getTransactionState(transactionalId);
        return state.swap().contains(Errors.NOT_COORDINATOR);
    }

    /** The topics in an ID's transaction. */
    static List<String> topicsOf(Broker broker, String transactionalId) {
        return entry(broker, transactionalId)
                .map(kafkas -> kafkas.inLock(() -> kafkas.topicPartitions().stream()
                        .map(TopicPartition::topic)
                        .toList()))
                .orElse(List.of());
    }

    /** Kafka would open the transaction before the append meets the fence. No transaction spans links. */
    public boolean refuses(Write write) {
        if (write.transactionalId() == null) {
            return false;
        }
        for (Write.Topic topic : write.topics()) {
            Link link = topic.link();
            if (link != null && !fence.takesWrites(link)) {
                broker.requests().fail(write.request(), Errors.NOT_LEADER_OR_FOLLOWER.exception());
                return true;
            }
        }
        return false;
    }

    /** Unlike a write, a coordinator's record may lie beyond the final point, so only the writer's answers count. */
    private AbstractResponse answered(Request request, AbstractResponse response) {
        return closedLink(request) != null
                        && Collections.disjoint(response.errorCounts().keySet(), SENDING_AWAY)
                ? request.body().getErrorResponse(0, Errors.COORDINATOR_LOAD_IN_PROGRESS.exception())
                : response;
    }

    /** A link that the request may belong to, and that this broker may not write. */
    private @Nullable Link closedLink(Request request) {
        TransactionRequest transaction = TransactionRequest.of(request);
        if (transaction == null) {
            return null;
        }
        Link followed = listeners.followed(request);
        if (followed != null) {
            return fence.takesWrites(followed) ? null : followed;
        }
        for (Link link : broker.view().links()) {
            if (!fence.takesWrites(link) && mayBelong(request, transaction, link)) {
                return link;
            }
        }
        return null;
    }

    private boolean mayBelong(Request request, TransactionRequest transaction, Link link) {
        Set<String> topics = new HashSet<>(transaction.topics());
        topics.addAll(topicsOf(broker, transaction.id()));
        topics.removeIf(Internal::isInternal);
        if (!topics.isEmpty()) {
            return topics.stream().anyMatch(link.spec()::coversTopic);
        }
        // Under a link of all topics, whatever an ID does next is most likely the link's.
        boolean goesByOwner = request.header().apiKey() == ApiKeys.END_TXN || !TransactionOwners.hasAllTopics(link);
        if (goesByOwner
                && link.phase() != Phase.PROMOTING
                && !broker.service(TransactionOwners.class)
                        .belongs(transaction.id(), link)
                        .orElse(true)) {
            return false;
        }
        // An ID that names no topic yet may be another's, so a partial link delays it only for the moment of a flip.
        return TransactionOwners.hasAllTopics(link)
                || link.phase() == Phase.FENCED
                || link.phase() == Phase.PROMOTING
                || (request.body().data() instanceof EndTxnRequestData end
                        && end.committed()
                        && mayCommitFor(transaction.id(), link));
    }

    /** For a transaction that holds only offsets, or has ended. A standby begins none of the link's, and its rejoin marks the earlier ones. */
    private boolean mayCommitFor(String transactionalId, Link link) {
        return broker.service(TransactionOwners.class)
                .belongs(transactionalId, link)
                .orElseGet(() -> link.phase().writerSide()
                        || link.state().order() != null
                        || entry(broker, transactionalId)
                                .map(kafkas -> Marking.decode(kafkas.txnStartTimestamp()))
                                .filter(mark -> mark.retiredBy()
                                        == Marking.tag(link.spec().id()))
                                .isPresent());
    }
}

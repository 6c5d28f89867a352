package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.LeavingTopics;
import io.twinlog.core.Call;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Phase;
import io.twinlog.core.producers.Recent;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.transaction.CoordinatorEpochAndTxnMetadata;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, at its coordinator, whether a transaction may take in more. One that spans links, or a link and unlinked
 * topics, is refused, since no flip could keep it whole.
 */
final class Admission implements TransactionOwners {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final String UNLINKED = "no link";
    private static final String JOINING = "'s joining topics";
    private static final int MAX_REMEMBERED = 100_000;

    /** From a group's coordinator, since Kafka does not tell a transaction's whose offsets it commits. */
    record AdmitOffsets(
            String transactionalId,
            Set<String> owners,
            @Nullable Set<OffsetSource> sources) implements Call<Admitted> {
        Set<String> ownersIn(LinkView view) {
            return OffsetSource.owners(view, sources, owners);
        }
    }

    record Admitted(boolean allowed) {}

    /** A transaction that began at this coordinator, which then had these links. */
    private record Beginning(TransactionMetadata transaction, List<LinkSpec> links) {}

    private final Broker broker;
    private final Coordinator coordinator;
    /** The last offsets of each open transaction that has committed some. */
    private final Map<String, AdmitOffsets> offsets = new ConcurrentHashMap<>();

    private final Map<String, Beginning> beginnings = new ConcurrentHashMap<>();

    /** Outlasts the transaction, and the reload of its coordinator at a flip, since a commit may be repeated. */
    private final Recent<String, String> lastOwners = new Recent<>(MAX_REMEMBERED);

    Admission(Broker broker, Coordinator coordinator) {
        this.broker = broker;
        this.coordinator = coordinator;
        broker.calls().serve(AdmitOffsets.class, Access.NODE, (call, caller) -> admit(call));
        broker.threads()
                .repeat(
                        "admission",
                        Duration.ofSeconds(1),
                        () -> List.of(offsets, beginnings)
                                .forEach(known -> known.keySet().removeIf(id -> coordinator.find(id) == null)));
    }

    static String owner(@Nullable Link link) {
        return link == null ? UNLINKED : "link " + link.name();
    }

    /** A transaction that spanned a joining topic and another would hold the recovery point up until the first copy ends. */
    static String owner(@Nullable Link link, String topic) {
        return owner(link) + (link != null && link.spec().isJoining(topic) ? JOINING : "");
    }

    Errors check(String transactionalId, Set<TopicPartition> added) {
        LinkView view = broker.view();
        if (view.migration() != null && added.stream().anyMatch(partition -> view.isMigrating(partition.topic()))) {
            // Its marker could not land until the cut-over.
            return Errors.CONCURRENT_TRANSACTIONS;
        }
        CoordinatorEpochAndTxnMetadata known =
                view.links().isEmpty() || transactionalId == null ? null : coordinator.find(transactionalId);
        if (known == null) {
            return Errors.NONE;
        }
        List<TopicPartition> present = openPartitions(known.transactionMetadata());
        if (!staysWhole(view, transactionalId, present, owners(view, added))) {
            return Errors.POLICY_VIOLATION;
        }
        if (broker.service(LeavingTopics.class).keepsOut(present, added)) {
            return Errors.CONCURRENT_TRANSACTIONS;
        }
        if (present.isEmpty()) {
            beginnings.put(transactionalId, new Beginning(known.transactionMetadata(), specs(view)));
        }
        // Every client retries this error, so the transaction begins on whichever cluster writes next.
        return present.isEmpty() && isSwitchingOver(view, added) ? Errors.CONCURRENT_TRANSACTIONS : Errors.NONE;
    }

    /** The partitions of this producer's open transaction, unless each was admitted here under the present links. */
    List<TopicPartition> unseen(String transactionalId, long producerId, short producerEpoch) {
        CoordinatorEpochAndTxnMetadata known = coordinator.find(transactionalId);
        if (known == null) {
            return List.of();
        }
        TransactionMetadata transaction = known.transactionMetadata();
        Beginning beginning = beginnings.get(transactionalId);
        boolean seen = beginning != null
                && beginning.transaction() == transaction
                && beginning.links().equals(specs(broker.view()));
        // Kafka answers a zombie, and the retry of a commit that is being decided.
        boolean open = transaction.inLock(() -> transaction.producerId() == producerId
                && transaction.producerEpoch() == producerEpoch
                && !transaction.pendingState().equals(Optional.of(TransactionState.PREPARE_COMMIT)));
        return open && !seen ? openPartitions(transaction) : List.of();
    }

    private static List<LinkSpec> specs(LinkView view) {
        return view.links().stream().map(Link::spec).toList();
    }

    /** The next transaction may commit offsets before this one's markers have landed, so these are forgotten now. */
    void transitioned(TransactionMetadata transaction) {
        TransactionState state = transaction.state();
        if (state != TransactionState.ONGOING
                && state != TransactionState.COMPLETE_COMMIT
                && state != TransactionState.COMPLETE_ABORT) {
            offsets.remove(transaction.transactionalId());
            beginnings.remove(transaction.transactionalId());
        }
    }

    private Admitted admit(AdmitOffsets call) {
        CoordinatorEpochAndTxnMetadata known = coordinator.find(call.transactionalId());
        // Kafka's own check answers for an ID that is unknown, or not this broker's.
        if (known == null) {
            return new Admitted(true);
        }
        LinkView view = broker.view();
        boolean whole = staysWhole(
                view, call.transactionalId(), openPartitions(known.transactionMetadata()), call.ownersIn(view));
        if (whole) {
            offsets.put(call.transactionalId(), call);
        }
        return new Admitted(whole);
    }

    private boolean staysWhole(LinkView view, String transactionalId, List<TopicPartition> present, Set<String> added) {
        Set<String> others = new HashSet<>(added);
        Optional.ofNullable(offsets.get(transactionalId)).ifPresent(earlier -> others.addAll(earlier.ownersIn(view)));
        return isWhole(view, transactionalId, present, others);
    }

    boolean isWhole(LinkView view, String transactionalId, List<TopicPartition> partitions, Set<String> otherOwners) {
        Set<String> owners = owners(view, partitions);
        owners.addAll(otherOwners);
        if (owners.size() > 1) {
            LOG.warn(
                    "Refused transaction {}, which would span {}; put its topics and its group in one link.",
                    transactionalId,
                    String.join(" and ", owners));
        } else {
            owners.forEach(owner -> lastOwners.put(transactionalId, owner));
        }
        return owners.size() <= 1;
    }

    @Override
    public Optional<Boolean> belongs(String transactionalId, Link link) {
        return Optional.ofNullable(lastOwners.get(transactionalId))
                .map(List.of(owner(link), owner(link) + JOINING)::contains);
    }

    private static List<TopicPartition> openPartitions(TransactionMetadata transaction) {
        return transaction.inLock(() -> transaction.state() == TransactionState.ONGOING
                ? List.copyOf(transaction.topicPartitions())
                : List.of());
    }

    /** A leader goes on asking for a write that it took before the fence, also once this cluster has handed over. */
    private static boolean isSwitchingOver(LinkView view, Set<TopicPartition> partitions) {
        return view.links().stream()
                .anyMatch(link -> (link.phase() == Phase.DRAINING
                                || link.phase() == Phase.FENCED
                                || link.phase().mirrors())
                        && Coordinator.linksOf(view, partitions)
                                .contains(link.spec().id()));
    }

    private static Set<String> owners(LinkView view, Collection<TopicPartition> partitions) {
        return partitions.stream()
                .filter(partition -> !Coordinator.isOffsets(partition))
                .map(partition -> owner(view.linkOfTopic(partition.topic()), partition.topic()))
                .collect(Collectors.toCollection(TreeSet::new));
    }
}

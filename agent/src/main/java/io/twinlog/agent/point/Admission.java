package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.OffsetSource;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.CoordinatorLogs;
import io.twinlog.agent.fence.LeavingTopics;
import io.twinlog.agent.producers.Owners;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Phase;
import io.twinlog.core.producers.Outcomes.Epoch;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.transaction.CoordinatorEpochAndTxnMetadata;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, at its coordinator, whether a transaction may take in more, and has its owner stored first. One that spans links, or
 * a link and unlinked topics, is refused, since no flip could keep it whole. Partitions and offsets are judged under the entry's lock.
 */
final class Admission {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final String UNLINKED = "no link";
    private static final String JOINING = "'s joining topics";
    private static final int PAUSE_MS = 2;
    private static final int MAX_PAUSES = 250;

    /**
     * From a group's coordinator, since Kafka does not tell a transaction's whose offsets it commits.
     *
     * @param producer null from a broker before 0.5.1
     */
    record AdmitOffsets(
            String transactionalId,
            Set<String> owners,
            @Nullable Set<OffsetSource> sources,
            @Nullable Epoch producer) implements Call<Admitted> {}

    record Admitted(boolean allowed) {}

    /** A transaction that began at this coordinator, which then had these links. */
    private record Beginning(TransactionMetadata transaction, List<LinkSpec> links) {}

    private record Offsets(TransactionMetadata transaction, Set<OffsetSource> sources) {}

    private final Broker broker;
    private final Coordinator coordinator;
    private final CoordinatorLogs logs;
    private final MovingTransactions moving;

    /** The last offsets of each open transaction that has committed some. */
    private final Map<String, Offsets> offsets = new ConcurrentHashMap<>();

    private final Map<String, Beginning> beginnings = new ConcurrentHashMap<>();

    Admission(Broker broker, Coordinator coordinator, CoordinatorLogs logs) {
        this.broker = broker;
        this.coordinator = coordinator;
        this.logs = logs;
        moving = new MovingTransactions(broker, coordinator, this::offsetsOf);
        broker.provide(MovingTransactions.class, moving);
        broker.calls().serveAsync(AdmitOffsets.class, Access.NODE, (call, caller) -> admit(call, MAX_PAUSES));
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

    static Set<String> owners(LinkView view, Set<OffsetSource> sources) {
        return sources.stream()
                .map(source -> owner(source.link(view), source.topic()))
                .collect(Collectors.toSet());
    }

    /** Before Kafka has looked at an adding. */
    Errors check(String transactionalId, Set<TopicPartition> added) {
        LinkView view = broker.view();
        if (view.migration() != null && added.stream().anyMatch(partition -> view.isMigrating(partition.topic()))) {
            // Its marker could not land until the cut-over.
            return Errors.CONCURRENT_TRANSACTIONS;
        }
        TransactionMetadata known = transactionalId == null ? null : find(view, transactionalId);
        if (known == null) {
            return Errors.NONE;
        }
        List<TopicPartition> present = openPartitions(known);
        if (broker.service(LeavingTopics.class).keepsOut(present, added)) {
            return Errors.CONCURRENT_TRANSACTIONS;
        }
        // Every client retries this error, so the transaction begins on whichever cluster writes next.
        return present.isEmpty() && isSwitchingOver(Owners.of(view, added, Owners.mark(null)))
                ? Errors.CONCURRENT_TRANSACTIONS
                : Errors.NONE;
    }

    private @Nullable TransactionMetadata find(LinkView view, String transactionalId) {
        CoordinatorEpochAndTxnMetadata known = view.links().isEmpty() ? null : coordinator.find(transactionalId);
        return known == null ? null : known.transactionMetadata();
    }

    /** Gives a state that Kafka has accepted, and shows as pending, its owner. To refuse, it takes that back and throws. */
    TxnTransitMetadata toStore(String transactionalId, TxnTransitMetadata next) {
        LinkView view = broker.view();
        TransactionMetadata present = find(view, transactionalId);
        if (present == null) {
            return next;
        }
        Owners owners = broker.service(Owners.class);
        return present.inLock(() -> {
            if (!present.pendingState().equals(Optional.of(next.txnState()))) {
                // The log was loaded again meanwhile, so Kafka refuses it.
                return next;
            }
            if (!Owners.isUnfinished(next.txnState())) {
                return owners.toStore(present, next, next.txnLastUpdateTimestamp());
            }
            Set<OffsetSource> sources = offsetsOf(present);
            long mark = owners.markFor(
                    present,
                    next,
                    sources.isEmpty()
                            ? OptionalLong.empty()
                            : OptionalLong.of(Owners.mark(OffsetSource.link(view, sources))));
            Errors refusal =
                    next.txnState() == TransactionState.PREPARE_ABORT ? Errors.NONE : judge(view, present, next, mark);
            if (refusal != Errors.NONE) {
                present.pendingState(Optional.empty());
                throw refusal.exception();
            }
            return owners.toStore(present, next, mark);
        });
    }

    private Errors judge(LinkView view, TransactionMetadata present, TxnTransitMetadata next, long mark) {
        boolean adds = next.txnState() == TransactionState.ONGOING;
        boolean begins = present.state() != TransactionState.ONGOING;
        Set<OffsetSource> sources = offsetsOf(present);
        if (adds && !isWhole(view, present.transactionalId(), next.topicPartitions(), sources)) {
            return Errors.POLICY_VIOLATION;
        }
        if (adds && moving.keepsOut(view, present, next.topicPartitions(), sources)) {
            return Errors.CONCURRENT_TRANSACTIONS;
        }
        if (!adds) {
            moving.note(present.transactionalId(), next.topicPartitions(), sources);
        }
        // They were admitted by another coordinator. Their retry asks this one.
        boolean unadmitted = sources.isEmpty()
                && TransactionOwners.areStored(view)
                && next.clientTransactionVersion().supportsEpochBump()
                && next.topicPartitions().stream()
                        .anyMatch(log -> Coordinator.isOffsets(log)
                                && !present.topicPartitions().contains(log));
        if (unadmitted) {
            return Errors.COORDINATOR_LOAD_IN_PROGRESS;
        }
        if (!mayPass(begins ? null : ownerOf(view, present), Owners.of(view, next.topicPartitions(), mark))) {
            return adds ? Errors.CONCURRENT_TRANSACTIONS : Errors.COORDINATOR_LOAD_IN_PROGRESS;
        }
        if (begins) {
            beginnings.put(present.transactionalId(), new Beginning(present, specs(view)));
        }
        return Errors.NONE;
    }

    /** Only a link's writer gives it a transaction or takes one from it. A flip goes by the owner that it has found. */
    private static boolean mayPass(@Nullable Link from, @Nullable Link to) {
        return Owners.mark(from) == Owners.mark(to)
                || Stream.of(from, to)
                        .allMatch(link -> link == null || link.phase().takesWrites());
    }

    private static @Nullable Link ownerOf(LinkView view, TransactionMetadata transaction) {
        return Owners.of(view, transaction.topicPartitions(), transaction.txnLastUpdateTimestamp());
    }

    private Set<OffsetSource> offsetsOf(TransactionMetadata transaction) {
        Offsets known = offsets.get(transaction.transactionalId());
        return known != null && known.transaction() == transaction ? known.sources() : Set.of();
    }

    /** The partitions of this producer's open transaction, unless each was admitted here under the present links. */
    List<TopicPartition> unseen(String transactionalId, long producerId, short producerEpoch) {
        TransactionMetadata transaction = find(broker.view(), transactionalId);
        if (transaction == null) {
            return List.of();
        }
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

    /** Whether such a transaction may commit with the offsets that their log shows. Its decision is then stored as theirs. */
    boolean admitUnseen(String transactionalId, List<TopicPartition> partitions, Set<OffsetSource> sources) {
        LinkView view = broker.view();
        if (!isWhole(view, transactionalId, partitions, sources)) {
            return false;
        }
        TransactionMetadata transaction = find(view, transactionalId);
        if (transaction != null && !sources.isEmpty()) {
            transaction.inLock(() -> transaction.state() == TransactionState.ONGOING
                    ? offsets.put(transactionalId, new Offsets(transaction, sources))
                    : null);
        }
        return true;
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

    private CompletableFuture<Admitted> admit(AdmitOffsets call, int pauses) {
        CoordinatorEpochAndTxnMetadata known = coordinator.require(call.transactionalId());
        // Kafka's own check answers for an ID that is unknown.
        return known == null
                ? answer(true)
                : known.transactionMetadata()
                        .inLock(() -> reserve(known, call, pauses))
                        .get();
    }

    /** Under the entry's lock. Returns what is left to do without it. */
    private Supplier<CompletableFuture<Admitted>> reserve(
            CoordinatorEpochAndTxnMetadata known, AdmitOffsets call, int pauses) {
        TransactionMetadata transaction = known.transactionMetadata();
        if (transaction.pendingTransitionInProgress() && !Owners.isDecided(transaction.state())) {
            return () -> admitSoon(call, pauses);
        }
        Epoch producer = call.producer();
        if (producer != null && !producer.equals(new Epoch(transaction.producerId(), transaction.producerEpoch()))) {
            // Kafka refuses a fenced instance, which must leave no trace.
            return () -> answer(true);
        }
        LinkView view = broker.view();
        Set<OffsetSource> sources = Objects.requireNonNullElse(call.sources(), Set.of());
        Set<OffsetSource> all = new HashSet<>(offsetsOf(transaction));
        all.addAll(sources);
        List<TopicPartition> partitions = openPartitions(transaction);
        if (!isWhole(view, call.transactionalId(), partitions, all)) {
            return () -> answer(false);
        }
        Link owner = OffsetSource.link(view, sources);
        if (!mayPass(partitions.isEmpty() ? null : ownerOf(view, transaction), owner)) {
            throw new NoAnswer("the transaction's link is changing clusters");
        }
        if (moving.keepsOut(view, transaction, partitions, sources)) {
            throw new NoAnswer("the transaction's names are changing links");
        }
        offsets.put(call.transactionalId(), new Offsets(transaction, sources));
        if (!TransactionOwners.areStored(view) || partitions.stream().noneMatch(Coordinator::isOffsets)) {
            // Their adding is yet to come, and stores the owner.
            return () -> answer(true);
        }
        if (transaction.txnLastUpdateTimestamp() == Owners.mark(owner)) {
            return () -> crossed(transaction, owner);
        }
        // Kafka writes nothing for a partition that it has already.
        TxnTransitMetadata same = transaction.prepareAddPartitions(
                Set.of(), System.currentTimeMillis(), transaction.clientTransactionVersion());
        return () -> coordinator.store(known, same).thenCompose(stored -> crossed(transaction, owner));
    }

    /** An adding's partitions show only once it is replicated. */
    private CompletableFuture<Admitted> admitSoon(AdmitOffsets call, int pauses) {
        if (pauses == 0) {
            throw new NoAnswer("transactional ID " + call.transactionalId() + " is changing");
        }
        Executor later = CompletableFuture.delayedExecutor(
                PAUSE_MS, TimeUnit.MILLISECONDS, broker.threads().workers());
        return CompletableFuture.supplyAsync(() -> admit(call, pauses - 1), later)
                .thenCompose(answer -> answer);
    }

    /** Nothing would end offsets that crossed before their owner. */
    private CompletableFuture<Admitted> crossed(TransactionMetadata transaction, @Nullable Link owner) {
        return owner == null
                ? answer(true)
                : logs.awaitEntry(owner, coordinator.logOf(transaction), transaction.transactionalId())
                        .thenCompose(crossed -> answer(true));
    }

    private static CompletableFuture<Admitted> answer(boolean allowed) {
        return CompletableFuture.completedFuture(new Admitted(allowed));
    }

    private static boolean isWhole(
            LinkView view, String transactionalId, Collection<TopicPartition> partitions, Set<OffsetSource> sources) {
        Set<String> owners = new TreeSet<>(owners(view, sources));
        partitions.stream()
                .filter(partition -> !Coordinator.isOffsets(partition))
                .forEach(partition -> owners.add(owner(view.linkOfTopic(partition.topic()), partition.topic())));
        if (owners.size() > 1) {
            LOG.warn(
                    "Refused transaction {}, which would span {}; put its topics and its group in one link.",
                    transactionalId,
                    String.join(" and ", owners));
        }
        return owners.size() <= 1;
    }

    private static List<TopicPartition> openPartitions(TransactionMetadata transaction) {
        return transaction.inLock(() -> transaction.state() == TransactionState.ONGOING
                ? List.copyOf(transaction.topicPartitions())
                : List.of());
    }

    /** A leader goes on asking for a write that it took before the fence, also once this cluster has handed over. */
    private static boolean isSwitchingOver(@Nullable Link link) {
        return link != null && (link.phase() == Phase.FENCED || link.phase().mirrors());
    }
}

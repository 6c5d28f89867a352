package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.call.Ticker;
import io.twinlog.agent.fence.CoordinatorLogs;
import io.twinlog.agent.producers.Owners;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.MarkerGate;
import io.twinlog.core.point.MarkerGate.Ending;
import io.twinlog.core.point.MarkerGate.Passage;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import kafka.cluster.Partition;
import kafka.coordinator.transaction.TransactionMarkerChannelManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.coordinator.transaction.CoordinatorEpochAndTxnMetadata;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;
import org.jspecify.annotations.Nullable;

/** Stands between this broker's transaction coordinator and its marker channel. */
final class Markers {
    /** How soon waiting markers notice a new lease, a new phase or a hold that has run out. */
    private static final Duration TICK = Duration.ofMillis(20);

    private static final Duration IDLE_TICK = Duration.ofSeconds(1);

    /** Longer than a flip, or the replacement of a broker, keeps markers waiting. */
    private static final Duration LONG_WAIT = Duration.ofSeconds(30);

    /** A transaction whose outcome is in the coordinator's log. */
    record Decided(
            TransactionMarkerChannelManager channel,
            int coordinatorEpoch,
            TransactionResult result,
            TransactionMetadata transaction,
            TxnTransitMetadata completion,
            long producerId,
            List<TopicPartition> partitions,
            long updatedMs,
            long sinceNanos,
            AtomicBoolean sent,
            AtomicReference<@Nullable CompletableFuture<Void>> crossing) {
        /** Copies what Kafka changes as the markers land. */
        static Decided of(
                TransactionMarkerChannelManager channel,
                int coordinatorEpoch,
                TransactionResult result,
                TransactionMetadata transaction,
                TxnTransitMetadata completion) {
            return transaction.inLock(() -> new Decided(
                    channel,
                    coordinatorEpoch,
                    result,
                    transaction,
                    completion,
                    transaction.producerId(),
                    List.copyOf(transaction.topicPartitions()),
                    transaction.txnLastUpdateTimestamp(),
                    System.nanoTime(),
                    new AtomicBoolean(),
                    new AtomicReference<>()));
        }
    }

    private final Broker broker;
    private final Coordinator coordinator;
    private final DecidedCommits decisions;
    private final CoordinatorLogs logs;
    private final Loop loop;
    private final Ticker ticker;
    private final AtomicBoolean sendDue = new AtomicBoolean();
    private final MarkerGate<Decided> gate =
            new MarkerGate<>(System::nanoTime, this::passage, this::isReplicated, this::isKept, this::bearsOn);
    private final Map<UUID, LinkVersion> finalPoints = new ConcurrentHashMap<>();

    /** By transactional ID, those of a link that this cluster does not write: until it does, or overwrites them. */
    private final Map<String, Decided> parked = new ConcurrentHashMap<>();

    private final Map<UUID, Long> ended = new ConcurrentHashMap<>();
    private final ThreadLocal<Boolean> sending = ThreadLocal.withInitial(() -> false);

    Markers(Broker broker, Coordinator coordinator, DecidedCommits decisions, CoordinatorLogs logs) {
        this.logs = logs;
        this.decisions = decisions;
        this.broker = broker;
        this.coordinator = coordinator;
        loop = broker.threads().loop("markers");
        ticker = new Ticker(loop, TICK, IDLE_TICK, this::tend);
        broker.health().register(this::report);
    }

    /** Whether this cluster's own transactions on a link belong to a generation that has ended. */
    static boolean isRetired(Link link) {
        return link.phase() == Phase.DEPOSED || !link.phase().writerSide();
    }

    /** Returns whether any marker is waiting or in flight. */
    private boolean tend() {
        for (Ending<Decided> ending : gate.endings()) {
            if (!isCurrent(ending.markers())) {
                gate.forget(ending.transactionalId(), decided -> decided == ending.markers());
            }
        }
        sendWaiting();
        // Leaders refuse the markers that were on their way, which must not hold up another link's point.
        gate.endings().stream()
                .filter(ending -> isOfRetiredLink(ending.markers()))
                .forEach(ending -> park(ending.markers()));
        resumeParked();
        return !gate.endings().isEmpty() || !parked.isEmpty();
    }

    private void report(Link link, Health.Report report) {
        List<String> names = Stream.concat(gate.endings().stream().map(Ending::markers), parked.values().stream())
                .filter(decided -> System.nanoTime() - decided.sinceNanos() > LONG_WAIT.toNanos())
                .filter(decided -> Owners.mark(ownerOf(decided)) == Owners.mark(link)
                        || Coordinator.linksOf(broker.view(), decided.partitions(), decided.updatedMs())
                                .contains(link.spec().id()))
                .map(decided -> decided.transaction().transactionalId())
                .distinct()
                .sorted()
                .toList();
        if (!names.isEmpty()) {
            report.problems()
                    .add(
                            new Problem(
                                    "transactions-waiting",
                                    false,
                                    "The decided transactions of " + Names.some(names)
                                            + " cannot end, so their producers and readers wait.",
                                    isRetired(link)
                                            ? "Run 'twinlog rejoin' against this cluster."
                                            : "Mend the link's other problems, and bring back the brokers that hold their partitions."));
        }
    }

    /** How many transactions of a link have been decided here. */
    long ended(UUID link) {
        return ended.getOrDefault(link, 0L);
    }

    MarkerGate<Decided> gate() {
        return gate;
    }

    /** True if the markers are sent from here, now or later. Those of no link are watched too, since one may begin. */
    boolean takeOver(Decided decided) {
        if (sending.get()) {
            return false;
        }
        if (isOfRetiredLink(decided)) {
            park(decided);
            ticker.wake();
            return true;
        }
        TransactionMetadata transaction = decided.transaction();
        Set<UUID> links = Coordinator.linksOf(broker.view(), decided.partitions(), decided.updatedMs());
        links.forEach(link -> ended.merge(link, 1L, Long::sum));
        boolean commit = decided.result() == TransactionResult.COMMIT;
        Ending<Decided> ending = new Ending<>(
                transaction.transactionalId(), links, commit, coordinator.logs.isLoadingOnThisThread(), decided);
        if (commit && ending.resumed()) {
            decisions.resumed(transaction);
        }
        coordinator.logs.steadily(() -> isCurrent(decided) && gate.admit(ending) && send(decided));
        ticker.wake();
        return true;
    }

    void transitioned(TransactionMetadata transaction) {
        decisions.transitioned(transaction);
        if (transaction.state() == TransactionState.COMPLETE_COMMIT
                || transaction.state() == TransactionState.COMPLETE_ABORT) {
            gate.forget(transaction.transactionalId(), decided -> decided.transaction() == transaction);
        }
    }

    void sendWaiting() {
        for (Ending<Decided> ending : gate.admitWaiting()) {
            coordinator.logs.steadily(() -> isCurrent(ending.markers()) && send(ending.markers()));
        }
    }

    /** Makes every marker wait for as long as the link stays in this state. */
    void close(LinkVersion link) {
        finalPoints.put(link.id(), link);
    }

    void reopen(LinkVersion link) {
        finalPoints.remove(link.id());
    }

    /** Aborts wait in a fenced link, so that its logs stand still; the new writer ends them. */
    private Passage passage(UUID id) {
        for (Link link : broker.view().links()) {
            if (link.spec().id().equals(id) && !isRetired(link)) {
                if (!broker.service(Leases.class).holds(link) || link.at().equals(finalPoints.get(id))) {
                    return Passage.NONE;
                }
                return link.phase() == Phase.FENCED ? Passage.COMMITS : Passage.ALL;
            }
        }
        return Passage.ALL;
    }

    /** Every link's point marks the offsets logs, and the standby counts all the markers in them. */
    private boolean bearsOn(Decided decided, UUID link) {
        return decided.partitions().stream().anyMatch(Coordinator::isOffsets)
                || Coordinator.linksOf(broker.view(), decided.partitions(), decided.updatedMs())
                        .contains(link);
    }

    private boolean isReplicated(Decided decided) {
        scala.Option<Partition> log = broker.server()
                .replicaManager()
                .onlinePartition(new TopicPartition(
                        Shadow.TRANSACTIONS.sourceTopic(), coordinator.logOf(decided.transaction())));
        return log.isDefined()
                && log.get().leaderLogIfLocal().exists(local -> new LedLog(log.get(), local).isSettled());
    }

    /** A marker that crossed before its decision would leave the new writer a transaction that is half committed. */
    private boolean isKept(Decided decided) {
        Link link = ownerOf(decided);
        if (link == null || !link.phase().writerSide()) {
            return true;
        }
        int log = coordinator.logOf(decided.transaction());
        if (logs.isInDoubt(link, Shadow.TRANSACTIONS, log)) {
            return false;
        }
        CompletableFuture<Void> crossing = decided.crossing().get();
        if (crossing == null || crossing.isCompletedExceptionally()) {
            crossing = logs.crossed(link, Shadow.TRANSACTIONS, log)
                    .thenCompose(crossed -> logs.synced(List.of(link), Shadow.TRANSACTIONS, log));
            decided.crossing().set(crossing);
            if (!crossing.isDone()) {
                crossing.thenRun(this::sendSoon);
            }
        }
        return crossing.isDone() && !crossing.isCompletedExceptionally();
    }

    /** One receipt frees many transactions, and one look finds them all. */
    private void sendSoon() {
        if (sendDue.compareAndSet(false, true)) {
            loop.execute(() -> {
                sendDue.set(false);
                sendWaiting();
            });
        }
    }

    /** False once the transaction has completed, or has been loaded anew here or elsewhere. */
    private boolean isCurrent(Decided decided) {
        TransactionMetadata transaction = decided.transaction();
        CoordinatorEpochAndTxnMetadata now = coordinator.find(transaction.transactionalId());
        return now != null
                && now.transactionMetadata() == transaction
                && now.coordinatorEpoch() == decided.coordinatorEpoch()
                && transaction.inLock(() -> transaction.state() == TransactionState.PREPARE_COMMIT
                        || transaction.state() == TransactionState.PREPARE_ABORT);
    }

    private boolean send(Decided decided) {
        if (isOfRetiredLink(decided)) {
            park(decided);
            return false;
        }
        decided.sent().set(true);
        sending.set(true);
        try {
            decided.channel()
                    .addTxnMarkersToSend(
                            decided.coordinatorEpoch(), decided.result(), decided.transaction(), decided.completion());
        } finally {
            sending.set(false);
        }
        return true;
    }

    private @Nullable Link ownerOf(Decided decided) {
        return Owners.of(broker.view(), decided.partitions(), decided.updatedMs());
    }

    private boolean isOfRetiredLink(Decided decided) {
        Link owner = ownerOf(decided);
        return owner != null && isRetired(owner);
    }

    private void park(Decided decided) {
        String transactionalId = decided.transaction().transactionalId();
        // Kafka goes on trying those that it was given. A second copy could end the producer's next transaction.
        if (!decided.sent().get()) {
            parked.put(transactionalId, decided);
        }
        gate.forget(transactionalId, other -> other == decided);
    }

    private void resumeParked() {
        parked.forEach((transactionalId, decided) -> {
            if (!isCurrent(decided)) {
                parked.remove(transactionalId, decided);
            } else if (!isOfRetiredLink(decided) && parked.remove(transactionalId, decided)) {
                takeOver(decided);
            }
        });
    }
}

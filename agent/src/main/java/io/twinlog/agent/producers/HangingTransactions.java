package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Openings;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.CoordinatorLogs;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Losses;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.producers.Settled;
import io.twinlog.core.producers.TransactionalId.State;
import io.twinlog.core.report.AbortedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.ProducerStateEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends what a lossless failover finds open in a partition, although no coordinator is going to end it there: a transaction
 * that was hanging already, as when an unclean election took its marker, or whose records crossed before their adding. Until an old transaction has ended, its producer
 * cannot write to that partition, since the next commit would take it in.
 */
public final class HangingTransactions {
    private static final Logger LOG = LoggerFactory.getLogger(HangingTransactions.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Broker broker;
    private CompletableFuture<?> sweep = CompletableFuture.completedFuture(null);

    /** To each broker. */
    record ClaimTransactions(LinkVersion link, List<AbortedTransaction> open) implements Call<Claims> {}

    /**
     * @param settled the coordinators that this answer speaks for
     * @param known the producer IDs that they have
     * @param ending those whose markers they have yet to send. Offsets may have joined an open transaction
     */
    record Claims(Set<Integer> settled, Set<Long> known, Set<AbortedTransaction> ending) {
        /** A producer that nobody knows may be a silent coordinator's, and its transaction decided. */
        static boolean leaveHanging(Collection<Claims> all, int coordinators, AbortedTransaction open) {
            return all.stream().noneMatch(one -> one.ending.contains(open))
                    && (areAll(all, coordinators) || know(all, open));
        }

        static boolean disown(Collection<Claims> all, int coordinators, AbortedTransaction open) {
            return areAll(all, coordinators) && !know(all, open);
        }

        private static boolean areAll(Collection<Claims> all, int coordinators) {
            return all.stream().flatMap(one -> one.settled.stream()).distinct().count() == coordinators;
        }

        private static boolean know(Collection<Claims> all, AbortedTransaction open) {
            return all.stream().anyMatch(one -> one.known.contains(open.producerId()));
        }
    }

    HangingTransactions(Broker broker) {
        this.broker = broker;
        broker.calls()
                .serve(
                        Outcomes.ListUnmarked.class,
                        Access.NODE,
                        (call, caller) -> DroppedCommits.here(broker, broker.awaitLink(call.link())));
        broker.calls()
                .serve(
                        ClaimTransactions.class,
                        Access.NODE,
                        (call, caller) -> claim(broker.awaitLink(call.link()), call.open()));
    }

    /** Runs under the log's lock, before a client's append. */
    public static void holdBack(UnifiedLog log, MemoryRecords records) {
        refuseIfOld(log, records, producer -> producer.currentTxnFirstOffset().orElse(-1));
        RecordBatch batch = records.firstBatch();
        Broker broker = Broker.running();
        if (batch != null
                && broker != null
                && batch.isTransactional()
                && broker.service(LostMarkers.class).holds(log.topicPartition(), batch.producerId())) {
            throw new NotLeaderOrFollowerException("The producer's last transaction here may have lost its marker.");
        }
    }

    /**
     * A marker came between this write's verification and its append, and Kafka would fail its transaction. A marker that is
     * written late or twice does that to a sound one. The retry is verified anew.
     */
    public static void metMarker(UnifiedLog log, MemoryRecords records) {
        refuseIfOld(log, records, ProducerStateEntry::lastDataOffset);
        RecordBatch batch = records.firstBatch();
        Broker broker = Broker.running();
        if (batch != null
                && broker != null
                && batch.isTransactional()
                && broker.view().linkOfTopic(log.topicPartition().topic()) != null) {
            throw new NotLeaderOrFollowerException("A marker has overtaken this write.");
        }
    }

    private static void refuseIfOld(
            UnifiedLog log, MemoryRecords records, Function<ProducerStateEntry, Long> offsetOf) {
        RecordBatch batch = records.firstBatch();
        Broker broker = Broker.running();
        if (batch == null || broker == null || !batch.isTransactional()) {
            return;
        }
        ProducerStateEntry last =
                log.producerStateManager().lastEntry(batch.producerId()).orElse(null);
        long offset = last == null ? -1 : offsetOf.apply(last);
        TopicPartition name = log.topicPartition();
        long producerId = batch.producerId();
        if (last != null
                && offset >= 0
                && isInterrupted(
                        broker,
                        log,
                        new AbortedTransaction(
                                producerId, last.producerEpoch(), name.topic(), name.partition(), offset))) {
            broker.threads()
                    .workers()
                    .execute(() ->
                            broker.service(HangingTransactions.class).abortUndecided(log.topicPartition(), producerId));
            throw new NotLeaderOrFollowerException("The producer's transaction from before the failover is ending.");
        }
    }

    /**
     * Whether a lossless failover found it open, and did not keep it. The band counts too, since an unclean election may have
     * put later records below the cut.
     */
    static boolean isInterrupted(Broker broker, UnifiedLog log, AbortedTransaction open) {
        LinkView view = broker.view();
        Link link = view.linkOfTopic(open.topic());
        return link != null
                && open.firstOffset() < losslessCut(view, link, log)
                && SequenceGaps.bandAt(log, open.firstOffset()) < link.generation()
                && !Outcomes.Stored.of(broker, link).outcomes().keeps(open);
    }

    /** 0 if there is none. */
    private static long losslessCut(LinkView view, Link link, UnifiedLog log) {
        return view.cuts(link)
                .filter(cuts -> cuts.ending().coordinatorsAbort())
                .map(cuts -> cuts.positions().get(LinkView.id(log)))
                .map(Position::offset)
                .orElse(0L);
    }

    /** For one thread, which it does not block. */
    void tend() {
        LinkView view = broker.view();
        if (!sweep.isDone()) {
            return;
        }
        List<CompletableFuture<Void>> sweeps = new ArrayList<>();
        for (Link link : view.links()) {
            Map<AbortedTransaction, Leader> open = stillOpen(view, link, any -> true);
            if (!open.isEmpty()) {
                sweeps.add(sweep(link, open));
            }
        }
        sweep = Futures.all(sweeps).whenComplete((done, failure) -> {
            if (failure != null) {
                LOG.warn("Could not end the transactions that a failover found hanging", failure);
            }
        });
    }

    /** For a producer that is waiting. No coordinator can commit such a transaction, so none is asked. */
    private void abortUndecided(TopicPartition partition, long producerId) {
        LinkView view = broker.view();
        Link link = view.linkOfTopic(partition.topic());
        if (link == null) {
            return;
        }
        Outcomes outcomes = Outcomes.Stored.of(broker, link).outcomes();
        Map<AbortedTransaction, Leader> open = stillOpen(view, link, partition::equals);
        open.keySet().removeIf(one -> one.producerId() != producerId || !outcomes.isUndecided(one));
        endAll(link, open);
    }

    private Map<AbortedTransaction, Leader> stillOpen(LinkView view, Link link, Predicate<TopicPartition> in) {
        Map<AbortedTransaction, Leader> open = new HashMap<>();
        if (view.cuts(link).filter(cuts -> cuts.ending().coordinatorsAbort()).isPresent()) {
            for (Leader leader : Leader.of(broker, link)) {
                leader.shared(
                        () -> in.test(leader.name()),
                        () -> stillOpen(view, link, leader).forEach(one -> open.put(one, leader)));
            }
        }
        return open;
    }

    private Stream<AbortedTransaction> stillOpen(LinkView view, Link link, Leader leader) {
        long cut = losslessCut(view, link, leader.log());
        return leader.log().lastStableOffset() >= cut
                ? Stream.empty()
                : leader.openBelow(cut).stream()
                        .map(one -> leader.aborted(one.producerId(), one.producerEpoch(), one.currentTxnStartOffset()))
                        .filter(one -> isInterrupted(broker, leader.log(), one));
    }

    /** Those of these producer IDs that no coordinator has. None while a coordinator is silent. */
    public CompletableFuture<Set<Long>> strangers(Link link, List<AbortedTransaction> open) {
        int coordinators = Shard.partitions(broker).size();
        return claims(link, open)
                .thenApply(claims -> open.stream()
                        .filter(one -> Claims.disown(claims, coordinators, one))
                        .map(AbortedTransaction::producerId)
                        .collect(Collectors.toSet()));
    }

    /** Blocks. Of these offsets from before the failover, those that nobody is going to end, and whether each is known to have committed. */
    public Map<AbortedTransaction, Boolean> hangingOffsets(Link link, List<AbortedTransaction> open) {
        int coordinators = Shard.partitions(broker).size();
        List<Claims> claims = Futures.await(claims(link, open));
        Outcomes outcomes = Outcomes.Stored.of(broker, link).outcomes();
        List<AbortedTransaction> hanging = open.stream()
                .filter(one -> !outcomes.keeps(one))
                .filter(one -> Claims.leaveHanging(claims, coordinators, one))
                .toList();
        if (hanging.isEmpty()) {
            return Map.of();
        }
        CarriedOffsets.Answers answers = CarriedOffsets.ask(broker, link, hanging);
        if (!answers.complete()) {
            throw new NoAnswer("a transaction coordinator is silent");
        }
        return hanging.stream().collect(Collectors.toMap(one -> one, answers::commits));
    }

    private CompletableFuture<List<Claims>> claims(Link link, Collection<AbortedTransaction> open) {
        var call = new ClaimTransactions(link.at(), List.copyOf(open));
        return Futures.all(broker.liveBrokers().stream()
                .map(id -> broker.network()
                        .call(new Address.Broker(id), call, TIMEOUT)
                        .exceptionally(silence -> new Claims(Set.of(), Set.of(), Set.of())))
                .toList());
    }

    private CompletableFuture<Void> sweep(Link link, Map<AbortedTransaction, Leader> open) {
        int coordinators = Shard.partitions(broker).size();
        return claims(link, open.keySet())
                .thenAcceptAsync(
                        claims -> {
                            open.keySet().removeIf(one -> !Claims.leaveHanging(claims, coordinators, one));
                            if (!open.isEmpty()) {
                                endAll(link, open);
                            }
                        },
                        broker.threads().workers());
    }

    /** The report and the old writer's quarantine go by the same outcomes. */
    private void endAll(Link link, Map<AbortedTransaction, Leader> hanging) {
        Outcomes.Stored stored = Outcomes.Stored.of(broker, link);
        if (stored.complete()) {
            hanging.forEach((one, leader) -> end(link, leader, one, stored.outcomes()));
        }
    }

    /** Its own marker may have come since the question, and its producer have begun another. */
    private void end(Link link, Leader leader, AbortedTransaction hanging, Outcomes outcomes) {
        ControlRecordType outcome = outcomes.commits(hanging) ? ControlRecordType.COMMIT : ControlRecordType.ABORT;
        // Its coordinator would let the producer go on, but the next epoch makes it abort.
        boolean interrupts = outcome == ControlRecordType.ABORT && outcomes.isUndecided(hanging);
        int epoch = hanging.producerEpoch() + (interrupts ? 1 : 0);
        long first = hanging.firstOffset();
        boolean ended = leader.exclusive(
                () -> takesMarkers(broker, link, leader)
                        && stillOpen(broker.view(), link, leader).anyMatch(hanging::equals),
                () -> leader.openBelow(first + 1).stream()
                        .filter(producer -> producer.producerId() == hanging.producerId())
                        .forEach(producer -> leader.end(producer.setProducerEpoch(epoch), outcome)));
        if (ended && outcome == ControlRecordType.COMMIT) {
            LOG.info("Committed {} again, whose marker was lost", hanging);
        } else if (ended && !interrupts) {
            LOG.warn("Aborted {}, which no coordinator would have ended", hanging);
            Losses.record(broker, link, Losses.Kind.HANGING, List.of(leader.range(first, first + 1)), List.of(hanging));
        }
    }

    static boolean takesMarkers(Broker broker, Link link, Leader leader) {
        return link.equals(broker.view().link(link.name()))
                && link.phase().takesWrites()
                && broker.service(Leases.class).holds(link)
                && broker.service(Openings.class).isOpen(link, leader.partition());
    }

    private Claims claim(Link link, List<AbortedTransaction> open) {
        Map<Long, List<AbortedTransaction>> asked =
                open.stream().collect(Collectors.groupingBy(AbortedTransaction::producerId));
        Claims claims = new Claims(new HashSet<>(), new HashSet<>(), new HashSet<>());
        for (int partition : Shard.led(broker).keySet()) {
            if (Settled.isOwed(broker, link, partition)
                    || broker.service(CoordinatorLogs.class).isInDoubt(link, Shadow.TRANSACTIONS, partition)) {
                continue;
            }
            claims.settled().add(partition);
            for (Entry entry : Shard.loaded(broker, partition).entries()) {
                for (AbortedTransaction one : asked.getOrDefault(entry.id().producerId(), List.of())) {
                    claims.known().add(one.producerId());
                    if (entry.lists(one) && (entry.id().state() == State.ENDING || Internal.isInternal(one.topic()))) {
                        claims.ending().add(one);
                    }
                }
            }
        }
        return claims;
    }
}

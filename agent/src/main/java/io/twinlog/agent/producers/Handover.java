package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Private;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.records.ProducerNotes;
import io.twinlog.core.Futures;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.producers.TransactionalId;
import io.twinlog.core.report.Problem;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kafka.coordinator.transaction.TransactionCoordinator;
import kafka.coordinator.transaction.TransactionMarkerChannelManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries transactional IDs across flips. A promoted cluster writes the old writer's into its own coordinators' log,
 * each with a {@link Marking}. So the writer's log always holds them all, also those that sleep through a generation, and
 * a coordinator that moves needs nothing but that log.
 */
public final class Handover implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
    private static final Field MARKERS = Private.field(TransactionCoordinator.class, "txnMarkerChannelManager");
    private static final long SHORT_SHADOW_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final Duration READ_AHEAD_PAUSE = Duration.ofSeconds(1);
    private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Broker broker;
    private final Map<Key, ShadowedIds> shadows = new ConcurrentHashMap<>();
    private final Map<Key, Settling> settlings = new ConcurrentHashMap<>();

    private record Key(UUID link, int partition) {}

    private record Settling(int band, int coordinatorEpoch, CompletableFuture<Void> done) {
        Optional<String> failure() {
            return done.handle((none, failure) -> Optional.ofNullable(failure).map(Futures::message))
                    .getNow(Optional.empty());
        }
    }

    public Handover(Broker broker) {
        this.broker = broker;
        new ReturningProducers(broker, this).register();
        broker.health().register(this::report);
        broker.calls().serve(Steps.SettleTransactions.class, Access.NODE, (call, caller) -> {
            Link link = broker.awaitLink(call.link());
            return onEachShard(
                    shard -> Futures.await(settled(link, shard, call.lossy(), call.abortedProducers())), List::of);
        });
        broker.calls().serve(Steps.RetireTransactions.class, Access.NODE, (call, caller) -> {
            broker.service(ProducerNotes.class).note(broker.awaitLink(call.link()));
            var markers = (TransactionMarkerChannelManager) Private.run(() -> MARKERS.get(Shard.coordinator(broker)));
            Retirement retirement = new Retirement(broker, markers, broker.awaitLink(call.link()));
            return onEachShard(retirement::retire, retirement::aborted);
        });
    }

    @Override
    public void start() {
        broker.threads().repeat("transactions-shadow", READ_AHEAD_PAUSE, this::readAhead);
    }

    /** Whether this cluster writes a link because of a flip. */
    static boolean wasPromoted(LinkView view, Link link) {
        return view.cuts(link).isPresent();
    }

    /** Makes up, in the background, for a coordinator that may have been offline at the promotion. */
    boolean isSettled(Link link, String transactionalId) {
        int partition = Shard.coordinator(broker).partitionFor(transactionalId);
        try {
            Optional<Cuts> cuts = broker.view().cuts(link);
            boolean lossy = cuts.map(Cuts::lossy).orElse(true);
            Set<Long> aborted = cuts.map(Cuts::abortedProducers).orElse(Set.of());
            CompletableFuture<Void> done = settled(link, Shard.loaded(broker, partition), lossy, aborted);
            return done.isDone() && !done.isCompletedExceptionally();
        } catch (NoAnswer e) {
            return false;
        }
    }

    private CompletableFuture<Void> settled(Link link, Shard shard, boolean lossy, Set<Long> aborted) {
        int band = link.state().localBand();
        return settlings
                .compute(
                        new Key(link.spec().id(), shard.index),
                        (key, last) -> last != null
                                        && last.band() == band
                                        && last.coordinatorEpoch() == shard.epoch()
                                        && !last.done().isCompletedExceptionally()
                                ? last
                                : new Settling(
                                        band,
                                        shard.epoch(),
                                        CompletableFuture.runAsync(
                                                () -> settle(link, shard, lossy, aborted),
                                                broker.threads().workers())))
                .done();
    }

    private void settle(Link link, Shard shard, boolean lossy, Set<Long> aborted) {
        Coverage coverage = broker.service(Coverage.class);
        PartitionId partition = new PartitionId(Shadow.TRANSACTIONS.pointId(), shard.index);
        ShadowedIds.Contents theirs = readUpToPoint(link, partition, coverage);
        // Partitions refuse markers from a coordinator epoch below the last that they saw for the producer ID.
        boolean exact = !lossy
                && theirs.whole()
                && EpochBands.bandOf(shard.epoch()) > EpochBands.bandOf(theirs.coordinatorEpoch());
        Set<String> names = new HashSet<>(theirs.ids().keySet());
        shard.entries().stream().filter(entry -> entry.isRetiredBy(link)).forEach(entry -> names.add(entry.name()));
        shard.replace(names, (name, ours) -> {
            if (ours != null && !mayReplace(link, ours)) {
                return null;
            }
            ShadowedIds.Logged logged = theirs.ids().get(name);
            if (logged == null) {
                // The other cluster never heard of it, so it may have been born in records that a failover lost.
                return ours == null ? null : ours.with(ours.id().unconfirmed());
            }
            Entry last = ours == null || logged.entry().id().supersedes(ours.id()) ? logged.entry() : ours;
            // The shadow runs on past a switchover's final point too.
            boolean survived = lossy
                    ? coverage.coversCommit(
                            link, partition, logged.entry().id().producerId(), logged.offset(), logged.leaderEpoch())
                    : coverage.covers(link, partition, logged.offset(), logged.leaderEpoch());
            TransactionalId id = exact && survived ? last.id() : last.surelyHeard();
            return last.with(
                    aborted.contains(id.producerId()) ? id.abortedByCut(exact, survived) : id.carried(exact, survived));
        });
    }

    /** A shadow's new leader shows less than it has for a moment. One that stays short must not block for good. */
    private ShadowedIds.Contents readUpToPoint(Link link, PartitionId partition, Coverage coverage) {
        ShadowedIds shadow = shadow(link, partition.index());
        boolean bounded = !coverage.covers(link, partition, Long.MAX_VALUE - 1, -1);
        long deadline = System.nanoTime() + SHORT_SHADOW_NANOS;
        while (bounded && coverage.covers(link, partition, shadow.catchUp(), -1)) {
            if (System.nanoTime() - deadline > 0) {
                LOG.warn(
                        "Transactions shadow {} of link {} ends before the recovery point",
                        partition.index(),
                        link.name());
                return shadow.readAll(false);
            }
            LockSupport.parkNanos(RETRY_NANOS);
        }
        return shadow.readAll(true);
    }

    private void report(Link link, Health.Report report) {
        Set<Integer> led = Shard.led(broker).keySet();
        settlings.forEach((key, settling) -> {
            if (key.link().equals(link.spec().id())
                    && led.contains(key.partition())
                    && settling.band() == link.state().localBand()) {
                settling.failure()
                        .ifPresent(reason -> report.problems()
                                .add(new Problem(
                                        "transactions-unsettled",
                                        false,
                                        "The transactional producers of coordinator " + key.partition() + " wait: "
                                                + reason + ".",
                                        "Bring back the brokers that hold that partition and its shadow.")));
            }
        });
    }

    /** An ID in use here always stays. Once the link is open, the dormant shadow may be older than other marks too. */
    private static boolean mayReplace(Link link, Entry ours) {
        return link.phase() == Phase.PROMOTING ? ours.id().mark() != null : ours.isRetiredBy(link);
    }

    private Steps.Coordinated onEachShard(Consumer<Shard> step, Supplier<List<String>> names) {
        long deadline = System.nanoTime() + STEP_NANOS;
        Set<Integer> done = ConcurrentHashMap.newKeySet();
        Futures.await(Futures.all(Shard.led(broker).keySet().stream()
                .map(index -> CompletableFuture.runAsync(
                        () -> {
                            obstacle(() -> step.accept(Shard.loaded(broker, index)), deadline)
                                    .ifPresentOrElse(
                                            cause -> LOG.info("A flip waits for a transaction coordinator: {}", cause),
                                            () -> done.add(index));
                        },
                        broker.threads().workers()))
                .toList()));
        return new Steps.Coordinated(done, Shard.partitions(broker).size(), names.get());
    }

    /** What still keeps an attempt from succeeding at the deadline. */
    private static Optional<String> obstacle(Runnable attempt, long deadline) {
        while (true) {
            try {
                attempt.run();
                return Optional.empty();
            } catch (NoAnswer e) {
                if (System.nanoTime() - deadline > 0) {
                    return Optional.of(Futures.message(e));
                }
                LockSupport.parkNanos(RETRY_NANOS);
            }
        }
    }

    private ShadowedIds shadow(Link link, int partition) {
        return shadows.computeIfAbsent(
                new Key(link.spec().id(), partition), key -> new ShadowedIds(broker, link, partition));
    }

    private void readAhead() {
        Set<Integer> led = Shard.led(broker).keySet();
        List<Link> standby = broker.links().stream()
                .filter(link -> !link.phase().writerSide())
                .toList();
        List<UUID> standbyIds = standby.stream().map(link -> link.spec().id()).toList();
        List<UUID> allIds =
                broker.links().stream().map(link -> link.spec().id()).toList();
        shadows.keySet().removeIf(key -> !standbyIds.contains(key.link()) || !led.contains(key.partition()));
        settlings.keySet().removeIf(key -> !allIds.contains(key.link()));
        for (Link link : standby) {
            // One shadow partition without a leader must not keep the others from being read.
            led.forEach(partition -> obstacle(shadow(link, partition)::catchUp, System.nanoTime()));
        }
    }
}

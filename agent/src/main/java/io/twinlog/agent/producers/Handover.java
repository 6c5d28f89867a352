package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.producers.Settlement.Terms;
import io.twinlog.agent.records.ProducerNotes;
import io.twinlog.core.Futures;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Promoted;
import io.twinlog.core.producers.Unsettled;
import io.twinlog.core.report.Problem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Carries transactional IDs across flips. A promoted cluster writes the old writer's into its own coordinators' log,
 * each with a {@link Marking}. So the writer's log always holds them all, also those that sleep through a generation, and
 * a coordinator that moves needs nothing but that log.
 */
public final class Handover implements Component {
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
        new StalledOffsets(broker).register();
        broker.provide(Owners.class, new Owners(broker));
        broker.health().register(this::report);
        broker.calls().serve(Steps.SettleTransactions.class, Access.NODE, (call, caller) -> {
            Link link = broker.awaitLink(call.link());
            Terms terms = new Terms(call.lossy(), call.abortedProducers(), call.keepsTransactions());
            return onEachShard(shard -> Futures.await(settled(link, shard, terms)), List::of);
        });
        broker.calls().serve(Steps.RetireTransactions.class, Access.NODE, (call, caller) -> {
            broker.service(ProducerNotes.class).note(broker.awaitLink(call.link()));
            Retirement retirement = new Retirement(broker, broker.awaitLink(call.link()));
            return onEachShard(retirement::retire, retirement::overwritten);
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

    /** Whether producers from before a flip may turn up here. They outlast the link. */
    static boolean hasFlipped(LinkView view) {
        return view.links().stream().anyMatch(link -> wasPromoted(view, link))
                || view.attachment(Promoted.OWNER, Promoted.KEY, Promoted.class).isPresent();
    }

    /** Whether the shadow may hold open transactions that a coordinator has yet to take over. */
    boolean mayHoldOpenTransactions(Link link) {
        return wasPromoted(broker.view(), link)
                && broker.attachment(link.name(), Unsettled.KEY, Unsettled.class)
                        .filter(unsettled -> unsettled.generation() == link.generation())
                        .isPresent();
    }

    /** A transaction that the last switchover has left only in the shadow would not cross again, and never end. */
    public void requireTakenOver(Link link) {
        for (int partition : mayHoldOpenTransactions(link) ? Shard.led(broker).keySet() : Set.<Integer>of()) {
            if (!isSettled(link, partition)) {
                throw new NoAnswer("transaction coordinator " + partition
                        + " has yet to read the last switchover's shadow; start the brokers that hold it");
            }
        }
    }

    /** Makes up, in the background, for a coordinator that may have been offline at the promotion. */
    boolean isSettled(Link link, int partition) {
        Terms terms = broker.view()
                .cuts(link)
                .map(cuts -> new Terms(cuts.lossy(), cuts.abortedProducers(), cuts.keepsTransactions()))
                .orElse(null);
        if (terms == null) {
            return false;
        }
        try {
            if (terms.keepsTransactions() && !mayHoldOpenTransactions(link)) {
                return true;
            }
            CompletableFuture<Void> done = settled(link, Shard.loaded(broker, partition), terms);
            return done.isDone() && !done.isCompletedExceptionally();
        } catch (NoAnswer e) {
            return false;
        }
    }

    private CompletableFuture<Void> settled(Link link, Shard shard, Terms terms) {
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
                                                () -> new Settlement(broker, link, shard, terms)
                                                        .run(shadow(link, shard.index)),
                                                broker.threads().workers())))
                .done();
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

    private Steps.Coordinated onEachShard(Consumer<Shard> step, Supplier<List<String>> names) {
        long deadline = System.nanoTime() + STEP_NANOS;
        Set<Integer> done = ConcurrentHashMap.newKeySet();
        Set<String> obstacles = new ConcurrentSkipListSet<>();
        Futures.await(Futures.all(Shard.led(broker).keySet().stream()
                .map(index -> CompletableFuture.runAsync(
                        () -> {
                            obstacle(() -> step.accept(Shard.loaded(broker, index)), deadline)
                                    .ifPresentOrElse(obstacles::add, () -> done.add(index));
                        },
                        broker.threads().workers()))
                .toList()));
        return new Steps.Coordinated(
                done,
                Shard.partitions(broker).size(),
                names.get(),
                obstacles.stream().findFirst().orElse(null));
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
        // An open transaction must time out even if its producer never returns.
        broker.links().stream()
                .filter(this::mayHoldOpenTransactions)
                .forEach(link -> led.forEach(partition -> isSettled(link, partition)));
        for (Link link : standby) {
            // One shadow partition without a leader must not keep the others from being read.
            led.forEach(partition -> obstacle(shadow(link, partition)::catchUp, System.nanoTime()));
        }
    }
}

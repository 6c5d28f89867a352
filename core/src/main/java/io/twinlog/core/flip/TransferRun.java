package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Members;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Transfer;
import io.twinlog.core.move.MoveCalls;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;

/**
 * The writer's way through one {@link Transfer}, up to the standby's answer. Only the process that took the order goes
 * forward. {@link TransferEndings} ends whatever this leaves.
 */
final class TransferRun {
    /** However little of the order's time the transactions have left. */
    private static final Duration LEAST_CLOSED = Duration.ofSeconds(5);

    private static final Duration PAUSE = Duration.ofMillis(25);
    private static final Comparator<Position> LATER =
            Comparator.comparingInt(Position::leaderEpoch).thenComparingLong(Position::offset);

    final Transfer transfer;
    private final Site site;
    private final Link source;
    private final Link target;
    private final Duration timeout;
    private long deadlineNanos;
    private long closedNanos;

    TransferRun(Site site, Link source, Link target, Transfer transfer, long timeoutMs) {
        this.site = site;
        this.source = source;
        this.target = target;
        this.transfer = transfer;
        timeout = Duration.ofMillis(timeoutMs);
    }

    CompletableFuture<MoveCalls.Decided> run() {
        deadlineNanos = site.loop.nanos() + timeout.toNanos();
        return site.commitTogether(TransferSteps.advance(source, target, transfer), Map.of())
                .thenCompose(stored -> inTime(() -> bringToRest(Transfer.Stage.DRAINING)))
                .thenCompose(drained -> {
                    closedNanos = site.loop.nanos();
                    deadlineNanos = closedNanos + Math.max(deadlineNanos - closedNanos, LEAST_CLOSED.toNanos());
                    return inTime(() -> advance(Transfer.Stage.CLOSED));
                })
                .thenCompose(closed -> inTime(() -> bringToRest(Transfer.Stage.CLOSED)))
                .thenCompose(ends -> site.call(Address.DRIVER, new MoveCalls.CheckMovedNotes(transfer), Site.QUICK)
                        .thenCompose(fit -> inTime(() -> reach(ends)))
                        .thenCompose(reached -> inTime(() -> advance(Transfer.Stage.ASKED)))
                        .thenCompose(asked -> askStandby(
                                new MoveCalls.DecideMove(now(source), now(target), ends), Site.LONG.dividedBy(2))));
    }

    long closedMs() {
        return (site.loop.nanos() - closedNanos) / 1_000_000;
    }

    /** A link as it is now, while it still has this transfer and the standby could accept it. */
    private Link now(Link link) {
        return site.link(link.spec().id())
                .filter(own -> own.state().transfer() != null
                        && TransferSteps.of(own).id().equals(transfer.id())
                        && own.phase() == Phase.WRITING
                        && Members.of(own.spec()).equals(Members.of(link.spec())))
                .filter(own ->
                        !own.spec().synchronous() || !own.state().protection().degraded())
                .orElseThrow(() -> new Refusal("link '" + link.name() + "' has degraded, or has another writer"));
    }

    /** A commit whose answer was lost may have been stored. */
    private CompletableFuture<Done> advance(Transfer.Stage stage) {
        Link from = now(source);
        return TransferSteps.of(from).stage() == stage
                ? completedFuture(Done.DONE)
                : site.commitTogether(TransferSteps.advance(from, now(target), transfer.at(stage)), Map.of());
    }

    /** A broker that Kafka has fenced may live on, and write under its lease. So each registered one must answer. */
    private CompletableFuture<Positions> bringToRest(Transfer.Stage stage) {
        now(source);
        if (!site.absentBrokers().isEmpty()) {
            throw new Refusal("the brokers " + site.absentBrokers() + " are down; start them, and try again");
        }
        var call = new MoveCalls.BringToRest(transfer.id(), stage);
        return Futures.all(new TreeSet<>(site.cluster.registeredBrokers())
                        .stream()
                                .map(id -> site.call(new Address.Broker(id), call, Site.QUICK.multipliedBy(2))
                                        .exceptionally(failure -> {
                                            throw new NoAnswer(
                                                    "broker " + id + " has not confirmed: " + Words.cause(failure));
                                        }))
                                .toList())
                .thenApply(TransferRun::ends);
    }

    private static Positions ends(List<MoveCalls.Rest> answers) {
        List<String> open = answers.stream()
                .flatMap(rest -> rest.open().stream())
                .distinct()
                .toList();
        if (!open.isEmpty()) {
            throw new NoAnswer("these transactions did not end in time: " + Names.some(open)
                    + ". Let them end, or raise --timeout");
        }
        Map<PartitionId, Position> ends = new HashMap<>();
        answers.forEach(rest ->
                rest.ends().byPartition().forEach((id, end) -> ends.merge(id, end, BinaryOperator.maxBy(LATER))));
        if (answers.stream().anyMatch(rest -> rest.logs() > ends.size())) {
            throw new NoAnswer("some partitions of the writer have no leader");
        }
        return new Positions(ends);
    }

    private CompletableFuture<Done> reach(Positions ends) {
        var call = new MoveCalls.ReachMovedEnds(now(source), now(target), ends);
        return askStandby(call, Site.QUICK.multipliedBy(2));
    }

    private <R> CompletableFuture<R> askStandby(Call<R> call, Duration limit) {
        return site.call(Address.peer(source.spec()), call, limit)
                .exceptionallyCompose(failure -> failedFuture(
                        Futures.cause(failure) instanceof NoAnswer
                                ? new NoAnswer("the standby did not confirm in time (" + Words.cause(failure) + ")")
                                : failure));
    }

    /** Tries at least once. A refusal is final. */
    private <R> CompletableFuture<R> inTime(Supplier<CompletableFuture<R>> attempt) {
        return completedFuture(attempt)
                .thenCompose(Supplier::get)
                .exceptionallyCompose(
                        failure -> Futures.cause(failure) instanceof Refusal || site.loop.nanos() - deadlineNanos >= 0
                                ? failedFuture(failure)
                                : site.sleep(PAUSE).thenCompose(later -> inTime(attempt)));
    }
}

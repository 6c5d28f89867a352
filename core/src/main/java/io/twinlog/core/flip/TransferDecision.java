package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Steps;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Transfer;
import io.twinlog.core.move.MoveCalls;
import io.twinlog.core.move.MoveNames;
import io.twinlog.core.point.Layout;
import io.twinlog.core.point.Marks;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The standby's part in a {@link Transfer}. Its one batch decides, since it alone can begin a failover. It accepts only
 * while the names are closed and it holds all of them, so a failover of either link is whole before and after.
 */
final class TransferDecision {
    private static final Duration LOOK_AGAIN = Duration.ofMillis(25);
    private static final Duration NEAR = Duration.ofSeconds(10);

    private final Site site;
    private final Pilots pilots;
    private final PeerService peers;

    TransferDecision(Site site, Pilots pilots, PeerService peers) {
        this.site = site;
        this.pilots = pilots;
        this.peers = peers;
    }

    /** A link's two sides. */
    private record Pair(Link writer, Link standby) {}

    CompletableFuture<Done> check(MoveCalls.CheckMove call) {
        Transfer transfer = call.transfer();
        return inStep(Stream.concat(Stream.of(call.from()), Stream.ofNullable(call.to()))
                        .toList())
                .thenCompose(pairs -> {
                    obstacle(pairs).ifPresent(since -> {
                        throw MoveNames.refusal(
                                transfer.from().name(), transfer.to().name(), since);
                    });
                    return site.call(Address.DRIVER, new MoveCalls.CheckMovedNotes(transfer), Site.LONG);
                })
                .thenCompose(fit -> site.call(
                        Address.DRIVER, new KeptUntil.AskKeptUntil(call.from().name()), Site.LONG))
                .thenApply(kept -> {
                    Long ageMs = kept.ageMs();
                    if (ageMs != null && ageMs > Math.max(call.timeoutMs(), NEAR.toMillis())) {
                        throw MoveNames.refusal(
                                transfer.from().name(),
                                transfer.to().name(),
                                "the standby is " + ageMs / 1000 + " s behind; let it catch up, or raise --timeout");
                    }
                    return Done.DONE;
                });
    }

    /** Taking the writer's term changes the standby's version, so that comes first. */
    private CompletableFuture<List<Pair>> inStep(List<Link> writers) {
        writers.forEach(peers::own);
        return site.await(
                        () -> writers.stream()
                                .allMatch(writer -> site.sees(
                                        writer.spec().id(),
                                        own -> own.ticket()
                                                .atLeast(writer.state().ticket()))),
                        Site.QUICK)
                .thenApply(waited -> pairs(writers));
    }

    private List<Pair> pairs(List<Link> writers) {
        return writers.stream()
                .map(writer -> new Pair(writer, peers.own(writer)))
                .toList();
    }

    private Optional<String> obstacle(List<Pair> pairs) {
        return pairs.stream()
                .flatMap(pair -> TransferRules.ofStandby(site, pair.writer, pair.standby).stream())
                .findFirst();
    }

    private void requireFit(List<Pair> pairs) {
        obstacle(pairs).ifPresent(since -> {
            throw new Refusal(since);
        });
    }

    /** The source may be asynchronous, and its topics' last changes may then have yet to cross. */
    CompletableFuture<Done> reach(MoveCalls.ReachMovedEnds call) {
        long deadlineNanos = site.loop.nanos() + Site.QUICK.toNanos();
        return inStep(List.of(call.from(), call.to())).thenCompose(pairs -> {
            requireFit(pairs);
            pairs.forEach(pair -> site.call(Address.DRIVER, new MoveCalls.HurryPoint(pair.standby.name()), Site.QUICK));
            var topics = new Steps.ReconcileTopics(pairs.get(0).standby.at(), false);
            return site.call(Address.DRIVER, topics, Site.QUICK)
                    .thenCombine(awaitEnds(pairs, call.ends(), deadlineNanos), (matched, reached) -> reached);
        });
    }

    private CompletableFuture<Done> awaitEnds(List<Pair> pairs, Positions ends, long deadlineNanos) {
        return hasEnds(pairs, ends).thenCompose(has -> {
            if (!has && site.loop.nanos() - deadlineNanos > 0) {
                throw new NoAnswer("it has yet to catch up with the names' last records and commits");
            }
            return has
                    ? completedFuture(Done.DONE)
                    : site.sleep(LOOK_AGAIN).thenCompose(later -> awaitEnds(pairs, ends, deadlineNanos));
        });
    }

    /** The target's point must be past the names' last commits too, or it would look for their markers. */
    private CompletableFuture<Boolean> hasEnds(List<Pair> pairs, Positions ends) {
        Map<PartitionId, Position> logs = new HashMap<>(ends.byPartition());
        logs.keySet().removeIf(partition -> !Layout.isLog(partition));
        return has(pairs.get(0).standby, ends)
                .thenCombine(has(pairs.get(1).standby, new Positions(logs)), Boolean::logicalAnd);
    }

    private CompletableFuture<Boolean> has(Link link, Positions ends) {
        return Rounds.askAll(site, new MoveCalls.ListReached(link.name(), ends), Site.QUICK)
                .thenApply(answers -> {
                    Set<PartitionId> reached = new HashSet<>();
                    answers.forEach(answer -> reached.addAll(answer.partitions()));
                    return reached.containsAll(ends.byPartition().keySet());
                });
    }

    /** A cluster that lacks a link, or has another count of moves, has decided or cannot. */
    CompletableFuture<MoveCalls.Decided> decide(MoveCalls.DecideMove call) {
        List<Link> writers = List.of(call.from(), call.to());
        return site.call(Address.CONTROLLER, new Store.ReadLinks(), Site.QUICK).thenCompose(read -> {
            var own = MissedMoves.byId(read.links());
            boolean open = writers.stream()
                    .allMatch(
                            writer -> Optional.ofNullable(own.get(writer.spec().id()))
                                    .filter(link -> link.state().moves()
                                            == writer.state().moves())
                                    .isPresent());
            return (open ? store(writers, call.ends()) : completedFuture(Optional.<String>empty()))
                    .thenCompose(refusal -> announce(writers, refusal.orElse(null)));
        });
    }

    /** The call may be old, and this cluster restored since. So the writer is asked whether it still waits. */
    private CompletableFuture<Optional<String>> store(List<Link> writers, @Nullable Positions ends) {
        Transfer transfer = TransferSteps.of(writers.get(0));
        return (ends == null ? completedFuture(pairs(writers)) : inStep(writers)).thenCompose(pairs -> {
            Link from = pairs.get(0).standby;
            if (pairs.stream()
                    .anyMatch(pair -> pair.standby.state().hold() != null
                            || pair.standby.state().moves()
                                    != pair.writer.state().moves())) {
                throw new Site.Overtaken(from.name());
            }
            CompletableFuture<Optional<String>> refusal = ends == null
                    ? completedFuture(Optional.of("the writer gave it up"))
                    : mayAccept(pairs, transfer, ends)
                            .handle((fit, failure) ->
                                    Optional.ofNullable(failure).map(Words::cause));
            return pilots.contacts(from).exchange(from, true).thenCompose(news -> {
                if (news.link() == null || !transfer.equals(news.link().state().transfer())) {
                    throw new NoAnswer("the writer no longer waits for that move");
                }
                return refusal.thenCompose(why -> (why.isEmpty() && ends != null
                                ? accept(pairs, transfer, ends)
                                : site.commitTogether(
                                        pairs.stream()
                                                .map(pair -> TransferSteps.refuse(pair.standby))
                                                .toList(),
                                        Map.of()))
                        .thenApply(stored -> why));
            });
        });
    }

    /** Once both grantors refuse the earlier terms, no backup of the writer can open the names in their first link. */
    private CompletableFuture<?> mayAccept(List<Pair> pairs, Transfer transfer, Positions ends) {
        return completedFuture(pairs).thenCompose(same -> {
            requireFit(pairs);
            Stream<CompletableFuture<?>> checks = Stream.of(
                    site.call(Address.DRIVER, new MoveCalls.CheckMovedNotes(transfer), Site.QUICK),
                    hasEnds(pairs, ends).thenAccept(has -> require(has, "a copy has lost its last records")));
            return CompletableFuture.allOf(Stream.concat(checks, pairs.stream().map(pair -> isWhole(pair.standby)))
                    .toArray(CompletableFuture[]::new));
        });
    }

    private CompletableFuture<Void> isWhole(Link standby) {
        return pilots.contacts(standby)
                .witness
                .tell(standby)
                .thenCombine(Lossless.doubtOfCopies(site, standby), (witness, doubt) -> {
                    require(site.isSealedBy(standby, witness.boot()), Words.UNPINNED);
                    require(standby.state().ticket().atLeast(witness.floor()), "the witness knows a later state");
                    require(doubt.isEmpty(), doubt.orElse(""));
                    return Done.DONE;
                })
                .thenRun(() -> {});
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new Refusal(otherwise);
        }
    }

    /** No transaction is open at the ends, so they are the target's marks. A link in order needs none. */
    private CompletableFuture<Done> accept(List<Pair> pairs, Transfer transfer, Positions ends) {
        Link to = pairs.get(1).standby;
        Map<PartitionId, Mark> marks = ends.byPartition().entrySet().stream()
                .filter(end -> !Layout.isLog(end.getKey()))
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        end -> new Mark(
                                end.getValue().offset(),
                                end.getValue().leaderEpoch(),
                                end.getValue().offset())));
        Map<String, String> point = to.state().inOrder() || marks.isEmpty()
                ? Map.of()
                : Map.of(
                        StoredPoint.KEY_PREFIX + "moved-" + to.state().version(),
                        Json.write(new StoredPoint.Piece(to.generation(), new Marks(marks), Marks.NONE)));
        return site.commitTogether(
                pairs.stream()
                        .map(pair -> TransferSteps.accept(pair.standby, transfer))
                        .toList(),
                Map.of(to.name(), point));
    }

    /**
     * The writer opens the names on this answer. A broker here that had not heard would take their next commits for another
     * link's. And the witness must know, in case this cluster returns to a backup.
     */
    private CompletableFuture<MoveCalls.Decided> announce(List<Link> writers, @Nullable String refusal) {
        return site.call(Address.CONTROLLER, new Store.ReadLinks(), Site.QUICK).thenCompose(read -> {
            var own = MissedMoves.byId(read.links());
            List<CompletableFuture<Done>> heard = writers.stream()
                    .flatMap(writer -> Stream.ofNullable(own.get(writer.spec().id())))
                    .flatMap(link -> Stream.of(
                            Rounds.askAll(site, new DriverCalls.ConfirmView(link.at(), false), Site.QUICK)
                                    .thenApply(all -> Done.DONE),
                            pilots.contacts(link).witness.tell(link).handle((told, silence) -> Done.DONE)))
                    .toList();
            return Futures.all(heard).thenApply(all -> new MoveCalls.Decided(read.links(), refusal));
        });
    }
}

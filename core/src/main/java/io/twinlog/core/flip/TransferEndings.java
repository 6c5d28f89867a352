package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.flip.Transitions.Move;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.Members;
import io.twinlog.core.link.Transfer;
import io.twinlog.core.move.MoveCalls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Ends each {@link Transfer} that this cluster has stored, whichever driver began it, and whatever its links have become. */
final class TransferEndings {
    private static final String INTERRUPTED = "the broker that had the order has stopped";

    private final Site site;
    private final Function<Link, Contacts> contacts;

    /** Those that this process is still taking forward. */
    private final Set<UUID> running = new HashSet<>();

    /** Why the last of them stopped. */
    private final Map<UUID, String> reasons = new HashMap<>();

    private boolean ending;

    TransferEndings(Site site, Function<Link, Contacts> contacts) {
        this.site = site;
        this.contacts = contacts;
    }

    /** Gives the time for which the names were closed. It is refused unless they have moved. */
    CompletableFuture<Long> attend(TransferRun run) {
        Transfer transfer = run.transfer;
        running.add(transfer.id());
        reasons.clear();
        return completedFuture(run)
                .thenCompose(TransferRun::run)
                .thenCompose(decided -> {
                    Optional.ofNullable(decided.refusal()).ifPresent(why -> reasons.put(transfer.id(), why));
                    return conclude(both(transfer), decided);
                })
                .handle((done, failure) -> {
                    if (failure != null) {
                        reasons.putIfAbsent(transfer.id(), Words.cause(failure));
                    }
                    running.remove(transfer.id());
                    tend();
                    return Done.DONE;
                })
                // A commit that has timed out may yet be stored. The next heartbeat then gives it up.
                .thenCompose(stopped -> site.await(() -> stored().isEmpty(), Site.LONG))
                .thenApply(ended -> {
                    checkMoved(transfer, ended);
                    return run.closedMs();
                });
    }

    private void checkMoved(Transfer transfer, boolean ended) {
        if (!ended) {
            throw new Refusal("The move has not ended, and its names are closed. That ends by itself once both"
                    + " clusters answer; 'twinlog status' says how to go on without the standby.");
        }
        boolean moved = Stream.of(transfer.from(), transfer.to())
                .allMatch(side -> site.link(side.link())
                        .filter(link -> Members.of(link.spec()).equals(side.after()))
                        .isPresent());
        if (!moved) {
            throw new Refusal("The move was given up, and the names are open in link '"
                    + transfer.from().name() + "': " + reason(transfer) + ".");
        }
    }

    private String reason(Transfer transfer) {
        return reasons.getOrDefault(transfer.id(), INTERRUPTED);
    }

    private Optional<Transfer> stored() {
        return Links.transfer(site.cluster.links());
    }

    private List<Link> both(Transfer transfer) {
        return Stream.of(transfer.from(), transfer.to())
                .map(side -> site.link(side.link())
                        .filter(link -> link.state().transfer() != null
                                && TransferSteps.of(link).id().equals(transfer.id()))
                        .orElseThrow(() -> new Site.Overtaken(side.name())))
                .toList();
    }

    /** At each heartbeat of the driver. */
    void tend() {
        Transfer transfer = stored().orElse(null);
        if (transfer == null || ending || running.contains(transfer.id())) {
            return;
        }
        ending = true;
        completedFuture(transfer)
                .thenApply(this::both)
                .thenCompose(own -> transfer.stage() == Transfer.Stage.ASKED
                        ? site.call(
                                        Address.peer(own.get(0).spec()),
                                        new MoveCalls.DecideMove(own.get(0), own.get(1), null),
                                        Site.QUICK.multipliedBy(2))
                                .thenCompose(decided -> conclude(both(transfer), decided))
                        : store(
                                transfer,
                                own.stream().map(TransferSteps::abandon).toList()))
                .whenComplete((done, failure) -> ending = false);
    }

    /**
     * A standby that was restored, or lacks a link, has forgotten what it decided, and can no longer accept. Nor does its
     * decision bind a cluster that has been promoted since.
     */
    private CompletableFuture<Done> conclude(List<Link> own, MoveCalls.Decided decided) {
        Transfer transfer = TransferSteps.of(own.get(0));
        Map<UUID, Link> theirs = MissedMoves.byId(decided.links());
        if (own.stream().allMatch(link -> hasDecided(theirs.get(link.spec().id()), link))) {
            List<Move> moves = new ArrayList<>();
            for (Link link : site.cluster.links()) {
                Link other = theirs.get(link.spec().id());
                if (other != null && other.state().moves() > link.state().moves()) {
                    moves.add(TransferSteps.adopt(
                            link, Members.of(other.spec()), other.state().moves()));
                }
            }
            return store(transfer, moves);
        }
        reasons.putIfAbsent(transfer.id(), "the standby has forgotten a link, or part of its past");
        return overrule(own, theirs, "the standby's word does not count");
    }

    private static boolean hasDecided(@Nullable Link other, Link own) {
        return other != null
                && other.state().moves() > own.state().moves()
                && other.state().agreement().revision()
                        >= own.state().agreement().revision()
                && other.state().ticket().generation() >= own.state().ticket().generation();
    }

    private CompletableFuture<Done> overrule(List<Link> own, Map<UUID, Link> theirs, String why) {
        return store(
                TransferSteps.of(own.get(0)),
                own.stream()
                        .map(link -> TransferSteps.overrule(
                                link,
                                theirs.getOrDefault(link.spec().id(), link)
                                        .state()
                                        .moves(),
                                why))
                        .toList());
    }

    private CompletableFuture<Done> store(Transfer transfer, List<Move> moves) {
        boolean moved = moves.stream()
                .anyMatch(move -> !move.from().spec().equals(move.to().spec()));
        String way = " from link " + transfer.from().name() + " to link "
                + transfer.to().name();
        String summary = moved
                ? transfer.orderedBy() + " moved names" + way + "."
                : "A move by " + transfer.orderedBy() + way + " was given up: " + reason(transfer) + ".";
        return MissedMoves.store(site, moves, moved ? "names-moved" : "move-given-up", summary);
    }

    /** The witness hears the new counts, and so keeps a standby that returns from failing over with its own. */
    CompletableFuture<Transfer> giveUp(String orderedBy) {
        Transfer transfer = stored().orElseThrow(() -> new Refusal("No names are moving on this cluster."));
        Link first = both(transfer).get(0);
        return contacts.apply(first).askUnlessDead(first, true).thenCompose(news -> {
            if (news.isPresent()) {
                throw new Refusal("The other cluster answers, so the move ends by itself; see 'twinlog status'.");
            }
            String why = orderedBy + " vouched that the standby is dead";
            reasons.put(transfer.id(), why);
            List<Link> own = both(transfer);
            return overrule(own, Map.of(), why)
                    .thenCompose(stored -> Futures.all(own.stream()
                            .flatMap(link -> site.link(link.spec().id()).stream())
                            .map(link -> contacts.apply(link).witness.tell(link).handle((told, silence) -> Done.DONE))
                            .toList()))
                    .thenApply(told -> transfer);
        });
    }
}

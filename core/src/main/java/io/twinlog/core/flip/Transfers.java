package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Store;
import io.twinlog.core.flip.Driver.Audience;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.Members;
import io.twinlog.core.link.Transfer;
import io.twinlog.core.move.MoveCalls;
import io.twinlog.core.move.MoveNames;
import io.twinlog.core.move.Plan;
import io.twinlog.core.move.Usage;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves link split, move and merge on the writer. Everything that can be refused is checked before anything is stored. */
final class Transfers {
    /** For a link that a moment's news or levelling would make fit. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Site site;
    private final Pilots pilots;
    private final LinkCreation creation;
    private final LinkChanges changes;

    Transfers(Site site, Pilots pilots, LinkCreation creation, LinkChanges changes) {
        this.site = site;
        this.pilots = pilots;
        this.creation = creation;
        this.changes = changes;
    }

    void serveOn(Driver.Registry calls, PeerService peers) {
        TransferDecision standby = new TransferDecision(site, pilots, peers);
        calls.serve(MoveNames.class, Audience.OPERATOR, this::serve);
        calls.serve(MoveNames.GiveUpMove.class, Audience.OPERATOR, (call, by) -> pilots.endings.giveUp(by));
        calls.serve(MoveCalls.CheckMove.class, Audience.NODE, (call, by) -> standby.check(call));
        calls.serve(MoveCalls.ReachMovedEnds.class, Audience.NODE, (call, by) -> standby.reach(call));
        calls.serve(MoveCalls.DecideMove.class, Audience.NODE, (call, by) -> standby.decide(call));
        calls.serve(
                MoveCalls.ReadAllLinks.class,
                Audience.NODE,
                (call, by) -> site.call(Address.CONTROLLER, new Store.ReadLinks(), Site.QUICK));
    }

    private CompletableFuture<MoveNames.Outcome> serve(MoveNames order, String orderedBy) {
        Link source = site.named(sourceName(order));
        boolean creates = order.kind() == MoveNames.Kind.SPLIT && find(order.to()) == null;
        if (source.name().equals(order.to())) {
            throw new Refusal("Names move between two links; give another name than '" + order.to() + "'.");
        }
        if (order.kind() != MoveNames.Kind.MERGE
                && order.topics().isEmpty()
                && order.groups().isEmpty()
                && order.transactionalIds().isEmpty()) {
            throw new Refusal("Say what moves, with --topics, --groups or --transactional-ids.");
        }
        Link target = creates ? null : site.named(order.to());
        if (target != null) {
            TransferRules.ofGenerations(source, target).ifPresent(since -> refuse(source, order, since));
        }
        return site.await(() -> obstacle(source).or(() -> obstacle(target)).isEmpty(), PATIENCE)
                .thenCompose(waited -> {
                    obstacle(source).ifPresent(since -> refuse(source, order, since));
                    Link now = site.named(source.name());
                    return creates
                            ? creation.planSibling(now, order.to(), pilots.contacts(now), orderedBy)
                            : completedFuture(new LinkCreation.Sibling(site.named(order.to()), null));
                })
                .thenCompose(sibling -> Rounds.askAll(
                                site, new MoveCalls.SurveyNames(Set.of(source.name(), order.to())), Site.LONG)
                        .thenCompose(
                                parts -> plan(order, site.named(source.name()), sibling, Usage.of(parts), orderedBy)));
    }

    /** A split that is repeated has two links by then. */
    private @Nullable String sourceName(MoveNames order) {
        var others = site.cluster.links().stream()
                .map(Link::name)
                .filter(name -> !name.equals(order.to()))
                .toList();
        return order.from() == null && others.size() == 1 ? others.get(0) : order.from();
    }

    private @Nullable Link find(String name) {
        return site.cluster.links().stream()
                .filter(link -> link.name().equals(name))
                .findAny()
                .orElse(null);
    }

    private Optional<String> obstacle(@Nullable Link seen) {
        if (Links.transfer(site.cluster.links()).isPresent()) {
            return Optional.of("another move is under way; try again when it has ended");
        }
        return Optional.ofNullable(seen)
                .flatMap(link -> site.link(link.spec().id()))
                .flatMap(link -> TransferRules.ofWriter(site, pilots.contacts(link), link));
    }

    private static void refuse(Link source, MoveNames order, String since) {
        throw new Refusal(ErrorCode.NOT_READY, MoveNames.whyNot(source.name(), order.to(), since));
    }

    private CompletableFuture<MoveNames.Outcome> plan(
            MoveNames order, Link source, LinkCreation.Sibling sibling, Usage usage, String orderedBy) {
        Link target = sibling.link();
        Plan plan = new Plan(order, source, target, site.cluster.links(), usage, site.randomIds.get(), orderedBy);
        Transfer transfer = plan.transfer();
        MoveNames.Findings found = plan.findings();
        boolean exists = sibling.fit() == null;
        boolean isNew = order.kind() == MoveNames.Kind.SPLIT
                && Members.of(target.spec()).equals(Members.NONE);
        if (plan.changesNothing()) {
            return finish(order, orderedBy, new MoveNames.Outcome(transfer.from(), transfer.to(), found, null, 0));
        }
        if (order.kind() == MoveNames.Kind.SPLIT && !isNew) {
            throw new Refusal("There is already a link '" + order.to()
                    + "'; choose another name, or give it the names with 'twinlog link move'.");
        }
        usage.obstacles().stream().findFirst().ifPresent(since -> refuse(source, order, since));
        if (!order.dryRun() && !order.dropInUse()) {
            plan.checkNoneIsCut(found);
        }
        Optional<String> waiting = exists ? obstacle(target) : Optional.of("link '" + order.to() + "' is new");
        if (!isNew) {
            waiting.ifPresent(since -> refuse(source, order, since));
        }
        MoveNames.Outcome planned = new MoveNames.Outcome(
                transfer.from(), transfer.to(), found, order.dryRun() ? null : waiting.orElse(null), 0);
        var standby = new MoveCalls.CheckMove(source, waiting.isEmpty() ? target : null, transfer, order.timeoutMs());
        return site.call(Address.DRIVER, new MoveCalls.CheckMovedNotes(transfer), Site.LONG)
                .thenCompose(fit -> site.call(Address.peer(source.spec()), standby, Site.LONG))
                .thenCompose(fit -> {
                    if (order.dryRun() || waiting.isPresent()) {
                        return (order.dryRun() || exists ? completedFuture(Done.DONE) : creation.store(sibling))
                                .thenApply(made -> planned);
                    }
                    return pilots.endings
                            .attend(new TransferRun(site, source, target, transfer, order.timeoutMs()))
                            .thenCompose(closedMs -> finish(
                                    order,
                                    orderedBy,
                                    new MoveNames.Outcome(transfer.from(), transfer.to(), found, null, closedMs)));
                });
    }

    private CompletableFuture<MoveNames.Outcome> finish(MoveNames order, String orderedBy, MoveNames.Outcome moved) {
        if (order.kind() != MoveNames.Kind.MERGE || order.dryRun()) {
            return completedFuture(moved);
        }
        Link emptied = site.named(moved.from().name());
        if (!Members.of(emptied.spec()).equals(Members.NONE)) {
            throw new Site.Overtaken(emptied.name());
        }
        return changes.delete(new Operator.DeleteLink(emptied.name(), false, true), orderedBy)
                .thenApply(deleted -> moved);
    }
}

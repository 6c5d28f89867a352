package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.call.LinkChecks.Preview;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.ClosedListeners;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.SpecChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Tells what an alteration would do, after the checks that it would have to pass. */
final class AlterPreview {
    private final Site site;
    private final Pilots pilots;
    private final PeerService peers;
    private final LinkChanges changes;

    AlterPreview(Site site, Pilots pilots, PeerService peers, LinkChanges changes) {
        this.site = site;
        this.pilots = pilots;
        this.peers = peers;
        this.changes = changes;
    }

    CompletableFuture<Preview> of(Operator.AlterLink call) {
        Link link = site.named(call.link());
        List<String> addresses =
                Objects.requireNonNullElse(call.peerBootstrap(), link.spec().peerBootstrap());
        LinkSpec next = Specs.withPeer(Specs.altered(link.spec(), call), addresses);
        Link readdressed = new Link(Specs.withPeer(link.spec(), addresses), link.state());
        CompletableFuture<?> reached = readdressed.equals(link)
                ? completedFuture(Done.DONE)
                : peers.reachPeer(next)
                        .thenCompose(
                                id -> site.call(Address.peer(next), new LinkChecks.CheckListeners(next), Site.LONG));
        return reached.thenCompose(done -> shared(readdressed, call))
                .thenApply(found -> new Preview(
                        SpecChanges.between(link.spec(), next),
                        found.addedTopics(),
                        found.droppedTopics(),
                        found.inUse(),
                        found.discarded()));
    }

    private CompletableFuture<Preview> shared(Link link, Operator.AlterLink call) {
        if (!LinkChanges.isShared(link, call)) {
            return completedFuture(new Preview(List.of(), List.of(), List.of(), List.of(), null));
        }
        if (!link.phase().mirrors()) {
            return asWriter(link, call);
        }
        var forwarded = new LinkChecks.PreviewForPeer(link, Specs.forPeer(link.name(), call));
        return pilots.contacts(link)
                .require(link, "the writer decides this change, so try again when it is back")
                .thenCompose(writer -> site.call(Address.peer(link.spec()), forwarded, Site.LONG.multipliedBy(3)));
    }

    CompletableFuture<Preview> asWriter(Link link, Operator.AlterLink call) {
        Change change = LinkChanges.wanted(link, call, "");
        LinkSpec next = change.spec();
        List<String> now = names(site.cluster.topics(link.name()));
        List<String> dropped =
                now.stream().filter(topic -> !next.coversTopic(topic)).toList();
        return changes.check(link, change).thenCompose(fit -> {
            // For its refusal. Nothing is stored.
            changes.request(link, change, fit);
            List<String> added = fit.map(both -> names(both.writer().topics())).orElse(now).stream()
                    .filter(topic -> !link.spec().coversTopic(topic))
                    .toList();
            boolean drops =
                    !dropped.isEmpty() || !next.groups().equals(link.spec().groups());
            return (drops ? findUse(site, link, next) : completedFuture(List.<String>of())).thenApply(used -> {
                List<String> inUse = new ArrayList<>(used);
                fit.ifPresent(both -> inUse.addAll(both.lockedOut()));
                if (!dropped.isEmpty() && !link.spec().isWithdrawnBy(next)) {
                    inUse.addAll(0, hazards(link, next, dropped.size() == now.size() && added.isEmpty()));
                }
                return new Preview(
                        List.of(),
                        added,
                        dropped,
                        inUse,
                        fit.map(both -> both.standby().details().get(LinkChecks.DISCARDED))
                                .orElse(null));
            });
        });
    }

    /** The standby's copy of a dropped topic takes writes, on every listener that does not follow. */
    private List<String> hazards(Link link, LinkSpec next, boolean emptied) {
        List<String> hazards = new ArrayList<>();
        if (emptied) {
            hazards.add("no topic would be left in the link");
        }
        site.cluster
                .attachment(ClosedListeners.OWNER, ClosedListeners.KEY, ClosedListeners.class)
                .orElse(ClosedListeners.NONE)
                .after(link, new Link(next, link.state()))
                .formerOf(link)
                .forEach(listener -> hazards.add("listener " + listener
                        + " has followed the link, so its running clients could write those topics on both clusters"));
        return hazards;
    }

    static CompletableFuture<List<String>> findUse(Site site, Link link, LinkSpec next) {
        var call = new LinkChecks.FindUse(link.spec(), next);
        return Futures.all(site.cluster.liveBrokers().stream()
                        .map(id -> site.call(new Address.Broker(id), call, Site.LONG))
                        .toList())
                .thenApply(answers -> answers.stream()
                        .flatMap(use -> use.reasons().stream())
                        .distinct()
                        .sorted()
                        .toList());
    }

    private static List<String> names(List<LocalCluster.Topic> topics) {
        return topics.stream().map(LocalCluster.Topic::name).sorted().toList();
    }
}

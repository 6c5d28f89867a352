package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.ErrorCode;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.sync.LinkSize;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves link create. Everything that can be refused is checked before anything is stored. */
final class LinkCreation {
    private final Site site;
    private final PeerService peers;
    private final Replacement replacement;
    /** One creation runs at a time, so that each is checked against the links that the earlier ones made. */
    private CompletableFuture<?> running = completedFuture(Done.DONE);

    LinkCreation(Site site, PeerService peers, Replacement replacement) {
        this.replacement = replacement;
        this.site = site;
        this.peers = peers;
    }

    /** Both sides' settings, and what each cluster said of itself. */
    record Fit(LinkSpec writerSpec, LinkSpec standbySpec, Steps.Inspection writer, Steps.Inspection standby) {
        List<String> lockedOut() {
            return Stream.of(writer, standby)
                    .map(side -> side.details().get(LinkChecks.LOCKED_OUT))
                    .filter(Objects::nonNull)
                    .toList();
        }

        boolean speaksSeventh() {
            return Stream.of(writer, standby)
                    .allMatch(side -> LinkChecks.number(side, LinkChecks.PROTOCOL, 0) >= ProtocolVersion.SEVENTH);
        }

        /** The writer has judged by the higher limit. */
        private Fit checkSize() {
            LinkSize size = LinkSize.of(writer.topics());
            if (size.fits() && !size.plain().fits() && !speaksSeventh()) {
                throw new Refusal(size.plain().refusal(writerSpec.name()));
            }
            return this;
        }
    }

    CompletableFuture<Operator.LinkInfo> create(Operator.CreateLink call, String orderedBy) {
        if (!running.isDone()) {
            throw new NoAnswer("Another link is being created; try again in a moment.");
        }
        CompletableFuture<Operator.LinkInfo> created = begin(call, orderedBy);
        running = created;
        return created;
    }

    private CompletableFuture<Operator.LinkInfo> begin(Operator.CreateLink call, String orderedBy) {
        LinkSpec unpinned = Specs.created(call, site.randomIds.get());
        for (Link present : site.cluster.links()) {
            if (present.name().equals(call.name())) {
                return resume(present, call, orderedBy);
            }
        }
        return peers.reachPeer(unpinned)
                .thenCompose(standbyId -> {
                    if (standbyId.equals(site.cluster.clusterId())) {
                        throw new Refusal(
                                "The standby's addresses lead to this same cluster; give the other cluster's.");
                    }
                    return fit(
                            site,
                            peers,
                            Specs.seenFrom(unpinned, standbyId, call.standbyBootstrap(), call.witness()),
                            Specs.seenFrom(
                                    unpinned, site.cluster.clusterId(), call.writerBootstrap(), call.standbyWitness()));
                })
                .thenCompose(fit -> {
                    int generation = Math.max(
                                    0,
                                    Math.max(
                                            fit.writer().highestBand(),
                                            fit.standby().highestBand()))
                            + 1;
                    if (generation >= EpochBands.LAST_GENERATION) {
                        throw new Refusal("These topics have used up their leader epochs; copy them into new topics.");
                    }
                    String discarded = fit.standby().details().get(LinkChecks.DISCARDED);
                    if (discarded != null && !call.discardDifferences()) {
                        throw LinkChecks.wouldDiscard(discarded);
                    }
                    if (!fit.lockedOut().isEmpty() && !call.dropInUse()) {
                        throw new Refusal(
                                ErrorCode.IN_USE,
                                "Nothing was changed, since a following listener serves only its link, and "
                                        + String.join("; ", fit.lockedOut())
                                        + ". Link these too, or move their clients to another listener and add --drop-in-use.");
                    }
                    if (call.dryRun()
                            && !call.producersRestarted()
                            && fit.standby().details().containsKey(LinkChecks.OLD_PRODUCERS)) {
                        throw LinkChecks.oldProducers(
                                "Run the command without --dry-run, which moves it to IDs of its own. Then");
                    }
                    Change offer = new Change(Change.Kind.CREATE, fit.standbySpec(), call.standbyWitness(), orderedBy);
                    Link link = Transitions.createWriter(fit.writerSpec(), generation, offer);
                    return call.dryRun()
                            ? completedFuture(
                                    new Operator.LinkInfo(link, fit.writer().topics()))
                            : store(link, fit, call.producersRestarted(), orderedBy);
                });
    }

    /** The second link of a transfer. @param fit null if it is stored already */
    record Sibling(Link link, @Nullable Fit fit) {}

    /** Checks a link without names that has its parent's generation and settings. */
    CompletableFuture<Sibling> planSibling(Link parent, String name, Contacts contacts, String orderedBy) {
        LinkSpec own = Specs.sibling(parent.spec(), name, site.randomIds.get());
        LinkSpec theirs = Objects.requireNonNull(contacts.peer()).spec();
        return fit(
                        site,
                        peers,
                        own,
                        Specs.seenFrom(own, theirs.peerClusterId(), theirs.peerBootstrap(), theirs.witness()))
                .thenApply(fit -> {
                    Change offer = new Change(Change.Kind.CREATE, fit.standbySpec(), theirs.witness(), orderedBy);
                    return new Sibling(Transitions.createWriter(own, parent.generation(), offer), fit);
                });
    }

    CompletableFuture<Done> store(Sibling sibling) {
        Link link = sibling.link();
        String orderedBy = Objects.requireNonNull(link.state().change()).orderedBy();
        return store(link, Objects.requireNonNull(sibling.fit()), false, orderedBy)
                .thenApply(made -> Done.DONE);
    }

    /** Checks that the clusters reach each other and the witness, and that each can take its side. */
    static CompletableFuture<Fit> fit(Site site, PeerService peers, LinkSpec writerSpec, LinkSpec standbySpec) {
        if (!site.absentBrokers().isEmpty()) {
            throw new Refusal("The writer's brokers " + site.absentBrokers()
                    + " are down, and every broker must learn of the link; start or unregister them first.");
        }
        Address standby = Address.peer(writerSpec);
        return peers.probe(writerSpec)
                .thenCompose(reached -> site.call(standby, new DriverCalls.ProbeAddresses(standbySpec), Site.LONG))
                .thenCompose(
                        reached -> site.call(Address.DRIVER, new Steps.InspectForLink(writerSpec, null), Site.LONG))
                .thenCompose(writer -> site.call(standby, new Steps.InspectForLink(standbySpec, writer), Site.LONG)
                        .thenApply(theirs -> new Fit(writerSpec, standbySpec, writer, theirs).checkSize()));
    }

    private CompletableFuture<Operator.LinkInfo> store(
            Link link, Fit fit, boolean producersRestarted, String orderedBy) {
        String summary = "Became the writer of a new link, created by " + orderedBy + ".";
        Steps.PrepareLink standby =
                new Steps.PrepareLink(fit.standbySpec(), false, LinkChecks.withWord(fit.writer(), producersRestarted));
        Steps.PrepareLink writer = new Steps.PrepareLink(fit.writerSpec(), true, fit.standby());
        return site.call(Address.peer(link.spec()), standby, Site.LONG.multipliedBy(2))
                .thenCompose(prepared -> site.call(Address.DRIVER, writer, Site.LONG.multipliedBy(2)))
                .thenCompose(prepared -> site.create(
                        link, Logbook.note(site, link, "link-created", summary), () -> completedFuture(Done.DONE)))
                .thenCompose(stored -> awaitStandby(link))
                .thenCompose(this::checkReleases);
    }

    /** The clusters learn each other's only once they share a link. */
    private CompletableFuture<Operator.LinkInfo> checkReleases(Operator.LinkInfo created) {
        Link link = created.link();
        return site.await(
                        () -> !link.spec().synchronous() || site.cluster.protocolWith(link) >= ProtocolVersion.OLDEST,
                        Site.LONG.dividedBy(3))
                .thenApply(heard -> {
                    if (!heard) {
                        throw new Refusal("Link '" + link.name()
                                + "' exists, but the other cluster or the witness is silent, or runs a release before "
                                + ProtocolVersion.OLDEST_RELEASE + "; 'twinlog status' shows which.");
                    }
                    return created;
                });
    }

    /** The same command again is not an error, since its first answer may have been lost, or its standby. */
    private CompletableFuture<Operator.LinkInfo> resume(Link present, Operator.CreateLink call, String orderedBy) {
        LinkSpec spec = present.spec();
        LinkSpec asked = Specs.created(call, spec.id());
        if (!present.state().inOffice()
                || !spec.equals(Specs.seenFrom(asked, spec.peerClusterId(), asked.peerBootstrap(), asked.witness())
                        .with(spec.failover()))) {
            throw new Refusal("This cluster already has a link '" + present.name()
                    + "'; choose another name, or change it with 'twinlog link alter'.");
        }
        return present.state().change() != null || call.dryRun()
                ? awaitStandby(present)
                : replacement.replace(
                        new Operator.ReplaceStandby(
                                call.name(),
                                null,
                                call.writerBootstrap(),
                                call.standbyWitness(),
                                false,
                                call.producersRestarted()),
                        orderedBy);
    }

    private CompletableFuture<Operator.LinkInfo> awaitStandby(Link link) {
        UUID id = link.spec().id();
        return site.await(() -> !site.sees(id, state -> state.change() != null), Site.LONG)
                .thenApply(ended -> {
                    if (!ended) {
                        throw new Refusal(
                                "Link '" + link.name() + "' is stored here, but the standby has stopped answering; "
                                        + "it will be given the link when it is back, unless you run 'twinlog link delete'.");
                    }
                    return site.describe(site.link(id)
                            .orElseThrow(() -> new Refusal("The standby refused link '" + link.name()
                                    + "'; 'twinlog history' gives its reason.")));
                });
    }
}

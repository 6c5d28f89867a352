package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Steps;
import io.twinlog.core.call.Unsupported;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.FirstCopy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Serving;
import io.twinlog.core.link.SpecChanges;
import io.twinlog.core.link.Tenure;
import java.util.Collections;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Gives a link to a cluster that was installed again, or restored from before the link. The writer goes on writing. */
final class Replacement {
    private final Site site;
    private final Pilots pilots;
    private final PeerService peers;

    Replacement(Site site, Pilots pilots, PeerService peers) {
        this.site = site;
        this.pilots = pilots;
        this.peers = peers;
    }

    /** Changes only the addresses if the standby has the link, so it may be repeated. */
    CompletableFuture<Operator.LinkInfo> replace(Operator.ReplaceStandby call, String orderedBy) {
        Link link = site.named(call.link());
        if (!link.state().inOffice()) {
            throw new Refusal("This cluster does not write link '" + link.name() + "'; run the command on the writer. "
                    + "If that is the one that was lost, run 'twinlog failover' here first.");
        }
        Change underWay = link.state().change();
        if (underWay != null && underWay.kind() == Change.Kind.CREATE) {
            return awaitStandby(link);
        }
        if (underWay != null && underWay.kind() == Change.Kind.DELETE) {
            throw new Refusal("Link '" + link.name() + "' is being deleted; if its standby is lost, finish that with "
                    + "'twinlog link delete --vouch-peer-dead', and create it again.");
        }
        if (link.phase() != Phase.WRITING) {
            throw Words.notWriting(link);
        }
        LinkSpec spec = link.spec();
        var bootstrap = Objects.requireNonNullElse(call.standbyBootstrap(), spec.peerBootstrap());
        return peers.reachPeer(Specs.seenFrom(spec, "", bootstrap, spec.witness()))
                .thenApply(id -> new Link(Specs.seenFrom(spec, id, bootstrap, spec.witness()), link.state()))
                .thenCompose(found -> predecessor(found)
                        .thenCompose(old -> old.isPresent()
                                ? takeBack(link, found.spec(), old.get(), call, orderedBy)
                                : giveOrFind(link, found, call, orderedBy)));
    }

    private CompletableFuture<Operator.LinkInfo> giveOrFind(
            Link link, Link found, Operator.ReplaceStandby call, String orderedBy) {
        return lacksLink(link, found, call)
                .thenCompose(lacks -> lacks
                        ? offer(link, found.spec(), call, orderedBy)
                        : introduce(found, call, orderedBy)
                                .thenCompose(known -> readdress(link, found.spec(), orderedBy)));
    }

    /** The link of the cluster at the given addresses, if that is one which was replaced. */
    private CompletableFuture<Optional<Link>> predecessor(Link found) {
        if (found.state().agreement().peerSince() == 0) {
            return completedFuture(Optional.empty());
        }
        return site.call(
                        onlyAt(found.spec()),
                        new DriverCalls.ShowLink(found.spec().id()),
                        Site.LONG.dividedBy(3))
                .thenApply(news -> Optional.ofNullable(news.link())
                        .filter(theirs -> Tenure.of(theirs).isEndedBy(Tenure.of(found))))
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof Unsupported
                        ? completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    /** The brokers that were learned for a cluster ID may be a namesake's. */
    private static Address onlyAt(LinkSpec spec) {
        return new Address.Peer(spec.peerBootstrap(), null);
    }

    CompletableFuture<DriverCalls.News> show(DriverCalls.ShowLink call) {
        return site.read(call.link()).thenApply(own -> new DriverCalls.News(own.orElse(null), null));
    }

    /** The writer stores the new tenure first, so that no two clusters ever count at once. A repeat takes another. */
    private CompletableFuture<Operator.LinkInfo> takeBack(
            Link link, LinkSpec spec, Link old, Operator.ReplaceStandby call, String orderedBy) {
        if (!call.vouchPeerDead()) {
            throw new Refusal("The cluster at these addresses was replaced in link '" + link.name() + "', or is a "
                    + "backup from before that. If its successor is gone for good, run "
                    + "'twinlog link replace-standby --vouch-peer-dead'.");
        }
        if (!link.state().ticket().atLeast(old.state().ticket())) {
            throw new Refusal("The cluster at these addresses has gone on by itself since it was replaced in link '"
                    + link.name() + "'; install it again on empty disks, and repeat this.");
        }
        checkNotRestored(link);
        String summary = "Cluster " + spec.peerClusterId() + " was taken back as the standby, ordered by " + orderedBy
                + ", who vouched that its successor was dead.";
        return pilots.contacts(link)
                .exchange(link, false)
                .handle((news, failure) -> failure == null && news.link() != null)
                .thenCompose(answers -> {
                    if (answers) {
                        throw new Refusal("The standby of link '" + link.name() + "' still answers; stop it first.");
                    }
                    return store(link, spec, change(link, spec, call, orderedBy), nextTenure(link), summary);
                })
                .thenCompose(stored -> site.call(
                                onlyAt(spec),
                                new DriverCalls.Readmit(
                                        stored, site.cluster.clusterId(), call.writerBootstrap(), orderedBy),
                                Site.LONG)
                        .thenCompose(readmitted -> awaitStandby(stored)));
    }

    /** On the cluster that is taken back. */
    CompletableFuture<Done> readmit(DriverCalls.Readmit call) {
        Link own = site.link(call.writer().spec().id()).orElseThrow(() -> new NoAnswer("the link is gone"));
        return Tenure.of(own).isEndedBy(Tenure.of(call.writer()))
                ? site.commit(Transitions.readmit(own, call)).thenApply(stored -> Done.DONE)
                : completedFuture(Done.DONE);
    }

    private long nextTenure(Link link) {
        return Math.max(link.state().agreement().peerSince() + 1, site.loop.wallMillis());
    }

    private Change change(Link link, LinkSpec spec, Operator.ReplaceStandby call, String orderedBy) {
        String witness = Objects.requireNonNullElse(
                call.standbyWitness(), link.state().agreement().peerWitness());
        LinkSpec theirs = Specs.seenFrom(spec, site.cluster.clusterId(), call.writerBootstrap(), witness);
        return new Change(Change.Kind.CREATE, theirs, witness, orderedBy);
    }

    private CompletableFuture<Link> store(Link link, LinkSpec spec, Change offer, long since, String summary) {
        return site.commit(
                Transitions.replaceStandby(link, spec, offer, since),
                FirstCopy.noted(link, Logbook.note(site, link, "standby-replaced", summary)));
    }

    /** A backup may be from before this cluster was itself installed again. */
    private CompletableFuture<Done> introduce(Link found, Operator.ReplaceStandby call, String orderedBy) {
        Link backup = pilots.contacts(found).peer();
        String id = site.cluster.clusterId();
        return backup == null || backup.spec().peerClusterId().equals(id)
                ? completedFuture(Done.DONE)
                : site.call(
                        Address.peer(found.spec()),
                        new DriverCalls.RenameWriter(found, id, call.writerBootstrap(), orderedBy),
                        Site.LONG);
    }

    /** On that backup. A replacement raises the revision, so a cluster that was itself replaced cannot come back this way. */
    CompletableFuture<Done> renameWriter(DriverCalls.RenameWriter call) {
        Link own = site.link(call.writer().spec().id()).orElseThrow(() -> new NoAnswer("the link is gone"));
        if (own.spec().peerClusterId().equals(call.clusterId())) {
            return completedFuture(Done.DONE);
        }
        if (own.state().agreement().revision()
                >= call.writer().state().agreement().revision()) {
            throw new Refusal("The other cluster has since given link '" + own.name() + "' to cluster "
                    + own.spec().peerClusterId() + ", in place of this one.");
        }
        return site.commit(Transitions.renameWriter(own, call)).thenApply(stored -> Done.DONE);
    }

    /** A backup that has the link may have been restored at other addresses. */
    private CompletableFuture<Operator.LinkInfo> readdress(Link link, LinkSpec found, String orderedBy) {
        if (found.peerBootstrap().equals(link.spec().peerBootstrap())) {
            return completedFuture(site.describe(link));
        }
        String summary = SpecChanges.summary(link.spec(), found, orderedBy);
        return site.commit(
                        Transitions.readdress(link, found.peerBootstrap(), orderedBy),
                        Logbook.note(site, link, "link-altered", summary))
                .thenApply(site::describe);
    }

    private CompletableFuture<Boolean> lacksLink(Link link, Link found, Operator.ReplaceStandby call) {
        String id = found.spec().peerClusterId();
        Contacts contacts = pilots.contacts(link);
        if (id.equals(link.spec().peerClusterId())) {
            return contacts.require(found, "start it first").thenApply(news -> {
                boolean moved = Collections.disjoint(
                        found.spec().peerBootstrap(), link.spec().peerBootstrap());
                if (news.link() == null && moved && !call.vouchPeerDead()) {
                    throw new Refusal("The old standby of link '" + link.name() + "' has the same cluster ID as the "
                            + "one at the new addresses, and could still be promoted. "
                            + "If it is gone for good, run 'twinlog link replace-standby --vouch-peer-dead'.");
                }
                return news.link() == null;
            });
        }
        if (id.equals(site.cluster.clusterId())) {
            throw new Refusal("The standby's addresses lead to this same cluster; give the other cluster's.");
        }
        String old = "Cluster " + link.spec().peerClusterId() + ", the standby of link '" + link.name() + "', ";
        if (!call.vouchPeerDead() && !contacts.writesAlone(link)) {
            throw new Refusal(old + "could still be promoted, and cluster " + id + " is another one. If the old one "
                    + "is gone for good, run 'twinlog link replace-standby --vouch-peer-dead'.");
        }
        return contacts.peerAnswers(link).thenApply(answers -> {
            if (answers) {
                throw new Refusal(old + "still answers; delete the link and create one to the new cluster.");
            }
            return true;
        });
    }

    private void checkNotRestored(Link link) {
        if (site.logs.isRestored(link)) {
            // The new standby and the witness's new seat would know no later stamp.
            throw new Refusal("This cluster was restored from a backup, and lacks records of link '" + link.name()
                    + "' that the old standby had. Bring that one back and fail over to it, or give them up with "
                    + "'twinlog link accept-restore' and repeat this.");
        }
    }

    private CompletableFuture<Operator.LinkInfo> offer(
            Link link, LinkSpec spec, Operator.ReplaceStandby call, String orderedBy) {
        checkNotRestored(link);
        Change offer = change(link, spec, call, orderedBy);
        Address standby = Address.peer(spec);
        Set<UUID> shared = site.cluster.links().stream()
                .map(Link::spec)
                .filter(other -> other.peerClusterId().equals(link.spec().peerClusterId()))
                .map(LinkSpec::id)
                .collect(Collectors.toSet());
        String summary = "Cluster " + spec.peerClusterId() + " replaced the lost standby, ordered by " + orderedBy
                + (call.vouchPeerDead() ? ", who vouched that the old one was dead." : ".");
        return site.call(standby, new Serving.AwaitLinks(shared), Site.LONG)
                .thenCompose(serving -> {
                    if (!serving.closed() && !call.vouchPeerDead()) {
                        throw new Refusal(
                                "The other cluster lacks link '" + link.name() + "' but is open, so it may have "
                                        + "taken over and deleted it. If it is certain to take no writes, run "
                                        + "'twinlog link replace-standby --vouch-peer-dead'.");
                    }
                    return LinkCreation.fit(site, peers, spec, offer.spec())
                            .exceptionallyCompose(failure -> CompletableFuture.failedFuture(explained(link, failure)));
                })
                .thenCompose(fit -> prepare(link, standby, fit, call.producersRestarted())
                        .thenCompose(
                                prepared -> store(link, spec, offer, keepTenures(fit) ? nextTenure(link) : 0, summary)))
                .thenCompose(this::awaitStandby);
    }

    /** A node of release 0.5.1 drops them when it stores the link. */
    private static boolean keepTenures(LinkCreation.Fit fit) {
        return fit.speaksSeventh();
    }

    /** A link of the same name that is in the way is one that was deleted after the backup. */
    private static Throwable explained(Link link, Throwable unfit) {
        return Futures.cause(unfit) instanceof Refusal && Futures.message(unfit).contains("'" + link.name() + "'")
                ? new Refusal(
                        Futures.message(unfit)
                                + " If that is an earlier link on a backup, run 'twinlog link delete --vouch-peer-dead' there, and repeat this.")
                : unfit;
    }

    private CompletableFuture<Done> prepare(
            Link link, Address standby, LinkCreation.Fit fit, boolean producersRestarted) {
        // An earlier link has raised the coordinators' band, which is no reason to refuse a younger one.
        int band = LinkChecks.number(
                fit.standby(), LinkChecks.TOPICS_BAND, fit.standby().highestBand());
        if (band > link.generation() + 1) {
            throw new Refusal("The other cluster has been through more flips than link '" + link.name()
                    + "' has here; delete the link and create it again.");
        }
        // The same cluster's old producers were accounted for when it was first linked.
        boolean settled = producersRestarted
                || fit.standby().clusterId().equals(link.spec().peerClusterId());
        return site.call(
                standby,
                new Steps.PrepareLink(fit.standbySpec(), false, LinkChecks.withWord(fit.writer(), settled)),
                Site.LONG.multipliedBy(2));
    }

    private CompletableFuture<Operator.LinkInfo> awaitStandby(Link link) {
        return site.await(() -> !site.sees(link.spec().id(), state -> state.change() != null), Site.LONG)
                .thenCompose(ended -> pilots.contacts(link).require(link, "it will be given the link when it is back"))
                .thenApply(news -> {
                    if (news.link() == null) {
                        throw new Refusal(
                                "The other cluster has not taken link '" + link.name()
                                        + "'; 'twinlog history' says why. If it was deleted there, delete it here and create it again.");
                    }
                    return site.describe(link);
                });
    }
}

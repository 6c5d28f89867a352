package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.SpecChanges;
import io.twinlog.core.permissions.ReachPermissions;
import io.twinlog.core.producers.Settled;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves link alter, pause, resume and delete. The writer decides them all, so the standby passes them on. */
final class LinkChanges {
    private static final Duration FORWARDED = Site.LONG.multipliedBy(3);

    private final Site site;
    private final Pilots pilots;
    private final PeerService peers;
    private final Driver.Archive archive;

    LinkChanges(Site site, Pilots pilots, PeerService peers, Driver.Archive archive) {
        this.site = site;
        this.pilots = pilots;
        this.peers = peers;
        this.archive = archive;
    }

    CompletableFuture<Operator.LinkInfo> alter(Operator.AlterLink call, String orderedBy) {
        return readdress(site.named(call.link()), call.peerBootstrap(), orderedBy)
                .thenCompose(link -> {
                    // A paused link cannot be rejoined, so a deposed writer passes that on too.
                    boolean forwards = link.phase() == Phase.DEPOSED && call.paused() != null;
                    CompletableFuture<Done> altered = !forwards && !isShared(link, call)
                            ? completedFuture(Done.DONE)
                            : forwards || link.phase().mirrors()
                                    ? alterAsStandby(link, call, orderedBy)
                                    : alterAsWriter(link, call, orderedBy);
                    return altered.thenCompose(done -> awaitCopy(site.named(link.name()), call))
                            .thenApply(done -> site.describe(link));
                });
    }

    /** A promoted standby goes by its own principals and listeners. A pause or throttle matters only once it hears the writer. */
    private CompletableFuture<Done> awaitCopy(Link link, Operator.AlterLink call) {
        boolean read =
                call.principals() != null || call.followingListeners() != null || call.transactionalIds() != null;
        return read && link.phase() == Phase.WRITING && link.state().arming().bindsWriter()
                ? pilots.contacts(link).requireRevision(link.state().agreement().revision(), Site.QUICK)
                : completedFuture(Done.DONE);
    }

    /** Whether it changes more than this cluster's addresses of the other. */
    static boolean isShared(Link link, Operator.AlterLink call) {
        return call.peerWitness() != null || !Specs.altered(link.spec(), call).equals(link.spec());
    }

    /** With an event that says what changed. */
    private CompletableFuture<Link> commit(Transitions.Move move, String orderedBy) {
        String summary = SpecChanges.summary(move.from().spec(), move.to().spec(), orderedBy);
        return site.commit(move, Logbook.note(site, move.from(), "link-altered", summary));
    }

    private CompletableFuture<Link> readdress(Link link, @Nullable List<String> peerBootstrap, String orderedBy) {
        if (peerBootstrap == null || peerBootstrap.equals(link.spec().peerBootstrap())) {
            return completedFuture(link);
        }
        return peers.reachPeer(Specs.withPeer(link.spec(), peerBootstrap))
                .thenCompose(reached -> commit(Transitions.readdress(link, peerBootstrap, orderedBy), orderedBy));
    }

    private CompletableFuture<Done> alterAsStandby(Link link, Operator.AlterLink call, String orderedBy) {
        DriverCalls.AlterForPeer forwarded =
                new DriverCalls.AlterForPeer(link, Specs.forPeer(link.name(), call), orderedBy);
        return pilots.contacts(link)
                .require(link, "the writer decides this change, so try again when it is back")
                .thenCompose(writer -> site.call(Address.peer(link.spec()), forwarded, FORWARDED));
    }

    CompletableFuture<Done> alterAsWriter(Link link, Operator.AlterLink call, String orderedBy) {
        Change change = wanted(link, call, orderedBy);
        int revision = link.state().agreement().revision() + 1;
        return check(link, change)
                .thenCompose(fit -> request(link, change, fit).map(this::change).orElseGet(() -> tune(link, change)))
                // So that the effect shows on both clusters. A standby that is away copies it later.
                .thenCompose(done -> pilots.contacts(link).awaitRevision(revision, Site.QUICK))
                .thenCompose(copied -> movesProtectedAccess(link, change)
                        ? sharePermissions(link, copied)
                        : completedFuture(Done.DONE))
                .thenCompose(shared -> isHarmless(link, change)
                        ? completedFuture(Done.DONE)
                        : Joining.await(site, pilots.contacts(link), link));
    }

    /** Whether permissions may enter a link whose standby counts as having them all. */
    private static boolean movesProtectedAccess(Link link, Change change) {
        return !link.state().protection().degraded()
                && !change.spec().principals().isWithin(link.spec().principals());
    }

    private CompletableFuture<Done> sharePermissions(Link link, boolean hasSettings) {
        CompletableFuture<Done> merged = hasSettings
                ? site.call(Address.peer(link.spec()), ReachPermissions.present(site.cluster.clusterId()), Site.LONG)
                : CompletableFuture.failedFuture(new NoAnswer("the standby is silent"));
        return merged.exceptionally(silence -> {
            throw new Refusal(
                    "The writer has the change, but the standby may lack the new principals' permissions, also after a"
                            + " failover; once it answers, see that 'twinlog permissions' lists them there.");
        });
    }

    static Change wanted(Link link, Operator.AlterLink call, String orderedBy) {
        if (link.phase() != Phase.WRITING || link.state().change() != null) {
            throw Words.notWriting(link);
        }
        LinkSpec spec = Specs.altered(link.spec(), call);
        if (spec.paused() && !link.spec().paused() && spec.failover().waitsForEver()) {
            throw Words.neverDegrades(link, "so a pause would stop every write");
        }
        String before = link.state().agreement().peerWitness();
        String peerWitness = Objects.requireNonNullElse(
                call.peerWitness(), spec.witness().equals(link.spec().witness()) ? before : spec.witness());
        Change withdrawal = new Change(Change.Kind.ALTER, spec.withEarlier(List.of(), null), peerWitness, orderedBy);
        return !Specs.sameMembers(spec, link.spec())
                        && link.spec().isWithdrawnBy(withdrawal.spec())
                        && keepsWitness(link, withdrawal)
                ? withdrawal
                : new Change(Change.Kind.ALTER, spec, peerWitness, orderedBy);
    }

    /** Whether no promise rests on what changes. */
    private static boolean isHarmless(Link link, Change change) {
        return Specs.sameMembers(change.spec(), link.spec()) && keepsWitness(link, change);
    }

    static boolean keepsWitness(Link link, Change change) {
        return change.spec().witness().equals(link.spec().witness())
                && change.peerWitness().equals(link.state().agreement().peerWitness());
    }

    /** Checks both clusters as for a new link, if the change needs that. */
    CompletableFuture<Optional<LinkCreation.Fit>> check(Link link, Change change) {
        if (isHarmless(link, change) && !Alteration.gainsListeners(link, change)) {
            return movesProtectedAccess(link, change)
                    ? pilots.contacts(link)
                            .require(link, "a protected link gains principals only while it does")
                            .thenApply(news -> Optional.empty())
                    : completedFuture(Optional.empty());
        }
        if (!change.spec().topics().equals(link.spec().topics())) {
            checkAllCut(link);
        }
        return pilots.contacts(link)
                .require(link, "topics, groups, listeners and the witness change only while it does")
                .thenCompose(news -> {
                    Link standby = news.link();
                    if (standby == null || !standby.phase().mirrors() || standby.generation() != link.generation()) {
                        throw new Refusal(
                                "Link '" + link.name()
                                        + "' has no standby to agree to this change; run 'twinlog rejoin' on the other cluster.");
                    }
                    LinkSpec theirs = Specs.seenFrom(
                            change.spec(),
                            site.cluster.clusterId(),
                            standby.spec().peerBootstrap(),
                            change.peerWitness());
                    return LinkCreation.fit(site, peers, change.spec(), theirs);
                })
                .thenApply(fit -> {
                    if (fit.writer().highestBand() > link.generation()) {
                        throw new Refusal("A topic that link '" + link.name() + "' would gain has been through more "
                                + "flips than the link; give it a new link of its own.");
                    }
                    return Optional.of(fit);
                });
    }

    /** The standby stays armed. Its controller must hold the claim to a new listener before this one is asked. */
    private CompletableFuture<Done> tune(Link link, Change change) {
        Supplier<CompletableFuture<Done>> store =
                () -> commit(Transitions.tune(link, change.spec(), change.orderedBy()), change.orderedBy())
                        .thenApply(stored -> Done.DONE);
        if (!Alteration.gainsListeners(link, change)) {
            return store.get();
        }
        return site.call(Address.peer(link.spec()), new DriverCalls.ClaimNames(link, change), Site.LONG)
                .thenCompose(claimed -> store.get())
                // A new revision of the same settings ends the claim.
                .exceptionallyCompose(failure -> site.commit(Transitions.tune(link, link.spec(), change.orderedBy()))
                        .handle((stored, overtaken) -> failure)
                        .thenCompose(CompletableFuture::failedFuture));
    }

    /** The first step of a change that the standby must agree to. It disarms the standby, unless it only adds names. */
    Optional<Transitions.Move> request(Link link, Change change, Optional<LinkCreation.Fit> fit) {
        return isHarmless(link, change) || link.spec().isWithdrawnBy(change.spec())
                ? Optional.empty()
                : Optional.of(Transitions.requestChange(link, Joining.staged(site, link, change, fit.orElseThrow())));
    }

    private CompletableFuture<Done> change(Transitions.Move request) {
        Link link = request.from();
        return site.commit(request)
                .thenCompose(requested ->
                        site.await(() -> !site.sees(link.spec().id(), state -> state.change() != null), Site.LONG))
                .thenApply(ended -> {
                    Alteration.checkNotRefused(site, link);
                    if (!site.sees(
                            link.spec().id(),
                            state -> state.agreement().revision()
                                    > link.state().agreement().revision())) {
                        throw unfinished(link);
                    }
                    return Done.DONE;
                });
    }

    CompletableFuture<Done> delete(Operator.DeleteLink call, String orderedBy) {
        Link link = site.named(call.link());
        boolean here = link.phase().mirrors();
        Link standby = here ? link : pilots.contacts(link).livePeer();
        return call.acceptLoss() || standby == null
                ? delete(link, call, orderedBy)
                : DeletionCheck.ofFirstCopy(site, standby, here ? Address.DRIVER : Address.peer(link.spec()))
                        .thenCompose(whole -> delete(site.named(link.name()), call, orderedBy));
    }

    private CompletableFuture<Done> delete(Link link, Operator.DeleteLink call, String orderedBy) {
        if (link.phase() == Phase.WRITING && pilots.contacts(link).writesAlone(link)) {
            return deleteAsWriter(link, orderedBy);
        }
        Contacts contacts = pilots.contacts(link);
        return contacts.askUnlessDead(link, true).thenCompose(news -> {
            boolean dead = news.isEmpty();
            if (dead && !call.vouchPeerDead()) {
                throw Words.peerSilent(
                        link, contacts.peerLine.error(), "if it is gone for good, repeat with --vouch-peer-dead");
            }
            if (news.map(DriverCalls.News::link).isPresent()) {
                return link.phase().mirrors()
                        ? site.call(
                                Address.peer(link.spec()), new DriverCalls.DeleteForPeer(link, orderedBy), FORWARDED)
                        : deleteAsWriter(link, orderedBy);
            }
            if (mayHaveBeenReplaced(link) && !call.vouchPeerDead()) {
                throw new Refusal("The other cluster no longer has link '" + link.name()
                        + "', and may have taken over first, so deleting it here could give two writers;"
                        + " if no application writes these topics there, run 'twinlog link delete --vouch-peer-dead'.");
            }
            return (call.acceptLoss() ? completedFuture(Done.DONE) : DeletionCheck.ofOnlyCopy(site, link, dead))
                    .thenCompose(safe -> deleteAlone(
                            link, orderedBy + (dead ? ", who vouched that the other cluster was dead" : "")))
                    .thenApply(deleted -> {
                        // These copies now take writes, so the dead writer's backup must not.
                        if (dead && link.phase() == Phase.FOLLOWING) {
                            WitnessContact.sealDeleted(site, link);
                        }
                        return deleted;
                    });
        });
    }

    /** A standby gives its link up only at the writer's request, after a failover, or on an operator's word. */
    private static boolean mayHaveBeenReplaced(Link link) {
        return link.state().inOffice() && link.state().change() == null;
    }

    private CompletableFuture<Done> deleteAlone(Link link, String orderedBy) {
        // An old writer's coordinators still know its transactions, and finish them once the link is gone.
        boolean deposedWhole = link.phase() == Phase.DEPOSED
                && Logbook.unfinishedCuts(site, link).isEmpty();
        if (link.state().inOffice() || deposedWhole) {
            checkAllCut(link);
            if (link.state().inOffice() && Settled.isOwed(site.cluster, link)) {
                throw new Refusal(
                        "Link '" + link.name()
                                + "' has transaction coordinators that missed the last flip; start their brokers, and repeat this.");
            }
            return Logbook.remove(site, link, archive, "The link was deleted by " + orderedBy + ".");
        }
        return peers.beginRemoval(link, orderedBy)
                .thenCompose(
                        stored -> site.await(() -> site.link(link.spec().id()).isEmpty(), Site.LONG))
                .thenApply(gone -> {
                    if (!gone) {
                        throw new Refusal(
                                "Link '" + link.name()
                                        + "' goes by itself once its copies are cut; 'twinlog status' shows what that waits for.");
                    }
                    return Done.DONE;
                });
    }

    /** Without the link, a partition that still waits for its cut would open with its old transactions hanging. */
    private void checkAllCut(Link link) {
        if (Logbook.unfinishedCuts(site, link).isPresent()) {
            throw new Refusal(
                    "Link '" + link.name()
                            + "' has partitions that are closed since the last flip; start their brokers, or delete their topics, first.");
        }
    }

    CompletableFuture<Done> deleteAsWriter(Link link, String orderedBy) {
        if (link.phase() != Phase.WRITING) {
            throw Words.notWriting(link);
        }
        checkAllCut(link);
        return Links.foreignHeirs(site.cluster.links(), link.spec()).isEmpty()
                ? requestDeletion(link, orderedBy)
                : site.call(Address.DRIVER, new LinkChecks.CheckHeirs(link.spec()), Site.LONG)
                        .thenCompose(none -> requestDeletion(link, orderedBy));
    }

    private CompletableFuture<Done> requestDeletion(Link link, String orderedBy) {
        UUID id = link.spec().id();
        Change change = new Change(Change.Kind.DELETE, link.spec(), "", orderedBy);
        return site.commit(Transitions.requestChange(link, change))
                .thenCompose(stored -> site.await(() -> !site.sees(id, state -> state.change() != null), Site.LONG))
                .thenApply(ended -> {
                    if (site.link(id).isPresent()) {
                        throw unfinished(link);
                    }
                    return Done.DONE;
                });
    }

    private static Refusal unfinished(Link link) {
        return new Refusal("The standby of link '" + link.name() + "' has not agreed to the change yet; "
                + "'twinlog status' shows whether it is still being tried.");
    }
}

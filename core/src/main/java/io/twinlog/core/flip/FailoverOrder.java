package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.ErrorCode;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LeaseCalls.Quiet;
import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Operator.Progress;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Serving;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.report.FlipReport.Kind;
import io.twinlog.core.sync.Names;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks one order to fail over. Once the standby has sealed there is no way back, and no way on without the witness. */
final class FailoverOrder {
    private final Site site;
    private final Pilot pilot;
    private final Contacts contacts;
    private final Link link;
    private final Operator.StartFlip call;
    private final boolean beganWithoutRival;
    private CompletableFuture<Optional<String>> doubtOfCopies = completedFuture(Optional.empty());

    FailoverOrder(Site site, Pilot pilot, Link link, Operator.StartFlip call) {
        this.site = site;
        this.pilot = pilot;
        this.contacts = pilot.contacts;
        this.link = link;
        this.call = call;
        beganWithoutRival = hasNoRival();
    }

    /** For a failover that nobody has ordered. */
    static FailoverOrder unordered(Site site, Pilot pilot, Link link) {
        return new FailoverOrder(
                site, pilot, link, new Operator.StartFlip(link.name(), Kind.FAILOVER, false, 0, false));
    }

    CompletableFuture<Progress> store(Order order) {
        if (isRepeat()) {
            return completedFuture(
                    new Progress(link.name(), link.generation(), "already failed over; reading the report", null));
        }
        boolean underWay = (link.phase() == Phase.PROMOTING || link.state().takingBack()) && !call.dryRun();
        if (underWay && !(call.vouchPeerDead() && waitsForWitness())) {
            return completedFuture(FlipOrders.begun(link, link.generation() + 1));
        }
        if (!underWay) {
            checkPhase();
        }
        if (link.state().awaited() != null && !call.dryRun()) {
            return outcome(link);
        }
        CompletableFuture<Boolean> peerLeads = call.vouchPeerDead() ? peerLeads() : completedFuture(false);
        CompletableFuture<Quiet> ownGrants = contacts.askController(link);
        if (link.spec().synchronous()) {
            doubtOfCopies = Lossless.doubtOfCopies(site, link);
        }
        return contacts.witness
                .tell(link)
                .handle((witness, failure) -> obstacle(witness)
                        .map(obstacle -> peerLeads.thenApply(leads -> vouch(order, obstacle, leads, witness)))
                        .orElse(completedFuture(order))
                        .thenCompose(allowed ->
                                writerIsSilent(underWay, witness, ownGrants).thenApply(silent -> allowed))
                        .thenCompose(allowed -> underWay ? begin(allowed) : takeBackOrJudge(allowed, witness)))
                .thenCompose(progress -> progress);
    }

    /** A handover that never had a lease took no write, so taking it back needs no flag. */
    private CompletableFuture<Progress> takeBackOrJudge(Order order, @Nullable Standing witness) {
        Order switchover = link.state().order();
        if (switchover == null
                || !link.spec().synchronous()
                || !link.state().justHandedOver()
                || call.dryRun()
                || order.vouched()) {
            return judge(order, witness).thenCompose(this::begin);
        }
        return pilot.handoverHadNoLease(link)
                .thenCompose(unused -> unused
                        ? Hold.begin(site, link, switchover.takenBackBy(order.orderedBy()))
                                .thenCompose(this::outcome)
                        : judge(order, witness).thenCompose(this::begin));
    }

    /** A dry run reports a doubt. An order that does not accept it waits for a silent broker, as Kafka soon replaces one. */
    private CompletableFuture<Order> judge(Order order, @Nullable Standing witness) {
        if (!link.spec().synchronous()) {
            return completedFuture(order);
        }
        boolean goesOn = call.acceptLoss() || call.dryRun();
        return Lossless.doubt(site, link, witness, () -> doubtOfCopies)
                .exceptionallyCompose(silence -> goesOn
                        ? completedFuture(Optional.of(Words.cause(silence)))
                        : CompletableFuture.failedFuture(silence))
                .thenApply(found -> {
                    String doubt = found.orElse(
                            order.vouched() ? "only the operator's word says that the writer has stopped" : null);
                    if (doubt != null && !goesOn) {
                        throw new Refusal(
                                ErrorCode.NOT_LOSSLESS,
                                "A failover of link '" + link.name() + "' may take back what clients were told, since "
                                        + doubt
                                        + ". Nothing has changed. Bring the writer back, or repeat with --accept-loss; --dry-run shows what is known of the loss.");
                    }
                    return order.judged(doubt);
                });
    }

    /** The writer may degrade until the witness is sealed, and a refusal must not depose it. So a hold comes first. */
    private CompletableFuture<Progress> begin(Order order) {
        if (!order.lossless()
                && !call.allLinks()
                && link.phase() != Phase.PROMOTING
                && !link.state().takingBack()) {
            checkLeavesNoneBehind();
        }
        if (call.dryRun()) {
            return DryRuns.promotion(site, link, contacts, order);
        }
        Order timed = pilot.times.checked(order);
        return order.lossless() ? Hold.begin(site, link, timed).thenCompose(this::outcome) : seal(timed);
    }

    private void checkLeavesNoneBehind() {
        List<String> others = Links.leftBehindBy(site.cluster.links(), link).stream()
                .map(Link::name)
                .toList();
        if (!others.isEmpty()) {
            throw new Refusal(
                    "A failover of link '" + link.name() + "' may lose records that the groups of " + Names.some(others)
                            + " have read through the same listener, and those would keep their offsets on the other cluster. Nothing has changed."
                            + " Repeat with --all-links, or first move those links here without loss.");
        }
    }

    /** If the hold ends without a seal, the order is checked again from the start. */
    private CompletableFuture<Progress> outcome(Link holding) {
        UUID id = holding.spec().id();
        Ticket sealed = new Ticket(holding.generation() + 1, 0);
        return site.await(() -> !site.sees(id, holding.state()::equals), Site.QUICK)
                .thenApply(ended -> {
                    if (!ended) {
                        throw new NoAnswer("the witness has yet to confirm the failover");
                    }
                    if (!site.sees(id, state -> state.ticket().atLeast(sealed))) {
                        throw new Site.Overtaken(link.name());
                    }
                    return FlipOrders.begun(link, sealed.generation());
                });
    }

    private void checkPhase() {
        Link peer = contacts.livePeer();
        boolean stalemate = peer != null && Stalemate.between(link, peer);
        if (peer != null && stalemate && !contacts.isFitter(link, peer)) {
            throw new Refusal("The other cluster has the later copy of link '" + link.name() + "'; fail over there.");
        }
        if (link.state().whole()) {
            checkNotReleasing();
            return;
        }
        boolean takesBack = link.state().justHandedOver()
                || (link.phase() == Phase.DEPOSED && (peer == null || stalemate))
                || (link.phase() == Phase.REJOINING && stalemate);
        if (!takesBack) {
            FlipOrders.checkStandby(link);
        } else if (call.dryRun() && link.phase() == Phase.DEPOSED) {
            throw new Refusal("A dry run has nothing to show on a deposed writer: a failover here needs "
                    + "--vouch-peer-dead, keeps all that this cluster wrote, and aborts what was open.");
        }
    }

    /** That needs no writer, and so ends by itself. */
    private void checkNotReleasing() {
        Change change = link.state().change();
        if (change != null && change.kind() == Change.Kind.DELETE) {
            throw new Refusal("Link '" + link.name() + "' is being deleted; its copies then open by themselves.");
        }
        if (change != null) {
            throw new NoAnswer("this cluster first cuts the copies that leave link '" + link.name() + "'");
        }
    }

    /** Once the old writer is the standby again, the same command is more likely meant for that one. */
    private boolean isRepeat() {
        return !call.dryRun()
                && link.phase() == Phase.WRITING
                && link.state().arming().grantsItself()
                && Logbook.lastReport(site, link)
                        .filter(report -> report.kind() == Kind.FAILOVER && report.generation() == link.generation())
                        .isPresent();
    }

    CompletableFuture<Progress> seal(Order order) {
        int sealed = link.phase() == Phase.DEPOSED ? successorsLastGeneration() : link.generation();
        Generations.checkFailover(link, sealed);
        Transitions.Move move = link.phase() == Phase.REJOINING || link.phase() == Phase.DEPOSED
                ? Transitions.takeBack(link, order, sealed)
                : Transitions.seal(link, order);
        // The witness's seal may have deposed the writer by now.
        boolean deposedSince = beganWithoutRival
                && contacts.peerIs(old -> old.phase() == Phase.DEPOSED
                        && old.ticket().equals(link.state().ticket()));
        return site.commit(
                        order.vouched() || hasNoRival() || deposedSince
                                ? move.aloneAt(new Ticket(sealed + 1, 0))
                                : move)
                .thenApply(committed -> FlipOrders.begun(link, sealed + 1));
    }

    /** The clusters write alternate generations, so that no restore can have both write the same one. */
    private int successorsLastGeneration() {
        Link peer = contacts.peer();
        Ticket known = contacts.witness
                .floor()
                .max((peer == null ? link : peer).state().ticket());
        int highest = Math.max(link.generation(), known.generation());
        return highest + 1 - (highest - link.generation()) % 2;
    }

    /**
     * Whether this cluster can be sure that the other is not its armed standby already, nor far ahead of a backup.
     * Otherwise it must take the new generation's leases from the witness.
     */
    private boolean hasNoRival() {
        return contacts.isConfirmed(link)
                && (link.state().justHandedOver()
                        || contacts.peerIs(
                                writer -> writer.ticket().equals(link.state().ticket())
                                        && writer.phase().takesWrites()));
    }

    private CompletableFuture<Boolean> peerLeads() {
        return contacts.askUnlessDead(link, false)
                .thenApply(news -> news.map(DriverCalls.News::link)
                        .filter(peer -> !(Stalemate.between(link, peer) && contacts.isFitter(link, peer)))
                        .filter(peer -> !(WitnessSeal.isOutOfReach(link, contacts) && Stalemate.isIdle(peer.state())))
                        .isPresent());
    }

    private CompletableFuture<Done> writerIsSilent(
            boolean underWay, @Nullable Standing witness, CompletableFuture<Quiet> ownGrants) {
        return underWay || call.dryRun() || call.deposeLiveWriter()
                ? completedFuture(Done.DONE)
                : Renewals.awaitSilence(site, link, contacts, witness, ownGrants);
    }

    private boolean waitsForWitness() {
        Order order = link.state().order();
        return order != null && order.kind() == Kind.FAILOVER && !order.vouched();
    }

    /** Why a failover that nobody vouches for cannot go ahead. */
    Optional<String> objection(Standing witness) {
        if (site.serving().closed()) {
            return Optional.of(Serving.INCOMPLETE);
        }
        return isBehind(witness) ? Optional.of("the witness knows a later generation") : obstacle(witness);
    }

    private boolean isBehind(Standing witness) {
        return !new Ticket(link.generation() + 1, 0).atLeast(witness.floor());
    }

    /** Why only the operator's word could make this failover safe. */
    private Optional<String> obstacle(@Nullable Standing witness) {
        LinkState state = link.state();
        if (link.phase() == Phase.DEPOSED) {
            return Optional.of("this cluster was deposed, and lacks all that was written since");
        }
        Link peer = contacts.livePeer();
        if (peer != null && peer.generation() > link.generation() && Stalemate.between(link, peer)) {
            return Optional.of("the other cluster was rejoining a generation that this one has forgotten");
        }
        if (witness != null && isBehind(witness)) {
            throw new Refusal("The witness knows generation " + witness.floor().generation() + " of link '"
                    + link.name() + "', which this cluster has missed. If the other cluster has it, use that one; if "
                    + "it is lost or was restored too, restart the witness and repeat the failover.");
        }
        if (!Stalemate.isWhole(state)) {
            return Optional.of("this cluster holds no whole copy");
        }
        if (link.phase() != Phase.PROMOTING && state.arming() != Arming.ARMED) {
            return Optional.of("its writer has not armed this standby");
        }
        if (witness == null) {
            return Optional.of("the witness does not answer (" + contacts.witness.line.error() + ")");
        }
        if (contacts.witness.isOneOfTwo()) {
            return Optional.of("its writer was last seen using another witness");
        }

        if (state.justHandedOver()
                ? witness.aloneAt().atLeast(state.ticket())
                : !state.ticket().atLeast(witness.aloneAt())) {
            return Optional.of("its writer has since continued alone, or been disarmed");
        }
        if (witness.moves() > state.moves()) {
            if (!site.sees(link.spec().id(), state::equals)) {
                throw new Site.Overtaken(link.name());
            }
            return Optional.of("this cluster has missed a move of names, so another link may write some of them");
        }
        boolean witnessVouches = witness.heard().contains(link.spec().peerClusterId())
                && (contacts.isConfirmed(link) || witness.floor().generation() == link.generation());
        if (!witnessVouches && !hasNoRival() && link.phase() != Phase.PROMOTING) {
            return Optional.of("neither this cluster nor the witness knows the writer's latest state");
        }
        return site.isSealedBy(link, witness.boot()) ? Optional.empty() : Optional.of(Words.UNPINNED);
    }

    /** Whether the other cluster would still be the writer of some link. */
    private boolean leavesAWriter() {
        return site.cluster.links().stream()
                .anyMatch(other -> !other.spec().id().equals(link.spec().id())
                        && other.spec().peerClusterId().equals(link.spec().peerClusterId())
                        && other.phase().mirrors());
    }

    private Order vouch(Order order, String obstacle, boolean peerLeads, @Nullable Standing witness) {
        if (!call.vouchPeerDead() || peerLeads) {
            Maintenance.checkArmed(contacts.livePeer());
        }
        String refused = "Link '" + link.name() + "' cannot fail over safely, since " + obstacle + "; ";
        if (!call.vouchPeerDead()) {
            throw new Refusal(
                    refused + "if you are certain that the other cluster takes no writes, repeat with --vouch-peer-dead"
                            + (link.spec().synchronous() && !call.acceptLoss() && !waitsForWitness()
                                    ? " and --accept-loss."
                                    : "."));
        }
        if (peerLeads) {
            throw new Refusal(refused + "the writer answers, so it is not dead: run 'twinlog switchover'.");
        }
        if (witness != null && witness.moves() > link.state().moves() && !call.allLinks() && leavesAWriter()) {
            throw new Refusal(refused + "the other cluster could come back and write names that have moved out of it."
                    + " Nothing has changed. Repeat with --all-links.");
        }
        return new Order(order.id(), order.kind(), order.orderedBy(), true, order.timeoutMs(), order.phaseMs());
    }
}

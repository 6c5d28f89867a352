package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.beat.LevelStarts;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection;
import io.twinlog.core.point.Bases;
import io.twinlog.core.store.Json;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The standby's half of ending a degraded period: it gets all that the writer acknowledged before it was HOLDING. */
final class Levelling {
    private final Job job;
    private final Link link;
    private final LinkState state;

    Levelling(Job job) {
        this.job = job;
        this.link = job.link;
        this.state = job.link.state();
    }

    /** For a link in FOLLOWING. */
    CompletableFuture<?> run() {
        if (!link.spec().synchronous() || link.spec().paused() || state.arming() != Arming.ARMED) {
            return completedFuture(Done.DONE);
        }
        return switch (state.protection().stage()) {
            case DEGRADED -> begin();
            case LEVELLING -> catchUp();
            // Without a writer it stays as it is, since a broker that knows better may yet answer.
            case LEVEL -> isContinuous().thenCompose(known -> known ? order() : begin());
            case RETURNING, HOLDING -> completedFuture(Done.DONE);
        };
    }

    /** The broker that stores LEVEL sees that in its metadata before it has the controller's answer. */
    private CompletableFuture<Boolean> isContinuous() {
        Continuity continuity = job.site.continuity;
        return continuity
                .learn(link)
                .thenCompose(known -> known
                        ? completedFuture(true)
                        : job.sleep(Site.QUICK).thenCompose(later -> continuity.learn(link)));
    }

    private CompletableFuture<Link> begin() {
        return job.retry(() -> job.until(
                                () -> holdingSince(job.contacts.livePeer()).isPresent())
                        // A truncation stores its notes in the state that it began in, so that state must stand.
                        .thenCompose(heard -> copiesAreIntact())
                        .thenApply(intact -> holdingSince(job.contacts.peer()).orElseThrow(Levelling::lapsed)))
                .thenCompose(since -> job.commit(Transitions.beginLevelling(link, since.sinceTerm())));
    }

    private CompletableFuture<Link> catchUp() {
        job.doing("catching up with what the writer acknowledged while it was degraded");
        return job.retry(this::writerStillHolds)
                .thenCompose(holds -> job.retry(
                        () -> job.call(Address.DRIVER, new Steps.ReconcileTopics(link.at(), false), Site.LONG)))
                .thenCompose(changes -> reachEnds())
                .thenCompose(starts -> job.retry(this::copiesAreIntact)
                        .thenCompose(
                                intact -> job.commit(Transitions.level(link), () -> Map.of(LevelStarts.KEY, starts))));
    }

    /** A level standby gives its recovery point up while the writer vouches. See {@link Bases}. */
    private CompletableFuture<Link> order() {
        Protection protection = state.protection();
        if (job.site.cluster.ordersAfter().isEmpty()) {
            return protection.ordered() ? job.commit(Transitions.leaveOrder(link)) : completedFuture(link);
        }
        if (protection.entering()) {
            return enter();
        }
        return protection.ordered() || link.spec().hasJoining()
                ? completedFuture(link)
                : job.retry(this::everyWriterVouches).thenCompose(all -> job.commit(Transitions.askForVouchers(link)));
    }

    private CompletableFuture<Done> everyWriterVouches() {
        return job.until(() -> vouchingWriter().isPresent()
                        && Bases.of(job.site.cluster, link).map(Bases::complete).orElse(true))
                .thenCompose(heard -> job.call(
                        Address.peer(link.spec()),
                        new DriverCalls.ConfirmWithLive(
                                vouchingWriter().orElseThrow(Levelling::lapsed).at()),
                        Site.LONG));
    }

    private Optional<Link> vouchingWriter() {
        Link writer = job.contacts.livePeer();
        return Optional.ofNullable(writer)
                .filter(theirs -> theirs.phase() == Phase.WRITING
                        && theirs.state().vouches()
                        && holdingSince(theirs).isPresent()
                        && theirs.state().levelSince().equals(state.levelSince()));
    }

    /**
     * What a copy took before it asked for vouchers was read while the writer held, if that is then found to hold still. The ends
     * of a writer that vouches lie beyond each marker that it has lost and must write again.
     */
    private CompletableFuture<Link> enter() {
        return job.retry(() -> Rounds.confirmView(job.site, link.at()))
                .thenCompose(asking -> job.retry(this::writerStillHolds))
                .thenCompose(holds -> reachEnds())
                .thenCompose(starts -> job.retry(this::copiesAreIntact))
                .thenCompose(intact -> job.commit(Transitions.enterOrder(link)));
    }

    /** Gives the note of the starts, which replaces any from an earlier time. */
    private CompletableFuture<String> reachEnds() {
        if (job.site.cluster.protocolWith(link) < ProtocolVersion.SEVENTH) {
            return LevellingByPoint.run(job).thenApply(taken -> "");
        }
        return job.retry(() -> job.call(Address.DRIVER, new LevelStarts.ReachEnds(link.at()), Site.LONG))
                .thenApply(Json::write);
    }

    private CompletableFuture<Void> copiesAreIntact() {
        return Lossless.doubtOfCopies(job.site, link).thenAccept(doubt -> {
            if (doubt.isPresent()) {
                throw new NoAnswer(doubt.get());
            }
        });
    }

    /** This cluster keeps no record of the degraded leases that it granted before LEVELLING, so it asks afterwards. */
    private CompletableFuture<Done> writerStillHolds() {
        return job.contacts
                .exchange(link, true)
                .thenApply(news -> holdingSince(news.link())
                        .filter(since -> since.sinceTerm() == state.protection().sinceTerm())
                        .map(since -> Done.DONE)
                        .orElseThrow(Levelling::lapsed));
    }

    private static NoAnswer lapsed() {
        return new NoAnswer("the writer is degraded again");
    }

    private Optional<Protection> holdingSince(@Nullable Link writer) {
        return Optional.ofNullable(writer)
                .map(Link::state)
                .filter(theirs -> theirs.inOffice()
                        && theirs.protection().stage() == Protection.Stage.HOLDING
                        && theirs.ticket().equals(state.ticket())
                        && theirs.agreement().revision() == state.agreement().revision())
                .map(LinkState::protection);
    }
}

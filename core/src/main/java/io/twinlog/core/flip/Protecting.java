package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.lease.LeaseCalls;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection.Stage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Ends a degraded period: the writer holds answers again, and then the standby notes that it is level. */
final class Protecting {
    /** Writes wait for the rest of the catching up, so the writer holds none while the standby is further behind. */
    private static final long NEAR_MS = 2000;

    private static final Duration RECHECK = Duration.ofMillis(100);
    private static final Duration WATCH = Duration.ofMillis(250);

    private final Job job;
    private final Link link;
    private final LinkState state;

    Protecting(Job job) {
        this.job = job;
        this.link = job.link;
        this.state = job.link.state();
    }

    /** Only an armed writer raises its term for this: a lone one would lose the right to grant its own leases. */
    CompletableFuture<?> asWriter() {
        if (state.arming() != Arming.ARMED
                || !link.spec().zeroLoss().selectsAny()
                || link.spec().paused()) {
            return completedFuture(Done.DONE);
        }
        return switch (state.protection().stage()) {
            case DEGRADED -> standbyIsNear().thenCompose(near -> job.commit(Transitions.returnToHolding(link)));
            case RETURNING -> bindBrokers().thenCompose(bound -> job.commit(Transitions.hold(link)));
            case HOLDING, LEVELLING, LEVEL -> completedFuture(Done.DONE);
        };
    }

    private CompletableFuture<Done> standbyIsNear() {
        return job.until(() -> job.contacts.peerIs(
                        peer -> peer.phase() == Phase.FOLLOWING && peer.ticket().equals(state.ticket())))
                .thenCompose(following -> await(
                        Address.peer(link.spec()),
                        WATCH,
                        (kept, asked) -> kept.ageMs() != null && kept.ageMs() <= NEAR_MS));
    }

    /** Both grantors refuse the old term first, or a broker could confirm, restart, and get a lease under it. */
    private CompletableFuture<Done> bindBrokers() {
        return Fencing.refuseEarlierTerms(job)
                .thenCompose(refused -> job.confirmWithAll(new LeaseCalls.ConfirmLease(link.at()))
                        .applyToEither(Fencing.outlastLeases(job), done -> done));
    }

    CompletableFuture<?> asStandby() {
        if (state.arming() != Arming.ARMED || !link.spec().zeroLoss().selectsAny()) {
            return completedFuture(Done.DONE);
        }
        return switch (state.protection().stage()) {
            case DEGRADED ->
                job.retry(() -> job.until(() -> job.contacts.peerIs(this::holdsAll))
                                .thenApply(heard -> holdingSince(job.contacts.peer())))
                        .thenCompose(since -> job.commit(Transitions.beginLevelling(link, since)));
            case LEVELLING ->
                job.retry(this::writerStillHolds)
                        .thenCompose(holds -> keepAllBefore(job.site.loop.nanos()))
                        // An offset commit takes effect only once the beat after its own is kept.
                        .thenCompose(records -> keepAllBefore(job.site.loop.nanos()))
                        .thenCompose(kept -> job.commit(Transitions.level(link)));
            case LEVEL ->
                await(Address.DRIVER, WATCH, (kept, asked) -> kept.shrunk())
                        .thenCompose(shrunk -> job.commit(Transitions.degrade(link, "a copy has lost records")));
            case RETURNING, HOLDING -> completedFuture(Done.DONE);
        };
    }

    /** This cluster keeps no record of the degraded leases that it granted before LEVELLING, so it asks afterwards. */
    private CompletableFuture<Done> writerStillHolds() {
        return job.contacts.exchange(link, true).thenApply(news -> {
            if (holdingSince(news.link()) != state.protection().sinceTerm()) {
                throw new NoAnswer("the writer was degraded meanwhile");
            }
            return Done.DONE;
        });
    }

    private int holdingSince(@Nullable Link writer) {
        if (writer == null || !holdsAll(writer.state())) {
            throw new NoAnswer("the writer is not holding answers");
        }
        return writer.state().protection().sinceTerm();
    }

    private boolean holdsAll(LinkState writer) {
        return writer.inOffice()
                && writer.protection().stage() == Stage.HOLDING
                && writer.arming() == Arming.ARMED
                && writer.ticket().equals(state.ticket())
                && writer.agreement().revision() == state.agreement().revision();
    }

    private CompletableFuture<Done> keepAllBefore(long nanos) {
        return await(
                Address.DRIVER,
                RECHECK,
                (kept, askedNanos) -> kept.ageMs() != null && kept.ageMs() * 1.02 < (askedNanos - nanos) / 1e6);
    }

    /** Asks a standby's driver until its answer, with the time of the question, passes the test. */
    private CompletableFuture<Done> await(Address driver, Duration pause, BiPredicate<KeptUntil, Long> test) {
        CompletableFuture<Done> passed = new CompletableFuture<>();
        poll(driver, pause, test, passed);
        return passed;
    }

    private void poll(
            Address driver, Duration pause, BiPredicate<KeptUntil, Long> test, CompletableFuture<Done> passed) {
        long askedNanos = job.site.loop.nanos();
        job.call(driver, new KeptUntil.AskKeptUntil(link.name()), Site.QUICK).whenComplete((kept, failure) -> {
            if (failure == null && test.test(kept, askedNanos)) {
                passed.complete(Done.DONE);
            } else {
                job.sleep(pause).thenRun(() -> poll(driver, pause, test, passed));
            }
        });
    }
}

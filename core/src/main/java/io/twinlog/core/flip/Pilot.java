package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives one link: starts the job that its stored state calls for, and reacts to news of the other side. */
final class Pilot {
    private static final Logger LOG = LoggerFactory.getLogger(Driver.class);

    final Contacts contacts;
    final FlipTimes times;
    /** Why this standby turned the last switchover down, if it did. */
    @Nullable
    String unfit;

    /** The switchover that waits for this standby to come close, if one does. */
    @Nullable
    Approach approach;

    /** The last switchover that was ordered during a first copy. */
    FlipOrders.@Nullable Ordered duringFirstCopy;

    private final Site site;
    private final UUID id;
    private final Driver.Archive archive;
    private final PauseWatch pauses;
    private final ReturnPauses returns;
    private final Pinning pinning;
    private @Nullable Job job;
    private @Nullable EarlyProof proof;
    private @Nullable CatchingUp catchingUp;
    /** Why the controller will not store what the news calls for, if it will not. */
    private @Nullable String refused;

    private boolean reacting;
    private boolean flushing;

    private record CatchingUp(DriverCalls.CatchUp call, CompletableFuture<Done> answer) {}

    Pilot(Site site, UUID id, Driver.Archive archive, PauseWatch pauses) {
        this.pauses = pauses;
        this.site = site;
        this.id = id;
        this.archive = archive;
        contacts = new Contacts(site, this::onNews);
        times = new FlipTimes(site);
        pinning = new Pinning(site);
        returns = new ReturnPauses(site.loop::nanos);
    }

    @Nullable
    String activity() {
        if (refused != null) {
            return "following the writer's change (" + refused + ")";
        }
        return job == null ? null : Optional.ofNullable(job.activity()).orElse(job.withheld);
    }

    @Nullable
    String withheld() {
        return job == null ? null : job.withheld;
    }

    /** @param heartbeat whether to trade news, and repeat what failed, even if the link has not changed */
    void drive(Link link, boolean heartbeat) {
        boolean changed =
                job == null || job.link.state().version() != link.state().version();
        if (job != null && job.link.phase() == Phase.PROMOTING && link.phase() == Phase.WRITING) {
            times.opened(link, job.timeline);
        }
        if (changed || heartbeat) {
            contacts.refresh(link);
            flush(link);
        }
        if (changed) {
            start(link);
        }
        react(link);
    }

    /** For a link that was just handed over. */
    CompletableFuture<Boolean> handoverHadNoLease(Link link) {
        return job != null && job.link.equals(link) ? new TakeBack(job, this).isDue() : completedFuture(false);
    }

    /** Begins it at the first call in a state of the standby. */
    EarlyProof proof(Link standby) {
        if (proof == null || !proof.standby.equals(standby)) {
            proof = EarlyProof.begin(site, standby);
        }
        return proof;
    }

    /** A call that is repeated while its work goes on shares that answer. */
    CompletableFuture<Done> catchUpOnce(DriverCalls.CatchUp call, Supplier<CompletableFuture<Done>> work) {
        CatchingUp known = catchingUp;
        if (known == null || known.answer().isDone() || !known.call().equals(call)) {
            known = new CatchingUp(call, work.get());
            catchingUp = known;
        }
        return known.answer();
    }

    void stop() {
        if (job != null) {
            job.drop();
            job = null;
        }
    }

    private void start(Link link) {
        stop();
        refused = null;
        Job next = new Job(site, link, contacts, times.of(link.state().order()));
        job = next;
        completedFuture(next).thenCompose(this::run).exceptionally(failure -> {
            LOG.error("A link's job failed and starts again: link={} phase={}", link.name(), link.phase(), failure);
            next.sleep(Site.QUICK).thenRun(this::stop);
            return Done.DONE;
        });
    }

    private CompletableFuture<Done> run(Job next) {
        Order order = next.link.state().order();
        Change change = next.link.state().change();
        Order awaited = next.link.state().awaited();
        if (awaited != null && awaited.lossless() && !AutoFailover.ordered(awaited)) {
            return new Hold(next)
                    .decide(awaited, FailoverOrder.unordered(site, this, next.link))
                    .thenApply(ended -> Done.DONE);
        }
        if (awaited != null && AutoFailover.ordered(awaited)) {
            return new AutoFailover(next, this, archive).decideAgain().thenApply(ended -> Done.DONE);
        }
        if (next.link.phase().mirrors() && !next.link.state().takingBack()) {
            new AutoFailover(next, this, archive).start();
        }
        if (next.link.phase() == Phase.WRITING) {
            pinning.start(next);
        }
        new Vouching(next).start();
        Basing basing = new Basing(next);
        basing.start();
        if (change != null && next.link.state().releasing()) {
            return new Release(next, archive).run(change).thenApply(ended -> Done.DONE);
        }
        CompletableFuture<?> work =
                switch (next.link.phase()) {
                    case WRITING -> new Upkeep(next, archive, returns).run();
                    case FENCED -> new Handover(next, Objects.requireNonNull(order), pauses).run();
                    case REJOINING -> new Rejoin(next, archive).run(this);
                    case PROMOTING -> basing.before(() -> new Promotion(next).run(Objects.requireNonNull(order)));
                    case FOLLOWING ->
                        next.link.state().hold() == null
                                ? new Levelling(next).run()
                                : new AutoFailover(next, this, archive).decideAgain();
                    case DEPOSED -> completedFuture(Done.DONE);
                };
        return work.thenApply(ended -> Done.DONE);
    }

    private void onNews() {
        if (job != null) {
            site.link(id).ifPresent(this::react);
        }
        site.signal();
    }

    private void react(Link link) {
        if (reacting) {
            return;
        }
        (contacts.isReplaced(link)
                        ? Reactions.retire(link)
                        : Reactions.react(link, MissedMoves.toReactTo(link, contacts.peer()), contacts.witness.floor()))
                .or(() -> Reactions.recallReplacement(link, contacts.peer()))
                .or(() -> Reactions.copyPin(link, contacts.witness.relayedPin(link)))
                .ifPresent(move -> {
                    reacting = true;
                    Map<String, String> event = move.to().phase() == Phase.DEPOSED
                            ? Logbook.note(site, link, "deposed", "Stopped being the writer: " + move.reason() + ".")
                            : Release.unjoined(site, move);
                    site.commit(move, event).whenComplete((stored, failure) -> {
                        reacting = false;
                        refused = failure != null && Futures.cause(failure) instanceof Refusal
                                ? Words.cause(failure)
                                : null;
                        if (failure == null) {
                            onNews();
                        }
                    });
                });
    }

    private void flush(Link link) {
        if (!flushing && !Logbook.waiting(site, link).isEmpty()) {
            flushing = true;
            times.opening()
                    .thenCompose(timed -> Logbook.flush(site, site.link(id).orElse(link), archive, times))
                    .whenComplete((done, failure) -> {
                        flushing = false;
                        if (failure != null && Futures.cause(failure) instanceof Site.Overtaken) {
                            site.link(id)
                                    .filter(now -> !now.at().equals(link.at()))
                                    .ifPresent(this::flush);
                        }
                    });
        }
    }
}

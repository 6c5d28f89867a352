package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport.Kind;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The job of a standby that may fail over by itself. It does so only once both grantors say that the writer's last
 * lease has run out, so the writer has already stopped, or if the writer has lost records and the failover would lose none.
 * It never vouches, and it cannot flap, since only an operator's rejoin makes the old writer promotable.
 */
final class AutoFailover {
    static final String ORDERED_BY = "automatic failover";

    /** Its writer lives, so it is decided as an operator's lossless failover is. */
    private static final String REPAIR_ORDERED_BY = "automatic failover from a writer that lost records";

    private static final String SILENT = "stopped renewing its lease";
    private static final String SHORT = "lost records that this cluster holds";

    private static final Duration RECHECK = Duration.ofMillis(500);

    /** The writer may have come back since answers this old, as when this process was paused. */
    private static final long STALE_MS = 1500;

    private final Job job;
    private final Link link;
    private final Driver.Archive archive;
    private final FailoverPolicy policy;
    private final FailoverOrder failover;
    /** The kinds of event that this silence or loss has had. */
    private final Set<String> recorded = new HashSet<>();

    /**
     * @param leftMs of the writer's last lease; positive also if the answers are too old to act on
     * @param order with its verdict, on a synchronous link
     */
    private record Sight(
            Standing witness,
            long leftMs,
            long roundTripMs,
            @Nullable Long lossMs,
            Order order) {}

    AutoFailover(Job job, Pilot pilot, Driver.Archive archive) {
        this.job = job;
        this.link = job.link;
        this.archive = archive;
        policy = link.spec().failover();
        failover = FailoverOrder.unordered(job.site, pilot, link);
    }

    static boolean ordered(Order order) {
        return order.orderedBy().equals(ORDERED_BY);
    }

    /** Beside the job of any standby. */
    void start() {
        if (policy.automatic() != FailoverPolicy.Mode.OFF && link.state().hold() == null) {
            watch();
        }
    }

    /** For a following standby that holds. */
    CompletableFuture<?> decideAgain() {
        Hold hold = new Hold(job);
        Order awaited = Objects.requireNonNullElseGet(link.state().awaited(), this::order);
        return hold.end(
                look(job.contacts.witness::recall)
                        .thenCompose(sight -> hold.seal(new Hold.Look(
                                sight.witness(),
                                sight.leftMs() <= 0
                                        && objection(sight).isEmpty()
                                        && sight.order().lossless() == awaited.lossless()))),
                failover,
                awaited);
    }

    /** The heartbeat's answers show a writer that falls silent. A deputy may become the driver at any turn. */
    private void watch() {
        Renewals last = job.contacts.renewals();
        boolean drives = job.site.cluster.isDriver();
        boolean able = last != null && (link.state().promotable() || hasLostSuccessor());
        CompletableFuture<Duration> pause;
        if (drives
                && last != null
                && able
                && last.quietMs() >= LeaseRules.silence(link.spec()).toMillis()) {
            pause = look(job.contacts.witness::tell).thenCompose(this::decide);
        } else if (drives && able && link.spec().synchronous() && job.site.logs.writerIsShort(link)) {
            pause = job.contacts.witness.tell(link).thenCompose(this::repair);
        } else if (drives && !able && job.contacts.peerIsGone(policy.leaseMs())) {
            pause = withhold(SILENT, inability());
        } else {
            job.withheld = null;
            if (last != null || job.contacts.peerLine.answers()) {
                recorded.clear();
            }
            pause = completedFuture(RECHECK.dividedBy(4));
        }
        pause.exceptionally(failure -> RECHECK).thenCompose(job::sleep).thenRun(this::watch);
    }

    /** An old writer is level from its handover. A new writer that answers may only be slow to open. */
    private boolean hasLostSuccessor() {
        return link.state().turnsRound() && job.contacts.peerIsGone(policy.leaseMs());
    }

    /** Only a lossless failover is worth deposing a writer whose other partitions are well. */
    private CompletableFuture<Duration> repair(Standing witness) {
        return Lossless.doubtAtOnce(job.site, link, witness).thenCompose(doubt -> {
            Optional<String> objection = doubt.or(() -> failover.objection(witness));
            if (objection.isPresent()) {
                return withhold(SHORT, objection.get());
            }
            if (policy.automatic() == FailoverPolicy.Mode.OBSERVE) {
                return record(SHORT, "failover-observed", "only observing, and would have failed over, losing nothing");
            }
            return Hold.begin(job.site, link, order(REPAIR_ORDERED_BY).judged(null))
                    .thenApply(next -> RECHECK);
        });
    }

    private String inability() {
        if (link.phase() == Phase.REJOINING) {
            return "it has not finished joining";
        }
        if (!link.state().promotable()) {
            return "its writer has not armed this standby";
        }
        return job.contacts.witness.line.answers() ? "its controller does not answer" : "the witness does not answer";
    }

    private CompletableFuture<Sight> look(Function<Link, CompletableFuture<Standing>> askWitness) {
        long askedNanos = job.site.loop.nanos();
        CompletableFuture<KeptUntil> kept = job.call(
                        Address.DRIVER, new KeptUntil.AskKeptUntil(link.name()), Site.QUICK)
                .exceptionally(failure -> KeptUntil.UNKNOWN);
        return kept.thenCompose(known -> askWitness.apply(link)).thenCompose(witness -> {
            long roundTripMs = millisSince(askedNanos);
            return job.contacts.askController(link).thenCombine(judged(witness), (own, order) -> {
                long leftMs = Renewals.of(own, witness).leftMs();
                long tookMs = millisSince(askedNanos);
                Long ageMs = kept.join().ageMs();
                Long lossMs = ageMs == null ? null : Math.max(0, ageMs + tookMs + leftMs);
                return new Sight(witness, tookMs > STALE_MS ? Math.max(1, leftMs) : leftMs, roundTripMs, lossMs, order);
            });
        });
    }

    private CompletableFuture<Order> judged(Standing witness) {
        return Lossless.judge(job.site, link, witness, order());
    }

    /** Ends with the time until the next look. */
    private CompletableFuture<Duration> decide(Sight sight) {
        if (sight.leftMs() > 0) {
            return completedFuture(Duration.ofMillis(Math.max(1, sight.leftMs() - sight.roundTripMs())));
        }
        Optional<String> objection = objection(sight);
        if (objection.isPresent()) {
            return withhold(SILENT, objection.get());
        }
        if (policy.automatic() == FailoverPolicy.Mode.OBSERVE) {
            return record(
                    SILENT,
                    "failover-observed",
                    "only observing, and would have failed over, losing "
                            + (sight.order().lossless() ? "nothing" : "at most " + sight.lossMs() + " ms of writes"));
        }
        return Hold.begin(job.site, link, link.spec().synchronous() ? sight.order() : null)
                .thenApply(next -> RECHECK);
    }

    private Order order() {
        return order(ORDERED_BY);
    }

    private Order order(String orderedBy) {
        return new Order(job.site.randomIds.get(), Kind.FAILOVER, orderedBy, false, 0, Map.of());
    }

    private Optional<String> objection(Sight sight) {
        Link writer = job.contacts.livePeer();
        // A seal whose answer was lost has deposed the writer, and only this failover can follow.
        if (writer != null && !writer.state().inOffice() && !job.contacts.witness.hasSealed(link, sight.witness())) {
            return Optional.of("the other cluster answers, and is not the writer");
        }
        return loss(sight).or(() -> failover.objection(sight.witness())).or(() -> Unattended.objection(job.contacts));
    }

    private CompletableFuture<Duration> withhold(String writer, String reason) {
        return record(writer, "failover-withheld", "not failing over by itself, since " + reason);
    }

    private Optional<String> loss(Sight sight) {
        if (sight.order().lossless()) {
            return Optional.empty();
        }
        if (policy.maxLossMs() == null) {
            return Optional.of("no --max-loss is set, and " + sight.order().doubt());
        }
        for (Link other : Links.leftBehindBy(job.site.cluster.links(), link)) {
            if (other.spec().failover().automatic() != FailoverPolicy.Mode.ON) {
                return Optional.of("link '" + other.name() + "' shares its listener, and would stay behind");
            }
        }
        Long lossMs = sight.lossMs();
        long maxLossMs = policy.maxLossMs();
        List<String> leaderless = job.site.cluster.leaderless(link);

        if (link.spec().paused()) {
            return Optional.of("the link is paused");
        }
        if (!leaderless.isEmpty()) {
            return Optional.of("no broker here leads " + Names.some(leaderless));
        }
        Optional<String> damage = job.site.logs.doubt(link);
        if (damage.isPresent()) {
            return damage;
        }
        if (lossMs == null) {
            return Optional.of("it does not know how much that would lose");
        }
        return lossMs > maxLossMs
                ? Optional.of("that could lose " + lossMs + " ms of writes, and --max-loss is " + maxLossMs + " ms")
                : Optional.empty();
    }

    /** Each kind once for each silence or loss. */
    private CompletableFuture<Duration> record(String writer, String kind, String what) {
        job.withheld = what;
        if (recorded.contains(kind)) {
            return completedFuture(RECHECK);
        }
        String summary = "The writer " + writer + ". This cluster was " + what + ".";
        return job.site
                .onLoop(archive.record(Logbook.occurrence(job.site, link, kind, summary)))
                .thenApply(done -> {
                    recorded.add(kind);
                    return RECHECK;
                });
    }

    private long millisSince(long nanos) {
        return (job.site.loop.nanos() - nanos) / 1_000_000;
    }
}

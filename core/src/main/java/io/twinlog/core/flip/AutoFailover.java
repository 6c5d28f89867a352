package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Operator;
import io.twinlog.core.lease.LeaseCalls.Standing;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.report.FlipReport.Kind;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The job of a standby that may fail over by itself. It does so only once both grantors say that the writer's last
 * lease has run out, so the writer has already stopped. It never vouches, and it cannot flap, since only an operator's
 * rejoin makes the old writer promotable.
 */
final class AutoFailover {
    static final String ORDERED_BY = "automatic failover";

    private static final Duration RECHECK = Duration.ofMillis(500);

    /** The writer may have come back since answers this old, as when this process was paused. */
    private static final long STALE_MS = 1500;

    private final Job job;
    private final Link link;
    private final Pilot pilot;
    private final Driver.Archive archive;
    private final FailoverPolicy policy;
    private boolean recorded;

    AutoFailover(Job job, Pilot pilot, Driver.Archive archive) {
        this.job = job;
        this.link = job.link;
        this.pilot = pilot;
        this.archive = archive;
        policy = link.spec().failover();
    }

    CompletableFuture<Done> run() {
        if (policy.automatic() != FailoverPolicy.Mode.OFF && link.state().promotable() && job.site.cluster.isDriver()) {
            watch();
        }
        return completedFuture(Done.DONE);
    }

    /** The heartbeat's answers show a writer that falls silent, and when to look closely. */
    private void watch() {
        Renewals last = job.contacts.renewals();
        if (last != null && last.quietMs() >= LeaseRules.silence(link.spec()).toMillis()) {
            look().exceptionally(failure -> RECHECK).thenCompose(job::sleep).thenRun(this::watch);
        } else {
            job.doing(null);
            recorded &= last == null;
            job.sleep(RECHECK.dividedBy(4)).thenRun(this::watch);
        }
    }

    /** Ends with the time until the next look. */
    private CompletableFuture<Duration> look() {
        long askedNanos = job.site.loop.nanos();
        CompletableFuture<KeptUntil> kept = job.call(
                        Address.DRIVER, new KeptUntil.AskKeptUntil(link.name()), Site.QUICK)
                .exceptionally(failure -> KeptUntil.UNKNOWN);
        return kept.thenCompose(known -> job.contacts.tellWitness(link)).thenCompose(witness -> {
            long roundTripMs = millisSince(askedNanos);
            return job.contacts.askController(link).thenCompose(own -> {
                long leftMs = Renewals.of(own, witness).leftMs();
                if (leftMs > 0 || millisSince(askedNanos) > STALE_MS) {
                    return completedFuture(Duration.ofMillis(Math.max(1, leftMs - roundTripMs)));
                }
                Long ageMs = kept.join().ageMs();
                Long lossMs = ageMs == null ? null : Math.max(0, ageMs + millisSince(askedNanos) + leftMs);
                return decide(witness, lossMs).thenApply(decided -> RECHECK);
            });
        });
    }

    private CompletableFuture<?> decide(Standing witness, @Nullable Long lossMs) {
        FailoverOrder failover = new FailoverOrder(
                job.site, pilot, link, new Operator.StartFlip(link.name(), Kind.FAILOVER, false, 0, false));
        Optional<String> objection = objection(lossMs).or(() -> failover.objection(witness));
        if (objection.isPresent()) {
            return record("failover-withheld", "not failing over by itself, since " + objection.get());
        }
        String losing = "losing at most " + lossMs + " ms of writes";
        if (policy.automatic() == FailoverPolicy.Mode.OBSERVE) {
            return record("failover-observed", "only observing, and would have failed over, " + losing);
        }
        Order order = new Order(job.site.randomIds.get(), Kind.FAILOVER, ORDERED_BY, false, 0, Map.of());
        return failover.seal(order);
    }

    private Optional<String> objection(@Nullable Long lossMs) {
        long maxLossMs = Objects.requireNonNullElse(policy.maxLossMs(), 0L);
        List<String> leaderless = job.site.cluster.leaderless();
        Link writer = job.contacts.livePeer();
        if (writer != null && !writer.state().inOffice()) {
            return Optional.of("the other cluster answers, and is not the writer");
        }
        if (link.spec().paused()) {
            return Optional.of("the link is paused");
        }
        if (!leaderless.isEmpty()) {
            return Optional.of("no broker here leads " + Names.some(leaderless));
        }
        if (lossMs == null) {
            return Optional.of("it does not know how much that would lose");
        }
        return lossMs > maxLossMs
                ? Optional.of("that could lose " + lossMs + " ms of writes, and --max-loss is " + maxLossMs + " ms")
                : Optional.empty();
    }

    /** Once for each silence. */
    private CompletableFuture<?> record(String kind, String what) {
        job.doing(what);
        if (recorded) {
            return completedFuture(Done.DONE);
        }
        String summary = "The writer's lease ran out. This cluster was " + what + ".";
        return job.site
                .onLoop(archive.record(Logbook.occurrence(job.site, link, kind, summary)))
                .thenRun(() -> recorded = true);
    }

    private long millisSince(long nanos) {
        return (job.site.loop.nanos() - nanos) / 1_000_000;
    }
}

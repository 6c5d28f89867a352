package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.FirstCopy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection;
import io.twinlog.core.producers.Settled;
import java.util.concurrent.CompletableFuture;

/** The writer's half of ending a degraded period: every broker holds its answers again. {@link Levelling} follows. */
final class Returning {
    /** Clients would not wait longer. */
    private static final long NEAR_MS = 30_000;

    private static final long THROTTLED_NEAR_MS = 5000;

    private final Job job;
    private final Link link;
    private final ReturnPauses pauses;

    Returning(Job job, ReturnPauses pauses) {
        this.job = job;
        this.link = job.link;
        this.pauses = pauses;
    }

    /** Only an armed writer raises its term for this: a lone one would lose the right to grant its own leases. */
    CompletableFuture<?> run() {
        if (!link.spec().synchronous()
                || link.spec().paused()
                || link.state().arming() != Arming.ARMED
                || link.state().stopping()) {
            return completedFuture(Done.DONE);
        }
        return switch (link.state().protection().stage()) {
            case DEGRADED -> {
                job.doing("waiting for the standby to keep up");
                yield job.sleep(pauses.left())
                        .thenCompose(paused -> job.retry(this::standbyKeepsUp))
                        .thenCompose(near -> job.commit(Transitions.returnToHolding(link)));
            }
            case RETURNING -> {
                pauses.trying();
                job.doing("having every broker wait for the standby");
                String summary = "Writes wait for the standby.";
                yield bindBrokers()
                        .thenCompose(bound -> job.until(
                                () -> !job.site.admitting.contains(link.spec().id())))
                        .thenCompose(entered -> job.commit(
                                Transitions.holdAnswers(link), () -> Logbook.note(job.site, link, "holding", summary)));
            }
            case HOLDING, LEVELLING, LEVEL -> completedFuture(Done.DONE);
        };
    }

    private CompletableFuture<Done> standbyKeepsUp() {
        // Transactions that are only in this cluster's shadow would never end after a lossless failover.
        require(!Settled.isOwed(job.site.cluster, link), "a transaction coordinator has yet to settle");
        Link standby = job.contacts.livePeer();
        require(
                standby != null
                        && standby.phase() == Phase.FOLLOWING
                        && standby.state().ticket().equals(link.state().ticket()),
                "it is not following");
        return standbyIsNear()
                .thenCompose(near -> Rounds.askAll(
                        job.site, new DriverCalls.AskLogs(link.spec().id()), Site.QUICK))
                .thenApply(brokers -> {
                    require(brokers.stream().noneMatch(DriverCalls.LogsState::lagging), "some logs are late");
                    return Done.DONE;
                });
    }

    /** Each broker judges its own backlog. It cannot behind a throttle, nor before a new copy's first receipt. */
    private CompletableFuture<Done> standbyIsNear() {
        boolean throttled = link.spec().throttleBytesPerSecond() > 0;
        boolean copiesAnew = link.state().protection().equals(Protection.NONE)
                || job.site
                        .cluster
                        .attachment(link.name(), FirstCopy.KEY, FirstCopy.class)
                        .filter(copy -> copy.lasts(link))
                        .isPresent();
        if (!throttled && !copiesAnew) {
            return completedFuture(Done.DONE);
        }
        return job.call(Address.peer(link.spec()), new KeptUntil.AskKeptUntil(link.name()), Site.QUICK)
                .thenApply(kept -> {
                    long nearMs = throttled ? THROTTLED_NEAR_MS : NEAR_MS;
                    require(kept.ageMs() != null && kept.ageMs() <= nearMs, "it is catching up");
                    return Done.DONE;
                });
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new NoAnswer(otherwise);
        }
    }

    /** Both grantors refuse the old term first, or a broker could confirm, restart, and get a lease under it. */
    private CompletableFuture<Done> bindBrokers() {
        return job.refuseEarlierTerms()
                .thenCompose(refused -> job.confirmWithAll(new DriverCalls.ConfirmView(link.at(), false))
                        .applyToEither(job.sleep(LeaseRules.WAIT), done -> done));
    }
}

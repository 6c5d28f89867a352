package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.call.Done;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Operator;
import io.twinlog.core.lease.LeaseCalls.Standing;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.report.FlipReport.Kind;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * An old writer's way back after a handover. It never just reopens: it seals the new generation here and at the witness,
 * like any failover. If that generation never had a lease, nothing is cut and open transactions go on.
 */
final class TakeBack {
    static final String ORDERED_BY = "the switchover's timeout";

    /** A lease within this time counts as recent. Whoever sees one may end the old transactions. */
    private static final long RECENT_MS = 5000;

    /** A new writer that renews later than this after the handover has opened. */
    private static final long OPENING_MS = LeaseRules.LEASED_PROMOTION.toMillis() + 1000;

    private static final Duration HEAD_START = Duration.ofSeconds(1);

    private final Job job;
    private final Link link;

    TakeBack(Job job) {
        this.job = job;
        this.link = job.link;
    }

    /** Only the driver that handed over knows when that was. After any other, it takes an operator's failover. */
    void afterTimeout(Order switchover, Pilot pilot) {
        if (link.state().arming() == Arming.ARMED && job.timeline.sinceHandoverMs() != null) {
            job.sleep(HEAD_START)
                    .thenCompose(least -> job.sleep(job.timeline.left(Duration.ofMillis(switchover.timeoutMs()))))
                    .thenRun(() -> watch(switchover, pilot));
        }
    }

    private void watch(Order switchover, Pilot pilot) {
        ask((renewals, witness) -> {
                    FailoverOrder failover = new FailoverOrder(
                            job.site, pilot, link, new Operator.StartFlip(link.name(), Kind.FAILOVER, false, 0, false));
                    boolean stopped = renewals.quietMs()
                            >= LeaseRules.silence(link.spec()).toMillis();
                    if (mayHaveOpened(renewals)) {
                        return completedFuture(true);
                    }
                    return stopped && failover.objection(witness).isEmpty()
                            ? failover.seal(switchover.takenBackBy(ORDERED_BY)).thenApply(ordered -> true)
                            : completedFuture(false);
                })
                .thenCompose(settled -> settled)
                .exceptionally(failure -> false)
                .thenAccept(settled -> {
                    if (!settled) {
                        job.sleep(HEAD_START.dividedBy(4)).thenRun(() -> watch(switchover, pilot));
                    }
                });
    }

    private boolean mayHaveOpened(Renewals renewals) {
        Long sinceMs = job.timeline.sinceHandoverMs();
        return sinceMs == null
                || sinceMs - renewals.quietMs() > OPENING_MS
                || job.contacts.peerIs(peer -> peer.phase().writerSide() && peer.generation() >= link.generation());
    }

    /** For a link that is being taken back. Its ticket has sealed this cluster, and here seals the witness. */
    CompletableFuture<Link> finish(Order order) {
        CompletableFuture<Boolean> untouched = order.keepsTransactions()
                ? job.retry(() -> ask((renewals, witness) -> neverLeased(renewals)))
                : completedFuture(false);
        return untouched.thenCompose(keeps -> (keeps ? Rejoin.raiseEpochs(job) : Rejoin.endOwnGeneration(job))
                .thenCompose(ended -> job.commit(Transitions.seal(link, order.keepingTransactions(keeps)))));
    }

    /** Nor was there a recent one at any time since the handover, so no driver has ended the old transactions. */
    private boolean neverLeased(Renewals renewals) {
        Long sinceMs = job.timeline.sinceHandoverMs();
        return sinceMs != null && renewals.quietMs() > (sinceMs + RECENT_MS) * 1.02;
    }

    /** Ends once the way back that keeps open transactions is closed, so that a rejoin may end them. */
    CompletableFuture<Done> awaitLeasedWriter() {
        if (!link.state().justHandedOver() || link.state().arming() != Arming.ARMED) {
            return completedFuture(Done.DONE);
        }
        return job.retry(() -> job.contacts
                .askController(link)
                .thenCompose(own -> Renewals.of(own, null).quietMs() < RECENT_MS
                        ? completedFuture(Done.DONE)
                        : ask((renewals, witness) -> {
                            if (renewals.quietMs() >= RECENT_MS) {
                                throw new NoAnswer("the new writer has no lease");
                            }
                            return Done.DONE;
                        })));
    }

    private <T> CompletableFuture<T> ask(BiFunction<Renewals, Standing, T> judge) {
        return job.contacts
                .tellWitness(link)
                .thenCombine(
                        job.contacts.askController(link),
                        (witness, own) -> judge.apply(Renewals.of(own, witness), witness));
    }
}

package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * An old writer's way back after a handover. It never just reopens: it seals the new generation here and at the witness,
 * like any failover. It does so by itself only if that generation never had a lease, and so took no write.
 */
final class TakeBack {
    static final String ORDERED_BY = "the switchover's timeout";

    /** A lease within this time counts as recent. Whoever sees one may end the old transactions. */
    private static final long RECENT_MS = 5000;

    private static final Duration HEAD_START = Duration.ofSeconds(1);

    private final Job job;
    private final Link link;
    private final FailoverOrder failover;

    TakeBack(Job job, Pilot pilot) {
        this.job = job;
        this.link = job.link;
        failover = FailoverOrder.unordered(job.site, pilot, link);
    }

    /**
     * Or sooner, if the other cluster falls silent. Only the driver that handed over knows when that was. After any other,
     * it takes an operator's failover. So it does on a link that never degrades, since the writer would then be alone.
     */
    void afterTimeout(Order switchover) {
        if (link.state().arming() == Arming.ARMED
                && !link.spec().failover().waitsForEver()
                && job.timeline.sinceHandoverMs() != null) {
            job.sleep(HEAD_START)
                    .thenCompose(least -> job.sleep(job.timeline.left(Duration.ofMillis(switchover.timeoutMs()))))
                    .runAfterEither(PeerSilence.await(job, switchover), () -> watch(switchover));
        }
    }

    private void watch(Order switchover) {
        lookUnordered(switchover)
                .thenCompose(look -> look.due() ? Hold.begin(job.site, link, null) : completedFuture(link))
                .whenComplete(
                        (next, failure) -> job.sleep(HEAD_START.dividedBy(2)).thenRun(() -> watch(switchover)));
    }

    /** A new writer that has long been silent may have been told to continue alone. */
    private CompletableFuture<Hold.Look> lookUnordered(Order switchover) {
        long windowMs = Math.max(
                Unattended.WINDOW.toMillis(), 2 * PeerSilence.limit(switchover).toMillis());
        return look().thenApply(look -> {
            long sinceHandoverMs = Objects.requireNonNullElse(job.timeline.sinceHandoverMs(), Long.MAX_VALUE);
            boolean recent = Math.min(sinceHandoverMs, job.contacts.sightings.agoMs()) <= windowMs;
            return new Hold.Look(look.witness(), look.due() && recent);
        });
    }

    /** For a link that holds. */
    CompletableFuture<?> decide(Order switchover) {
        Hold hold = new Hold(job);
        Order order = Objects.requireNonNullElse(link.state().awaited(), switchover.takenBackBy(ORDERED_BY));
        CompletableFuture<Hold.Look> looked = link.state().awaited() == null ? lookUnordered(switchover) : look();
        CompletableFuture<Boolean> sealed = looked.thenCompose(hold::seal);
        return looked.thenCompose(look -> Lossless.judge(job.site, link, look.witness(), order))
                .exceptionally(unsealed -> order)
                .thenCompose(judged -> hold.end(sealed, failover, judged));
    }

    /** Whether the handover could be taken back now, with nothing written under it. */
    CompletableFuture<Boolean> isDue() {
        return look().thenApply(Hold.Look::due).exceptionally(silence -> false);
    }

    private CompletableFuture<Hold.Look> look() {
        return ask((renewals, witness) -> new Hold.Look(
                witness,
                wasQuietAtHandover(renewals, 0)
                        && !isOpening()
                        && failover.objection(witness).isEmpty()));
    }

    /** Its first request for a lease is on its way. */
    private boolean isOpening() {
        Link peer = job.contacts.livePeer();
        return peer != null && peer.state().inOffice() && peer.generation() >= link.generation();
    }

    /** For a link that is being taken back. Its ticket has sealed this cluster, and here seals the witness. */
    CompletableFuture<Link> finish(Order order) {
        // With no recent lease at any time since the handover, no driver has ended the old transactions.
        CompletableFuture<Boolean> untouched = order.keepsTransactions()
                ? job.retry(() -> ask((renewals, witness) -> wasQuietAtHandover(renewals, RECENT_MS)))
                : completedFuture(false);
        return untouched.thenCompose(keeps -> (keeps ? Rejoin.raiseEpochs(job) : Rejoin.endOwnGeneration(job))
                .thenCompose(ended -> job.commit(Transitions.seal(link, order.keepingTransactions(keeps)))));
    }

    /** Whether neither grantor has granted since this long before the handover, though clocks differ by 2%. */
    private boolean wasQuietAtHandover(Renewals renewals, long beforeMs) {
        Long sinceMs = job.timeline.sinceHandoverMs();
        return sinceMs != null && renewals.quietMs() > (sinceMs + beforeMs) * 1.02;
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
                .witness
                .tell(link)
                .thenCombine(
                        job.contacts.askController(link),
                        (witness, own) -> judge.apply(Renewals.of(own, witness), witness));
    }
}

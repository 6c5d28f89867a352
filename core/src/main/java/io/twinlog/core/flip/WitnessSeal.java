package io.twinlog.core.flip;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** A failover's seal at the witness, after the standby's own. Only that of the pinned boot stops the old writer. */
final class WitnessSeal {
    private final Job job;
    private final Link link;

    WitnessSeal(Job job) {
        this.job = job;
        this.link = job.link;
    }

    /**
     * Ends with what is left of the last lease that a witness gave. If the pinned boot is gone, an old writer that has stored its
     * end will do, since its brokers then drop their pin.
     */
    CompletableFuture<Long> make(Order order) {
        CompletableFuture<Long> sealed =
                job.retry(() -> job.contacts.witness.recallSeal(link).thenApply(witness -> {
                    if (link.state().pin().isSealedBy(witness.boot())) {
                        return LeaseRules.left(witness);
                    }
                    if (!cameThroughHold(order)) {
                        throw new NoAnswer(Words.UNPINNED);
                    }
                    return LeaseRules.WAIT.toMillis();
                }));
        if (link.state().pin().boot() == null) {
            return sealed;
        }
        if (cameThroughHold(order)) {
            // Its answer would only shorten the wait.
            return sealed.applyToEither(job.sleep(LeaseRules.WAIT).thenApply(over -> 0L), leftMs -> leftMs);
        }
        CompletableFuture<Long> lapsed = job.until(() -> job.contacts.peerIs(old -> old.generation() > link.generation()
                        || (old.phase() == Phase.DEPOSED && old.generation() == link.generation())))
                .thenCompose(deposed -> job.sleep(LeaseRules.PIN_WAIT))
                .thenApply(over -> 0L);
        return sealed.applyToEither(lapsed, leftMs -> leftMs);
    }

    /** Whether a promotion waits for a boot whose place another has taken. */
    static boolean isOutOfReach(Link link, Contacts contacts) {
        Order order = link.state().order();
        UUID boot = contacts.witness.boot();
        return link.phase() == Phase.PROMOTING
                && order != null
                && order.kind() == FlipReport.Kind.FAILOVER
                && !order.vouched()
                && !cameThroughHold(order)
                && boot != null
                && !link.state().pin().isSealedBy(boot);
    }

    /** A hold ends in a failover only once the pinned boot has sealed. */
    private static boolean cameThroughHold(Order order) {
        return order.lossless()
                || AutoFailover.ordered(order)
                || order.orderedBy().equals(TakeBack.ORDERED_BY);
    }
}

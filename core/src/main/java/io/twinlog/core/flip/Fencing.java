package io.twinlog.core.flip;

import io.twinlog.core.call.Done;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.link.Ticket;
import java.util.concurrent.CompletableFuture;

/** How a writer that has raised its term outlasts a broker that has not seen that. */
final class Fencing {
    private Fencing() {}

    /** The standby must refuse them before the witness is told, because a witness that restarts learns its floor from it. */
    static CompletableFuture<Done> refuseEarlierTerms(Job job) {
        Ticket raised = job.link.state().ticket();
        return job.until(() -> job.contacts.peerIs(peer -> peer.ticket().atLeast(raised)))
                .thenCompose(refused -> job.retry(() -> job.contacts.tellWitness(job.link)))
                .thenApply(told -> Done.DONE);
    }

    static CompletableFuture<Done> outlastLeases(Job job) {
        return refuseEarlierTerms(job).thenCompose(refused -> job.sleep(LeaseRules.WAIT));
    }
}

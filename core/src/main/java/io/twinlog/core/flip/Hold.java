package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.lease.LeaseCalls.Seal;
import io.twinlog.core.lease.LeaseCalls.Standing;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * How a failover that nobody ordered is sealed, so that no lease is granted between the last look and the seal. The
 * standby stores that it grants none for now, and looks again. The witness then seals only if it has granted none since
 * that look, and the standby follows or lets go. The witness never waits, so a standby that dies here stops no writer.
 */
final class Hold {
    /** @param due whether all that both grantors have said calls for the failover */
    record Look(Standing witness, boolean due) {}

    /** For how long after its look a seal counts. */
    private static final Duration VALIDITY = Duration.ofSeconds(3);

    private final Job job;
    private final Link link;
    private final UUID id;

    /** For a link that holds. */
    Hold(Job job) {
        this.job = job;
        link = job.link;
        id = Objects.requireNonNull(link.state().hold());
    }

    /** An earlier release goes on granting. A witness can go back to one at any time. */
    static boolean isUnderstood(Job job, Standing witness) {
        return witness.grants() != null && job.site.cluster.protocolWith(job.link) >= ProtocolVersion.FOURTH;
    }

    static boolean isUnderstoodByClusters(Job job) {
        return job.site.cluster.protocolWithPeer(job.link) >= ProtocolVersion.FOURTH;
    }

    static CompletableFuture<Link> begin(Job job) {
        Generations.checkFailover(job.link, job.link.generation());
        return job.site.commit(Transitions.hold(job.link, job.site.randomIds.get()));
    }

    /** Whether the witness has sealed with no grant since a look that began in this state. */
    CompletableFuture<Boolean> seal(Look look) {
        return sealWitness(look).thenApply(witness -> id.equals(witness.sealedFor()));
    }

    CompletableFuture<?> end(CompletableFuture<Boolean> sealed, FailoverOrder failover, Order order) {
        return sealed.exceptionally(failure -> false)
                .thenCompose(made -> made
                        ? job.retry(() -> failover.seal(order)).thenAccept(ordered -> {})
                        : job.commit(Transitions.letGo(link)).thenAccept(stored -> {}));
    }

    private CompletableFuture<Standing> sealWitness(Look look) {
        Long grants = look.witness().grants();
        if (!look.due() || grants == null) {
            return completedFuture(look.witness());
        }
        Seal seal = new Seal(id, look.witness().boot(), grants, look.witness().quietMs() + VALIDITY.toMillis());
        // Without an answer, the standby holds until the request can no longer count, whatever the clocks' rates.
        CompletableFuture<?> expired = job.sleep(VALIDITY.plus(VALIDITY.dividedBy(20)));
        return job.contacts
                .sealWitness(link, seal)
                .exceptionallyCompose(lost -> job.contacts.sealWitness(link, seal))
                .exceptionallyCompose(lost -> expired.thenApply(over -> look.witness()));
    }
}

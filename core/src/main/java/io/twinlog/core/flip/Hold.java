package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.call.LeaseCalls.Seal;
import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.call.LeaseCalls.Unbroken;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How a failover that nobody ordered, or a lossless one, is sealed, so that no lease is granted between the last look and the seal. The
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

    /** @param judged on a synchronous link, the failover with its verdict */
    static CompletableFuture<Link> begin(Site site, Link link, @Nullable Order judged) {
        Generations.checkFailover(link, link.generation());
        return site.commit(Transitions.hold(link, site.randomIds.get(), judged));
    }

    /** An operator's lossless failover. Only a degraded lease is in its way, since it may depose a writer that lives. */
    CompletableFuture<?> decide(Order lossless, FailoverOrder failover) {
        job.doing("confirming that the failover is lossless");
        CompletableFuture<Standing> asked = job.contacts.witness.recall(link).thenCompose(witness -> {
            Unbroken unbroken = new Unbroken(link.state().levelSince(), witness.ageMs() + VALIDITY.toMillis());
            return Lossless.doubtAtOnce(job.site, link, witness)
                    .thenCompose(doubt ->
                            doubt.isEmpty() && failover.objection(witness).isEmpty()
                                    ? send(new Seal(id, witness.boot(), -1, 0, unbroken), witness)
                                    : completedFuture(witness));
        });
        return end(asked.thenApply(witness -> id.equals(witness.sealedFor())), failover, lossless);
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
        long untilQuietMs = look.witness().quietMs() + VALIDITY.toMillis();
        return send(new Seal(id, look.witness().boot(), grants, untilQuietMs, null), look.witness());
    }

    private CompletableFuture<Standing> send(Seal seal, Standing seen) {
        // Without an answer, the standby holds until the request can no longer count, whatever the clocks' rates.
        CompletableFuture<?> expired = job.sleep(VALIDITY.plus(VALIDITY.dividedBy(20)));
        return job.contacts.witness.seal(link, seal).exceptionallyCompose(lost -> expired.thenApply(over -> seen));
    }
}

package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LeaseCalls.Quiet;
import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the two grantors told a standby of its writer's leases.
 *
 * @param quietMs the time since either last renewed one
 * @param leftMs the time until the last has run out; negative once it has
 */
record Renewals(long quietMs, long leftMs) {
    /** Requests that were on their way when the writer died have arrived by then. */
    private static final Duration IN_FLIGHT = Duration.ofMillis(500);

    static Renewals of(Quiet own, @Nullable Standing witness) {
        long quietMs = Objects.requireNonNullElse(own.renewedMs(), Long.MAX_VALUE);
        if (witness == null) {
            return new Renewals(quietMs, LeaseRules.left(own));
        }
        return new Renewals(
                Math.min(quietMs, witness.quietMs()), Math.max(LeaseRules.left(own), LeaseRules.left(witness)));
    }

    /**
     * Ends once the writer has missed three renewals, and is refused if it makes another. A failover must outlast its
     * last lease anyway, so this costs no time.
     *
     * @param witness its latest answer; null if it is silent, and so not to be waited for again
     * @param own asked beside the witness
     */
    static CompletableFuture<Done> awaitSilence(
            Site site, Link link, Contacts contacts, @Nullable Standing witness, CompletableFuture<Quiet> own) {
        return look(site, link, contacts, witness, own, site.loop.nanos());
    }

    private static CompletableFuture<Done> look(
            Site site,
            Link link,
            Contacts contacts,
            @Nullable Standing witness,
            CompletableFuture<Quiet> asked,
            long orderedNanos) {
        long sinceOrderMs = (site.loop.nanos() - orderedNanos) / 1_000_000;
        return asked.thenCompose(own -> {
            long quietMs = of(own, witness).quietMs();
            long missingMs = LeaseRules.silence(link.spec()).toMillis() - quietMs;
            if (missingMs <= 0) {
                return completedFuture(Done.DONE);
            }
            if (sinceOrderMs - quietMs > IN_FLIGHT.toMillis()) {
                throw new Refusal(
                        ErrorCode.WRITER_ALIVE,
                        "The writer of link '" + link.name() + "' is alive: it renewed its lease " + quietMs
                                + " ms ago, and a failover would lose all that it has not mirrored. Run 'twinlog switchover'"
                                + " once the clusters reach each other, or repeat with --depose-live-writer.");
            }
            return site.sleep(Duration.ofMillis(missingMs))
                    .thenCompose(woken -> witness == null
                            ? CompletableFuture.<Standing>completedFuture(null)
                            : contacts.witness.tell(link))
                    .thenCompose(
                            again -> look(site, link, contacts, again, contacts.askController(link), orderedNanos));
        });
    }
}

package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.receipts.DrainLogs;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Lets the backlogs of a link's hot partitions cross before a switchover's fence, so that the others do not wait for them.
 * It stores and proves nothing: after any failure they cross in the pause. See journal/prepared-switchover.md.
 */
final class Drain {
    static final String ACTIVITY = "holding the writes of the partitions that are behind, while the others go on";

    private static final Duration RECHECK = Duration.ofMillis(25);

    /** To the writer's driver, which passes {@link DrainLogs} on to every broker. */
    record DrainWriter(Link standby) implements Call<DrainLogs.Left> {}

    private final Site site;
    private final Link link;
    private final long deadlineNanos;

    Drain(Site site, Link standby, Order order) {
        this.site = site;
        link = standby;
        deadlineNanos =
                site.loop.nanos() + Duration.ofMillis(order.timeoutMs() / 2).toNanos();
    }

    /** On the standby. Never fails. */
    CompletableFuture<Done> run() {
        return site.call(Address.peer(link.spec()), new DrainWriter(link), Site.QUICK)
                .handle((left, silence) -> silence == null && left.bytes() > 0 && isWorthIt())
                .thenCompose(
                        again -> again ? site.sleep(RECHECK).thenCompose(woken -> run()) : completedFuture(Done.DONE));
    }

    private boolean isWorthIt() {
        return deadlineNanos - site.loop.nanos() > 0
                && site.sees(
                        link.spec().id(),
                        state -> state.phase() == Phase.FOLLOWING
                                && !state.protection().degraded());
    }

    static CompletableFuture<DrainLogs.Left> serve(Site site, Link writer) {
        return Rounds.askAll(site, new DrainLogs(writer.name()), Site.QUICK)
                .thenApply(all -> new DrainLogs.Left(
                        all.stream().mapToLong(DrainLogs.Left::bytes).sum()));
    }
}

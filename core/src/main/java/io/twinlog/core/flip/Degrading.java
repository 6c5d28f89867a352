package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.receipts.Hearing;
import io.twinlog.core.report.FlipReport;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Ends a synchronous link's promise, on either side. Any broker may, so nothing waits for a driver. */
final class Degrading {
    private final Site site;
    private final WholeWriter logs;
    private final Set<UUID> storing = new HashSet<>();

    Degrading(Site site) {
        this.site = site;
        logs = new WholeWriter(site);
    }

    /**
     * On the writer. It lets nothing pass yet: that takes a degraded lease. The caller repeats it while it lasts.
     *
     * @param seen the state in which the wait was timed, so that an old wait cannot end a new period of holding
     */
    void late(Link seen, String why) {
        giveUp(seen, why, hearing -> true);
    }

    /** The same, but only if the standby as a whole is lost. One that has lost a broker replaces it sooner than it catches up. */
    void stalled(Link seen, String why) {
        if (site.cluster.protocolWith(seen) < ProtocolVersion.SEVENTH) {
            // A standby of release 0.5.1 sends no heartbeats.
            late(seen, why);
        } else if (site.logs.hearing(seen).mayBeLost()) {
            giveUp(seen, why + ", and most of the standby is silent", Hearing::isLost);
        }
    }

    private void giveUp(Link seen, String why, Predicate<Hearing> enough) {
        if (seen.phase() == Phase.WRITING && seen.spec().failover().degrades()) {
            once(seen, why, () -> logs.mayGiveUp(seen, enough));
        }
    }

    /** On the standby, which may then grant that lease. */
    void askedForDegradedLease(Link standby) {
        once(standby, "the writer asks for a degraded lease", () -> completedFuture(true));
    }

    private void once(Link seen, String why, Supplier<CompletableFuture<Boolean>> allowed) {
        UUID id = seen.spec().id();
        if (!seen.state().protection().degraded() && storing.add(id)) {
            completedFuture(seen)
                    .thenCompose(link -> allowed.get())
                    .thenCompose(may -> may ? site.commit(Transitions.degrade(seen, why)) : completedFuture(seen))
                    .whenComplete((stored, failure) -> storing.remove(id));
        }
    }

    /** On the standby, or for a log that its promotion has yet to take over. This broker's view may lack a LEVEL that is stored. */
    CompletableFuture<Done> endLevel(Link seen, String why) {
        return readSettled(seen).thenCompose(link -> {
            if (link.state().inOffice()) {
                return retract(link, why);
            }
            if (!link.phase().mirrors() || link.state().protection().degraded()) {
                return completedFuture(Done.DONE);
            }
            String summary = "This standby stopped being level, since " + why + ".";
            return site.commit(Transitions.degrade(link, why), Logbook.note(site, link, "degraded", summary))
                    .thenApply(stored -> Done.DONE);
        });
    }

    /** On the writer that a failover made. The loss is in the past, so writes go on waiting for the standby. */
    CompletableFuture<Done> retractVerdict(Link seen, String why) {
        return readSettled(seen)
                .thenCompose(link -> link.state().inOffice() ? retract(link, why) : completedFuture(Done.DONE));
    }

    private CompletableFuture<Link> readSettled(Link seen) {
        return site.read(seen.spec().id()).thenApply(found -> {
            Link link = found.orElseThrow(() -> new NoAnswer("the link is gone"));
            Order order = link.state().order();
            if (link.state().awaited() != null || (order != null && order.lossless())) {
                throw new NoAnswer("a lossless failover is under way");
            }
            if (link.phase().writerSide() != seen.phase().writerSide()) {
                throw new NoAnswer("the link has flipped");
            }
            return link;
        });
    }

    private CompletableFuture<Done> retract(Link writer, String why) {
        FlipReport report = Logbook.lastReport(site, writer).orElse(null);
        if (report == null || !report.lossless() || report.generation() != writer.generation()) {
            return completedFuture(Done.DONE);
        }
        if (writer.phase() != Phase.WRITING) {
            throw new NoAnswer("a switchover is under way");
        }
        Logbook doubted = new Logbook(site, writer).abridged(report.doubted(why));
        return site.commit(Transitions.retractVerdict(writer, why), doubted.attachments())
                .thenApply(stored -> Done.DONE);
    }
}

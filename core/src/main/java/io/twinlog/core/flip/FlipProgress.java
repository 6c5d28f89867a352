package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Operator.FollowFlip;
import io.twinlog.core.call.Operator.Progress;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.FlipReport.Kind;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Tells a waiting operator how a flip stands. It reads only stored state, so any driver can answer. */
final class FlipProgress {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);
    /** Enough for Kafka to replace the leaders of a broker that died during the flip. */
    private static final Duration LATE_CUTS_WAIT = Duration.ofSeconds(12);

    private final Site site;
    private final Pilots pilots;

    FlipProgress(Site site, Pilots pilots) {
        this.site = site;
        this.pilots = pilots;
    }

    CompletableFuture<Progress> follow(FollowFlip call) {
        Link first = site.named(call.link());
        UUID id = first.spec().id();
        String before = activity(first, call);
        BooleanSupplier news = () -> site.link(id)
                .map(link -> isOver(link, call) || !activity(link, call).equals(before))
                .orElse(true);
        return site.await(news, LONGEST_WAIT).thenCompose(changed -> {
            Link link = site.named(call.link());
            if (isOver(link, call)) {
                return conclude(link, call);
            }
            Progress progress = new Progress(link.name(), call.generation(), activity(link, call), null);
            return changed
                            || call.kind() != Kind.SWITCHOVER
                            || link.phase() == Phase.PROMOTING
                            || pilots.of(link).approach != null
                    ? completedFuture(progress)
                    : checkWriterCarriesOn(link).thenApply(carriesOn -> progress);
        });
    }
    /** The link is open already. The report waits a little for late cuts, and so that the history has the flip too. */
    private CompletableFuture<Progress> conclude(Link link, FollowFlip call) {
        // The pilot may not have seen the opening yet, and it is the one to time it.
        pilots.drive(false);
        return site.await(() -> Logbook.unfinishedCuts(site, link).isEmpty(), LATE_CUTS_WAIT)
                .thenCompose(allCut -> pilots.of(link).times.opening())
                .thenCompose(timed -> call.kind() == Kind.REJOIN ? completedFuture(link) : onceWriting(link, call))
                .thenApply(now -> new Progress(link.name(), call.generation(), "done", report(now, call)))
                .thenCompose(done -> site.await(
                                () -> Logbook.waiting(site, link).isEmpty(), LONGEST_WAIT)
                        .thenApply(recorded -> done));
    }

    /** A generation that has had a lease is never taken back by a timeout, so success cannot be undone by one. */
    private CompletableFuture<Link> onceWriting(Link link, FollowFlip call) {
        return site.await(() -> !site.lacksLease(link.spec().id()), LONGEST_WAIT)
                .thenApply(woken -> {
                    Link now = site.named(call.link());
                    if (site.lacksLease(now.spec().id())) {
                        throw new NoAnswer(
                                "This cluster has opened link '" + now.name() + "', but takes no writes until the "
                                        + "other cluster or the witness grants it a lease; see 'twinlog status'.");
                    }
                    if (now.phase() == Phase.FENCED && now.generation() == call.generation()) {
                        throw new NoAnswer(
                                "Another switchover has already paused the writes of link '" + now.name() + "'.");
                    }
                    return now;
                });
    }

    private static boolean isOver(Link link, FollowFlip call) {
        if (call.kind() != Kind.REJOIN) {
            return link.generation() >= call.generation();
        }
        return link.state().ticket().generation() > call.generation()
                || (link.generation() == call.generation() && link.state().promotable());
    }

    private String activity(Link link, FollowFlip call) {
        Pilot pilot = pilots.of(link);
        if (link.phase() != Phase.FOLLOWING) {
            return Objects.requireNonNullElse(pilot.activity(), "starting");
        }
        if (call.kind() == Kind.REJOIN) {
            return "waiting for the writer to arm this standby";
        }
        return pilot.approach == null ? "fencing the writer and catching up" : pilot.approach.activity();
    }

    private FlipReport report(Link link, FollowFlip call) {
        Optional<FlipReport> stored =
                Logbook.lastReport(site, link).filter(report -> report.generation() == call.generation());
        if (call.kind() == Kind.REJOIN) {
            Order none = new Order(site.randomIds.get(), Kind.REJOIN, "", false, 0, Map.of());
            return stored.map(report -> Logbook.complete(site, link, report))
                    .orElseGet(() -> Reports.of(link, none, call.generation(), false, new Findings(), Map.of()));
        }
        boolean overtaken = link.phase() == Phase.REJOINING && !link.state().whole();
        boolean takenBack = link.phase() == Phase.DEPOSED
                || overtaken
                || (stored.isEmpty() && link.phase().mirrors());
        if (takenBack && !link.state().justHandedOver()) {
            throw new Refusal("The other cluster has taken link '" + link.name() + "' back, and is its writer; "
                    + "'twinlog history' there has the report.");
        }
        FlipReport report = stored.orElseThrow(() -> new Refusal(
                "Link '" + link.name() + "' has flipped again since; 'twinlog history' has each flip's report."));
        if (call.kind() == Kind.SWITCHOVER && report.kind() == Kind.FAILOVER) {
            throw new Refusal("A failover by " + report.orderedBy() + " overtook the switchover and made this cluster "
                    + "the writer; 'twinlog history' shows what it cut.");
        }
        return Logbook.complete(site, link, pilots.of(link).times.complete(report));
    }

    private CompletableFuture<Done> checkWriterCarriesOn(Link link) {
        return pilots.contacts(link).exchange(link, true).handle((news, failure) -> {
            if (failure != null) {
                throw Futures.cause(failure) instanceof Refusal refusal
                        ? refusal
                        : new NoAnswer("the writer is silent (" + Futures.message(failure)
                                + "), and if it is lost, only 'twinlog failover' goes on");
            }
            Link writer = news.link();
            if (writer == null || (writer.phase() == Phase.WRITING && writer.generation() == link.generation())) {
                Pilot pilot = pilots.of(link);
                if (pilot.unfit != null) {
                    throw new Refusal(pilot.unfit);
                }
                throw pilot.times.hadOrder() ? Words.switchoverAbandoned(link) : Words.orderLost(link);
            }
            return Done.DONE;
        });
    }
}

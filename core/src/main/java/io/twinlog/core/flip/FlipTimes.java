package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.report.FlipReport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Times a link's flips beyond their stored states: from when the order arrives until every broker has opened. */
final class FlipTimes {
    private final Site site;
    private @Nullable Timeline ordered;
    private @Nullable Timeline running;
    private CompletableFuture<Done> opening = completedFuture(Done.DONE);
    private int openedGeneration = -1;
    private Map<String, Long> openedMs = Map.of();

    FlipTimes(Site site) {
        this.site = site;
    }

    void ordered(Order order) {
        ordered = new Timeline(site.loop, order);
    }

    /** False on a driver that has taken over since the last order. */
    boolean hadOrder() {
        return ordered != null;
    }

    /** The order, with the time that checking it took. */
    Order checked(Order order) {
        if (ordered == null || !ordered.isFor(order)) {
            return order;
        }
        ordered.lap("check");
        return order.withPhases(ordered.phaseMs());
    }

    /** Notes a step of the standby's in the switchover that the writer is fenced for. */
    void reached(Link fenced, String step) {
        reached(fenced.state().order(), step);
    }

    void reached(@Nullable Order order, String step) {
        if (ordered != null && ordered.isFor(order)) {
            ordered.reached(step);
        }
    }

    /** For the job of a state with this order. */
    Timeline of(@Nullable Order order) {
        if (running == null || !running.isFor(order)) {
            running = ordered != null && ordered.isFor(order) ? ordered : new Timeline(site.loop, order);
        }
        if (order != null) {
            running.learn(order);
        }
        return running;
    }

    /** A broker that does not answer is waited for only briefly: this delays the report, and nothing else. */
    void opened(Link link, Timeline promotion) {
        promotion.reached("stored_open");
        opening = Rounds.askAll(site, new DriverCalls.ConfirmView(link.at(), true), Site.QUICK)
                .handle((all, failure) -> {
                    promotion.lap("open");
                    openedGeneration = link.generation();
                    openedMs = promotion.whole();
                    promotion.log(link);
                    return Done.DONE;
                });
    }

    /** Ends when the last promotion has been timed to its end. */
    CompletableFuture<Done> opening() {
        return opening;
    }

    /** A promotion's report is stored as the link opens, so it lacks the time of that. */
    FlipReport complete(FlipReport stored) {
        return stored.kind() != FlipReport.Kind.REJOIN && stored.generation() == openedGeneration
                ? stored.withTimes(openedMs, stored.lossWindow())
                : stored;
    }
}

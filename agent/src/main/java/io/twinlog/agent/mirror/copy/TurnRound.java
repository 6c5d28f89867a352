package io.twinlog.agent.mirror.copy;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the new writer's leaders while it is still being promoted, so that an old writer whose receipts are awaited has
 * dialled them by the time that it opens. For one thread. See journal/turning-round.md.
 */
final class TurnRound {
    private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Function<Link, CompletableFuture<Sources>> locate;
    private @Nullable CompletableFuture<Sources> located;
    private long beganNanos;

    TurnRound(Function<Link, CompletableFuture<Sources>> locate) {
        this.locate = locate;
    }

    /** The leaders as they were at the handover. The first call asks for them. */
    Optional<Sources> sources(Link link, long nowNanos) {
        if (!link.state().turnsRound()) {
            return Optional.empty();
        }
        if (located == null) {
            located = locate.apply(link);
            beganNanos = nowNanos;
        }
        return located.isDone() && !located.isCompletedExceptionally() && nowNanos - beganNanos < LONGEST_NANOS
                ? Optional.of(located.join())
                : Optional.empty();
    }

    List<Sources.Route> expected(Link link, Collection<Copy> copies, long nowNanos) {
        List<Sources.Route> routes = new ArrayList<>();
        sources(link, nowNanos).ifPresent(sources -> {
            for (Copy copy : copies) {
                try {
                    routes.add(copy.routeIn(sources));
                } catch (NoAnswer leaderless) {
                    // Its alignment reports that.
                    continue;
                }
            }
        });
        return routes;
    }
}

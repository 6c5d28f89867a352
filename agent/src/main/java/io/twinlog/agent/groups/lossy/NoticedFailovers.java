package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import java.util.Collection;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * When this broker learnt that a link's last flip was a lossy failover. The requests that waited for the opening see the new
 * view before any component is told of it, so each question looks at the view itself. Safe on any thread.
 */
final class NoticedFailovers {
    private record Promotion(UUID link, int generation) {
        static Promotion of(Link link) {
            return new Promotion(link.spec().id(), link.generation());
        }
    }

    private record Seen(@Nullable LinkView view, Map<Promotion, Long> nanos) {}

    private final Broker broker;
    private final Runnable atEachNew;
    private volatile Seen seen = new Seen(null, Map.of());

    /** @param atEachNew runs before anybody is told of that failover */
    NoticedFailovers(Broker broker, Runnable atEachNew) {
        this.broker = broker;
        this.atEachNew = atEachNew;
    }

    @Nullable
    Long nanos(Link link) {
        notice();
        return seen.nanos().get(Promotion.of(link));
    }

    Collection<Long> allNanos() {
        notice();
        return seen.nanos().values();
    }

    /** Takes no lock unless the view has changed. */
    void notice() {
        if (!broker.view().equals(seen.view())) {
            update();
        }
    }

    private synchronized void update() {
        LinkView view = broker.view();
        Map<Promotion, Long> before = seen.nanos();
        Map<Promotion, Long> now = view.links().stream()
                .filter(link -> view.cuts(link).filter(Cuts::lossy).isPresent())
                .map(Promotion::of)
                .collect(Collectors.toMap(each -> each, each -> before.getOrDefault(each, System.nanoTime())));
        if (!before.keySet().containsAll(now.keySet())) {
            atEachNew.run();
        }
        seen = new Seen(view, now);
    }
}

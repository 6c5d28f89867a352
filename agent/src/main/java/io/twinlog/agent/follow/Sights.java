package io.twinlog.agent.follow;

import io.twinlog.agent.bells.Sight;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Route;
import java.util.List;
import java.util.function.Function;

/** All that the calling of clients out of a silent region knows of a following listener. */
record Sights(Listeners listeners, Function<Link, Watch> watches) {
    Sight of(String listener) {
        Followed followed = listeners.of(listener);
        List<Link> links = followed == null ? List.of() : followed.links();
        return links.isEmpty()
                ? Sight.NONE
                : new Sight(
                        links,
                        links.stream()
                                .filter(link -> watches.apply(link).route(link) == Route.HERE)
                                .toList(),
                        links.stream().anyMatch(link -> watches.apply(link).peerAnswers()),
                        watches.apply(links.get(0)).peer().brokers(listener));
    }
}

package io.twinlog.agent.follow;

import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Route;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/** Where each of a listener's links leads, at one moment. */
final class Routes {
    /** A broker that serves no link goes by the one that can tell its clients the most. */
    private static final List<Route> BY_USE =
            List.of(Route.HERE, Route.PAUSED, Route.PEER, Route.OPENING, Route.WAITING, Route.AWAY);

    final Followed followed;
    final List<Route> each;
    private final Function<Link, Watch> watches;

    Routes(Followed followed, Function<Link, Watch> watches) {
        this.followed = followed;
        this.watches = watches;
        each = followed.links().stream()
                .map(link -> watches.apply(link).route(link))
                .toList();
    }

    /** A name that none of them has stays here, for Kafka to refuse. */
    Route of(@Nullable Link link) {
        for (int i = 0; link != null && i < each.size(); i++) {
            if (followed.links().get(i).name().equals(link.name())) {
                return each.get(i);
            }
        }
        return Route.HERE;
    }

    boolean serves(@Nullable Link link) {
        return of(link).servesReads();
    }

    boolean any(Predicate<Route> such) {
        return each.stream().anyMatch(such);
    }

    boolean all(Predicate<Route> such) {
        return each.stream().allMatch(such);
    }

    List<Link> unserved() {
        return followed.links().stream().filter(link -> !serves(link)).toList();
    }

    Link lead() {
        return followed.links().stream()
                .min(Comparator.comparing(link -> BY_USE.indexOf(of(link))))
                .orElseThrow();
    }

    Watch watch(Link link) {
        return watches.apply(link);
    }

    /** While a region is being replaced, some links still know the old one. So those that hear from theirs come last, and win. */
    List<Node> peerBrokers(String listener) {
        Map<Integer, Node> byId = new LinkedHashMap<>();
        for (boolean answers : List.of(false, true)) {
            followed.links().stream()
                    .map(watches)
                    .filter(watch -> !answers || watch.peerAnswers())
                    .forEach(watch -> watch.peer().brokers(listener).forEach(node -> byId.put(node.id(), node)));
        }
        return List.copyOf(byId.values());
    }
}

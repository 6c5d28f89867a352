package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.client.Endpoint;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.flip.DriverCalls;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * On an old writer whose receipts are awaited: finds and dials the new writer's leaders while that is still being promoted.
 * For one thread. See journal/turning-round.md.
 */
final class TurnRound {
    private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Broker broker;
    private final Feeds feeds;
    private final Set<Endpoint> greeted = new HashSet<>();
    private @Nullable CompletableFuture<Sources> located;
    private long beganNanos;

    TurnRound(Broker broker, Feeds feeds) {
        this.broker = broker;
        this.feeds = feeds;
    }

    /** Never blocks. Returns the brokers that will soon be fetched from. */
    Set<Endpoint> dialAhead(Link link, Collection<Copy> copies, long nowNanos) {
        if (located == null && link.state().turnsRound()) {
            located = locate(link, copies);
            beganNanos = nowNanos;
        }
        Map<Endpoint, Sources.Route> leaders = new HashMap<>();
        sources(link, nowNanos)
                .ifPresent(sources -> copies.stream()
                        .flatMap(copy -> route(copy, sources).stream())
                        .forEach(route -> leaders.put(route.endpoint(), route)));
        leaders.forEach((endpoint, route) -> {
            feeds.prepare(route, nowNanos);
            if (greeted.add(endpoint)) {
                // This leaves a connection for the alignment.
                CompletableFuture.runAsync(
                        () -> Sources.call(broker, link.spec(), endpoint, new DriverCalls.GreetCluster()),
                        broker.threads().workers());
            }
        });
        return leaders.keySet();
    }

    /** The leaders as they were at the handover, while that is recent. */
    Optional<Sources> sources(Link link, long nowNanos) {
        return Optional.ofNullable(located)
                .filter(asked -> link.state().turnsRound() && nowNanos - beganNanos < LONGEST_NANOS)
                .filter(asked -> asked.isDone() && !asked.isCompletedExceptionally())
                .map(CompletableFuture::join);
    }

    /** At a first switchover the shadows are yet to be made. */
    private CompletableFuture<Sources> locate(Link link, Collection<Copy> copies) {
        Set<String> names = Stream.concat(
                        copies.stream().map(Copy::sourceTopic),
                        Stream.of(Shadow.values()).map(Shadow::sourceTopic))
                .collect(Collectors.toSet());
        return CompletableFuture.supplyAsync(
                () -> new Sources(broker, link.spec(), names), broker.threads().workers());
    }

    private static Optional<Sources.Route> route(Copy copy, Sources sources) {
        try {
            return Optional.of(copy.routeIn(sources));
        } catch (NoAnswer leaderless) {
            return Optional.empty();
        }
    }
}

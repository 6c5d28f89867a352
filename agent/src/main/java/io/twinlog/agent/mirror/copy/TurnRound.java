package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.client.Endpoint;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * On a writer that hands a synchronous link over: finds and dials the other cluster's leaders from the fence on, since their
 * first write will wait for this broker. For one thread. See journal/turning-round.md.
 */
final class TurnRound {
    private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Broker broker;
    private final Feeds feeds;
    private final Runnable wake;
    private final Set<Endpoint> greeted = new HashSet<>();
    private @Nullable CompletableFuture<Sources> located;
    private long handoverNanos;

    TurnRound(Broker broker, Feeds feeds, Runnable wake) {
        this.broker = broker;
        this.feeds = feeds;
        this.wake = wake;
    }

    /** Never blocks. */
    void dialAhead(Link link, Collection<Copy> copies, long nowNanos) {
        if (LinkMirror.isHandingOver(link) || (located == null && link.state().turnsRound())) {
            located = located == null ? locate(link, copies) : located;
            handoverNanos = nowNanos;
        }
        sources(link, nowNanos).stream()
                .flatMap(sources -> sources.leadersOf(copies).stream())
                .forEach(route -> dial(link, route, nowNanos));
    }

    private void dial(Link link, Sources.Route route, long nowNanos) {
        feeds.prepare(route, nowNanos);
        if (greeted.add(route.endpoint())) {
            var nothing =
                    new SourceLogs.DescribeSources(link.name(), link.spec().id(), List.of(), null, true, 0);
            // One connection for the shadows' alignment, which waits there for the open, and one for the topics'.
            for (int connection = 0; connection < 2; connection++) {
                CompletableFuture.runAsync(
                        () -> Sources.call(broker, link.spec(), route.endpoint(), nothing),
                        broker.threads().workers());
            }
        }
    }

    /** The leaders as they were at the fence, while the handover is recent. */
    Optional<Sources> sources(Link link, long nowNanos) {
        return Optional.ofNullable(located)
                .filter(asked -> LinkMirror.isHandingOver(link) || link.state().turnsRound())
                .filter(asked -> nowNanos - handoverNanos < LONGEST_NANOS)
                .filter(asked -> asked.isDone() && !asked.isCompletedExceptionally())
                .map(CompletableFuture::join);
    }

    /** At a first switchover the shadows are yet to be made. */
    private CompletableFuture<Sources> locate(Link link, Collection<Copy> copies) {
        Set<String> names = Stream.concat(
                        copies.stream().map(Copy::sourceTopic),
                        Stream.of(Shadow.values()).map(Shadow::sourceTopic))
                .collect(Collectors.toSet());
        CompletableFuture<Sources> asked = CompletableFuture.supplyAsync(
                () -> new Sources(broker, link.spec(), names), broker.threads().workers());
        asked.thenRun(wake);
        return asked;
    }
}

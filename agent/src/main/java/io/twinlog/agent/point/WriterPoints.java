package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Network;
import io.twinlog.core.call.Steps;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Positions;
import io.twinlog.core.point.Layout;
import io.twinlog.core.point.PointCalls.LogEnds;
import io.twinlog.core.point.PointCalls.ReadLogEnds;
import io.twinlog.core.point.PointCalls.TakePoint;
import io.twinlog.core.point.PointDelta;
import io.twinlog.core.point.Round;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The writer's driver's part: runs a round whenever the standby or a switchover asks for one. */
final class WriterPoints {
    private static final Duration CONFIRM_LIMIT = Duration.ofSeconds(2);

    private final Broker broker;
    /** Each completes once this broker's metadata has reached its offset. */
    private final Map<CompletableFuture<LinkView>, Long> catchingUp = new ConcurrentHashMap<>();

    WriterPoints(Broker broker) {
        this.broker = broker;
        broker.calls().serveOnDriverAsync(TakePoint.class, Access.NODE, (call, caller) -> take(call));
        broker.calls().serveOnDriverAsync(ReadLogEnds.class, Access.NODE, (call, caller) -> logEnds(call));
        broker.calls().serveOnDriverAsync(Steps.TakeFinalPoint.class, Access.NODE, (call, caller) -> takeFinal(call));
    }

    void onMetadata(LinkView view) {

        catchingUp.forEach((waiter, offset) -> {
            if (view.image().offset() >= offset) {
                waiter.complete(view);
            }
        });
    }

    private CompletableFuture<PointDelta> take(TakePoint call) {
        Link link = writing(broker.view(), call.link(), call.linkId(), call.generation());
        return Round.take(new Cluster(link), link.at(), UUID.randomUUID(), call);
    }

    private CompletableFuture<LogEnds> logEnds(ReadLogEnds call) {
        Link link = writing(broker.view(), call.link(), call.linkId(), call.generation());
        return Round.logEnds(new Cluster(link), link.at(), UUID.randomUUID());
    }

    static Link writing(LinkView view, String name, UUID id, int generation) {
        Link link = view.link(name);
        if (link == null
                || !link.spec().id().equals(id)
                || link.generation() != generation
                || Markers.isRetired(link)) {
            throw new NoAnswer("the other cluster is not writing generation " + generation);
        }
        return link;
    }

    private CompletableFuture<Positions> takeFinal(Steps.TakeFinalPoint call) throws InterruptedException {
        Link link = broker.awaitLink(call.link());
        if (link.phase() != Phase.FENCED) {
            throw new Refusal("Link " + link.name() + " is not fenced, so it has no final point; run a switchover.");
        }
        return Round.takeFinal(new Cluster(link), link.at(), UUID.randomUUID())
                .thenApply(marks -> new Positions(marks.byPartition().entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, mark -> mark.getValue().position()))));
    }

    private final class Cluster implements Round.Writer {
        private final Link link;

        Cluster(Link link) {
            this.link = link;
        }

        @Override
        public Network network() {
            return broker.network();
        }

        @Override
        public long nanos() {
            return System.nanoTime();
        }

        @Override
        public Layout layout() {
            return new ImageLayout(broker.view(), link);
        }

        @Override
        public CompletableFuture<Layout> confirmedLayout() {
            return network()
                    .call(Address.CONTROLLER, new Store.ReadLinks(), CONFIRM_LIMIT)
                    .thenCompose(links -> viewAt(links.offset()))
                    .thenApplyAsync(this::unchanged, broker.threads().workers());
        }

        private Layout unchanged(LinkView view) {
            if (!link.equals(view.link(link.name()))) {
                throw new NoAnswer("the link changed during a round");
            }
            return new ImageLayout(view, link);
        }

        private CompletableFuture<LinkView> viewAt(long offset) {
            CompletableFuture<LinkView> waiter = new CompletableFuture<>();
            catchingUp.put(waiter, offset);
            onMetadata(broker.view());
            return waiter.orTimeout(CONFIRM_LIMIT.toNanos(), TimeUnit.NANOSECONDS)
                    .whenComplete((view, failure) -> catchingUp.remove(waiter));
        }
    }
}

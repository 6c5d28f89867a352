package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.beat.BeatCalls.Beat;
import io.twinlog.core.beat.BeatCalls.Report;
import io.twinlog.core.beat.BeatCalls.ReportCopied;
import io.twinlog.core.beat.BeatCalls.ReportWritten;
import io.twinlog.core.beat.BeatCalls.Source;
import io.twinlog.core.beat.BeatCalls.TakeBeat;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Every broker's part in the stream of positions, and the writer's driver's. */
final class BrokerBeats {
    private static final Duration BROKER_LIMIT = Duration.ofSeconds(1);

    private final Broker broker;
    private final Coordinator coordinator;
    private final DecidedCommits decided;
    private final ReplicaCoverage coverage;
    private final SafeEffects effects;
    private final EarlyAcks acks;
    private final LogDisks disks;
    private final Predicate<UnifiedLog> awaitsMarker;
    private final Map<Source, LedExtents> extents = new ConcurrentHashMap<>();

    BrokerBeats(
            Broker broker,
            Coordinator coordinator,
            DecidedCommits decided,
            ReplicaCoverage coverage,
            SafeEffects effects,
            EarlyAcks acks,
            LogDisks disks,
            Predicate<UnifiedLog> awaitsMarker) {
        this.awaitsMarker = awaitsMarker;
        this.disks = disks;
        this.acks = acks;
        this.broker = broker;
        this.coordinator = coordinator;
        this.decided = decided;
        this.coverage = coverage;
        this.effects = effects;
    }

    void serve() {
        broker.calls().serveOnDriverAsync(TakeBeat.class, Access.NODE, (call, caller) -> take(call));
        broker.calls().serve(ReportWritten.class, Access.NODE, (call, caller) -> written(call));
        broker.calls().serve(ReportCopied.class, Access.NODE, (call, caller) -> copied(call));
    }

    /** Lets go of the logs of links and generations that have ended. */
    void linksChanged(LinkView view) {
        extents.keySet().removeIf(source -> view.links().stream().noneMatch(link -> isOf(link, source)));
    }

    private CompletableFuture<Beat> take(TakeBeat call) {
        writing(broker.view(), call.source());
        Map<Integer, Report> reports = new ConcurrentHashMap<>();
        List<CompletableFuture<Void>> calls = broker.liveBrokers().stream()
                .map(id -> broker.network()
                        .call(
                                new Address.Broker(id),
                                new ReportWritten(call.source(), call.after().get(id)),
                                BROKER_LIMIT)
                        .thenAccept(report -> reports.put(id, report)))
                .toList();
        return Futures.all(calls).handle((all, failure) -> {
            Set<Integer> silent = new TreeSet<>(broker.liveBrokers());
            silent.removeAll(reports.keySet());
            return new Beat(reports, silent);
        });
    }

    private Report written(ReportWritten call) {
        LinkView view = broker.view();
        Link link = writing(view, call.source());
        // Before the logs are read, so that a commit that completes in between is in one or the other.
        long commitMs = decided.oldestMs(view, link.spec().id());
        return extents(call.source()).report(view, link, call.after(), commitMs, false);
    }

    private Report copied(ReportCopied call) {
        LinkView view = broker.view();
        Link link = view.link(call.source().link());
        if (link == null || !isOf(link, call.source()) || !link.phase().mirrors() || !broker.isCurrent(view)) {
            throw new NoAnswer("broker " + broker.brokerId() + " does not mirror generation "
                    + call.source().generation());
        }
        effects.hear(link, call.safe(), extents(call.source()).reportedNanos(call.after()));
        return extents(call.source()).report(view, link, call.after(), 0, disks.isOneNearlyFull());
    }

    private LedExtents extents(Source source) {
        return extents.computeIfAbsent(
                source, absent -> new LedExtents(broker, coordinator, coverage, acks, awaitsMarker));
    }

    private static Link writing(LinkView view, Source source) {
        return WriterPoints.writing(view, source.link(), source.linkId(), source.generation());
    }

    private static boolean isOf(Link link, Source source) {
        return link.spec().id().equals(source.linkId()) && link.generation() == source.generation();
    }
}

package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.SyncedLogs;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Syncs a link's logs whenever this cluster comes to hold, or may soon hold, the only copy of what two regions had confirmed. */
public final class LoneWriters implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(LoneWriters.class);

    private static final Duration EVERY = Duration.ofMillis(200);

    private final Broker broker;
    private final EarlySyncs early;
    /** The latest of each link. */
    private final Map<String, Round> rounds = new HashMap<>();

    private final AtomicBoolean changed = new AtomicBoolean(true);

    private record Round(UUID id, CompletableFuture<Done> synced) {}

    /** @param silence how long this broker's mirror of a link has had no answer */
    public LoneWriters(Broker broker, Function<Link, Duration> silence) {
        this.broker = broker;
        early = new EarlySyncs(broker, silence);

        broker.calls()
                .serveAsync(
                        Steps.SyncLogs.class, Access.NODE, (call, caller) -> once(broker.awaitLink(call.link()), call));
    }

    private synchronized CompletableFuture<Done> once(Link link, Steps.SyncLogs call) {
        Round round = rounds.get(link.name());
        if (round == null || !round.id().equals(call.round()) || round.synced().isCompletedExceptionally()) {
            round = new Round(call.round(), sync(broker.view(), link, call.only()));
            rounds.put(link.name(), round);
        }
        return round.synced();
    }

    @Override
    public void start() {
        broker.threads().repeat("missed-syncs", EVERY, this::syncMissedCuts);
        broker.threads().repeat("early-syncs", EarlySyncs.EVERY, early::look);
    }

    /** Nothing waits for these syncs, since the standby had those records a moment ago. */
    @Override
    public void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {
        if (delta.topicsDelta() != null || !view.links().equals(previous.links())) {
            changed.set(true);
        }
        for (Link before : previous.links()) {
            if (losesStandby(before, view.link(before.name()))) {
                sync(previous, before, null);
            }
        }
    }

    /** A failover does not wait for a broker that is silent or down. Its replicas may reach the cuts only as they join the ISR. */
    private void syncMissedCuts() {
        if (changed.getAndSet(false)) {
            LinkView view = broker.view();
            List<UnifiedLog> missed =
                    view.links().stream().flatMap(link -> missed(view, link)).toList();
            if (!missed.isEmpty()) {
                SyncedLogs.sync(broker, missed.stream());
            }
        }
    }

    /** Whether a replica here has yet to fetch or to sync what a failover kept. It begins the syncs that are due. */
    public boolean owesSyncs(Link link) {
        changed.set(true);
        return unsynced(broker.view(), link, log -> Long.MAX_VALUE).findAny().isPresent();
    }

    private Stream<UnifiedLog> missed(LinkView view, Link link) {
        return unsynced(view, link, UnifiedLog::logEndOffset);
    }

    private Stream<UnifiedLog> unsynced(LinkView view, Link link, ToLongFunction<UnifiedLog> upTo) {
        return view.cuts(link).filter(cuts -> !cuts.ending().isSwitchover()).stream()
                .flatMap(cuts -> SyncedLogs.ofTopics(broker, view, link).filter(log -> {
                    Position cut = cuts.positions().get(LinkView.id(log));
                    return cut != null && log.recoveryPoint() < Math.min(cut.offset(), upTo.applyAsLong(log));
                }));
    }

    private static boolean losesStandby(Link before, @Nullable Link after) {
        if (!before.state().inOffice() || after == null) {
            return before.state().inOffice();
        }
        LinkState was = before.state();
        LinkState now = after.state();
        return now.inOffice()
                && ((!was.protection().degraded() && now.protection().degraded())
                        || (was.arming().bindsWriter() && !now.arming().bindsWriter()));
    }

    private CompletableFuture<Done> sync(LinkView view, Link link, @Nullable Set<PartitionId> only) {
        Stream<UnifiedLog> topics =
                SyncedLogs.ofTopics(broker, view, link).filter(log -> only == null || only.contains(LinkView.id(log)));
        Stream<UnifiedLog> coordinators = SyncedLogs.ofCoordinators(broker, link);
        // Unlike supplyAsync, this throws nothing if no worker is free.
        return CompletableFuture.completedFuture(Done.DONE)
                .thenApplyAsync(
                        done -> {
                            List<UnifiedLog> logs =
                                    Stream.concat(topics, coordinators).toList();
                            early.credit(logs);
                            SyncedLogs.sync(broker, logs.stream());
                            return done;
                        },
                        broker.threads().workers())
                .whenComplete((done, failure) -> {
                    if (failure == null) {
                        LOG.info("Synced the logs of link {}", link.name());
                    } else {
                        LOG.info("Could not sync the logs of link {}: {}", link.name(), Futures.message(failure));
                    }
                });
    }
}

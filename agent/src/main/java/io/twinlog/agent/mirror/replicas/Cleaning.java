package io.twinlog.agent.mirror.replicas;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Sources;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.agent.records.AbortedParts;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Holds compaction, on both sides, below what a failover would keep. Then no tombstone or marker goes before the
 * standby has it, and no value goes for a later one that may yet be truncated.
 */
public final class Cleaning {
    public static final Duration ANNOUNCE_EVERY = Duration.ofSeconds(3);

    /** A deleted topic's offsets stay behind their tombstones until they are collected for its kept copy, which takes seconds. */
    private static final long OFFSETS_HOLD_MS = Math.min(Copy.MIN_HOLD_MS, TimeUnit.MINUTES.toMillis(1));

    private final Broker broker;
    private final Map<UUID, Holds> holds = new ConcurrentHashMap<>();

    private volatile Predicate<String> hasUncrossedSettings = topic -> false;
    private volatile ToLongFunction<UnifiedLog> retainedFrom = log -> Long.MAX_VALUE;

    /** To each broker of the writer: the standby keeps these partitions up to here, whatever happens. */
    record AllowCleaning(UUID link, int generation, Positions below) implements Call<Done> {}

    /** What the standby has said in one generation. */
    private record Holds(int generation, Map<PartitionId, Hold> byPartition) {}

    private record Hold(long below, long heardNanos) {}

    public Cleaning(Broker broker) {
        this.broker = broker;
        broker.calls().serve(AllowCleaning.class, Access.NODE, (call, caller) -> allow(call));
        broker.health().register(this::report);
        broker.provide(Cleaning.class, this);
    }

    /** Nothing of such a topic expires or is compacted, since that would cross ahead of the settings. */
    public void holdWhile(Predicate<String> hasUncrossedSettings) {
        this.hasUncrossedSettings = hasUncrossedSettings;
    }

    /** Nothing of a log expires from that offset on. */
    public void retainFrom(ToLongFunction<UnifiedLog> offset) {
        retainedFrom = offset;
    }

    /** The offset from which a local log must not be compacted. */
    public long limit(UnifiedLog log) {
        String topic = log.topicPartition().topic();
        boolean offsets = broker.links().stream()
                .anyMatch(link -> topic.equals(
                        link.phase().writerSide() ? Shadow.OFFSETS.sourceTopic() : Shadow.OFFSETS.topic(link.spec())));
        return Math.min(mirroredLimit(log), offsets ? aged(log, OFFSETS_HOLD_MS) : Long.MAX_VALUE);
    }

    private long mirroredLimit(UnifiedLog log) {
        LinkView view = broker.view();
        String topic = log.topicPartition().topic();
        Link link = Logs.linkOf(view, topic);
        if (link != null && Logs.isCopy(view, topic)) {
            long aged = Logs.shadowNamed(link, topic) == null ? aged(log, Copy.MIN_HOLD_MS) : Long.MAX_VALUE;
            return link.phase() == Phase.FOLLOWING ? Math.min(kept(link, log), aged) : 0;
        }
        if (link != null) {
            return link.phase() == Phase.DEPOSED || keepsAll(link, log)
                    ? 0
                    : writerLimit(link, LinkView.id(log), holdMs(log));
        }
        long limit = Long.MAX_VALUE;
        for (Shadow shadow : Shadow.values()) {
            for (Link any : view.links()) {
                if (shadow.sourceTopic().equals(topic) && any.phase().writerSide()) {
                    limit = Math.min(
                            limit,
                            writerLimit(
                                    any,
                                    new PartitionId(
                                            shadow.pointId(),
                                            log.topicPartition().partition()),
                                    Copy.MIN_HOLD_MS));
                }
            }
        }
        return limit;
    }

    /**
     * Where a copy's recent segments begin. The writer's unclean election may yet drop those, and a copy that had compacted
     * with them would have to be emptied, just when its writer is in trouble.
     */
    private static long aged(UnifiedLog log, long ageMs) {
        long recent = System.currentTimeMillis() - ageMs;
        return log.logSegments().stream()
                .filter(segment -> segment.lastModified() > recent)
                .mapToLong(LogSegment::baseOffset)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    private static long holdMs(UnifiedLog log) {
        return Math.max(Copy.MIN_HOLD_MS, log.config().deleteRetentionMs);
    }

    /** After a very long silence the writer must compact again. The standby's next alignment finds out, and copies anew. */
    private long writerLimit(Link link, PartitionId id, long holdMs) {
        Hold hold = hold(link, id);
        return mayBeDeposed(link) ? 0 : silentMs(hold) > holdMs ? Long.MAX_VALUE : hold.below();
    }

    /** What the standby allowed is void once it has been promoted with less. */
    private boolean mayBeDeposed(Link link) {
        return !isSurelyWriter(link);
    }

    private static long silentMs(Hold hold) {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - hold.heardNanos());
    }

    private Hold hold(Link link, PartitionId id) {
        return holds(link).byPartition().computeIfAbsent(id, unheard -> new Hold(0, System.nanoTime()));
    }

    private Holds holds(Link link) {
        return holds.compute(
                link.spec().id(),
                (id, old) -> old != null && old.generation() == link.generation()
                        ? old
                        : new Holds(link.generation(), new ConcurrentHashMap<>()));
    }

    /** On the standby: what no failover can drop. */
    private long kept(Link link, UnifiedLog log) {
        Shadow shadow = Logs.shadowNamed(link, log.topicPartition().topic());
        if (shadow == null) {
            // The recovery point holds this back too.
            return log.lastStableOffset();
        }
        // A coordinator rebuilds its state as of the point, so it needs the values that were current there.
        PartitionId id = new PartitionId(shadow.pointId(), log.topicPartition().partition());
        Lineage lineage = Logs.lineage(log);
        Coverage coverage = broker.service(Coverage.class);
        long low = lineage.start();
        for (long high = log.lastStableOffset(); low < high; ) {
            long middle = (low + high) >>> 1;
            if (coverage.coversEveryCommit(
                    link, id, middle, lineage.position(middle + 1).leaderEpoch())) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** On the standby: tells each replica on the writer how far it may compact. */
    public void announce(Link link, Collection<Copy> copies) {
        Map<Endpoint, Map<PartitionId, Position>> byReplica = new HashMap<>();
        Map<Endpoint, List<Copy>> bySource = new HashMap<>();
        for (Copy copy : copies) {
            Tap tap = copy.tap();
            if (tap != null && tap.isLive() && copy.isCompacted()) {
                Position below = new Position(mayPutBack(link, copy) ? 0 : kept(link, copy.leader.log()), -1);
                tap.route()
                        .replicas()
                        .forEach(replica -> byReplica
                                .computeIfAbsent(replica, absent -> new HashMap<>())
                                .put(copy.sharedId(), below));
                bySource.computeIfAbsent(tap.route().endpoint(), absent -> new ArrayList<>())
                        .add(copy);
            }
        }
        long asked = System.nanoTime();
        // One that is lost only delays compaction until the next.
        byReplica.forEach((replica, below) -> CompletableFuture.runAsync(
                () -> {
                    Sources.call(
                            broker,
                            link.spec(),
                            replica,
                            new AllowCleaning(link.spec().id(), link.generation(), new Positions(below)));
                    bySource.getOrDefault(replica, List.of())
                            .forEach(copy -> copy.hold.renew(asked, System.nanoTime()));
                },
                broker.threads().workers()));
    }

    /** A copy from nothing takes the gaps that the log has now. More would rely on records beyond where it counts as whole. */
    public void awaitCopy(Link link, Leader source) {
        PartitionId id = Stream.of(Shadow.values())
                .filter(shadow -> shadow.sourceTopic().equals(source.name().topic()))
                .map(shadow -> new PartitionId(shadow.pointId(), source.id().index()))
                .findAny()
                .orElse(source.id());
        holds(link).byPartition().put(id, new Hold(0, System.nanoTime()));
    }

    /** Whether a failover may open the earlier copy in place of this one. */
    private boolean mayPutBack(Link link, Copy copy) {
        return Refills.stored(broker.view(), link, copy.leader.id())
                .filter(refill -> refill.replaced() != null)
                .isPresent();
    }

    private Done allow(AllowCleaning call) {
        for (Link link : broker.links()) {
            if (link.spec().id().equals(call.link())
                    && link.generation() == call.generation()
                    && link.phase().writerSide()) {
                Map<PartitionId, Hold> held = holds(link).byPartition();
                call.below()
                        .byPartition()
                        .forEach((id, below) -> held.put(id, new Hold(below.offset(), System.nanoTime())));
            }
        }
        return Done.DONE;
    }

    /** Without a lease it may have been deposed unawares, and then holds the only copy of its suffix. */
    public boolean isSurelyWriter(Link link) {
        return link.state().inOffice() && broker.service(Leases.class).holds(link);
    }

    /** Whether a local log follows its own retention. */
    public boolean mayExpire(UnifiedLog log) {
        String topic = log.topicPartition().topic();
        Link link = Logs.linkOf(broker.view(), topic);
        return !Logs.isCopy(broker.view(), topic) && (link == null || (isSurelyWriter(link) && !keepsAll(link, log)));
    }

    private boolean keepsAll(Link link, UnifiedLog log) {
        return hasUncrossedSettings.test(log.topicPartition().topic()) || AbortedParts.areUnsaved(broker, link, log);
    }

    /** Of the segments that retention would delete, those that may go. Any may whose records are deleted already. */
    public List<LogSegment> deletable(UnifiedLog log, List<LogSegment> expired) {
        return below(log, expired, Math.max(log.logStartOffset(), mayExpire(log) ? retainedFrom.applyAsLong(log) : 0));
    }

    public static List<LogSegment> below(UnifiedLog log, List<LogSegment> expired, long below) {
        if (below == Long.MAX_VALUE) {
            return expired;
        }
        List<LogSegment> deletable = new ArrayList<>();
        List<LogSegment> all = expired.isEmpty() ? expired : log.logSegments();
        for (int i = 0; i < expired.size(); i++) {
            if ((i + 1 < all.size() ? all.get(i + 1).baseOffset() : log.logEndOffset()) <= below) {
                deletable.add(expired.get(i));
            }
        }
        return deletable;
    }

    private void report(Link link, Health.Report report) {
        List<String> ending = new ArrayList<>();
        for (Leader leader : link.phase().takesWrites() ? Leader.of(broker, link) : List.<Leader>of()) {
            if (leader.log().config().compact && silentMs(hold(link, leader.id())) > holdMs(leader.log()) / 2) {
                ending.add(leader.name().toString());
            }
        }
        if (!ending.isEmpty()) {
            report.problems()
                    .add(
                            new Problem(
                                    "cleaning-hold",
                                    false,
                                    "Compaction of " + Names.first(ending)
                                            + " has waited over half of its limit for the standby, and goes on once that has passed.",
                                    "Let the standby mirror again, or it will have to copy these partitions from their start."));
        }
    }
}

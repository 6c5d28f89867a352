package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Openings;
import io.twinlog.agent.mirror.Mirror;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.StaleShadows;
import io.twinlog.core.point.Bases;
import io.twinlog.core.point.CommitTrail.Kept;
import io.twinlog.core.point.Layout;
import io.twinlog.core.point.StoredPoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.storage.internals.log.CompletedTxn;
import org.apache.kafka.storage.internals.log.ProducerStateManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** Applies each link's usable point to this broker's replicas, leaders and followers alike. */
final class ReplicaCoverage implements Coverage {
    private static final Duration TIDY_PAUSE = Duration.ofMillis(500);

    /** @param era stays the same object while marks only rise, which is until a link or a point's generation changes */
    private record Points(LinkView view, Map<UUID, StoredPoint> byLink, Era era) {}

    private record Era(List<Link> links, List<Integer> generations, boolean writesOnly) {}

    private final Broker broker;
    private final Loop loop;
    private final Map<ProducerStateManager, Replica> replicas;
    private final @Nullable StoredPoint pinned;
    private final Set<TopicPartition> held = ConcurrentHashMap.newKeySet();
    /** Replicas whose readers may be held only because their log has yet to be read. */
    private final Set<UnifiedLog> unread = ConcurrentHashMap.newKeySet();

    private volatile @Nullable Points points;
    /** When the replicas were last listed. */
    private volatile @Nullable Era listed;

    ReplicaCoverage(Broker broker) {
        this(broker, broker.threads().loop("point-readers"), new ConcurrentHashMap<>(), null);
        CopiedCommits.serve(broker, this);
    }

    private ReplicaCoverage(
            Broker broker, Loop loop, Map<ProducerStateManager, Replica> replicas, @Nullable StoredPoint pinned) {
        this.broker = broker;
        this.loop = loop;
        this.replicas = replicas;
        this.pinned = pinned;
    }

    @Override
    public Coverage at(StoredPoint point) {
        return new ReplicaCoverage(broker, loop, replicas, point);
    }

    void start() {
        broker.threads().repeat("point-replicas", TIDY_PAUSE, this::tidy);
    }

    @Override
    public long keepBelow(Link link, UnifiedLog log) {
        // No point has a joining topic. Only an operator opens one, and gets all that has arrived.
        if (link.spec().isJoining(log.topicPartition().topic()) && !link.state().releasing()) {
            return log.logEndOffset();
        }
        // Whatever is appended meanwhile has not been judged, so the end is read first.
        long end = log.logEndOffset();
        if (keepsAll(link)) {
            return end;
        }
        Replica replica = replica(log);
        return Math.min(end, replica.kept(mark(link, replica), true).cutOffset());
    }

    @Override
    public boolean keepsAll(Link link) {
        return broker.view().ends(link, Ending.LOSSLESS_FAILOVER::equals);
    }

    @Override
    public @Nullable Position marked(Link link, PartitionId partition) {
        StoredPoint point = point(link);
        Mark mark = point.generation() == link.state().localBand() - 1 ? point.mark(partition) : null;
        Mark base = points().view()
                .bases(link)
                .map(bases -> bases.marks().byPartition().get(partition))
                .orElse(null);
        if (base != null) {
            mark = mark == null ? base : mark.max(base);
        }
        return mark == null ? null : mark.position();
    }

    @Override
    public boolean hasJoined(Link link, PartitionId partition) {
        LinkView view = points().view();
        TopicImage topic = view.topic(link, partition.topic());
        return marked(link, partition) != null
                || (topic != null
                        && !link.spec().isJoining(topic.name())
                        && view.bases(link)
                                .filter(bases -> bases.lack(partition))
                                .isPresent());
    }

    @Override
    public boolean covers(Link link, PartitionId partition, long offset, int leaderEpoch) {
        return mark(link, partition).covers(offset, leaderEpoch);
    }

    @Override
    public boolean coversCommit(Link link, PartitionId shadow, long producerId, long offset, int leaderEpoch) {
        return withBase(link, shadow, point(link).markOfLane(shadow, producerId))
                .covers(offset, leaderEpoch);
    }

    @Override
    public boolean coversEveryCommit(Link link, PartitionId shadow, long offset, int leaderEpoch) {
        return withBase(link, shadow, point(link).markOfAllLanes(shadow)).covers(offset, leaderEpoch);
    }

    /** The link's point as the broker's latest view has it. */
    StoredPoint point(Link link) {
        StoredPoint point =
                pinned != null ? pinned : points().byLink().get(link.spec().id());
        return point == null ? new StoredPoint() : point;
    }

    /**
     * How far readers of a log may go. Never reads the log, and so may hold them further back for a moment. Each fetch
     * asks this of every partition in its session, so the answer is remembered.
     */
    Kept readable(UnifiedLog log) {
        Points now = points();
        if (now.era().writesOnly() && !awaitsCut(log)) {
            return Kept.ALL;
        }
        Replica known = replicas.get(log.producerStateManager());
        Kept kept = known == null ? null : known.remembered(now.era(), now);
        if (kept == null) {
            kept = judge(log, now);
        }
        if (kept.cutOffset() != Long.MAX_VALUE) {
            held.add(log.topicPartition());
        }
        return kept;
    }

    private Kept judge(UnifiedLog log, Points now) {
        Link link = now.view().linkOfTopic(log.topicPartition().topic());
        if (link == null || (link.phase().writerSide() && !awaitsCut(log))) {
            return Kept.ALL;
        }
        Replica replica = replica(log);
        int version = replica.version();
        Kept kept = broker.service(Mirror.class).mayBeTorn(link, log)
                ? new Kept(log.logStartOffset(), log.logStartOffset())
                : replica.kept(mark(link, replica), false);
        if (kept.cutOffset() != Long.MAX_VALUE) {
            unread.add(log);
        }
        replica.remember(kept.cutOffset() == Long.MAX_VALUE ? now.era() : now, version, kept);
        return kept;
    }

    private boolean awaitsCut(UnifiedLog log) {
        return broker.service(Openings.class).awaitsCut(log);
    }

    private Points points() {
        Points now = points;
        return now == null || now.view() != broker.view() ? refresh() : now;
    }

    Replica replica(UnifiedLog log) {
        Replica replica = replicas.get(log.producerStateManager());
        if (replica != null) {
            return replica;
        }
        Replica made = new Replica(log);
        replica = replicas.putIfAbsent(log.producerStateManager(), made);
        if (replica != null) {
            return replica;
        }
        made.start();
        return made;
    }

    void markerAppended(ProducerStateManager producers, CompletedTxn transaction) {
        Replica replica = replicas.get(producers);
        if (replica != null && !transaction.isAborted()) {
            replica.committed(transaction.firstOffset(), transaction.lastOffset());
        }
    }

    void truncated(UnifiedLog log) {
        Replica replica = replicas.get(log.producerStateManager());
        if (replica != null) {
            replica.truncated();
        }
    }

    /** Lets the fetches that wait on held partitions look again. */
    void wakeReaders() {
        loop.execute(() -> {
            for (TopicPartition name : List.copyOf(held)) {
                held.remove(name);
                scala.Option<Partition> partition =
                        broker.server().replicaManager().onlinePartition(name);
                if (partition.isDefined()) {
                    partition.get().tryCompleteDelayedRequests();
                }
            }
        });
    }

    /** The records that have reached the partitions that this broker leads, but that a failover would not keep. */
    long recordsAtRisk(Link link) {
        long records = 0;
        for (Partition partition : localPartitions(broker.view().topics(link))) {
            scala.Option<UnifiedLog> log = partition.leaderLogIfLocal();
            if (log.isDefined()) {
                records += Math.max(
                        0, log.get().logEndOffset() - readable(log.get()).cutOffset());
            }
        }
        return records;
    }

    @Override
    public Mark mark(Link link, PartitionId partition) {
        return withBase(link, partition, markOfPoint(link, partition));
    }

    /** A follower can get what its leader has gone on with before it hears of the base. */
    private Mark mark(Link link, Replica replica) {
        Mark mark = mark(link, replica.id());
        return mark.equals(Bases.EVERYTHING) && link.phase().mirrors()
                ? points().view().basesInForce(link).flatMap(replica::stoodAt).orElse(mark)
                : mark;
    }

    /** The caller's link may be from before the order ended, and what it has read from after. */
    private Mark withBase(Link link, PartitionId partition, Mark ofPoint) {
        LinkView view = points().view();
        Bases bases = view.bases(link).orElse(null);
        Link now = bases == null || pinned != null ? null : view.link(link.name());
        if (now == null || bases == null) {
            return ofPoint;
        }
        Mark base = bases.mark(partition);
        if (!Layout.isLog(partition)) {
            TopicImage topic = view.topic(now, partition.topic());
            return topic != null && now.spec().isJoining(topic.name()) ? ofPoint : ofPoint.max(base);
        }
        Shadow shadow = Layout.isLog(partition, Shadow.OFFSETS) ? Shadow.OFFSETS : Shadow.TRANSACTIONS;
        // Its readers are on other brokers than its leader, which may have heard of the base and gone on.
        boolean unknown =
                bases.lack(partition) && now.phase().mirrors() && !now.state().inOrder();
        if (unknown || base.equals(Mark.START) || StaleShadows.include(broker, now, shadow, partition.index())) {
            return ofPoint;
        }
        return point(link).generation() == bases.generation() ? ofPoint.max(base) : base;
    }

    /** Notes where each replica without a base ends, before any leader may go on. */
    void standStill(Link link, Bases bases) {
        for (Partition partition : localPartitions(broker.view().topics(link))) {
            partition.log().foreach(log -> {
                replica(log).standStill(bases);
                return log;
            });
        }
    }

    private Mark markOfPoint(Link link, PartitionId partition) {
        StoredPoint point = point(link);
        Mark mark = point.mark(partition);
        // A partition that is cut late belongs to the generation before the one that its link writes.
        int followed = link.state().localBand() - 1;
        if (point.generation() != followed && !Layout.isLog(partition)) {
            // Before a generation's first point, only what earlier generations wrote is settled.
            return new Mark(Long.MAX_VALUE, EpochBands.firstEpoch(followed) - 1, Long.MAX_VALUE);
        }
        return mark == null ? Mark.START : mark;
    }

    private synchronized Points refresh() {
        LinkView view = broker.view();
        Points before = points;
        if (before != null && before.view().image().configs() == view.image().configs()) {
            return points = new Points(view, before.byLink(), before.era());
        }
        Map<UUID, StoredPoint> byLink = new HashMap<>();
        for (Link link : view.links()) {
            StoredPoint point = before == null
                    ? new StoredPoint()
                    : before.byLink().getOrDefault(link.spec().id(), new StoredPoint());
            point.update(
                    view.attachmentNames(link.name()),
                    key -> view.attachment(link.name(), key, StoredPoint.Piece.class)
                            .orElseThrow());
            byLink.put(link.spec().id(), point);
        }
        Era era = new Era(
                view.links(),
                view.links().stream()
                        .map(link -> Objects.requireNonNull(
                                        byLink.get(link.spec().id()))
                                .generation())
                        .toList(),
                view.links().stream().allMatch(link -> link.phase().writerSide()));
        return points = new Points(view, byLink, before != null && before.era().equals(era) ? before.era() : era);
    }

    /** Partitions have come, gone or moved. */
    void replicasChanged() {
        listed = null;
    }

    /** Reads what a trail cannot tell. An idle replica costs nothing here. */
    private void tidy() {
        Era era = points().era();
        if (!era.equals(listed)) {
            listed = era;
            listReplicas();
        }
        boolean hasRead = false;
        for (UnifiedLog log : List.copyOf(unread)) {
            unread.remove(log);
            Link link = broker.view().linkOfTopic(log.topicPartition().topic());
            Replica replica = replicas.get(log.producerStateManager());
            if (link != null && replica != null && !link.phase().writerSide()) {
                hasRead |= catchUp(log, replica, mark(link, replica));
            }
        }
        if (hasRead) {
            wakeReaders();
        }
    }

    private boolean catchUp(UnifiedLog log, Replica replica, Mark mark) {
        try {
            return replica.catchUp(mark);
        } catch (NoAnswer truncated) {
            unread.add(log);
            return false;
        }
    }

    /** Starts a trail for each standby replica, and forgets the other replicas. */
    private void listReplicas() {
        Set<ProducerStateManager> unused = new HashSet<>(replicas.keySet());
        for (Link link : broker.view().links()) {
            if (link.phase().writerSide()) {
                continue;
            }
            List<TopicImage> topics = new ArrayList<>(broker.view().topics(link));
            Stream.of(Shadow.values())
                    .map(shadow -> broker.view().image().topics().getTopic(shadow.topic(link.spec())))
                    .filter(Objects::nonNull)
                    .forEach(topics::add);
            for (Partition partition : localPartitions(topics)) {
                partition.log().foreach(log -> {
                    unused.remove(log.producerStateManager());
                    replica(log);
                    return unread.add(log);
                });
            }
        }
        unused.forEach(replicas::remove);
    }

    private List<Partition> localPartitions(List<TopicImage> topics) {
        List<Partition> local = new ArrayList<>();
        for (TopicImage topic : topics) {
            topic.partitions().forEach((index, state) -> {
                if (Replicas.contains(state.replicas, broker.brokerId())) {
                    broker.server()
                            .replicaManager()
                            .onlinePartition(new TopicPartition(topic.name(), index))
                            .foreach(local::add);
                }
            });
        }
        return local;
    }
}

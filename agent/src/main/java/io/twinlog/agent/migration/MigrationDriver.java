package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.migration.Cutover;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.migration.Migration.Step;
import io.twinlog.core.migration.MigrationCalls;
import io.twinlog.core.migration.SourceRange;
import io.twinlog.core.migration.TimeLeft;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the driver does for one migration: it follows the source, carries out orders, and afterwards watches the source. */
final class MigrationDriver {
    private static final Logger LOG = LoggerFactory.getLogger(MigrationDriver.class);
    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A source with thousands of topics and groups is asked for all of them a tenth of the time at most. */
    private static final int REST_FACTOR = 9;

    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final long LEVEL_EVERY_MS = TimeUnit.MINUTES.toMillis(1);

    final OwnDestination destination;
    private final UUID id;
    private final Broker broker;
    private final SourceCluster cluster;
    private final PlainSource source;
    private final Cutover cutover;
    private final LongSupplier nanos;
    private final LongSupplier wallMillis;
    private final TimeLeft timeLeft = new TimeLeft();
    private long dueNanos;
    private volatile List<String> problems = List.of();
    private volatile @Nullable Obstacle obstacle;

    private record Obstacle(Step step, String what) {}

    /** @param troubles of single copies */
    record Lag(long records, @Nullable Long timeLeftMs, List<String> troubles) {}

    MigrationDriver(UUID id, OwnDestination destination, LongSupplier nanos, LongSupplier wallMillis) {
        this.id = id;
        this.destination = destination;
        this.nanos = nanos;
        this.wallMillis = wallMillis;
        broker = destination.broker();
        cluster = destination.source();
        source = new PlainSource(cluster);
        cutover = new Cutover(source, destination, nanos, wallMillis);
        dueNanos = nanos.getAsLong();
    }

    /** Blocks, and returns whether there is more to do. A broker that no longer drives may still have a fence to mend. */
    boolean tend() {
        Migration migration = broker.view().migration();
        if (!drives(migration)) {
            cutover.stepAside();
        }
        try {
            cutover.mend();
            while (drives(migration) && migration != null && migration.step().isUnderWay()) {
                cutover.advance(migration);
                migration = broker.view().migration();
                problems = List.of();
                obstacle = null;
            }
            if (drives(migration) && migration != null && nanos.getAsLong() - dueNanos >= 0) {
                source.close();
                round(migration);
                obstacle = null;
            }
            return drives(migration);
        } catch (NoAnswer | Refusal | KafkaException e) {
            Obstacle now = migration == null ? null : new Obstacle(migration.step(), Futures.message(e));
            if (now != null && (obstacle == null || (now.step().isUnderWay() && !now.equals(obstacle)))) {
                LOG.info("The migration waits while {}: {}", now.step(), now.what());
            }
            obstacle = now;
            return true;
        }
    }

    private boolean drives(@Nullable Migration migration) {
        return migration != null
                && migration.spec().id().equals(id)
                && (migration.step() != Step.ABORTED || migration.lifted() != null)
                && broker.isDriver()
                && broker.isCurrent(broker.view());
    }

    private void round(Migration migration) {
        long startNanos = nanos.getAsLong();
        dueNanos = startNanos + ROUND_NANOS;
        if (migration.step() == Step.COPYING) {
            CopiedMetadata.Result result = destination.metadata().follow(cutover.tidy(migration));
            problems = result.problems();
            Migration followed = noteLevel(result.migration());
            destination.followOffsets(followed);
            lag(followed);
        } else if (migration.step() == Step.OPEN) {
            watch(migration);
            cutover.keepFenced(migration);
        } else {
            cutover.tidy(migration);
        }
        long now = nanos.getAsLong();
        dueNanos = now + Math.max(ROUND_NANOS, Math.min(LONGEST_REST_NANOS, REST_FACTOR * (now - startNanos)));
    }

    private Migration noteLevel(Migration migration) {
        Set<String> compacted = destination.metadata().compacted(migration);
        Migration.Level last = migration.level();
        long atMs = wallMillis.getAsLong();
        if (compacted.isEmpty() || (last != null && Math.abs(atMs - last.atMs()) < LEVEL_EVERY_MS)) {
            return migration;
        }
        var ranges = PlainSource.byLocalId(migration, cluster.rangesWithLeaders(cluster.layout(compacted)));
        // A leader counts it only if its copy has come as far, so nothing is waited for here.
        Migration next = migration.withLevel(new Migration.Level(atMs, SourceRange.ends(ranges)));
        destination.store(migration, next);
        return next;
    }

    List<String> problems() {
        return problems;
    }

    @Nullable
    String obstacle(Step step) {
        Obstacle last = obstacle;
        return last != null && last.step() == step ? last.what() : null;
    }

    /** Blocks. The copies are asked first, so that a lag of nothing is never stale. */
    Lag lag(Migration migration) {
        CopyReport report = CopyReport.gather(broker, migration);
        Map<PartitionId, Inflow.Extent> extents = report.extents();
        SourceLayout layout = cluster.layout().only(migration.spec().choice()::coversTopic);
        long lag = 0;
        long ends = 0;
        for (var partition : cluster.ranges(layout).entrySet()) {
            SourceRange range = partition.getValue();
            Migration.Topic topic = migration.topics().get(partition.getKey().topic());
            Inflow.Extent copy = topic == null || !layout.has(partition.getKey().topic(), topic)
                    ? null
                    : extents.get(
                            new PartitionId(topic.localId(), partition.getKey().partition()));
            // Until it has been compared with the source's leader, nothing of a copy counts.
            long held = copy == null || copy.sourceEpoch() < range.leaderEpoch() ? 0 : copy.held();
            lag += Math.max(0, range.end() - Math.max(range.start(), held));
            ends += range.end();
        }
        return new Lag(lag, timeLeft.after(lag, ends, nanos.getAsLong()), report.troubles());
    }

    /** Blocks. What it finds is stored, and so is still reported once the source has gone. */
    Migration watch(Migration migration) {
        Migration.Outcome outcome = Objects.requireNonNull(migration.outcome());
        SourceLayout all = cluster.whole(migration.topics().keySet());
        SourceLayout layout = all.only(name -> all.has(name, migration.topics().get(name)));
        Map<PartitionId, Position> grown = new TreeMap<>();
        Map<UUID, String> names = migration.names();
        PlainSource.byLocalId(migration, cluster.rangesWithLeaders(layout)).forEach((partition, range) -> {
            Position cut = outcome.cuts().get(partition);
            long from = cut == null ? 0 : cut.offset();
            if (range.end() > from
                    && (outcome.grown().get(partition) != null
                            || hasRecords(
                                    layout,
                                    new TopicPartition(names.get(partition.topic()), partition.index()),
                                    from,
                                    range))) {
                grown.put(partition, new Position(range.end(), -1));
            }
        });
        Positions seen = outcome.grown().with(new Positions(grown));
        List<MigrationCalls.Growth> strays = strays(migration, outcome.strays());
        Migration next = migration.opened(new Migration.Outcome(
                outcome.cuts(), outcome.pauseMs(), seen, strays, outcome.offsets(), outcome.liftingMayCome()));
        // A source that goes on growing must not fill the metadata log.
        if (seen.byPartition().size() > outcome.grown().byPartition().size()
                || strays.size() > outcome.strays().size()) {
            LOG.warn(
                    "The source has taken records since the cut-over, which this cluster lacks; see 'twinlog migrate status'");
            try {
                destination.store(migration, next);
            } catch (NoAnswer e) {
                LOG.debug("The next look stores it: {}", e.getMessage());
            }
        }
        return next;
    }

    private boolean hasRecords(SourceLayout layout, TopicPartition log, long from, SourceRange range) {
        try {
            return range.start() > from
                    || new SourceMarkers(cluster).hasRecords(layout.only(log.topic()::equals), log, from, range.end());
        } catch (Refusal mayNoLongerRead) {
            return true;
        }
    }

    /** The fence has only the topics that there were, and Kafka makes others for any producer. */
    private List<MigrationCalls.Growth> strays(Migration migration, List<MigrationCalls.Growth> known) {
        SourceLayout all = cluster.layout().only(migration.spec().choice()::coversTopic);
        Map<TopicPartition, MigrationCalls.Growth> strays = new HashMap<>();
        known.forEach(one -> strays.put(new TopicPartition(one.topic(), one.partition()), one));
        cluster.rangesWithLeaders(
                        all.only(name -> !all.has(name, migration.topics().get(name))))
                .forEach((log, range) -> {
                    if (range.end() > 0 && (strays.size() < Migration.MOST_TOPICS || strays.containsKey(log))) {
                        strays.put(log, new MigrationCalls.Growth(log.topic(), log.partition(), 0, range.end()));
                    }
                });
        return List.copyOf(strays.values());
    }

    /** Blocks. The opened topics that the source still has, without all of their fence. */
    Set<String> unfenced(Migration migration) {
        return source.unfenced(migration);
    }

    /** Blocks. The groups that the fence leaves out, and that have gone on committing on the source. */
    List<String> committing(Migration migration) {
        Map<String, Integer> atCut = Objects.requireNonNull(migration.outcome()).offsets();
        if (atCut.isEmpty()) {
            return List.of();
        }
        Set<String> topics = migration.topics().keySet();
        var groups =
                new SourceGroups(cluster).read(migration.spec().choice().groups(), Set.of(), topics::contains, false);
        return GroupOffset.digests(groups, topics).entrySet().stream()
                .filter(now ->
                        now.getValue() != 0 && !now.getValue().equals(atCut.getOrDefault(now.getKey(), now.getValue())))
                .map(Map.Entry::getKey)
                .toList();
    }

    void close() {
        source.close();
    }
}

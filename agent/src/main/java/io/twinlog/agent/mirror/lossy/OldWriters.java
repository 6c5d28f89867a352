package io.twinlog.agent.mirror.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.Losses;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.core.Futures;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** At a rejoin, records in the history where the old writer's log no longer shows all that it wrote beyond the cut. */
public final class OldWriters {
    private final Broker broker;

    public OldWriters(Broker broker) {
        this.broker = broker;
    }

    /**
     * Blocks. Returns the plans whose logs end below their cuts. What is open at such an end had ended since, and the writer
     * has that.
     */
    public Set<Plan> compare(Link link, SourceLogs.Described writers, List<Plan> plans) {
        // A backup may end at or beyond the cut, and still lack what was written after it.
        boolean restored = broker.service(Restores.class).isOldWriterRestored(link, writers);
        List<Plan> lacking = plans.stream()
                .filter(plan -> plan.copy().shadow == null && link.state().hasRejoinOrder())
                .filter(plan -> isShort(link, plan)
                        || (restored && isOwn(link, plan.copy().leader.log()))
                        || hasExpired(link, plan.copy().leader.log(), cut(link, plan)))
                .toList();
        if (lacking.isEmpty()) {
            return Set.of();
        }
        Predicate<Leader> changed = changed(link);
        Map<Losses.Kind, List<Suffix>> ranges = new TreeMap<>();
        for (Plan plan : lacking) {
            Leader leader = plan.copy().leader;
            if (!changed.test(leader)) {
                boolean isShort = restored || isShort(link, plan);
                ranges.computeIfAbsent(isShort ? Losses.Kind.UNSYNCED : Losses.Kind.EXPIRED, kind -> new ArrayList<>())
                        .add(
                                isShort
                                        ? leader.range(
                                                plan.own().end(),
                                                Math.max(plan.own().end(), cut(link, plan)))
                                        : expired(leader.log(), cut(link, plan)));
            }
        }
        ranges.forEach((kind, gone) -> Futures.await(Losses.record(broker, link, kind, gone, List.of())));
        return lacking.stream().filter(plan -> isShort(link, plan)).collect(Collectors.toSet());
    }

    /** Blocks. The same for logs that have no source to be compared with, each with its cut. */
    public static void noteExpired(Broker broker, Link link, Map<UnifiedLog, Long> cuts) {
        List<Suffix> gone = cuts.entrySet().stream()
                .filter(log -> hasExpired(link, log.getKey(), log.getValue()))
                .map(log -> expired(log.getKey(), log.getValue()))
                .toList();
        if (!gone.isEmpty()) {
            Futures.await(Losses.record(broker, link, Losses.Kind.EXPIRED, gone, List.of()));
        }
    }

    private static Suffix expired(UnifiedLog log, long cut) {
        TopicPartition name = log.topicPartition();
        long start = log.logStartOffset();
        return new Suffix(name.topic(), name.partition(), cut, start > cut ? start : log.logEndOffset());
    }

    /** A deposed writer that took the link back without a rejoin has records below its cut that were never here. */
    private long cut(Link link, Plan plan) {
        Lineage past = plan.source().past(link.generation());
        int own = link.generation() - 1;
        // A log that starts past its cut has forgotten those epochs, but the cut names the last one.
        Integer cutEpoch = plan.source().cutEpoch();
        if (past.belowBand(own).end() < past.end() || (cutEpoch != null && EpochBands.bandOf(cutEpoch) == own)) {
            return past.end();
        }
        return broker.view()
                .attachment(link.name(), Cuts.KEY, Cuts.class)
                .filter(cuts -> cuts.generation() == own)
                .map(cuts -> cuts.positions().get(plan.copy().leader.id()))
                .map(began -> Math.min(began.offset(), past.end()))
                .orElse(neverHad(broker.view(), link, plan.copy().leader.id()) ? 0 : past.end());
    }

    /**
     * Whether a partition of the writer's cannot have been here before this rejoin: this cluster's promotion did not have
     * it, and the other cluster never followed that generation, so it is no copy of one that was made here.
     */
    public static boolean neverHad(LinkView view, Link link, PartitionId id) {
        int own = link.generation() - 1;
        return Restores.stamp(view, link, own) == 0
                && view.attachment(link.name(), Cuts.KEY, Cuts.class)
                        .filter(cuts -> cuts.generation() == own)
                        .filter(cuts -> cuts.positions().get(id) == null
                                && !cuts.pending().contains(id))
                        .isPresent();
    }

    private boolean isShort(Link link, Plan plan) {
        return plan.own().end() < cut(link, plan);
    }

    /** Whether it deleted or compacted its own records beyond the cut.  */
    private static boolean hasExpired(Link link, UnifiedLog log, long cut) {
        return isOwn(link, log) && (log.logStartOffset() > cut || (log.config().compact && Logs.hasHoleFrom(log, cut)));
    }

    /** A copy that has followed has the writer's epochs. */
    private static boolean isOwn(Link link, UnifiedLog log) {
        return EpochBands.bandOf(Logs.end(log).leaderEpoch()) < link.generation();
    }

    /** Tests whether this rejoin has already truncated or emptied a log, or made its topic again. */
    private Predicate<Leader> changed(Link link) {
        List<Event> events = Stream.of(Losses.Kind.TRUNCATION, Losses.Kind.GAP, Losses.Kind.RECOPY, Losses.Kind.EXPIRED)
                .flatMap(kind -> Losses.recorded(broker, link, kind))
                .toList();
        Set<TopicPartition> partitions = events.stream()
                .flatMap(event -> event.ranges().stream())
                .map(range -> new TopicPartition(range.topic(), range.partition()))
                .collect(Collectors.toSet());
        // The event of a topic that was dropped ends with the topic's ID.
        Set<String> topics = events.stream()
                .map(event -> event.id().substring(event.id().lastIndexOf('/') + 1))
                .collect(Collectors.toSet());
        return leader -> partitions.contains(leader.name())
                || topics.contains(leader.id().topic().toString());
    }
}

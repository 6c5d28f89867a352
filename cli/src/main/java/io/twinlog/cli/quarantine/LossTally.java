package io.twinlog.cli.quarantine;

import io.twinlog.cli.Text;
import io.twinlog.cli.quarantine.RangeReplay.Fate;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.FlipReport.LossWindow;
import io.twinlog.core.sync.Names;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;

/** Counts the records of one failover. */
final class LossTally {
    private final Failover failover;
    private final Map<TopicPartition, Map<String, Long>> committed = new HashMap<>();
    private final Map<String, Long> byTopic = new TreeMap<>();
    private final Map<String, Long> byGroup = new TreeMap<>();
    private final Map<String, Sender> senders = new TreeMap<>();
    private final Map<Fate, Long> fates = new EnumMap<>(Fate.class);
    private final LongSummaryStatistics timestamps = new LongSummaryStatistics();
    private final Set<String> undecided = new TreeSet<>();
    private final Set<String> doubtful = new TreeSet<>();
    private final Set<String> lackingParts = new TreeSet<>();
    private long uncommitted;
    private long unacknowledged;

    private static final class Sender {
        long records;
        final Set<String> topics = new TreeSet<>();

        /** By producer ID and epoch, the markers that ended its transactions in each partition. */
        final Map<List<Object>, Map<TopicPartition, Set<Long>>> ends = new HashMap<>();

        /** Exact where each transaction has its own epoch. Otherwise there were at least as many. */
        int transactions() {
            return ends.values().stream()
                    .mapToInt(epoch ->
                            epoch.values().stream().mapToInt(Set::size).max().orElse(0))
                    .sum();
        }
    }

    LossTally(Failover failover) {
        this.failover = failover;
        for (Quarantined.Reads reads : Objects.requireNonNullElse(failover.reads(), List.<Quarantined.Reads>of())) {
            reads.byGroup()
                    .forEach((group, ranges) -> ranges.forEach(read -> committed
                            .computeIfAbsent(
                                    new TopicPartition(read.topic(), read.partition()), same -> new HashMap<>())
                            .put(group, read.suffixEnd())));
        }
    }

    /** Says whether the record is gone. */
    boolean add(LostRecord record, Fate fate) {
        if (fate == Fate.KEPT) {
            return false;
        }
        if (failover.lossless()) {
            unacknowledged++;
            return false;
        }
        if (!record.tookEffect()) {
            uncommitted++;
            if (LostRecord.OPEN.equals(record.transaction())
                    && mayHaveCommitted(Objects.requireNonNull(record.producerId()))) {
                undecided.add(record.sender());
            }
            return false;
        }
        fates.merge(fate, 1L, Long::sum);
        TopicPartition partition = new TopicPartition(record.topic(), record.partition());
        if (fate == Fate.DOUBTFUL) {
            doubtful.add(partition.toString());
        }
        if (fate != Fate.GONE) {
            return false;
        }
        byTopic.merge(record.topic(), 1L, Long::sum);
        if (record.timestamp() >= 0) {
            timestamps.accept(record.timestamp());
        }
        committed.getOrDefault(partition, Map.of()).forEach((group, offset) -> {
            if (record.offset() < offset) {
                byGroup.merge(group, 1L, Long::sum);
            }
        });
        if (record.transaction() != null) {
            Sender sender = senders.computeIfAbsent(record.sender(), name -> new Sender());
            sender.records++;
            sender.topics.add(record.topic());
            sender.ends
                    .computeIfAbsent(
                            List.of(Objects.requireNonNull(record.producerId()), record.producerEpoch()),
                            same -> new HashMap<>())
                    .computeIfAbsent(partition, same -> new HashSet<>())
                    .add(record.transactionEnd());
        }
        return true;
    }

    /** After a lossless failover, for a range that lies wholly beyond its cut. */
    void addUnacknowledged(Saved range) {
        unacknowledged += range.records();
    }

    void lacksPartsIn(TopicPartition partition) {
        lackingParts.add(partition.toString());
    }

    private boolean mayHaveCommitted(long producer) {
        return failover.holders().stream().anyMatch(holder -> {
            Quarantined.Producer known = holder.producer(failover.link(), failover.generation(), producer);
            return (known != null && known.committedUnnumbered())
                    || holder.forgot(failover.link(), failover.generation(), producer);
        });
    }

    LossReport report() {
        List<String> unknown = new ArrayList<>(failover.unknown());
        undecided.forEach(
                sender -> unknown.add("records of " + sender + " that the export calls open may have committed"));
        if (!lackingParts.isEmpty() && !failover.lossless()) {
            unknown.add("the old writer had deleted what lost transactions wrote before the cut of "
                    + Names.some(lackingParts));
        }
        long doubts = fates.getOrDefault(Fate.DOUBTFUL, 0L);
        if (doubts > 0) {
            unknown.add(("it leaves out %s of %s, since the writer's log does not show whether they were resent or"
                            + " replayed; 'twinlog quarantine export' prints them")
                    .formatted(Text.count(doubts, "doubtful record"), Names.some(doubtful)));
        }
        Event event = failover.event();
        FlipReport flip = event == null ? null : event.report();
        LossWindow window = flip == null ? null : flip.lossWindow();
        boolean timed = timestamps.getCount() > 0;
        return new LossReport(
                failover.link(),
                failover.generation(),
                failover.lossless(),
                unknown.isEmpty(),
                unknown,
                new LossReport.Window(
                        window == null ? null : window.fromMs(),
                        window == null ? null : window.untilMs(),
                        event == null ? null : event.timeMs(),
                        timed ? timestamps.getMin() : null,
                        timed ? timestamps.getMax() : null),
                fates.getOrDefault(Fate.GONE, 0L),
                fates.getOrDefault(Fate.RESENT, 0L),
                fates.getOrDefault(Fate.REPLAYED, 0L),
                doubts,
                uncommitted,
                unacknowledged,
                byTopic,
                senders.entrySet().stream()
                        .map(one -> new LossReport.Producer(
                                one.getKey(),
                                one.getValue().transactions(),
                                one.getValue().records,
                                one.getValue().topics))
                        .toList(),
                failover.reads() == null && !failover.lossless() ? null : byGroup,
                flip == null ? null : flip.gaps());
    }
}

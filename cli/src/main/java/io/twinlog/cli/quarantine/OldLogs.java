package io.twinlog.cli.quarantine;

import io.twinlog.cli.Text;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Producers;
import io.twinlog.core.call.Quarantined.Testimony;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** What an old writer showed of its logs at one rejoin. They count as whole only on the word of all its brokers. */
final class OldLogs {
    private final List<Event> events;
    private final List<Producers> coordinators;
    private final List<Testimony> testimonies;

    OldLogs(String link, int generation, List<Event> history, Quarantined.AllReads notes) {
        events = history.stream()
                .filter(event -> event.link().equals(link) && event.generation() == generation)
                .toList();
        coordinators = notes.producers().stream()
                .filter(note -> note.link().equals(link) && note.generation() == generation)
                .toList();
        testimonies = notes.testimonies().stream()
                .filter(note -> note.link().equals(link) && note.generation() == generation)
                .toList();
    }

    List<Producers> coordinators() {
        return coordinators;
    }

    /** Whether the failover was lossless, so that no client was told of a write or a commit that these logs alone have. */
    boolean unacknowledged() {
        return events.stream().anyMatch(event -> event.kind().equals(Event.UNACKNOWLEDGED))
                && events.stream().noneMatch(event -> event.kind().equals(Event.BELOW_CUT));
    }

    /** Whether it came back with less than it had written, or may have, as after a power failure. */
    boolean lostTails() {
        return events.stream().anyMatch(event -> event.kind().equals("unsynced"))
                || !silentBrokers().isEmpty()
                || !unsaved().isEmpty();
    }

    /** Where a replica that was late for the rejoin had more than its leader saved, as after an unclean election. */
    private Set<TopicPartition> unsaved() {
        Map<TopicPartition, Long> savedEnds = Stream.of("truncation", "rejoin")
                .flatMap(this::rangesOf)
                .collect(Collectors.toMap(OldLogs::partition, Suffix::suffixEnd, Math::max));
        return partitionsOf(
                rangesOf(Event.LATE).filter(range -> range.suffixEnd() > savedEnds.getOrDefault(partition(range), 0L)));
    }

    private Set<Integer> silentBrokers() {
        Set<Integer> silent = new TreeSet<>();
        testimonies.forEach(testimony -> silent.addAll(testimony.holders()));
        testimonies.forEach(testimony -> silent.remove(testimony.broker()));
        return silent;
    }

    /**
     * Whether they surely have every marker that it wrote. A coordinator begins no transaction before the last has its
     * markers, so a producer's records without one are then all of its last transaction.
     */
    boolean hasAllMarkers() {
        return !coordinators.isEmpty() && seesPowerFailures() && !lostTails();
    }

    private boolean seesPowerFailures() {
        return coordinators.stream().allMatch(Producers::seesPowerFailures);
    }

    /** Where it had deleted or compacted records that never crossed. */
    Set<TopicPartition> expired() {
        return partitionsOf("expired");
    }

    /** The partitions of the topics that it no longer had. */
    Set<TopicPartition> missing() {
        return partitionsOf("missing");
    }

    /** Where a range would begin had nothing been deleted from it. */
    long cutOf(Suffix range) {
        return rangesOf("expired")
                .filter(gone -> gone.topic().equals(range.topic()) && gone.partition() == range.partition())
                .mapToLong(Suffix::suffixStart)
                .reduce(range.suffixStart(), Math::min);
    }

    /** Why records may be gone that no quarantine holds. Empty only on proof. */
    List<String> beyondQuarantine() {
        List<String> reasons = new ArrayList<>();
        if (unacknowledged()) {
            return reasons;
        }
        BiConsumer<Set<TopicPartition>, String> add = (partitions, what) -> {
            if (!partitions.isEmpty()) {
                reasons.add(("the old writer %s (in %s, such as %s), so records may be gone that neither cluster"
                                + " can list; only their producers know them")
                        .formatted(
                                what,
                                Text.count(partitions.size(), "partition"),
                                partitions.iterator().next()));
            }
        };
        add.accept(
                partitionsOf("unsynced"),
                "lost the end of its logs, or may have, as in a power failure, a restore or the loss of a disk");
        add.accept(partitionsOf("expired"), "had deleted or compacted records that never crossed");
        add.accept(partitionsOf("missing"), "no longer had topics that it had written");
        add.accept(unsaved(), "rejoined under leaders that lacked records of a replica which came back later");
        if (!seesPowerFailures()) {
            reasons.add("the old writer rejoined while it had a node of release 0.3.0, which does not note what a"
                    + " deletion or a power failure had taken");
        } else if (testimonies.isEmpty()) {
            reasons.add("the old writer's history does not show that its brokers came back with all that they had"
                    + " written, which a rejoin notes from release 0.5.0");
        } else if (!silentBrokers().isEmpty()) {
            reasons.add(
                    "some brokers of the old writer (%s) were down or on an earlier release at its rejoin, and may have had records that no other has"
                            .formatted(Text.some(
                                    silentBrokers().stream()
                                            .map(String::valueOf)
                                            .toList(),
                                    5)));
        }
        return reasons;
    }

    private Set<TopicPartition> partitionsOf(String kind) {
        return partitionsOf(rangesOf(kind));
    }

    private static TopicPartition partition(Suffix range) {
        return new TopicPartition(range.topic(), range.partition());
    }

    private static Set<TopicPartition> partitionsOf(Stream<Suffix> ranges) {
        return ranges.map(OldLogs::partition)
                .collect(Collectors.toCollection(() -> new TreeSet<>(Comparator.comparing(TopicPartition::toString))));
    }

    private Stream<Suffix> rangesOf(String kind) {
        return events.stream().filter(event -> event.kind().equals(kind)).flatMap(event -> event.ranges().stream());
    }
}

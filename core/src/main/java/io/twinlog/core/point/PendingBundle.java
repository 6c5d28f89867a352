package io.twinlog.core.point;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A bundle, or several of successive rounds, that the standby has yet to replicate. */
final class PendingBundle {
    /** Partitions, and the lanes of the producers. */
    final Set<PartitionId> members = new HashSet<>();
    /** What is stored once it is usable. */
    final Map<PartitionId, Mark> marks = new HashMap<>();
    /** For each lane, its log's mark from before the first of these commits. */
    final Map<PartitionId, Mark> lanes = new HashMap<>();

    final Set<PartitionId> reads = new HashSet<>();
    final Set<PartitionId> unmarked = new HashSet<>();
    final Set<PartitionId> missing = new HashSet<>();
    final Map<PartitionId, Position> missingInputs = new HashMap<>();
    /** Which round gave each mark, and last named each input. A round goes by its {@link #sinceNanos}. */
    final Map<PartitionId, Long> markedIn = new HashMap<>();

    private final Map<PartitionId, Long> readIn = new HashMap<>();
    /** The first of these commits completed after this time. */
    final long sinceNanos;

    /** False if it only moves marks over stretches with no commit. */
    boolean hasCommits;
    /** A whole point names no producers, so nothing can go ahead of it. */
    boolean whole;

    boolean stuck;

    private PendingBundle(long sinceNanos) {
        this.sinceNanos = sinceNanos;
    }

    static PendingBundle optional(PartitionId partition, Mark mark, long sinceNanos) {
        PendingBundle pending = new PendingBundle(sinceNanos);
        pending.mark(partition, mark);
        pending.markedIn.put(partition, sinceNanos);
        return pending;
    }

    /** @param logsBefore the marks of the coordinators' logs in the round before */
    static PendingBundle of(
            Bundle bundle, Map<PartitionId, Mark> marks, Map<PartitionId, Mark> logsBefore, long sinceNanos) {
        PendingBundle pending = new PendingBundle(sinceNanos);
        for (PartitionId member : bundle.members()) {
            if (Lanes.isLane(member)) {
                pending.members.add(member);
                pending.lanes.put(member, logsBefore.getOrDefault(Lanes.logOf(member), Mark.START));
            } else {
                pending.mark(member, marks.get(member));
                pending.markedIn.put(member, sinceNanos);
            }
        }
        pending.reads.addAll(bundle.inputs().byPartition().keySet());
        bundle.inputs().byPartition().forEach((partition, read) -> {
            if (!Bundle.holds(pending.marks.getOrDefault(partition, Mark.START).position(), read)) {
                pending.missingInputs.put(partition, read);
                pending.readIn.put(partition, sinceNanos);
            }
        });
        pending.hasCommits = true;
        pending.stuck = bundle.stuck();
        return pending;
    }

    /** Unites those that overlap, and a whole point overlaps all. The list is in the order of the rounds. */
    static List<PendingBundle> merge(List<PendingBundle> bundles) {
        if (bundles.stream().anyMatch(bundle -> bundle.whole)) {
            return new ArrayList<>(List.of(unite(bundles)));
        }
        return Overlaps.group(bundles, bundle -> bundle.members, bundle -> bundle.reads, bundle -> bundle.hasCommits)
                .stream()
                .map(PendingBundle::unite)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** Whether it needs a later round before it can be kept. */
    boolean isOpen() {
        return stuck || !unmarked.isEmpty();
    }

    boolean hasArrived() {
        return missing.isEmpty() && missingInputs.isEmpty();
    }

    /** Only a later round's mark is sure to lie above what was read, since a round marks before it lists the inputs. */
    boolean wasReadBefore(PartitionId partition, @Nullable Long round) {
        return round != null && round - readIn.getOrDefault(partition, round) > 0;
    }

    /** A topic without its first partition is deleted. No mark of it may go on, now that none waits for the others. */
    void forget(Set<PartitionId> gone) {
        Stream.of(members, marks.keySet(), unmarked, missing, missingInputs.keySet())
                .forEach(set -> set.removeIf(
                        partition -> gone.contains(partition) || gone.contains(new PartitionId(partition.topic(), 0))));
    }

    private static PendingBundle unite(List<PendingBundle> group) {
        if (group.size() == 1) {
            return group.get(0);
        }
        PendingBundle united = new PendingBundle(
                group.stream().filter(each -> each.hasCommits).findFirst().orElse(group.get(0)).sinceNanos);
        group.forEach(united::absorb);
        return united;
    }

    private void absorb(PendingBundle later) {
        later.marks.forEach((partition, mark) -> {
            mark(partition, mark);
            if (wasReadBefore(partition, later.markedIn.get(partition))) {
                missingInputs.remove(partition);
            }
            if (!later.missing.contains(partition)) {
                missing.remove(partition);
            }
        });
        later.unmarked.forEach(partition -> mark(partition, null));
        later.lanes.forEach(lanes::putIfAbsent);
        later.missingInputs.forEach((partition, read) -> missingInputs.merge(partition, read, Bundle::further));
        markedIn.putAll(later.markedIn);
        later.readIn.forEach((partition, round) -> readIn.merge(partition, round, Math::max));
        members.addAll(later.members);
        reads.addAll(later.reads);
        hasCommits |= later.hasCommits;
        whole |= later.whole;
        stuck |= later.stuck;
    }

    private void mark(PartitionId partition, @Nullable Mark mark) {
        members.add(partition);
        if (mark == null) {
            marks.remove(partition);
            missing.remove(partition);
            unmarked.add(partition);
        } else {
            marks.put(partition, mark);
            missing.add(partition);
            unmarked.remove(partition);
        }
    }
}

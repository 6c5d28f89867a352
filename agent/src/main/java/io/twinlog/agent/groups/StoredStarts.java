package io.twinlog.agent.groups;

import io.twinlog.core.call.Done;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.Start;
import io.twinlog.core.groups.WriterGroup;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.PartitionId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.jspecify.annotations.Nullable;

/** Keeps each {@link Start} in its group's coordinator, for as long as the group has members, and across flips. */
final class StoredStarts {
    private StoredStarts() {}

    /** Null also if it was noted for an earlier topic of that name. */
    static @Nullable Start get(Shard shard, Start.Key key) {
        Commit stored = shard.offset(holder(shard), key.stored());
        return stored == null || shard.partition(key.slot(), stored.topicId()) == null ? null : Start.of(stored);
    }

    static void put(Shard shard, Start.Key key, Start start, List<CoordinatorRecord> records) {
        if (key.fits()) {
            records.add(GroupRecords.offset(holder(shard), key.stored(), start.toCommit(System.currentTimeMillis())));
        }
    }

    /** A coordinator that fails is swept the next time. */
    static void sweep(Coordinator coordinator) {
        coordinator.ask(StoredStarts::unused).thenAccept(found -> {
            if (!found.isEmpty()) {
                coordinator.submit((shard, records) -> {
                    delete(shard, unused(shard), records);
                    return Done.DONE;
                });
            }
        });
    }

    /** The members that a failover dismissed are still expected for a while. */
    private static List<Start.Key> unused(Shard shard) {
        if (shard.access() != GroupAccess.OPEN || shard.recentFailover() != null) {
            return List.of();
        }
        return keys(shard).stream()
                .filter(key -> {
                    Group group = shard.group(key.group());
                    return group == null || group.isEmpty() || get(shard, key) == null;
                })
                .toList();
    }

    private static void delete(Shard shard, List<Start.Key> keys, List<CoordinatorRecord> records) {
        keys.forEach(key -> records.add(GroupRecords.deletion(holder(shard), key.stored())));
    }

    /** At a promotion, puts the old writer's in place of this cluster's own. */
    static void replace(
            Shard shard,
            Cuts cuts,
            Map<String, WriterGroup<CoordinatorRecord>> groups,
            List<CoordinatorRecord> records) {
        Map<Start.Key, Start> starts = new HashMap<>();
        WriterGroup<CoordinatorRecord> held = groups.get(holder(shard));
        (held == null ? Map.<Slot, Commit>of() : held.offsets()).forEach((stored, commit) -> {
            Start.Key key = Start.Key.of(stored);
            WriterGroup<CoordinatorRecord> group = key == null ? null : groups.get(key.group());
            if (key != null && group != null && !group.offsets().containsKey(key.slot())) {
                starts.put(key, Start.of(commit));
            }
        });
        if (cuts.lossy()) {
            starts.replaceAll((key, start) -> new Start(start.offset(), cuts.generation(), start.topicId()));
            // Such a group may have read for weeks, so where it began says nothing of where it stood.
            starts.keySet()
                    .removeIf(key ->
                            Objects.requireNonNull(groups.get(key.group())).hasNowhereToResume());
            groups.forEach((name, group) -> {
                if (shard.covers(name) && group.hasNowhereToResume()) {
                    noteKept(shard, cuts, name, shard.members(group), starts);
                }
            });
        }
        delete(shard, keys(shard), records);
        starts.forEach((key, start) -> put(shard, key, cuts.lossy() ? withinCut(cuts, key, start) : start, records));
    }

    private static void noteKept(
            Shard shard, Cuts cuts, String group, WriterGroup.Members members, Map<Start.Key, Start> starts) {
        for (Slot slot : members.anyStatic() ? Set.<Slot>of() : members.assigned()) {
            PartitionId partition = shard.partition(slot, Commit.NO_TOPIC_ID);
            if (partition != null && shard.covers(slot)) {
                starts.put(
                        new Start.Key(group, slot),
                        new Start(Long.MAX_VALUE, cuts.generation() - 1, partition.topic()));
            }
        }
    }

    /** A leader applies a cut that comes late. */
    static Start withinCut(Cuts cuts, Start.Key key, Start start) {
        PartitionId partition = new PartitionId(start.topicId(), key.slot().partition());
        return cuts.pending().contains(partition) ? start : start.atMost(Resets.cut(cuts, partition));
    }

    private static List<Start.Key> keys(Shard shard) {
        return shard.slots(holder(shard)).stream()
                .map(Start.Key::of)
                .filter(Objects::nonNull)
                .toList();
    }

    private static String holder(Shard shard) {
        return GroupMark.group(shard.link().spec());
    }
}

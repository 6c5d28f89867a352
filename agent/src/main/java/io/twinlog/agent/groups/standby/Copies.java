package io.twinlog.agent.groups.standby;

import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.WriterGroup;
import io.twinlog.core.link.PartitionId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.modern.share.ShareGroup;

/** Makes a coordinator's offsets equal to the writer's. Only offsets on linked topics are ever touched. */
public final class Copies {
    private static final WriterGroup<CoordinatorRecord> ABSENT = new WriterGroup<>(Map.of(), false, List.of());

    private Copies() {}

    /** For a shadow that is not whole: the offsets that were copied earlier stand in for those that it lacks. */
    public static Map<String, WriterGroup<CoordinatorRecord>> overEarlier(
            Shard shard, Map<String, WriterGroup<CoordinatorRecord>> groups) {
        Map<String, WriterGroup<CoordinatorRecord>> all = new HashMap<>(groups);
        for (String name : shard.names()) {
            if (shard.isCopy(name)) {
                all.put(name, groups.getOrDefault(name, ABSENT).over(shard.offsets(name)));
            }
        }
        return all;
    }

    /** Leaves out this cluster's own groups, of which the writer has only what once crossed from here. */
    public static Map<String, WriterGroup<CoordinatorRecord>> withoutOwn(
            Shard shard, Map<String, WriterGroup<CoordinatorRecord>> groups, Set<String> guests) {
        Map<String, WriterGroup<CoordinatorRecord>> all = new HashMap<>(groups);
        all.replaceAll((name, group) -> guests.contains(name) && shard.isLocal(name) ? ABSENT : group);
        return all;
    }

    /** Under new patterns, a group that the writer lacks may never have been a copy. Returns those that it marks as local. */
    static Set<String> adopt(
            Shard shard, Map<String, WriterGroup<CoordinatorRecord>> groups, List<CoordinatorRecord> records) {
        Selection last = Selection.last(shard);
        Set<String> own = shard.names().stream()
                .filter(name -> !ShareOffsets.isHolder(name)
                        && shard.isCopy(name)
                        && !last.covered(shard, name)
                        && !groups.getOrDefault(name, ABSENT).exists())
                .collect(Collectors.toSet());
        own.forEach(name -> records.add(shard.markingLocal(name)));
        return own;
    }

    /** Replaces all of the link's groups: one that is not given is one that the writer lacks. */
    public static void replaceAll(
            Shard shard,
            Map<String, WriterGroup<CoordinatorRecord>> groups,
            Set<String> spared,
            List<CoordinatorRecord> records) {
        Map<String, WriterGroup<CoordinatorRecord>> all = new HashMap<>(groups);
        shard.names().forEach(name -> all.putIfAbsent(name, ABSENT));
        all.keySet().removeAll(spared);
        replace(shard, all, records);
    }

    static void replace(
            Shard shard, Map<String, WriterGroup<CoordinatorRecord>> groups, List<CoordinatorRecord> records) {
        groups.forEach((name, group) -> {
            if (!shard.covers(name) || shard.isDeletingShareState(name)) {
                return;
            }
            if (!group.offsets().isEmpty() && isBareShareGroup(shard, name)) {
                shard.remove(name, records);
            } else if (shard.isLive(name)) {
                noteIfOutlived(shard, name, group, records);
                return;
            }
            if (shard.isLocal(name)) {
                if ((!group.exists() || shard.isUnlinked(group)) && shard.group(name) != null) {
                    return;
                }
                records.add(shard.unmarkingLocal(name));
            }
            replaceOffsets(shard, name, group, records);
        });
    }

    /** An idle share group of the link's topics gives way to a consumer group, as an idle consumer group does. */
    private static void noteIfOutlived(
            Shard shard, String name, WriterGroup<CoordinatorRecord> writers, List<CoordinatorRecord> records) {
        Note outlived = Note.on(Note.Kind.OUTLIVED, name);
        if (shard.group(name) instanceof ShareGroup group
                && group.isEmpty()
                && givesWay(shard, name, writers)
                && shard.notes().get(outlived) == null) {
            shard.notes().put(outlived, records);
        }
    }

    private static boolean givesWay(Shard shard, String name, WriterGroup<CoordinatorRecord> writers) {
        return crosses(shard, writers) && !readsUnlinked(shard, name);
    }

    /** Whether a share group would keep the name even at a promotion, so that the writer's offsets have no place. */
    public static boolean isTaken(Shard shard, String name, WriterGroup<CoordinatorRecord> writers) {
        return shard.isShareGroup(name) && shard.covers(name) && crosses(shard, writers) && readsUnlinked(shard, name);
    }

    private static boolean crosses(Shard shard, WriterGroup<CoordinatorRecord> writers) {
        return writers.offsets().keySet().stream().anyMatch(shard::carries);
    }

    private static boolean readsUnlinked(Shard shard, String name) {
        return !shard.sharePartitions(name).values().stream().allMatch(shard::carries);
    }

    /** At a promotion one with members gives way too. Returns the partitions of each that it removes. */
    public static Map<String, Set<PartitionId>> displaceShareGroups(
            Shard shard, Map<String, WriterGroup<CoordinatorRecord>> groups, List<CoordinatorRecord> records) {
        Map<String, Set<PartitionId>> removed = new HashMap<>();
        groups.forEach((name, writers) -> {
            if (shard.isShareGroup(name) && shard.covers(name) && givesWay(shard, name, writers)) {
                removed.put(name, shard.sharePartitions(name).keySet());
                shard.remove(name, records);
                shard.notes().delete(Note.on(Note.Kind.OUTLIVED, name), records);
            }
        });
        return removed;
    }

    /** It holds nothing but the name, which a consumer group has taken on the writer. */
    private static boolean isBareShareGroup(Shard shard, String name) {
        return shard.group(name) instanceof ShareGroup group
                && group.isEmpty()
                && shard.sharePartitions(name).isEmpty();
    }

    /** Sends away the members of the chosen groups, and keeps their offsets. */
    public static void dismissMembers(Shard shard, Predicate<String> chosen, List<CoordinatorRecord> records) {
        for (String name : shard.names().stream().filter(chosen).toList()) {
            Group group = Objects.requireNonNull(shard.group(name));
            boolean plain = group instanceof ClassicGroup classic && classic.isSimpleGroup();
            if (!plain && group.type() != Group.GroupType.SHARE) {
                shard.remove(name, records);
                if (!shard.slots(name).isEmpty()) {
                    records.add(GroupRecords.plainGroup(name));
                }
            }
        }
    }

    private static void replaceOffsets(
            Shard shard, String name, WriterGroup<CoordinatorRecord> group, List<CoordinatorRecord> records) {
        List<Slot> present = shard.slots(name);
        Set<Slot> deleted = new HashSet<>();
        Set<Slot> inherited = new HashSet<>();
        for (Slot slot : present) {
            if (group.exists()
                    && InheritedOffsets.stands(
                            shard, name, slot, group.offsets().get(slot), records)) {
                inherited.add(slot);
                continue;
            }
            // A tombstone also voids what an old transaction left open, which could otherwise surface later.
            // A group that the writer lacks may read another link's topics here on its own account.
            boolean writers = shard.covers(slot) || (group.exists() && shard.carries(slot));
            if (writers
                    && !shard.releases(slot)
                    && (!group.offsets().containsKey(slot) || shard.inTransaction(name, slot))) {
                records.add(GroupRecords.deletion(name, slot));
                deleted.add(slot);
            }
        }
        group.offsets().forEach((slot, commit) -> {
            if (shard.carries(slot)
                    && !shard.releases(slot)
                    && !inherited.contains(slot)
                    && (deleted.contains(slot) || !commit.equals(shard.offset(name, slot)))) {
                records.add(GroupRecords.offset(name, slot, commit));
            }
        });
        if (ShareOffsets.isHolder(name) && !deleted.isEmpty() && shard.isShareGroup(ShareOffsets.owner(name))) {
            shard.notes().put(Note.on(Note.Kind.OUTLIVED, ShareOffsets.owner(name)), records);
        }
        if (group.offsets().isEmpty() && !deleted.isEmpty() && deleted.size() == present.size()) {
            shard.remove(name, records);
        }
    }
}

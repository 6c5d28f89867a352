package io.twinlog.agent.groups.standby;

import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.WriterGroup;
import io.twinlog.core.link.Position;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.jspecify.annotations.Nullable;

/**
 * The commits of a group that another link has left to this one, and that the writer has only older copies of. Each stands
 * until the writer has a later one. Valid only inside a coordinator's operation.
 */
final class InheritedOffsets {
    /** Among the marks: this link's own patterns, when it last copied all groups. */
    private static final Slot PATTERNS = new Slot("patterns:", 0);

    private InheritedOffsets() {}

    /**
     * Returns the groups that it marks.
     *
     * @param changed whether any link's patterns have changed since the last time
     */
    static Set<String> mark(
            Shard shard,
            Map<String, WriterGroup<CoordinatorRecord>> writers,
            boolean changed,
            List<CoordinatorRecord> records) {
        String marks = GroupMark.group(shard.link().spec());
        String patterns = GroupMark.patternsOf(List.of(shard.link().spec()));
        Commit known = shard.offset(marks, PATTERNS);
        Set<String> inherited = new HashSet<>();
        if (known == null || !known.metadata().equals(patterns)) {
            Commit now = new Commit(new Position(0, -1), patterns, System.currentTimeMillis(), -1, Commit.NO_TOPIC_ID);
            records.add(GroupRecords.offset(marks, PATTERNS, now));
            return inherited;
        }
        for (String name : changed ? shard.names() : List.<String>of()) {
            WriterGroup<CoordinatorRecord> theirs = writers.get(name);
            Map<Slot, Commit> own = shard.offsets(name);
            if (theirs != null
                    && theirs.exists()
                    && shard.isCopy(name)
                    && Note.on(Note.Kind.GUEST, name).fits()
                    && lastMs(own) > lastMs(theirs.offsets())) {
                inherited.add(name);
                own.forEach((slot, commit) -> records.add(GroupRecords.offset(marks, markOf(name, slot), commit)));
            }
        }
        return inherited;
    }

    /** Whether the local commit is inherited, and still later than the writer's. Otherwise its mark goes. */
    static boolean stands(
            Shard shard, String group, Slot slot, @Nullable Commit writers, List<CoordinatorRecord> records) {
        String marks = GroupMark.group(shard.link().spec());
        Slot mark = markOf(group, slot);
        Commit inherited = shard.offset(marks, mark);
        if (inherited == null) {
            return false;
        }
        boolean stands = inherited.equals(shard.offset(group, slot))
                && (writers == null || writers.equals(inherited) || writers.timestampMs() < inherited.timestampMs());
        if (!stands) {
            records.add(GroupRecords.deletion(marks, mark));
        }
        return stands;
    }

    private static long lastMs(Map<Slot, Commit> offsets) {
        return offsets.values().stream().mapToLong(Commit::timestampMs).max().orElse(-1);
    }

    private static Slot markOf(String group, Slot slot) {
        return new Slot("inherited:" + slot.topic() + ":" + group, slot.partition());
    }
}

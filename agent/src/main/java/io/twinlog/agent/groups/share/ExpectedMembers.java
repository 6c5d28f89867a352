package io.twinlog.agent.groups.share;

import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.modern.share.ShareGroup;

/** A share group's members join again after a flip. Until then Kafka takes it for empty, and would let it be reset or deleted. */
public final class ExpectedMembers {
    private ExpectedMembers() {}

    /** Those that this coordinator has. */
    public static Set<Note> present(Shard shard) {
        Set<Note> members = new HashSet<>();
        for (String name : shard.names()) {
            if (shard.group(name) instanceof ShareGroup group) {
                group.members().keySet().forEach(id -> members.add(Note.expected(name, id)));
            }
        }
        return members;
    }

    /** At a promotion, for the groups whose start offsets have crossed. */
    public static void note(Shard shard, Set<Note> members, List<CoordinatorRecord> records) {
        members.stream()
                .filter(member -> shard.covers(member.group())
                        && !shard.slots(ShareOffsets.holder(member.group())).isEmpty())
                .forEach(member -> shard.notes().put(member, records));
    }

    static Done requireNone(Shard shard, String group, int sessionMs) {
        if (shard.group(group) instanceof ShareGroup share
                && share.isEmpty()
                && shard.notes().all().stream()
                        .anyMatch(note -> note.kind() == Note.Kind.EXPECTED
                                && note.group().equals(group)
                                && shard.notes().isYoungerThan(note, sessionMs))) {
            throw new NoAnswer("share group " + group + " awaits its members");
        }
        return Done.DONE;
    }
}

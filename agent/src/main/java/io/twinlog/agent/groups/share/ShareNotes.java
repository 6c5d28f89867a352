package io.twinlog.agent.groups.share;

import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.ShareState;
import io.twinlog.core.groups.Slot;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;

/** Keeps a share group's state in a partition as its holder's offset, with a note beside it. Valid only inside a coordinator's operation. */
final class ShareNotes {
    private ShareNotes() {}

    /** Another link's failover may have cut that link's topics, so only the start offset counts there. */
    static ShareState read(Shard shard, String group, Slot slot, Commit held) {
        return ShareState.of(held, shard.covers(slot) ? shard.notes().get(note(group, slot)) : null);
    }

    static boolean has(Shard shard, String group, Slot slot, ShareState state) {
        Commit held = shard.offset(ShareOffsets.holder(group), slot);
        return held != null
                && held.offset() == state.start()
                && (!shard.covers(slot)
                        || read(shard, group, slot, held).equals(ShareState.of(held, state.noteBeside(held))));
    }

    /** The offset differs from the last in its time at least, so that it shows any change to those who compare it. */
    static void write(
            Shard shard, String group, Slot slot, UUID topicId, ShareState state, List<CoordinatorRecord> records) {
        String holder = ShareOffsets.holder(group);
        Commit last = shard.offset(holder, slot);
        long time = Math.max(System.currentTimeMillis(), last == null ? 0 : last.timestampMs() + 1);
        Commit noted = ShareOffsets.noted(state.start(), topicId, shard.link().generation(), time);
        records.add(GroupRecords.offset(holder, slot, noted));
        if (state.runs().isEmpty() || !shard.covers(slot)) {
            shard.notes().delete(note(group, slot), records);
        } else {
            shard.notes().put(note(group, slot), state.noteBeside(noted), records);
        }
    }

    private static Note note(String group, Slot slot) {
        return new Note(Note.Kind.DELIVERED, ShareOffsets.holder(group), slot);
    }
}

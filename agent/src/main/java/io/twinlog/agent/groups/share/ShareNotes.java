package io.twinlog.agent.groups.share;

import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.ShareState;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;

/** Keeps a share group's state in a partition as its holder's offset, with a note beside it. Valid only inside a coordinator's operation. */
final class ShareNotes {
    private ShareNotes() {}

    static ShareState read(Shard shard, String group, Slot slot, Commit held) {
        Commit note = shard.notes().get(note(group, slot));
        return ShareState.of(
                held, note != null && (shard.covers(slot) || isOfSameRecords(shard, slot, note)) ? note : null);
    }

    /** For another link's topic, which that link's failover may have cut. */
    private static boolean isOfSameRecords(Shard shard, Slot slot, Commit note) {
        Shard topics = shard.ofTopic(slot.topic());
        Cuts cuts = topics == null ? null : topics.cuts();
        int noted = note.position().leaderEpoch();
        return noted == generationOf(shard, slot) || (cuts != null && !cuts.lossy() && noted == cuts.generation() - 1);
    }

    /** Whether Kafka may count records as delivered whose offsets another link's failover has given to new ones. */
    static boolean isCut(Shard shard, String group, Slot slot) {
        Shard topics = shard.covers(slot) ? null : shard.ofTopic(slot.topic());
        Cuts cuts = topics == null ? null : topics.cuts();
        Commit note = shard.notes().get(note(group, slot));
        return cuts != null && cuts.lossy() && note != null && note.position().leaderEpoch() < cuts.generation();
    }

    /** That of the records which this cluster has of another link's topic. An old writer may still have its suffix. */
    private static int generationOf(Shard shard, Slot slot) {
        Shard topics = shard.covers(slot) ? null : shard.ofTopic(slot.topic());
        if (topics == null) {
            return -1;
        }
        Link link = topics.link();
        boolean rejoins = link.phase() == Phase.DEPOSED
                || (link.state().hasRejoinOrder() && !link.state().justHandedOver());
        return link.generation() - (rejoins ? 1 : 0);
    }

    static boolean has(Shard shard, String group, Slot slot, ShareState state) {
        Commit held = shard.offset(ShareOffsets.holder(group), slot);
        Commit note = shard.notes().get(note(group, slot));
        return held != null
                && held.offset() == state.start()
                && (note == null || note.position().leaderEpoch() == generationOf(shard, slot))
                && read(shard, group, slot, held).equals(ShareState.of(held, state.noteBeside(held, -1)));
    }

    /** The offset differs from the last in its time at least, so that it shows any change to those who compare it. */
    static void write(
            Shard shard, String group, Slot slot, UUID topicId, ShareState state, List<CoordinatorRecord> records) {
        String holder = ShareOffsets.holder(group);
        Commit last = shard.offset(holder, slot);
        long time = Math.max(System.currentTimeMillis(), last == null ? 0 : last.timestampMs() + 1);
        Commit noted = ShareOffsets.noted(state.start(), topicId, shard.link().generation(), time);
        records.add(GroupRecords.offset(holder, slot, noted));
        if (state.runs().isEmpty()) {
            shard.notes().delete(note(group, slot), records);
        } else {
            shard.notes().put(note(group, slot), state.noteBeside(noted, generationOf(shard, slot)), records);
        }
    }

    private static Note note(String group, Slot slot) {
        return new Note(Note.Kind.DELIVERED, ShareOffsets.holder(group), slot);
    }
}

package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.agent.groups.coordinator.Notes;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.Start;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.producers.Recent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.jspecify.annotations.Nullable;

/**
 * Awaits the members that a flip carries over, where their own positions are all that their group has. One may have died
 * with its region, or ended its own session in a long pause, as librdkafka does. If it goes unheard, its starts are owed.
 */
public final class CarriedMembers {
    private static final int MAX_REMEMBERED = 200_000;

    private record Member(int generation, String group, String id) {}

    private final Returns returns;
    private final Recent<Member, Boolean> heardOnce = new Recent<>(MAX_REMEMBERED);

    public CarriedMembers(Returns returns) {
        this.returns = returns;
    }

    /**
     * At a promotion, once the members and the old writer's notes are in place.
     *
     * @param lossMs when the loss began
     */
    public static void await(Shard shard, int generation, long lossMs, List<CoordinatorRecord> records) {
        long now = System.currentTimeMillis();
        Map<Note, Long> awaited = new HashMap<>();
        for (String name : shard.names()) {
            shard.holders(name).forEach((slot, id) -> {
                Start start = startOf(shard, name, slot, generation, now);
                boolean kept = start != null && start.state() == Start.State.KEPT;
                if (start != null && (kept || Memberships.isClassic(shard.group(name), id))) {
                    // The holder that was noted is only some member of the asker's client ID.
                    shard.notes()
                            .put(
                                    Note.start(name, slot),
                                    start.heldBy(id.hashCode()).toCommit(),
                                    records);
                    // One that may have lost its first commit gets time to make another.
                    awaited.merge(
                            Note.awaited(name, id.hashCode()),
                            kept && !start.isLongBefore(lossMs) ? start.sinceMs() + Notes.WINDOW_MS : 0,
                            Math::max);
                }
            });
        }
        awaited.forEach((note, untilMs) -> shard.notes().put(note, untilMs, records));
    }

    /** Whether a kept member began so lately that it may be one that commits, and has lost its first. */
    static boolean mayHaveLostCommit(Shard shard, String group, Start start) {
        Commit awaited = shard.notes().get(Note.awaited(group, start.holder()));
        return awaited != null && awaited.offset() > 0;
    }

    /** Null where there is nothing to lose, or it is owed already. */
    private static @Nullable Start startOf(Shard shard, String group, Slot slot, int generation, long now) {
        PartitionId partition = shard.partition(slot, Commit.NO_TOPIC_ID);
        if (partition == null || !shard.reaches(slot) || shard.offset(group, slot) != null) {
            return null;
        }
        Start known = shard.notes().start(group, slot);
        if (known == null) {
            Start unknown = shard.covers(slot)
                    ? Start.unknown(generation, partition.topic(), now)
                    : Start.anywhere(partition.topic(), now);
            return unknown.become(Start.State.HELD, now);
        }
        return known.state() == Start.State.OWED ? null : known;
    }

    /** A heartbeat has come in a member's name, or it joins or leaves. */
    public void heardFrom(Shard shard, String group, String id, boolean leaves) {
        Note note = Note.awaited(group, id.hashCode());
        Commit awaited = id.isEmpty() ? null : shard.notes().get(note);
        if (awaited == null) {
            return;
        }
        if (!Memberships.knows(shard.group(group), id)) {
            // It may join again under this ID, and would then pass for the one that never left.
            returns.next(shard, group, (later, records) -> {
                later.notes().owe(group, start -> start.holder() == id.hashCode(), records);
                later.notes().delete(note, records);
            });
        } else if (System.currentTimeMillis() >= awaited.offset()
                // It may have given up before the answer to its first heartbeat came.
                && (leaves || heardOnce.put(new Member(shard.link().generation(), group, id), true) != null)) {
            returns.next(shard, group, (later, records) -> later.notes().delete(note, records));
        }
    }
}

package io.twinlog.core.groups;

import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A group as the writer has it, at one moment.
 *
 * @param transactional whether it commits offsets in transactions
 * @param membership the latest record of each membership key, in log order
 */
public record WriterGroup<R>(Map<Slot, Commit> offsets, boolean transactional, List<R> membership) {
    /**
     * What a promotion keeps of a group.
     *
     * @param keepsMembers whether they may go on as if nothing had happened
     */
    public record Cut<R>(WriterGroup<R> kept, boolean readLostRecords, boolean keepsMembers) {}

    /**
     * What the membership records say.
     *
     * @param assigned the partitions that the members hold
     * @param anyStatic whether one has a {@code group.instance.id}
     */
    public record Members(Set<Slot> assigned, boolean anyStatic) {}

    /** Finds the local partition that an offset was committed for. */
    public interface Partitions {
        @Nullable
        PartitionId find(Slot slot, UUID topicId);
    }

    /**
     * Clamps the offsets on the link's own topics. One on a partition that never arrived is dropped, or it would skip
     * records if that partition were made again. One on a pending partition waits for its cut.
     */
    public Cut<R> cut(Cuts cuts, Predicate<Slot> own, Partitions partitions, Members members, long nowMs) {
        Map<Slot, Commit> kept = new HashMap<>();
        boolean readLost = false;
        for (Map.Entry<Slot, Commit> entry : offsets.entrySet()) {
            Commit commit = entry.getValue();
            PartitionId partition = partitions.find(entry.getKey(), commit.topicId());
            Position end = partition == null ? null : cuts.positions().get(partition);
            boolean uncut =
                    partition != null && (!cuts.lossy() || cuts.pending().contains(partition));
            if (uncut || !own.test(entry.getKey())) {
                kept.put(entry.getKey(), commit);
            } else if (end == null) {
                readLost |= commit.offset() > 0;
            } else {
                boolean beyond = commit.offset() > end.offset();
                kept.put(entry.getKey(), beyond ? commit.loweredTo(end) : commit);
                readLost |= beyond;
            }
        }
        boolean keepsMembers = !cuts.lossy() || (hasNowhereToResume() && !members.anyStatic());
        if (!keepsMembers) {
            // Kafka expires the offsets of a group that it never saw with members by their own times.
            kept.replaceAll((slot, commit) -> commit.renewed(nowMs));
            startEmptyPartitions(cuts, partitions, members, kept, nowMs);
        }
        return new Cut<>(new WriterGroup<>(kept, transactional, membership), readLost, keepsMembers);
    }

    /** Whatever its {@code auto.offset.reset}, a member stood at 0 there. With no offset it would skip to the end. */
    private void startEmptyPartitions(
            Cuts cuts, Partitions partitions, Members members, Map<Slot, Commit> kept, long nowMs) {
        for (Slot slot : members.assigned()) {
            PartitionId partition = partitions.find(slot, Commit.NO_TOPIC_ID);
            Position end = partition == null ? null : cuts.positions().get(partition);
            if (partition != null && end != null && end.offset() == 0) {
                kept.putIfAbsent(slot, new Commit(new Position(0, -1), "", nowMs, -1, partition.topic()));
            }
        }
    }

    /** This group, with the offsets that were copied earlier wherever it has none as new. */
    public WriterGroup<R> over(Map<Slot, Commit> earlier) {
        Map<Slot, Commit> all = new HashMap<>(earlier);
        offsets.forEach((slot, commit) ->
                all.merge(slot, commit, (was, is) -> was.timestampMs() > is.timestampMs() ? was : is));
        return new WriterGroup<>(all, transactional, membership);
    }

    /** Whether it would resume before some of these offsets. */
    public boolean isBelow(Map<Slot, Commit> others) {
        return others.entrySet().stream().anyMatch(other -> {
            Commit own = offsets.get(other.getKey());
            return own == null || own.offset() < other.getValue().offset();
        });
    }

    public boolean exists() {
        return !offsets.isEmpty() || !membership.isEmpty();
    }

    /** Its members' own positions are all that it has: dismissed, they would skip to the end by default. */
    private boolean hasNowhereToResume() {
        return offsets.isEmpty() && !transactional;
    }
}

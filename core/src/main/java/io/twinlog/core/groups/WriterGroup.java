package io.twinlog.core.groups;

import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** Finds the local partition that an offset was committed for. */
    public interface Partitions {
        @Nullable
        PartitionId find(Slot slot, UUID topicId);
    }

    /**
     * Clamps the offsets on the link's topics. One on a partition that never arrived is dropped, or it would skip
     * records if that partition were made again. One on a pending partition waits for its cut.
     */
    public Cut<R> cut(Cuts cuts, Predicate<Slot> linked, Partitions partitions) {
        Map<Slot, Commit> kept = new HashMap<>();
        boolean readLost = false;
        boolean lostWithoutEpoch = false;
        for (Map.Entry<Slot, Commit> entry : offsets.entrySet()) {
            if (!linked.test(entry.getKey())) {
                continue;
            }
            Commit commit = entry.getValue();
            PartitionId partition = partitions.find(entry.getKey(), commit.topicId());
            Position end = partition == null ? null : cuts.positions().get(partition);
            if (partition != null && cuts.pending().contains(partition)) {
                kept.put(entry.getKey(), commit);
            } else if (end == null) {
                readLost |= commit.offset() > 0;
            } else {
                kept.put(entry.getKey(), commit.at(CommitLimit.clamp(commit.position(), end)));
                readLost |= commit.offset() > end.offset();
                lostWithoutEpoch |= commit.offset() > end.offset() && !commit.hasEpoch();
            }
        }
        boolean keepsMembers = !cuts.lossy() || (findsTruncations() && !lostWithoutEpoch);
        return new Cut<>(new WriterGroup<>(kept, transactional, membership), readLost, keepsMembers);
    }

    /** This group, with earlier offsets wherever it has none. */
    public WriterGroup<R> over(Map<Slot, Commit> earlier) {
        Map<Slot, Commit> all = new HashMap<>(earlier);
        all.putAll(offsets);
        return new WriterGroup<>(all, transactional, membership);
    }

    public boolean exists() {
        return !offsets.isEmpty() || !membership.isEmpty();
    }

    /**
     * Whether its members are better left running once records may be lost. Their stale commits must show by their
     * epoch. Members with no offsets would resume from {@code auto.offset.reset}, which skips by default. A transactional
     * group must go back to its committed offsets, since outputs that it saw committed may be gone.
     */
    private boolean findsTruncations() {
        return !transactional && (offsets.isEmpty() || offsets.values().stream().anyMatch(Commit::hasEpoch));
    }
}

package io.twinlog.core.point;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Positions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a recovery point differs from the one before it.
 *
 * @param required marks of the partitions that commits wrote since then, and of the transaction logs
 * @param optional marks of partitions with no commit since then, whose old mark is as good as this one
 * @param bundles those commits, and the ones that are stuck
 * @param whole whether it builds on no earlier point; one bundle then holds every partition, and names no producer
 * @param gone partitions that were asked about, and no longer exist on the writer
 * @param heldMs how long the coordinators held commits for it
 * @param stagesMs how long each step of the round took
 * @param epochs the leader epochs of the marked partitions, where a mark has an older one; null if no round was taken
 */
public record PointDelta(
        Marks required,
        Marks optional,
        List<Bundle> bundles,
        boolean whole,
        Set<PartitionId> gone,
        long heldMs,
        @Nullable Map<String, Long> stagesMs,
        @Nullable Marks epochs) {
    /** Nothing has happened. The controller was not asked, so this proves nothing about stuck commits. */
    static final PointDelta IDLE = new PointDelta(Marks.NONE, Marks.NONE, List.of(), false, Set.of(), 0);

    PointDelta(
            Marks required, Marks optional, List<Bundle> bundles, boolean whole, Set<PartitionId> gone, long heldMs) {
        this(required, optional, bundles, whole, gone, heldMs, null, null);
    }

    static PointDelta whole(Marks marks) {
        return new PointDelta(
                marks,
                Marks.NONE,
                List.of(new Bundle(marks.byPartition().keySet(), Positions.NONE, false)),
                true,
                Set.of(),
                0);
    }

    boolean provesNothing() {
        return !whole
                && required.byPartition().isEmpty()
                && optional.byPartition().isEmpty()
                && gone.isEmpty();
    }
}

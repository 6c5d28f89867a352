package io.twinlog.core.point;

import io.twinlog.core.link.PartitionId;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a recovery point differs from the one before it.
 *
 * @param required marks of the partitions that commits wrote since then, and of the transaction logs
 * @param optional marks of partitions with no commit since then, whose old mark is as good as this one
 * @param bundles those commits, and the ones that are stuck; null if the point is whole, and does not say
 * @param gone partitions that were asked about, and no longer exist on the writer
 * @param heldMs how long the coordinators held commits for it
 */
public record PointDelta(
        Marks required, Marks optional, @Nullable List<Bundle> bundles, Set<PartitionId> gone, long heldMs) {
    /** Nothing has happened. The controller was not asked, so this proves nothing about stuck commits. */
    static final PointDelta IDLE = new PointDelta(Marks.NONE, Marks.NONE, List.of(), Set.of(), 0);

    static PointDelta whole(Marks marks) {
        return new PointDelta(marks, Marks.NONE, null, Set.of(), 0);
    }

    boolean provesNothing() {
        return bundles != null
                && required.byPartition().isEmpty()
                && optional.byPartition().isEmpty()
                && gone.isEmpty();
    }
}

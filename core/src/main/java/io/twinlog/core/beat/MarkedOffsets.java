package io.twinlog.core.beat;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.Layout;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Safe offsets that wait until the recovery point has marked all that was acknowledged before them. Copies are not synced, and
 * after a loss of power only a mark shows that one is short.
 */
final class MarkedOffsets {
    final Map<PartitionId, Mark> offsets;

    /** Every commit that was acknowledged before this time is among them. */
    final long untilNanos;

    private final Causes causes;
    private final Function<PartitionId, @Nullable Mark> point;
    private final Map<PartitionId, Extent> awaited = new HashMap<>();

    MarkedOffsets(Causes causes, Function<PartitionId, @Nullable Mark> point) {
        this.causes = causes;
        this.point = point;
        offsets = causes.offsets.safe();
        untilNanos = causes.offsets.safeUntil(causes.tracks.latestNanos());
        causes.tracks.all().forEach((partition, track) -> {
            if (!Layout.isLog(partition)) {
                awaited.put(partition, track.written());
            }
        });
    }

    /** The partitions whose marks they still wait for. */
    Set<PartitionId> unmarked() {
        awaited.entrySet().removeIf(each -> isMarked(each.getKey(), each.getValue()));
        return awaited.keySet();
    }

    /** After an unclean election only the present end can be reached. */
    private boolean isMarked(PartitionId partition, Extent then) {
        Track track = causes.tracks.get(partition);
        return track == null
                || !causes.holdsUp(partition, track)
                || reaches(partition, track, then)
                || reaches(partition, track, track.written());
    }

    private boolean reaches(PartitionId partition, Track track, Extent end) {
        Mark mark = point.apply(partition);
        return end.isKnown()
                && (end.replicated() <= Math.max(0, track.written().start())
                        || (mark != null
                                && mark.offset() >= end.replicated()
                                && mark.leaderEpoch() >= end.leaderEpoch()));
    }
}

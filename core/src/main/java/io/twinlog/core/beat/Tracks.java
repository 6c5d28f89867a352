package io.twinlog.core.beat;

import io.twinlog.core.link.PartitionId;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Every partition's {@link Track}. One that is level costs nothing here until it changes. */
final class Tracks {
    private final Map<PartitionId, Track> all = new HashMap<>();
    private final Map<PartitionId, Track> behind = new HashMap<>();

    /** Also of partitions that no beat has named yet. */
    private final Map<PartitionId, Extent> copies = new HashMap<>();

    private long latestNanos = Track.UNDATED;

    /** Takes in a complete beat. */
    void written(Map<PartitionId, Extent> changed, Set<PartitionId> gone, long askedNanos) {
        for (PartitionId partition : gone) {
            all.remove(partition);
            behind.remove(partition);
        }
        changed.forEach((partition, extent) -> {
            Track track = all.computeIfAbsent(
                    partition,
                    absent -> new Track(copies.getOrDefault(partition, Extent.UNKNOWN), latestNanos, askedNanos));
            track.written(extent, latestNanos);
            sort(partition, track);
        });
        latestNanos = askedNanos;
    }

    void copied(PartitionId partition, Extent copy) {
        copies.put(partition, copy);
        Track track = all.get(partition);
        if (track != null) {
            track.copied(copy, latestNanos);
            sort(partition, track);
        }
    }

    /** A leader has stopped reporting on it. What it had replicated stays true of a partition that the writer has. */
    void unreported(PartitionId partition) {
        if (!all.containsKey(partition)) {
            copies.remove(partition);
        }
    }

    /** When the latest complete beat was asked for. */
    long latestNanos() {
        return latestNanos;
    }

    /** The time before which all that was acknowledged has come this far, in the partitions that count. */
    long until(Stage stage, BiPredicate<PartitionId, Track> counts) {
        long until = latestNanos;
        for (Map.Entry<PartitionId, Track> each : behind.entrySet()) {
            long own = each.getValue().until(stage);
            until = own < until && counts.test(each.getKey(), each.getValue()) ? own : until;
        }
        return until;
    }

    /** The partitions that count, and lack something from before a time. */
    Set<PartitionId> behindSince(long nanos, BiPredicate<PartitionId, Track> counts) {
        return behind.entrySet().stream()
                .filter(each ->
                        each.getValue().until(Stage.KEPT) < nanos && counts.test(each.getKey(), each.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    boolean isLevel() {
        return behind.isEmpty();
    }

    @Nullable
    Track get(PartitionId partition) {
        return all.get(partition);
    }

    Map<PartitionId, Track> all() {
        return Collections.unmodifiableMap(all);
    }

    private void sort(PartitionId partition, Track track) {
        if (track.until(Stage.KEPT) == Track.LEVEL) {
            behind.remove(partition);
        } else {
            behind.put(partition, track);
        }
    }
}

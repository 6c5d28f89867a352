package io.twinlog.core.beat;

import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.Layout;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Works out what a failover would keep, and so which offsets and log starts may take effect. Times are the standby's
 * driver's, counted from the stream's start.
 *
 * <p>What a beat shows happened before its answer came. All that was acknowledged before then lies within any beat that
 * is asked for afterwards. So the one is safe once a failover would keep the other, and no clocks are compared.
 */
final class Causes {
    /** Any partition holds things up for this long. The standby has a copy of a new one well within it. */
    static final Duration JOINING = Duration.ofSeconds(10);

    final Tracks tracks = new Tracks();
    final WaitingOffsets offsets = new WaitingOffsets();
    final WaitingStarts starts = new WaitingStarts(tracks);
    final OwedStarts owed = new OwedStarts(tracks);

    private final Predicate<PartitionId> isProtected;

    private final int firstEpoch;

    Causes(int generation, Predicate<PartitionId> isProtected) {
        firstEpoch = EpochBands.firstEpoch(generation);
        this.isProtected = isProtected;
    }

    /** Takes in a complete beat. */
    void written(Map<PartitionId, Extent> changed, Set<PartitionId> gone, long askedNanos, long answeredNanos) {
        Map<PartitionId, Mark> offsetEnds = new HashMap<>();
        changed.forEach((partition, extent) -> {
            if (Layout.isLog(partition, Shadow.OFFSETS) && extent.isKnown()) {
                offsetEnds.put(partition, extent.mark());
            }
        });
        long previousNanos = tracks.latestNanos();
        offsets.add(offsetEnds, previousNanos, answeredNanos);
        tracks.written(changed, gone, askedNanos);
        Stream.concat(changed.keySet().stream(), gone.stream()).forEach(partition -> {
            starts.consider(partition, answeredNanos);
            owed.consider(partition, previousNanos);
        });
    }

    void copied(PartitionId partition, Extent copy, long nowNanos) {
        tracks.copied(partition, copy);
        starts.consider(partition, nowNanos);
        owed.consider(partition, Track.UNDATED);
    }

    /**
     * The time before which a failover keeps all that was acknowledged, in every topic.
     *
     * @param commitsNanos the same for commits of transactions, which are acknowledged before their markers are written
     */
    long keptUntil(long commitsNanos) {
        return Math.min(commitsNanos, tracks.until(Stage.KEPT, (partition, track) -> true));
    }

    /** The same without the unprotected partitions. */
    long protectedUntil(long commitsNanos) {
        return Math.min(commitsNanos, tracks.until(Stage.KEPT, this::holdsUp));
    }

    /** Returns the partitions whose starts could wait no longer. */
    Set<PartitionId> releaseStarts(long keptUntilNanos, boolean nearlyFull, long nowNanos) {
        return starts.release(
                keptUntilNanos,
                () -> tracks.until(
                        Stage.REPLICATED, (partition, track) -> !track.isOvertaken() && holdsUp(partition, track)),
                nearlyFull,
                nowNanos);
    }

    boolean holdsUp(PartitionId partition, Track track) {
        return isProtected.test(partition)
                || isPastOlderRecords(track)
                || tracks.latestNanos() - track.firstSeenNanos() < JOINING.toNanos();
    }

    /** Only the first copy of what a topic held before it joined the link may be passed over. */
    private boolean isPastOlderRecords(Track track) {
        Extent copy = track.copy();
        if (!copy.isKnown()) {
            // No leader copies it, so any result that it has taken would be lost.
            return !track.written().isKnown() || track.written().leaderEpoch() >= firstEpoch;
        }
        return copy.arrived() <= copy.start() || copy.leaderEpoch() >= firstEpoch;
    }

    /** Whether nothing is on its way or waiting. */
    boolean isAtRest() {
        return tracks.isLevel() && offsets.isEmpty() && starts.isEmpty();
    }
}

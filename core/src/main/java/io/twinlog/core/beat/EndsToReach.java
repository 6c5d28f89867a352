package io.twinlog.core.beat;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.point.Layout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Follows each copy to the end that its source had after some moment, each at its own pace and whatever the recovery point
 * does. Times are the stream's. See journal/level-by-ends.md.
 */
final class EndsToReach {
    /** Completes with the sources' starts. */
    final CompletableFuture<Positions> reached = new CompletableFuture<>();

    private final long sinceNanos;

    /** By broker. A {@link Track} would not do, since it remembers what a copy had before it lost its tail. */
    private final Map<Integer, Map<PartitionId, Extent>> copies = new HashMap<>();

    private final Map<PartitionId, Position> starts = new HashMap<>();

    /** Null until a beat has been asked for since then. */
    private @Nullable Map<PartitionId, Extent> ends;

    EndsToReach(long sinceNanos) {
        this.sinceNanos = sinceNanos;
    }

    /** Whether a broker's next report must be a whole one. */
    boolean lacksReport(int broker) {
        return !copies.containsKey(broker);
    }

    void copied(int broker, BeatCalls.Changes changes, long askedNanos) {
        if (changes.whole() && askedNanos > sinceNanos) {
            copies.put(broker, new HashMap<>());
        }
        Map<PartitionId, Extent> known = copies.get(broker);
        if (known != null) {
            known.keySet().removeAll(changes.gone());
            known.putAll(changes.changed().byPartition());
        }
    }

    /** @param leaders of the copies. One that was deposed may not know that, and have more than its successor. */
    void look(Tracks tracks, ToIntFunction<PartitionId> leaders) {
        if (tracks.latestNanos() <= sinceNanos) {
            return;
        }
        Map<PartitionId, Extent> left = ends == null ? written(tracks) : ends;
        ends = left;
        left.entrySet().removeIf(end -> {
            Track track = tracks.get(end.getKey());
            if (track == null) {
                return true;
            }
            end.setValue(nearer(end.getValue(), track.written()));
            return isReached(end.getKey(), end.getValue(), leaders.applyAsInt(end.getKey()));
        });
        if (left.isEmpty()) {
            reached.complete(new Positions(starts));
        }
    }

    /** Empty until the writer has named its logs. */
    Set<PartitionId> behind() {
        return ends == null ? Set.of() : new HashSet<>(ends.keySet());
    }

    private static Map<PartitionId, Extent> written(Tracks tracks) {
        Map<PartitionId, Extent> written = new HashMap<>();
        tracks.all().forEach((partition, track) -> written.put(partition, track.written()));
        return written;
    }

    /** Any later end proves as much, and after an election the first may never be reached. */
    private static Extent nearer(Extent first, Extent latest) {
        return !first.isKnown() || (latest.isKnown() && latest.replicated() <= first.replicated()) ? latest : first;
    }

    private boolean isReached(PartitionId partition, Extent end, int leader) {
        Extent copy = copies.getOrDefault(leader, Map.of()).getOrDefault(partition, Extent.UNKNOWN);
        boolean done = end.isKnown() && copy.reaches(Stage.REPLICATED, end.replicated(), end.epochToReach());
        if (done && end.start() > 0 && !Layout.isLog(partition)) {
            starts.put(partition, new Position(end.start(), -1));
        }
        return done;
    }
}

package io.twinlog.core.beat;

import io.twinlog.core.link.PartitionId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/** The writer's log starts, each waiting until a failover keeps all that was acknowledged before the deletion. */
final class WaitingStarts {
    /** Then a start is taken all the same, or the standby's disks would fill. It may first wait as long for its turn. */
    static final Duration LIMIT = Duration.ofMinutes(5);

    /** Still longer than a healthy link needs. A full disk would stop the broker, and cost far more. */
    private static final Duration LIMIT_WHEN_NEARLY_FULL = Duration.ofSeconds(10);

    private record Start(long offset, long seenNanos) {}

    private final Tracks tracks;
    private final Map<PartitionId, Start> waiting = new HashMap<>();
    private final Map<PartitionId, Long> safe = new HashMap<>();

    WaitingStarts(Tracks tracks) {
        this.tracks = tracks;
    }

    /** Looks at a partition that has changed on either side. */
    void consider(PartitionId partition, long nowNanos) {
        Track track = tracks.get(partition);
        if (track == null
                || (track.written().isKnown()
                        && track.written().start() <= track.copy().start())) {
            waiting.remove(partition);
            safe.remove(partition);
        } else if (track.written().start() > Math.max(track.copy().start(), safe.getOrDefault(partition, 0L))) {
            waiting.putIfAbsent(partition, new Start(track.written().start(), nowNanos));
        }
    }

    /**
     * Returns the partitions whose wait ran out.
     *
     * @param replicatedUntilNanos for an overtaken copy. Commits that read it are kept only once it has gone on, so it can
     *     wait only for the rest to be replicated.
     */
    Set<PartitionId> release(
            long keptUntilNanos, LongSupplier replicatedUntilNanos, boolean nearlyFull, long nowNanos) {
        Duration limit = nearlyFull ? LIMIT_WHEN_NEARLY_FULL : LIMIT;
        Set<PartitionId> early = new HashSet<>();
        long replicated = waiting.isEmpty() ? Track.UNDATED : replicatedUntilNanos.getAsLong();
        Map.copyOf(waiting).forEach((partition, start) -> {
            Track track = tracks.get(partition);
            boolean due = start.seenNanos() <= (track != null && track.isOvertaken() ? replicated : keptUntilNanos);
            if (due || nowNanos - start.seenNanos() > limit.toNanos()) {
                waiting.remove(partition);
                safe.put(partition, start.offset());
                consider(partition, nowNanos);
                early.addAll(due ? Set.of() : Set.of(partition));
            }
        });
        return early;
    }

    /** Those that their copies have yet to take. */
    Map<PartitionId, Long> safe() {
        return safe;
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }
}

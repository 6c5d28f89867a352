package io.twinlog.core.flip;

import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One look at a standby's copies and shadows.
 *
 * @param ends how far each that could be handed over is replicated
 * @param whole whether every broker answered, and all that it leads could be handed over and is being mirrored
 */
record Holdings(Map<PartitionId, Position> ends, boolean whole) {
    static final Holdings UNKNOWN = new Holdings(Map.of(), false);

    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Never fails. */
    static CompletableFuture<Holdings> of(Site site, Link standby) {
        return Rounds.askAll(site, new Steps.ListCopies(standby.at()), TIMEOUT).handle((brokers, silence) -> {
            if (silence != null) {
                return UNKNOWN;
            }
            Map<PartitionId, Position> ends = new HashMap<>();
            brokers.forEach(copies -> ends.putAll(copies.fit().byPartition()));
            return new Holdings(ends, brokers.stream().allMatch(Steps.Copies::whole));
        });
    }

    boolean reach(Positions point) {
        for (Map.Entry<PartitionId, Position> wanted : point.byPartition().entrySet()) {
            Position end = ends.get(wanted.getKey());
            if (end == null || !reaches(end, wanted.getValue())) {
                return false;
            }
        }
        return true;
    }

    /** A log without records has no epoch. */
    private static boolean reaches(Position end, Position wanted) {
        return end.offset() >= wanted.offset()
                && (end.leaderEpoch() == wanted.leaderEpoch() || end.leaderEpoch() < 0 || wanted.leaderEpoch() < 0);
    }
}

package io.twinlog.core.producers;

import io.twinlog.core.producers.TransactionalId.State;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A transactional ID's last record in a copy of the other cluster's transaction log. A record that only sets the ID aside
 * says nothing new, so the place is that of the record before.
 *
 * @param used whether the place is that of the ID's use on that cluster, and not of a flip's mark
 * @param link the one that its last transaction wrote; null if none, or if compaction has hidden it
 */
public record Sighting(
        TransactionalId id,
        int leaderEpoch,
        long offset,
        boolean used,
        @Nullable UUID link) {
    /** @param link the one that the record names; only an unfinished transaction's does */
    public static Sighting of(
            @Nullable Sighting before, TransactionalId id, int leaderEpoch, long offset, @Nullable UUID link) {
        Marking mark = id.mark();
        if (before != null && mark != null && !id.isCarried()) {
            return new Sighting(id, before.leaderEpoch, before.offset, before.used, before.link);
        }
        boolean ends = before != null && !before.id.isIdle() && mark == null && id.state() != State.EMPTY;
        return new Sighting(
                id, leaderEpoch, offset, mark == null, before != null && ends && link == null ? before.link : link);
    }

    /** Every link's shadow copies the same log, so places compare across them. */
    public boolean isAfter(Sighting other) {
        return leaderEpoch != other.leaderEpoch ? leaderEpoch > other.leaderEpoch : offset > other.offset;
    }
}

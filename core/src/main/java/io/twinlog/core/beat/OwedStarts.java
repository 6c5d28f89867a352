package io.twinlog.core.beat;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.Layout;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/** How far back the copies have every log start that the writer had. A standby is not level while it could undo a deletion. */
final class OwedStarts {
    /**
     * @param askedNanos of a beat in which the writer's log began there
     * @param takenUntilNanos the copy has each start from before then
     */
    private record Owed(long offset, long askedNanos, long takenUntilNanos) {}

    private final Tracks tracks;
    private final Map<PartitionId, Owed> owed = new HashMap<>();

    OwedStarts(Tracks tracks) {
        this.tracks = tracks;
    }

    /** @param levelNanos until when the copy had the writer's start, if it owed none */
    void consider(PartitionId partition, long levelNanos) {
        Track track = tracks.get(partition);
        if (track == null || Layout.isLog(partition)) {
            owed.remove(partition);
        } else if (track.written().isKnown()) {
            long taken = Math.max(0, track.copy().start());
            Owed before = owed.get(partition);
            if (taken >= track.written().start()) {
                owed.remove(partition);
            } else if (before == null || taken >= before.offset()) {
                owed.put(
                        partition,
                        new Owed(
                                track.written().start(),
                                tracks.latestNanos(),
                                before == null ? levelNanos : before.askedNanos()));
            }
        }
    }

    /** Empty if no copy owes a start. */
    OptionalLong takenUntil() {
        return owed.values().stream().mapToLong(Owed::takenUntilNanos).min();
    }
}

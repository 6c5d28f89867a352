package io.twinlog.core.migration;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import java.util.Map;
import java.util.TreeMap;

/**
 * A log as its leader on the source holds it.
 *
 * @param end beyond the high watermark while a write with {@code acks=1} has yet to be replicated
 */
public record SourceRange(long start, long end, int leaderEpoch) {
    public static Positions ends(Map<PartitionId, SourceRange> ranges) {
        Map<PartitionId, Position> ends = new TreeMap<>();
        ranges.forEach((id, range) -> ends.put(id, new Position(range.end(), range.leaderEpoch())));
        return new Positions(ends);
    }
}

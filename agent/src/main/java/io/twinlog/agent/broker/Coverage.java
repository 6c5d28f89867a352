package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.point.StoredPoint;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** What the usable recovery point covers, as this broker's view has it. From PROMOTING on, the point no longer moves. */
public interface Coverage {
    /** The same answers for a point that never moves. */
    Coverage at(StoredPoint pinned);

    /** What a failover keeps of a replica: the offset of its first uncovered commit marker, or else its log end. May read the log. */
    long keepBelow(Link link, UnifiedLog log);

    /** Whether a lossless failover promotes this cluster, or has. It keeps every log to its end, whatever the point. */
    boolean keepsAll(Link link);

    /** Where the point lies in a partition; null if no point of the followed generation has marked it. */
    @Nullable
    Position marked(Link link, PartitionId partition);

    /** Whether a partition has had its first copy: a point has marked it, or its standby became level with it. */
    boolean hasJoined(Link link, PartitionId partition);

    /** The whole mark, which covers nothing if there is none. */
    Mark mark(Link link, PartitionId partition);

    /** Whether a batch lies below the point. A shadow's partition is named with {@code Shadow.pointId()}. */
    boolean covers(Link link, PartitionId partition, long offset, int leaderEpoch);

    /**
     * Whether a producer's commit at this place in a shadow survives. The point may have moved past it for other
     * producers, while it waits for a partition that is stuck or slow.
     */
    boolean coversCommit(Link link, PartitionId shadow, long producerId, long offset, int leaderEpoch);

    /** Whether every producer's commits up to this place in a shadow survive. */
    boolean coversEveryCommit(Link link, PartitionId shadow, long offset, int leaderEpoch);
}

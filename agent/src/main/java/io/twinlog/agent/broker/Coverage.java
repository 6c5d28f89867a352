package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** What the usable recovery point covers, as this broker's view has it. From PROMOTING on, the point no longer moves. */
public interface Coverage {
    /** What a failover keeps of a replica: the offset of its first uncovered commit marker, or else its log end. May read the log. */
    long keepBelow(Link link, UnifiedLog log);

    /** Whether a batch lies below the point. A shadow's partition is named with {@code Shadow.pointId()}. */
    boolean covers(Link link, PartitionId partition, long offset, int leaderEpoch);
}

package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import org.apache.kafka.common.TopicPartition;

/**
 * On a writer: the logs that may lack what the standby holds, or are known to. Such a log serves the link nothing until the
 * standby has found its copy in it, or the operator has chosen. Cheap, and safe on any thread.
 */
public interface Doubts {
    /**
     * Exact on the log's leader from before Kafka elects it. On a standby, true only for an {@link Unconfirmed} link.
     *
     * @param id a coordinator's log goes by {@link Shadow#pointId}
     */
    boolean isInDoubt(Link link, PartitionId id);

    /** On its leader: the leader epoch before which a log last may have lost its end; -1 if it has not. */
    default int lossEpoch(TopicPartition log) {
        return -1;
    }

    /** A coordinator's log stays open, since it serves others too. Its coordinator must hold the link's groups or IDs. */
    default boolean isInDoubt(Link link, Shadow log, int partition) {
        return isInDoubt(link, new PartitionId(log.pointId(), partition));
    }
}

package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;
import kafka.cluster.Partition;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Which partitions of a writing link are open. */
public interface Openings {
    /** True if this leader's log has been cut for the link's generation, or never needed to be. Cheap. */
    boolean isOpen(Link link, Partition partition);

    /** True for any replica of a partition whose link opened without its cut. Cheap. */
    boolean awaitsCut(UnifiedLog log);
}

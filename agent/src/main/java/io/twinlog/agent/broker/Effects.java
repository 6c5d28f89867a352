package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.util.function.Predicate;

/** What may take effect on a standby: only that which a failover keeps with all that was acknowledged before it. */
public interface Effects {
    /** Tests a record of the offsets shadow, by its own offset and epoch. The shadow goes by {@code Shadow.pointId()}. */
    Predicate<Position> safeOffsets(Link link, PartitionId shadow);

    /** Whether this cluster is promoted after a loss of power, so that offsets which had taken effect may no longer be safe. */
    boolean hasLostPower(Link link);

    /** The highest log start that a copy may take now. */
    long startLimit(Link link, PartitionId partition);
}

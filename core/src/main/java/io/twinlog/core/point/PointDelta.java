package io.twinlog.core.point;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Positions;
import java.util.Set;

/**
 * How a recovery point differs from the one before it.
 *
 * @param required the partitions that commits wrote since then; the point is usable only once these have arrived
 * @param optional partitions with no commit since then, whose old mark is as good as this one
 * @param inputs how far those commits had read partitions that they did not write; the epochs are not known
 * @param gone partitions that were asked about, and no longer exist on the writer
 * @param heldMs how long the coordinators held commits for it
 */
public record PointDelta(Marks required, Marks optional, Positions inputs, Set<PartitionId> gone, long heldMs) {}

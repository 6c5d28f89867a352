package io.twinlog.core.point;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Commits of one round that can only be kept together. A cut keeps a prefix of each partition, so commits that share
 * a partition or a producer are one bundle, and so is a commit with the one whose output it read.
 *
 * @param members the partitions and {@link Lanes lanes} that they wrote; a partition that the round could not mark
 *     leaves the bundle open until a later one does
 * @param inputs how far they had read other partitions; release 0.3.0 gives no epochs
 * @param stuck whether one of them has yet to write all its markers
 */
public record Bundle(Set<PartitionId> members, Positions inputs, boolean stuck) {
    static Bundle union(List<Bundle> bundles) {
        Set<PartitionId> members = new HashSet<>();
        Map<PartitionId, Position> inputs = new HashMap<>();
        for (Bundle bundle : bundles) {
            members.addAll(bundle.members);
            bundle.inputs.byPartition().forEach((partition, read) -> inputs.merge(partition, read, Bundle::further));
        }
        return new Bundle(members, new Positions(inputs), bundles.stream().anyMatch(Bundle::stuck));
    }

    static Position further(Position one, Position other) {
        boolean sameEpoch = one.leaderEpoch() == other.leaderEpoch();
        return (sameEpoch ? one.offset() >= other.offset() : one.leaderEpoch() > other.leaderEpoch()) ? one : other;
    }

    /** By its offset alone, a copy that has yet to hear of an unclean election would seem to hold what was read since. */
    static boolean holds(Position copy, Position read) {
        return copy.offset() >= read.offset() && copy.leaderEpoch() >= read.leaderEpoch();
    }
}

package io.twinlog.core.sync;

import io.twinlog.core.link.StateCodec;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Stored on a cluster that issued producer IDs before it had a range of its own. Nothing shows whether their producers
 * still run, and its counter no longer shows that there were any.
 *
 * @param settledWith the clusters whose old IDs cannot meet these any more
 */
public record OldProducerIds(Set<String> settledWith) {
    public static final String OWNER = StateCodec.CLUSTER;
    public static final String KEY = "old-producer-ids";

    public OldProducerIds settled(String clusterId) {
        Set<String> all = new TreeSet<>(settledWith);
        all.add(clusterId);
        return new OldProducerIds(all);
    }

    /** What a cluster's note and counter say together. It must be stored before the counter leaves the shared range. */
    public static Optional<OldProducerIds> of(Optional<OldProducerIds> stored, long nextProducerId) {
        return stored.or(() -> nextProducerId > 0 && ProducerIdRanges.isShared(nextProducerId)
                ? Optional.of(new OldProducerIds(Set.of()))
                : Optional.empty());
    }

    public boolean mayMeet(String clusterId) {
        return !settledWith.contains(clusterId);
    }
}

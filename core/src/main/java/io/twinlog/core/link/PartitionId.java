package io.twinlog.core.link;

import java.util.Comparator;
import java.util.UUID;

/** A partition, named the same on both clusters. */
public record PartitionId(UUID topic, int index) implements Comparable<PartitionId> {
    private static final Comparator<PartitionId> ORDER =
            Comparator.comparing(PartitionId::topic).thenComparingInt(PartitionId::index);

    @Override
    public int compareTo(PartitionId other) {
        return ORDER.compare(this, other);
    }
}

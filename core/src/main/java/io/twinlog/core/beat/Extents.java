package io.twinlog.core.beat;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Rows;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** An extent for each of many partitions, encoded as five numbers a partition. */
public final class Extents {
    private final Map<PartitionId, Extent> byPartition;

    public Extents(Map<PartitionId, Extent> byPartition) {
        this.byPartition = Collections.unmodifiableMap(byPartition);
    }

    public Map<PartitionId, Extent> byPartition() {
        return byPartition;
    }

    /** The lesser ends go as distances from the last, which mostly take one byte. */
    @JsonValue
    List<Rows> pack() {
        return Rows.pack(
                byPartition,
                at -> List.of(at.start(), at.arrived() - at.kept(), at.arrived() - at.replicated(), at.arrived(), (long)
                        at.leaderEpoch()));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Extents unpack(List<Rows> topics) {
        return new Extents(Rows.unpack(
                topics,
                5,
                row -> new Extent(
                        row.get(0),
                        row.get(3) - row.get(1),
                        row.get(3) - row.get(2),
                        row.get(3),
                        Math.toIntExact(row.get(4)))));
    }
}

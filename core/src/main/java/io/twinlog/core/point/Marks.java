package io.twinlog.core.point;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Rows;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** A mark for each of many partitions, encoded as four numbers a partition. */
public final class Marks {
    public static final Marks NONE = new Marks(Map.of());

    private final Map<PartitionId, Mark> byPartition;

    public Marks(Map<PartitionId, Mark> byPartition) {
        this.byPartition = Collections.unmodifiableMap(byPartition);
    }

    public Map<PartitionId, Mark> byPartition() {
        return byPartition;
    }

    /** The offset, the epoch, and the distance back to the stable offset. */
    @JsonValue
    List<Rows> pack() {
        return Rows.pack(
                byPartition,
                mark -> List.of(mark.offset(), (long) mark.leaderEpoch(), mark.offset() - mark.stableOffset()));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Marks unpack(List<Rows> topics) {
        return new Marks(Rows.unpack(
                topics, 3, row -> new Mark(row.get(0), Math.toIntExact(row.get(1)), row.get(0) - row.get(2))));
    }
}

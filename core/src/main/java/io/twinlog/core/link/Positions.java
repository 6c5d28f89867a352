package io.twinlog.core.link;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A position for each of many partitions. It is encoded as a few numbers a partition, grouped by topic. */
public final class Positions {
    public static final Positions NONE = new Positions(Map.of());

    private final Map<PartitionId, Position> byPartition;

    public Positions(Map<PartitionId, Position> byPartition) {
        this.byPartition = Collections.unmodifiableMap(byPartition);
    }

    public Map<PartitionId, Position> byPartition() {
        return byPartition;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Positions positions && byPartition.equals(positions.byPartition);
    }

    @Override
    public int hashCode() {
        return byPartition.hashCode();
    }

    @Override
    public String toString() {
        return byPartition.toString();
    }

    public @Nullable Position get(PartitionId partition) {
        return byPartition.get(partition);
    }

    /** These positions, overridden by the later ones. */
    public Positions with(Positions later) {
        Map<PartitionId, Position> merged = new HashMap<>(byPartition);
        merged.putAll(later.byPartition);
        return new Positions(merged);
    }

    @JsonValue
    List<Rows> pack() {
        return Rows.pack(byPartition, at -> List.of(at.offset(), (long) at.leaderEpoch()));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Positions unpack(List<Rows> topics) {
        return new Positions(Rows.unpack(topics, 2, row -> new Position(row.get(0), Math.toIntExact(row.get(1)))));
    }
}

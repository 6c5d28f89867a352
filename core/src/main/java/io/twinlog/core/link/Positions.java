package io.twinlog.core.link;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A position for each of many partitions. It is encoded as a few numbers a partition, grouped by topic. */
public final class Positions {
    public static final Positions NONE = new Positions(Map.of());

    /** @param rows index, offset and epoch of each partition in turn */
    record Packed(UUID topic, List<Long> rows) {}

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
    List<Packed> pack() {
        Map<UUID, List<Long>> topics = new LinkedHashMap<>();
        new TreeMap<>(byPartition)
                .forEach((id, at) -> Collections.addAll(
                        topics.computeIfAbsent(id.topic(), topic -> new ArrayList<>()),
                        (long) id.index(),
                        at.offset(),
                        (long) at.leaderEpoch()));
        return topics.entrySet().stream()
                .map(e -> new Packed(e.getKey(), e.getValue()))
                .toList();
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Positions unpack(List<Packed> topics) {
        Map<PartitionId, Position> all = new HashMap<>();
        for (Packed topic : topics) {
            List<Long> rows = topic.rows();
            for (int i = 0; i < rows.size(); i += 3) {
                all.put(
                        new PartitionId(topic.topic(), Math.toIntExact(rows.get(i))),
                        new Position(rows.get(i + 1), Math.toIntExact(rows.get(i + 2))));
            }
        }
        return new Positions(all);
    }
}

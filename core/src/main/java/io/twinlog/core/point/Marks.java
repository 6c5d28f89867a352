package io.twinlog.core.point;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.twinlog.core.link.PartitionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A mark for each of many partitions, encoded as four numbers a partition. */
public final class Marks {
    public static final Marks NONE = new Marks(Map.of());

    private static final int ROW = 4;

    /** @param rows index, offset, epoch and distance back to the stable offset, of each partition in turn */
    record Packed(UUID topic, List<Long> rows) {}

    private final Map<PartitionId, Mark> byPartition;

    public Marks(Map<PartitionId, Mark> byPartition) {
        this.byPartition = Collections.unmodifiableMap(byPartition);
    }

    public Map<PartitionId, Mark> byPartition() {
        return byPartition;
    }

    @JsonValue
    List<Packed> pack() {
        Map<UUID, Packed> topics = new LinkedHashMap<>();
        byPartition.forEach((id, mark) -> Collections.addAll(
                topics.computeIfAbsent(id.topic(), topic -> new Packed(topic, new ArrayList<>()))
                        .rows(),
                (long) id.index(),
                mark.offset(),
                (long) mark.leaderEpoch(),
                mark.offset() - mark.stableOffset()));
        return List.copyOf(topics.values());
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Marks unpack(List<Packed> topics) {
        Map<PartitionId, Mark> all = new HashMap<>();
        for (Packed topic : topics) {
            List<Long> rows = topic.rows();
            for (int i = 0; i < rows.size(); i += ROW) {
                long offset = rows.get(i + 1);
                all.put(
                        new PartitionId(topic.topic(), Math.toIntExact(rows.get(i))),
                        new Mark(offset, Math.toIntExact(rows.get(i + 2)), offset - rows.get(i + 3)));
            }
        }
        return new Marks(all);
    }
}

package io.twinlog.core.link;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/**
 * One topic's part of a value for each of many partitions, as it is sent and stored.
 *
 * @param rows each partition's index and then its value's numbers, in turn
 */
public record Rows(UUID topic, List<Long> rows) {
    public static <T> List<Rows> pack(Map<PartitionId, T> values, Function<T, List<Long>> numbers) {
        Map<UUID, Rows> topics = new LinkedHashMap<>();
        values.forEach((id, value) -> {
            List<Long> rows = topics.computeIfAbsent(id.topic(), topic -> new Rows(topic, new ArrayList<>()))
                    .rows();
            rows.add((long) id.index());
            rows.addAll(numbers.apply(value));
        });
        return List.copyOf(topics.values());
    }

    /** @param width how many numbers a value has */
    public static <T> Map<PartitionId, T> unpack(List<Rows> topics, int width, Function<List<Long>, T> value) {
        Map<PartitionId, T> values = new HashMap<>();
        for (Rows topic : topics) {
            List<Long> rows = topic.rows();
            if (rows.size() % (width + 1) != 0) {
                throw new IllegalArgumentException("the last row of topic " + topic.topic() + " is incomplete");
            }
            for (int i = 0; i < rows.size(); i += width + 1) {
                values.put(
                        new PartitionId(topic.topic(), Math.toIntExact(rows.get(i))),
                        value.apply(rows.subList(i + 1, i + 1 + width)));
            }
        }
        return values;
    }
}

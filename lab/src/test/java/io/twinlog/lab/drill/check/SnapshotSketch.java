package io.twinlog.lab.drill.check;

import io.twinlog.core.store.Json;
import io.twinlog.core.store.StateCodec;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** A snapshot of the metadata log of a cluster with 11 topics of 12 partitions, and a link. */
final class SnapshotSketch {
    private static final int KAFKAS_OWN_BYTES = 20_000;
    private static final int PARTITIONS = 132;
    private static final int WIDTH = 12;

    /** Lanes that every piece lists, besides a few that come and go. */
    int stuckLanes;

    private final Random random;
    private final Map<String, String> values = new HashMap<>();

    private record Topic(UUID topic, List<Integer> rows) {}

    private record Piece(int generation, List<Topic> marks, List<Topic> behind) {}

    SnapshotSketch(Random random) {
        this.random = random;
    }

    void put(String name, String json) {
        values.put(name, json);
    }

    void report(String kind, int bytes) {
        put("report", Json.write(Map.of("kind", kind, "suffixes", "x".repeat(bytes))));
    }

    void piece(int generation, int marks) {
        Map<Integer, Topic> topics = new HashMap<>();
        random.ints(0, PARTITIONS)
                .distinct()
                .limit(marks)
                .forEach(partition -> topics.computeIfAbsent(
                                partition / WIDTH, id -> new Topic(new UUID(1, id), new ArrayList<>()))
                        .rows()
                        .addAll(row(partition % WIDTH)));
        List<Topic> behind = IntStream.concat(IntStream.range(0, stuckLanes), random.ints(random.nextInt(2), -10, 0))
                .mapToObj(producer -> new Topic(new UUID(-2, producer), row(0)))
                .toList();
        put(
                "point." + new UUID(random.nextLong(), random.nextLong()),
                Json.write(new Piece(generation, List.copyOf(topics.values()), behind)));
    }

    byte[] bytes() {
        List<SimpleRecord> records = new ArrayList<>(List.of(new SimpleRecord(new byte[KAFKAS_OWN_BYTES])));
        StateCodec.changes(Map.of(), "main", values).forEach((key, value) -> records.add(setting(key, value)));
        return Utils.toArray(MemoryRecords.withRecords(Compression.NONE, records.toArray(SimpleRecord[]::new))
                .buffer());
    }

    private List<Integer> row(int index) {
        return List.of(index, random.nextInt(100_000), 1 << 20, 0);
    }

    private static SimpleRecord setting(String key, String value) {
        ByteBuffer buffer = ByteBuffer.allocate(key.length() + value.length() + 30);
        ByteBufferAccessor out = new ByteBufferAccessor(buffer);
        out.writeByteArray(new byte[] {1, 4, 0, 4});
        for (String field : List.of(StateCodec.RESOURCE, key, value)) {
            out.writeUnsignedVarint(field.length() + 1);
            out.writeByteArray(field.getBytes(StandardCharsets.UTF_8));
        }
        out.writeUnsignedVarint(0);
        return new SimpleRecord(Utils.toArray(buffer.flip()));
    }
}

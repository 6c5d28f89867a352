package io.twinlog.lab.drill.check;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.point.Marks;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.store.Json;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/** A snapshot of the metadata log of a cluster with 11 topics of 12 partitions, and a link. */
final class SnapshotSketch {
    private static final int KAFKAS_OWN_BYTES = 20_000;
    private static final int PARTITIONS = 132;
    private static final int WIDTH = 12;
    private static final int PRODUCERS = 10;

    /** Lanes that each further piece lists, besides a few that come and go. */
    int stuckLanes;

    /** Marks of a deleted topic that each further piece holds. */
    int deadMarks;

    /** Further marks of one live partition that each further piece holds. */
    int repeatedMarks;

    /** Characters of an unknown field in each further piece. */
    int padding;

    private final Random random;
    private final Map<String, String> values = new HashMap<>(Map.of("", "{\"spec\":{\"name\":\"main\"},\"state\":{}}"));

    SnapshotSketch(Random random) {
        this.random = random;
    }

    void put(String name, String json) {
        values.put(name, json);
    }

    void report(String kind, int bytes) {
        put("report", Json.write(Map.of("kind", kind, "pending", List.of("x".repeat(bytes)))));
    }

    void piece(int generation, int partitions) {
        Map<PartitionId, Mark> marks = new HashMap<>();
        IntStream.concat(
                        random.ints(0, PARTITIONS).distinct().limit(partitions),
                        IntStream.range(PARTITIONS, PARTITIONS + deadMarks))
                .forEach(each -> marks.put(new PartitionId(new UUID(1, each / WIDTH), each % WIDTH), mark()));
        Map<PartitionId, Mark> behind = new HashMap<>();
        IntStream.concat(IntStream.range(0, stuckLanes), random.ints(random.nextInt(3), -PRODUCERS, 0))
                .forEach(producer -> behind.put(new PartitionId(new UUID(-2, producer), 0), mark()));
        String json = Json.write(new StoredPoint.Piece(generation, new Marks(marks), new Marks(behind)))
                .replaceFirst("\"rows\":\\[", "\"rows\":[" + "0,444,4194304,10,".repeat(repeatedMarks));
        put(
                StoredPoint.KEY_PREFIX + new UUID(random.nextLong(), random.nextLong()),
                padding == 0 ? json : "{\"more\":\"" + "x".repeat(padding) + "\"," + json.substring(1));
    }

    byte[] bytes() {
        List<SimpleRecord> records = new ArrayList<>(List.of(new SimpleRecord(new byte[KAFKAS_OWN_BYTES])));
        StateCodec.changes(Map.of(), "main", values).forEach((key, value) -> records.add(setting(key, value)));
        return Utils.toArray(MemoryRecords.withRecords(Compression.NONE, records.toArray(SimpleRecord[]::new))
                .buffer());
    }

    private Mark mark() {
        int offset = random.nextInt(100_000);
        return new Mark(offset, 1 << 20, offset);
    }

    /** Written by Kafka's own code, so that a change of its format shows here. */
    private static SimpleRecord setting(String key, String value) {
        ApiMessageAndVersion record = new ApiMessageAndVersion(
                new ConfigRecord()
                        .setResourceType(ConfigResource.Type.BROKER.id())
                        .setResourceName(StateCodec.RESOURCE)
                        .setName(key)
                        .setValue(value),
                ConfigRecord.HIGHEST_SUPPORTED_VERSION);
        ObjectSerializationCache cache = new ObjectSerializationCache();
        ByteBuffer buffer = ByteBuffer.allocate(MetadataRecordSerde.INSTANCE.recordSize(record, cache));
        MetadataRecordSerde.INSTANCE.write(record, cache, new ByteBufferAccessor(buffer));
        return new SimpleRecord(buffer.array());
    }
}

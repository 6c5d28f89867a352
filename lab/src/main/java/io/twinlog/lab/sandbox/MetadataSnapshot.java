package io.twinlog.lab.sandbox;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.store.Json;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Weighs a snapshot of the metadata log of a cluster with one link, so that its moment hardly matters. */
public final class MetadataSnapshot {
    /** Kafka's frame version, the type and version of a ConfigRecord, and the resource type of a broker. */
    private static final ByteBuffer BROKER_SETTING = ByteBuffer.wrap(new byte[] {1, 4, 0, 4});

    private static final Pattern KEY = Pattern.compile("v1/[^/]+/(point\\.[^#]+|report)#(\\d+)");
    private static final int MAX_PIECES = 64;
    private static final int NUMBERS_IN_ROW = 4;

    /** About what a piece spends on naming a topic or a producer's lane, and on one mark. */
    private static final int TOPIC_BYTES = 60;

    private static final int MARK_BYTES = 20;

    /** One JSON value of the link, which may be split over several settings. */
    private static final class Value {
        final SortedMap<Integer, String> parts = new TreeMap<>();
        long bytes;
    }

    private record Piece(ObjectNode json, long bytes) {
        int generation() {
            return json.required("generation").asInt();
        }
    }

    private MetadataSnapshot() {}

    /**
     * The snapshot's size, but for two things that swing by design. A standby adds pieces to its recovery point and merges
     * them all the time, so each mark counts once. A failover's or a rejoin's report lists what that one flip happened to
     * drop, so it does not count; a switchover's does.
     */
    public static long lastingBytes(byte[] snapshot) {
        Map<String, Value> values = values(snapshot);
        Value report = values.remove("report");
        long passing = report == null || json(report).required("kind").asText().equals("SWITCHOVER") ? 0 : report.bytes;
        return snapshot.length - passing - repeatedBytes(values.values());
    }

    /** Pieces of an earlier generation, or beyond the limit, should be gone, so they count in full. */
    private static long repeatedBytes(Collection<Value> point) {
        List<Piece> pieces =
                point.stream().map(value -> new Piece(json(value), value.bytes)).toList();
        int newest = pieces.stream().mapToInt(Piece::generation).max().orElse(0);
        Map<String, Set<Integer>> marked = new HashMap<>();
        long bytes = 0;
        for (Piece piece : pieces.stream()
                .filter(piece -> piece.generation() == newest)
                .limit(MAX_PIECES)
                .toList()) {
            for (JsonNode topic : piece.json().findParents("topic")) {
                Set<Integer> indexes =
                        marked.computeIfAbsent(topic.path("topic").asText(), id -> new HashSet<>());
                JsonNode rows = topic.required("rows");
                for (int i = 0; i < rows.size(); i += NUMBERS_IN_ROW) {
                    indexes.add(rows.path(i).asInt());
                }
            }
            JsonNode rest = piece.json().deepCopy().remove(List.of("generation", "marks", "behind"));
            bytes += piece.bytes() - (rest.isEmpty() ? 0 : rest.toString().length());
        }
        return bytes
                - marked.values().stream()
                        .mapToLong(indexes -> TOPIC_BYTES + (long) MARK_BYTES * indexes.size())
                        .sum();
    }

    private static Map<String, Value> values(byte[] snapshot) {
        Map<String, Value> values = new TreeMap<>();
        for (RecordBatch batch :
                MemoryRecords.readableRecords(ByteBuffer.wrap(snapshot)).batches()) {
            if (!batch.isControlBatch()) {
                batch.forEach(record -> collect(record, values));
            }
        }
        return values;
    }

    private static void collect(Record record, Map<String, Value> values) {
        ByteBuffer message = record.value().slice();
        int header = BROKER_SETTING.capacity();
        if (message.remaining() < header || !message.slice(0, header).equals(BROKER_SETTING)) {
            return;
        }
        ByteBufferAccessor fields = new ByteBufferAccessor(message.position(header));
        if (text(fields).equals("2147483647")) {
            Matcher key = KEY.matcher(text(fields));
            if (key.matches()) {
                Value value = values.computeIfAbsent(key.group(1), name -> new Value());
                value.parts.put(Integer.valueOf(key.group(2)), text(fields));
                value.bytes += record.sizeInBytes();
            }
        }
    }

    private static String text(ByteBufferAccessor fields) {
        return fields.readString(fields.readUnsignedVarint() - 1);
    }

    private static ObjectNode json(Value value) {
        return Json.read(String.join("", value.parts.values()), ObjectNode.class);
    }
}

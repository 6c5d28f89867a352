package io.twinlog.lab.sandbox;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.twinlog.core.Refusal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Rows;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.store.Json;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;

/**
 * What a snapshot of a linked cluster's metadata log holds. Its size swings with the recovery point, whose pieces are
 * added and merged all the time, so those are counted and not weighed.
 *
 * @param bytes without the point, and without a failover's or a rejoin's report, which lists what one flip dropped
 * @param strayPieces beyond the limit, or of an earlier generation
 * @param marks the partitions that any piece marks
 * @param lanes that any piece lists as behind
 * @param stuckLanes that many pieces list, or all if there are few
 * @param wholeBytes the file's size
 */
public record MetadataSnapshot(long bytes, long strayPieces, long marks, long lanes, long stuckLanes, long wholeBytes) {
    /** Kafka's frame version, the type and version of a ConfigRecord, and the resource type of a broker. */
    private static final ByteBuffer BROKER_SETTING = ByteBuffer.wrap(new byte[] {1, 4, 0, 4});

    private static final int MAX_PIECES = 64;
    private static final int NUMBERS_IN_MARK = 3;

    /** Half of what a merge leaves, and about 3 s of a standby's work. */
    private static final int STUCK_PIECES = 16;

    /** A piece of the recovery point as it is stored. The drill uses none of the point's own code. */
    record Piece(int generation, List<Rows> marks, List<Rows> behind) {}

    public static MetadataSnapshot of(byte[] file) {
        Map<String, Integer> sizes = new HashMap<>();
        Map<String, String> settings = settings(file, sizes);
        String link = StateCodec.links(settings).stream()
                .map(Link::name)
                .findFirst()
                .orElseThrow(() -> new Refusal("Growth cannot be judged: a node's newest metadata snapshot shows no"
                        + " link. Check that the node takes snapshots, and that Kafka's ConfigRecord is unchanged."));
        long uncounted = 0;
        Map<String, String> removals = new HashMap<>();
        List<Piece> pieces = new ArrayList<>();
        for (String name : StateCodec.attachmentNames(settings, link)) {
            String json = StateCodec.attachment(settings, link, name).orElse("");
            if (name.startsWith("point.")) {
                Piece piece = Json.read(json, Piece.class);
                pieces.add(piece);
                removals.put(name, "");
                String counted = Json.write(new Piece(piece.generation(), once(piece.marks()), once(piece.behind())));
                uncounted = Math.max(uncounted, json.length() - counted.length());
            } else if (name.equals("report")
                    && Json.read(json, FlipReport.class).kind() != FlipReport.Kind.SWITCHOVER) {
                removals.put(name, "");
            }
        }
        // What no count shows, such as a repeated row, weighs as if a full point had it in each piece.
        long bytes = file.length + MAX_PIECES * uncounted;
        for (String key : StateCodec.changes(settings, link, removals).keySet()) {
            bytes -= sizes.getOrDefault(key, 0);
        }
        int newest = pieces.stream().mapToInt(Piece::generation).max().orElse(0);
        long current =
                pieces.stream().filter(piece -> piece.generation() == newest).count();
        Map<PartitionId, Long> lanes = listings(pieces, Piece::behind);
        return new MetadataSnapshot(
                bytes,
                pieces.size() - Math.min(current, MAX_PIECES),
                listings(pieces, Piece::marks).size(),
                lanes.size(),
                lanes.values().stream()
                        .filter(times -> times >= Math.min(current, STUCK_PIECES))
                        .count(),
                file.length);
    }

    private static Map<PartitionId, List<Long>> byPartition(List<Rows> rows) {
        return Rows.unpack(rows, NUMBERS_IN_MARK, row -> row);
    }

    private static List<Rows> once(List<Rows> rows) {
        return Rows.pack(byPartition(rows), row -> row);
    }

    private static Map<PartitionId, Long> listings(List<Piece> pieces, Function<Piece, List<Rows>> list) {
        return pieces.stream()
                .flatMap(piece -> byPartition(list.apply(piece)).keySet().stream())
                .collect(groupingBy(id -> id, counting()));
    }

    /** Kafka's own reader would add three of the broker's jars to the command line. */
    private static Map<String, String> settings(byte[] file, Map<String, Integer> sizes) {
        Map<String, String> settings = new HashMap<>();
        int header = BROKER_SETTING.capacity();
        for (Record record :
                MemoryRecords.readableRecords(ByteBuffer.wrap(file)).records()) {
            ByteBuffer message = record.value().slice();
            if (message.remaining() > header && message.slice(0, header).equals(BROKER_SETTING)) {
                ByteBufferAccessor fields = new ByteBufferAccessor(message.position(header));
                if (text(fields).equals(StateCodec.RESOURCE)) {
                    String key = text(fields);
                    settings.put(key, text(fields));
                    sizes.put(key, record.sizeInBytes());
                }
            }
        }
        return settings;
    }

    private static String text(ByteBufferAccessor fields) {
        return fields.readString(fields.readUnsignedVarint() - 1);
    }
}

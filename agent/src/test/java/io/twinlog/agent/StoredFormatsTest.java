package io.twinlog.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.Mark;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.store.Json;
import io.twinlog.core.store.Packet;
import io.twinlog.core.store.StateCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What release 0.1.0 stored, taken from the disks of a pair that had failed over and rejoined. Every later release must
 * open it whole. Never change a sample: add a folder for a new version.
 */
class StoredFormatsTest {
    private static final Path SAMPLES = Path.of("src/test/resources/formats/v1");

    @ParameterizedTest
    @CsvSource({
        "'', io.twinlog.core.link.Link",
        "cuts, io.twinlog.core.link.Cuts",
        "report, io.twinlog.core.report.FlipReport",
        "outbox, io.twinlog.core.flip.Logbook$Outbox"
    })
    void theMetadataLogOpens(String name, Class<?> type) throws IOException {
        String stored = stored(name);

        assertKeeps(Json.TEXT.readTree(Json.write(Json.read(stored, type))), Json.TEXT.readTree(stored));
    }

    @ParameterizedTest
    @CsvSource({
        "event.bin, io.twinlog.core.report.Event",
        "quarantine-index.bin, io.twinlog.core.call.Quarantined$Saved",
        "quarantine-piece.bin, io.twinlog.core.call.Quarantined$Piece"
    })
    void historyAndQuarantineOpen(String file, Class<?> type) throws IOException {
        byte[] stored = Files.readAllBytes(SAMPLES.resolve(file));

        assertKeeps(
                Packet.read(Packet.write(Packet.read(stored, type)), JsonNode.class),
                Packet.read(stored, JsonNode.class));
    }

    /** Marks are stored in no set order. */
    @Test
    void aRecoveryPointOpens() throws IOException {
        StoredPoint.Piece piece = Json.read(stored("point.1"), StoredPoint.Piece.class);

        int numbers = Json.TEXT.readTree(stored("point.1")).path("marks").findValues("rows").stream()
                .mapToInt(JsonNode::size)
                .sum();
        assertThat(piece.marks().byPartition())
                .hasSize(numbers / 4)
                .containsEntry(new PartitionId(Shadow.OFFSETS.pointId(), 5), new Mark(263, 0, 262));
    }

    private static String stored(String name) throws IOException {
        Map<String, String> settings =
                Json.TEXT.readValue(SAMPLES.resolve("metadata.json").toFile(), new TypeReference<>() {});
        return StateCodec.attachment(settings, "main", name).orElseThrow();
    }

    @Test
    void quarantinedBatchesAreValid() throws IOException {
        Quarantined.Piece piece =
                Packet.read(Files.readAllBytes(SAMPLES.resolve("quarantine-piece.bin")), Quarantined.Piece.class);

        assertThat(MemoryRecords.readableRecords(ByteBuffer.wrap(piece.batches()))
                        .batches())
                .isNotEmpty()
                .allMatch(batch -> batch.isValid());
    }

    @Test
    void aGroupMarkOpens() throws IOException {
        assertThat(Json.read(Files.readString(SAMPLES.resolve("group-mark.json")), GroupMark.class))
                .isEqualTo(new GroupMark(true, 2, new GroupMark.Failover(2, 1799111691913L)));
    }

    /** A later release may add fields, but must keep every stored one. */
    private static void assertKeeps(JsonNode opened, JsonNode stored) {
        assertThat(opened.getNodeType()).isEqualTo(stored.getNodeType());
        if (stored.isObject()) {
            stored.properties().forEach(field -> assertKeeps(opened.path(field.getKey()), field.getValue()));
        } else if (stored.isArray()) {
            assertThat(opened).hasSameSizeAs(stored);
            for (int i = 0; i < stored.size(); i++) {
                assertKeeps(opened.get(i), stored.get(i));
            }
        } else {
            assertThat(opened).isEqualTo(stored);
        }
    }
}

package io.twinlog.agent;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.Start;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.producers.Interruption;
import io.twinlog.core.producers.Marking;
import io.twinlog.core.store.Json;
import io.twinlog.core.store.Packet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.coordinator.transaction.generated.TransactionLogValue;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * What each release stored, taken from real disks: v1 by 0.1.0, v1.2 by 0.2.0, and v1.3.1 by 0.3.0 and 0.3.1, but for
 * the rarer attachments, which were written by hand. v1.5.1 and v1.6 have made-up values, as the code of 0.5.1 and
 * 0.6.0 wrote them. Every later release must open it whole.
 * Never change a sample: add a folder for a release that stores something new.
 */
class StoredFormatsTest {
    private static final Path FORMATS = Path.of("src/test/resources/formats");
    private static final Path SAMPLES = FORMATS.resolve("v1");

    private static final String UNSYNCED = "agent.records.Reboots$Unsynced";

    /** By the first word of an attachment's name. "coordinator" stands for settled.N. */
    private static final Map<String, String> ATTACHMENTS = Map.ofEntries(
            entry("", "core.link.Link"),
            entry("cuts", "core.link.Cuts"),
            entry("moved-cuts", "core.move.MovedCuts"),
            entry("report", "core.report.FlipReport"),
            entry("report-slices", "core.flip.ReportSlices"),
            entry("outbox", "core.flip.Logbook$Outbox"),
            entry("point", "core.point.StoredPoint$Piece"),
            entry("absent", "agent.mirror.replicas.Absences$Note"),
            entry("refill", "agent.mirror.replicas.Refills$Refill"),
            entry("access", "agent.permissions.LocalAccess$Ledger"),
            entry("spares", "agent.follow.Spares"),
            entry("safe-offsets", "core.beat.SafeOffsets"),
            entry("held", "agent.mirror.writer.RestoredWriter$Held"),
            entry("rewinds", "agent.mirror.align.ReaderRewinds$Stored"),
            entry("lost-marks", "agent.mirror.copy.LostMarks$Stored"),
            entry("dropped", "agent.mirror.lossy.DroppedSuffixes$Stored"),
            entry("elected", "agent.mirror.writer.ElectedLineages$Stored"),
            entry("power-loss", "agent.log.PowerLosses$Note"),
            entry("accepted", "agent.mirror.writer.Acceptance"),
            entry("unclean", "agent.mirror.writer.UncleanSettings$Stored"),
            entry("inherited", "core.sync.Inheritance"),
            entry("topics-sorted", "agent.sync.LinkSync$Sorted"),
            entry("unjoined", "core.link.Uncompared"),
            entry("uncompared", "core.link.Uncompared"),
            entry("witnesses", "agent.links.OldBackups$Witnesses"),
            entry("peers", "agent.broker.PeerBrokers$Stored"),
            entry("names", "core.call.ClusterNames"),
            entry("serving", "core.link.Serving"),
            entry("departures", "core.permissions.Departures"),
            entry("unsettled", "core.producers.Unsettled"),
            entry("settled", "core.producers.Settled"),
            entry("coordinator", "core.producers.Settled$Note"),
            entry("retired", "agent.producers.RetiredLogs$End"),
            entry("promoted", "core.producers.Promoted"),
            entry("closed", "core.link.ClosedListeners"),
            entry("crossed", "agent.broker.Outline"),
            entry("adopted-acls", "agent.controller.AdoptedAcls"),
            entry("copied-groups", "agent.controller.CopiedGroups"),
            entry("migration", "core.migration.Migration"),
            entry("old-producer-ids", "core.sync.OldProducerIds"),
            entry("dropped-markers", "agent.log.DroppedMarkers$Stored"),
            entry("short-shadow", "agent.log.ShortShadows$Note"),
            entry("start", "agent.mirror.cut.ConfirmedStarts$Confirmed"),
            entry("holders", "agent.records.OldHolders$Stored"),
            entry("passed", "agent.records.Passes$Note"),
            entry("deleted-early", "agent.sync.EarlyDeletions$EarlyDeletion"),
            entry("refused-change", "core.flip.Alteration$Refused"),
            entry("opened", "core.flip.Logbook$Opened"),
            entry("unjudged", "core.flip.Unjudged"),
            entry("first-copy", "core.link.FirstCopy"),
            entry("stale-shadows", "core.mirror.StaleShadows"),
            entry("renewed", "core.mirror.StaleShadows$Renewed"),
            entry("standing", "core.mirror.Standing$Note"),
            entry("outcomes", "core.producers.Outcomes$Stored"),
            entry("deleting", "core.sync.Deletion"),
            entry("bases", "core.point.Bases"),
            entry("bypasses", "core.gray.Bypasses"),
            entry("kept-ids", "core.producers.KeptIds"),
            entry("level-starts", "core.beat.LevelStarts"),
            entry("withheld", "agent.sync.WithheldStarts$Withheld"),
            entry("share-places", "agent.groups.share.DeletedPlaces$Places"),
            entry("reset", "agent.tiered.Resets$Reset"),
            entry("new-producers", "core.sync.NewProducers"),
            entry("owed-restore", "agent.sync.KeptCopies$RestoreApart"));

    /** By the start of a sample's name. */
    private static final Map<String, String> RECORDS = Map.of(
            "event", "core.report.Event",
            "quarantine-index", "core.call.Quarantined$Saved",
            "quarantine-piece", "core.call.Quarantined$Piece",
            "producers", "core.call.Quarantined$Producers",
            "held", "agent.records.HeldRanges$Held",
            "purged", "core.call.Quarantined$Purged",
            "deleted", "core.call.DeletedTopics$Kept",
            "reads", "core.call.Quarantined$Reads");

    /** Every record that is stored as JSON or CBOR. */
    static Stream<Class<?>> types() {
        return Stream.of(ATTACHMENTS.values(), RECORDS.values(), List.of("core.groups.GroupMark", UNSYNCED))
                .flatMap(Collection::stream)
                .map(StoredFormatsTest::type);
    }

    private static Class<?> type(String name) {
        return ReflectionSupport.tryToLoadClass("io.twinlog." + name).getOrThrow(IllegalStateException::new);
    }

    private static List<Path> samples(String pattern) throws IOException {
        try (Stream<Path> files = Files.walk(FORMATS)) {
            return files.filter(file -> file.getFileName().toString().matches(pattern))
                    .toList();
        }
    }

    @Test
    void everyKindOfAttachmentOpens() throws IOException {
        Set<String> kinds = new HashSet<>();
        for (Path sample : samples("metadata.*json")) {
            Map<String, String> settings = Json.TEXT.readValue(sample.toFile(), new TypeReference<>() {});
            for (String key : settings.keySet()) {
                String[] parts = key.split("[/#]", 4);
                String kind = parts[2].startsWith("settled.") ? "coordinator" : parts[2].split("\\.", 2)[0];
                String stored =
                        StateCodec.attachment(settings, parts[1], parts[2]).orElseThrow();
                JsonNode opened = Json.TEXT.readTree(Json.write(Json.read(stored, type(ATTACHMENTS.get(kind)))));
                assertKeeps(opened, Json.TEXT.readTree(stored));
                kinds.add(kind);
            }
        }
        assertThat(kinds).isEqualTo(ATTACHMENTS.keySet());
    }

    @Test
    void everyKindOfRecordInHistoryAndQuarantineOpens() throws IOException {
        for (Map.Entry<String, String> kind : RECORDS.entrySet()) {
            List<Path> samples = samples(kind.getKey() + ".*bin");
            assertThat(samples).as(kind.getKey()).isNotEmpty();
            for (Path sample : samples) {
                byte[] stored = Files.readAllBytes(sample);
                assertKeeps(
                        Packet.read(Packet.write(Packet.read(stored, type(kind.getValue()))), JsonNode.class),
                        Packet.read(stored, JsonNode.class));
            }
        }
    }

    @Test
    void theNoteOfARebootOpens() throws IOException {
        String stored = Files.readString(FORMATS.resolve("v1.3.1/twinlog-unsynced"));

        assertKeeps(Json.TEXT.readTree(Json.write(Json.read(stored, type(UNSYNCED)))), Json.TEXT.readTree(stored));
    }

    @Test
    void theMarkOfATransactionalIdOpens() throws IOException {
        ByteBuffer stored = ByteBuffer.wrap(Files.readAllBytes(SAMPLES.resolve("transaction-state.bin")));
        short version = stored.getShort();
        long startTime = new TransactionLogValue(new ByteBufferAccessor(stored), version).transactionStartTimestampMs();

        assertThat(Marking.decode(startTime))
                .isEqualTo(new Marking(
                        Marking.tag(UUID.fromString("b5ee63a5-ee16-4b98-8ee9-e443e0e2c9dc")),
                        new Interruption((short) 1, false, false)));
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
    void aGroupMarkOpensUnlessItsVersionIsLater() throws IOException {
        GroupMark mark = new GroupMark(true, 2, new GroupMark.Failover(2, 1799111691913L));
        String written = mark.toCommit(0).metadata();

        assertThat(markIn(Files.readString(SAMPLES.resolve("group-mark.json")))).isEqualTo(mark);
        assertThat(markIn(written)).isEqualTo(mark);
        assertThat(markIn(Files.readString(FORMATS.resolve("v1.2/group-mark.json")))
                        .generation())
                .isEqualTo(2);
        assertThatThrownBy(() -> markIn(written.replace("\"version\":1", "\"version\":2")))
                .hasMessageContaining("later format version");
    }

    @Test
    void aStandbysGroupMarkKeepsItsPatterns() throws IOException {
        String stored = Files.readString(FORMATS.resolve("v1.3.1/group-mark.json"));

        assertKeeps(Json.TEXT.readTree(markIn(stored).toCommit(0).metadata()), Json.TEXT.readTree(stored));
    }

    @Test
    void theNotesOfGroupsOpen() throws IOException {
        assertThat(note("returned")).isEqualTo(Note.on(Note.Kind.RETURNED, "drill-group-0"));
        assertThat(note("dismissed").kind()).isEqualTo(Note.Kind.DISMISSED);
        assertThat(note("start")).isEqualTo(Note.start("drill-pipeline", new Slot("drill-input", 0)));

        ByteBufferAccessor stored = sample("note-start.bin");
        var value = new OffsetCommitValue(stored, stored.readShort());
        Start start =
                Start.of(new Commit(new Position(value.offset(), -1), value.metadata(), 0, -1, Commit.NO_TOPIC_ID));
        assertThat(start).isEqualTo(new Start(46, 1, Start.State.HELD, 1561589268, Commit.NO_TOPIC_ID, 0));
    }

    private static Note note(String kind) throws IOException {
        ByteBufferAccessor stored = sample("note-" + kind + "-key.bin");
        assertThat(stored.readShort()).isEqualTo(new OffsetCommitKey().apiKey());
        var key = new OffsetCommitKey(stored, (short) 0);
        return Note.of(new Slot(key.topic(), key.partition()));
    }

    private static ByteBufferAccessor sample(String name) throws IOException {
        return new ByteBufferAccessor(
                ByteBuffer.wrap(Files.readAllBytes(FORMATS.resolve("v1.3.1").resolve(name))));
    }

    private static GroupMark markIn(String metadata) {
        return GroupMark.of(new Commit(new Position(2, -1), metadata, 0, -1, Commit.NO_TOPIC_ID));
    }

    /** A later release may add fields, but must keep every stored one. */
    private static void assertKeeps(JsonNode opened, JsonNode stored) {
        assertThat(opened.getNodeType()).isEqualTo(stored.getNodeType());
        if (stored.isObject()) {
            stored.properties().forEach(field -> assertKeeps(opened.path(field.getKey()), field.getValue()));
        } else if (stored.path(0).has("rows")) {
            // Partitions are stored in no set order.
            assertThat(numbers(opened)).containsExactlyInAnyOrderElementsOf(numbers(stored));
        } else if (stored.isArray()) {
            assertThat(opened).hasSameSizeAs(stored);
            for (int i = 0; i < stored.size(); i++) {
                assertKeeps(opened.get(i), stored.get(i));
            }
        } else {
            assertThat(opened).isEqualTo(stored);
        }
    }

    private static List<String> numbers(JsonNode topics) {
        return topics.valueStream()
                .flatMap(topic -> topic.path("rows").valueStream().map(number -> topic.path("topic") + " " + number))
                .toList();
    }
}

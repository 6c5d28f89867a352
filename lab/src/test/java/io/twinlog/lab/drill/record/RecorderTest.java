package io.twinlog.lab.drill.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Refusal;
import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.ExportedAsCommitted;
import io.twinlog.lab.drill.record.Event.Failed;
import io.twinlog.lab.drill.record.Event.Fetched;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Refreshed;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Event.Stopped;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecorderTest {
    private static final Client CLIENT = new Client(Role.LIGHT_GROUP, 2_999);
    private static final long NOW_US = 1_800_000_000_000_000L;
    private static final List<Event> GENERAL = List.of(
            new Ended(CLIENT.id(1), 3, Outcome.REFUSED, NOW_US, NOW_US + 1, NOW_US + 2, "_TIMED_OUT"),
            new Failed(CLIENT, "fenced", NOW_US),
            new Refreshed(CLIENT, NOW_US),
            new ExportedAsCommitted(CLIENT.id(1)));
    private static final List<Event> OF_PARTITION = List.of(
            new Sent(300, CLIENT.id(2), 0, 64, false, -1, NOW_US, NOW_US + 5),
            new Read(300, CLIENT, 7, 1 << 20, CLIENT.id(3), CLIENT.id(4), CLIENT.id(5), NOW_US),
            new Committed(300, CLIENT, 8, NOW_US, NOW_US + 1),
            new Fetched(300, CLIENT, 8, NOW_US + 2, NOW_US + 3),
            new Stopped(300, CLIENT, 8, 9));

    @TempDir
    Path dir;

    @Test
    void mergesWhatSeveralShardsRecorded() throws IOException {
        record("a", GENERAL);
        record("b", OF_PARTITION);
        for (int bucket = 0; bucket <= Recorder.GENERAL_BUCKET; bucket++) {
            Path file = dir.resolve("b").resolve(Recorder.fileName(bucket));
            try (var packed = new GZIPOutputStream(Files.newOutputStream(Path.of(file + ".gz")))) {
                Files.copy(file, packed);
            }
            Files.delete(file);
        }

        Recording recording = new RecordingFiles(dir);
        Map<Integer, List<Event>> partitions = new ConcurrentHashMap<>();
        recording.forEachPartition(301, partitions::put);

        assertThat(recording.general()).isEqualTo(GENERAL);
        assertThat(partitions).hasSize(301).containsEntry(300, OF_PARTITION).containsEntry(44, List.of());
    }

    @Test
    void refusesAnUnfinishedRecording() throws IOException {
        record("a", GENERAL);
        Path file = dir.resolve("a").resolve(Recorder.fileName(Recorder.GENERAL_BUCKET));
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 20));

        assertThatThrownBy(() -> new RecordingFiles(dir).general())
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("unfinished");

        record("a", GENERAL);
        byte[] whole = Files.readAllBytes(file);
        for (int length = 0; length < whole.length; length++) {
            Files.write(file, Arrays.copyOf(whole, length));
            List<Event> soFar = RecordingFiles.soFar(dir).general();
            assertThat(soFar).isEqualTo(GENERAL.subList(0, soFar.size()));
        }
        assertThat(RecordingFiles.soFar(dir).general()).isEqualTo(GENERAL);
    }

    private void record(String shard, List<Event> events) throws IOException {
        try (Recorder recorder = new Recorder(dir.resolve(shard))) {
            events.forEach(recorder);
        }
    }
}

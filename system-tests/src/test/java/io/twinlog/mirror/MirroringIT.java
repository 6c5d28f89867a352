package io.twinlog.mirror;

import static io.twinlog.mirror.Site.COMPACTED;
import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.Brokers;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** East writes and west mirrors, over a line that is long enough for fetches to be pipelined. */
class MirroringIT {
    private static final Duration HOLD = Duration.ofSeconds(15);
    private static Sandbox sandbox;
    private static Site east;
    private static Site west;
    private static TopicPartition compacted;
    private static TopicPartition beheaded;

    @BeforeAll
    static void linkClustersThatHoldData(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        sandbox = Sandbox.up(
                folder,
                new SandboxOptions()
                        .rttMs(60)
                        .withoutLink()
                        .setting("socket.send.buffer.bytes", "102400")
                        .setting("auto.leader.rebalance.enable", "false")
                        .setting("log.cleaner.backoff.ms", "200")
                        .setting("log.initial.task.delay.ms", "0")
                        .setting("log.retention.check.interval.ms", "300")
                        .jvmOption("-Dtwinlog.cleaning.hold.ms=" + HOLD.toMillis()));
        east = new Site(sandbox, Sandbox.EAST);
        west = new Site(sandbox, Sandbox.WEST);
        compacted = east.create("compacted", COMPACTED, 101, 102, 103);
        east.write(compacted, List.of("a=1", "b=1", "a=2", "c=1", "a=3"));
        east.compactUntil(compacted, replica -> !replica.records().contains("a=2"));
        beheaded = east.create("beheaded", Map.of(), 101, 102, 103);
        try (var producer = east.producer(Map.of("linger.ms", 10_000))) {
            numbered("k", 10)
                    .forEach(text ->
                            producer.send(new ProducerRecord<>("beheaded", text.split("=")[0], text.split("=")[1])));
        }
        east.admin(admin -> admin.deleteRecords(Map.of(beheaded, RecordsToDelete.beforeOffset(4)))
                .all());
        sandbox.link();
    }

    @AfterEach
    void mirrorAgain() {
        west.twinlog("link", "resume");
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @Test
    void aFirstCopyKeepsCompactionGapsAndAStartInsideABatch() {
        eventually().untilAsserted(() -> {
            assertThat(west.read(compacted)).startsWith("b=1", "c=1", "a=3");
            assertThat(west.offset(compacted, OffsetSpec.latest()))
                    .isEqualTo(east.offset(compacted, OffsetSpec.latest()));
            assertThat(west.offset(beheaded, OffsetSpec.earliest())).isEqualTo(4);
            assertThat(west.read(beheaded)).isEqualTo(numbered("k", 10).subList(4, 10));
        });
        assertThat(west.reported("gap", beheaded)).isEmpty();
    }

    @Test
    void everyReplicaHoldsTheWritersBytesThroughLeaderChanges() {
        TopicPartition partition =
                east.create("codecs", Map.of("segment.bytes", String.valueOf(1 << 20)), 101, 102, 103);
        eventually().until(() -> west.describe(partition).isr().size() == 3);
        List.of(east, west).forEach(site -> Brokers.awaitTopic(sandbox, site.name(), partition.topic()));
        List<String> committed = new ArrayList<>();
        Random random = new Random(1);

        for (String codec : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
            var moves =
                    CompletableFuture.runAsync(() -> List.of(east, west).forEach(site -> site.moveLeader(partition)));
            try (var producer = east.producer(Map.of("compression.type", codec, "transactional.id", codec))) {
                producer.initTransactions();
                for (int round = 0; round < 6 || !moves.isDone(); round++) {
                    producer.beginTransaction();
                    List<String> values =
                            Stream.generate(() -> noise(random, 2000)).limit(40).toList();
                    values.forEach(value -> producer.send(new ProducerRecord<>("codecs", codec, value)));
                    producer.flush();
                    if (round % 3 == 0) {
                        producer.abortTransaction();
                    } else {
                        producer.commitTransaction();
                        values.forEach(value -> committed.add(codec + "=" + value));
                    }
                }
            }
            moves.join();
        }

        awaitSameBytes(partition, east.describe(partition).leader().id());
        eventually().until(() -> west.read(partition).equals(committed));
    }

    @Test
    void anIdlePartitionFollowsAnUncleanElectionAndItsReaderNotices() {
        TopicPartition partition = east.create("unclean", Map.of("min.insync.replicas", "1"), 102, 103);
        east.write(partition, numbered("kept", 5));
        sandbox.stop("east/103");
        east.write(partition, numbered("lost", 5));
        awaitSameBytes(partition, 102);
        try (var reader = west.consumer(partition)) {
            eventually().until(() -> reader.poll(Duration.ofMillis(200)) != null && reader.position(partition) == 10);

            sandbox.stop("east/102");
            sandbox.start("east/103");
            east.elect(partition, ElectionType.UNCLEAN, 103);
            sandbox.launch("east/102");

            awaitSameBytes(partition, 103);
            assertThat(west.replicas(partition).get(0).records()).isEqualTo(numbered("kept", 5));
            assertThat(west.quarantined(partition)).containsExactly("5-10");
            assertThat(west.reported("truncation", partition)).containsExactly("5-10");
            east.write(partition, numbered("new", 8));
            awaitSameBytes(partition, 103);
            assertThatThrownBy(() -> reader.poll(Duration.ofSeconds(60))).isInstanceOf(LogTruncationException.class);
        }
        sandbox.start("east/102");
    }

    /** @param missing Kafka's file after a crash in a cleaning, or ours after a cleaning under an earlier release */
    @ParameterizedTest
    @CsvSource({"uncommitted, cleaner-offset-checkpoint", "upgraded, upgraded-0/twinlog-cleaning"})
    void aValueThatWasCompactedAwayForATransactionComesBackWhenAnElectionTearsOffItsCommit(String topic, String missing)
            throws Exception {
        east.awaitInSync();
        Map<String, String> settings = new HashMap<>(COMPACTED);
        settings.put("min.insync.replicas", "1");
        TopicPartition partition = east.create(topic, settings, 102, 103);
        long writtenMs = System.currentTimeMillis();
        east.write(partition, List.of("k=old"));
        try (var producer = east.producer(Map.of("transactional.id", topic))) {
            producer.initTransactions();
            producer.beginTransaction();
            Site.send(producer, partition, "k=new");
            // Past segment.ms, so that the cleaner can take both values but not the marker.
            Thread.sleep(300);
            east.write(partition, List.of(Site.FILLER));
            sandbox.stop("east/103");
            producer.commitTransaction();
        }
        Supplier<Stream<ReplicaFiles>> others =
                () -> Stream.concat(Stream.of(east.replica(partition, 102)), west.replicas(partition).stream());
        eventually()
                .until(() -> others.get().allMatch(replica -> replica.records().equals(List.of("k=new", Site.FILLER))));
        assertThat(System.currentTimeMillis() - writtenMs)
                .as("the standby leaves recent records alone")
                .isGreaterThan(HOLD.toMillis());

        // The marker will be written again, and a second cleaning would hide what came back.
        east.configure(topic, "min.compaction.lag.ms", "3600000");
        sandbox.stop("east/102");
        Files.delete(Path.of(east.broker(102).logDirs().get(0), missing));
        sandbox.start("east/103");
        east.elect(partition, ElectionType.UNCLEAN, 103);
        sandbox.start("east/102");

        eventually()
                .untilAsserted(() -> assertThat(others.get().map(ReplicaFiles::records))
                        .containsOnly(List.of("k=old", "k=new", Site.FILLER)));
    }

    @Test
    void onlyTheWriterExpiresRecordsAndWhatItDeletesUncopiedIsReported() {
        TopicPartition partition = east.create("expiring", Map.of(), 101, 102, 103);
        eventually().until(() -> west.describe(partition).isr().size() == 3);
        east.write(partition, numbered("copied", 5));
        awaitSameBytes(partition, 101);
        west.twinlog("link", "pause");
        // Set any earlier, it could expire the copied records before the pause.
        east.configure("expiring", "retention.ms", "8000");
        eventually()
                .until(() -> west.setting("expiring", "retention.ms").value().equals("8000"));
        east.write(partition, numbered("missed", 5));

        eventually().until(() -> east.offset(partition, OffsetSpec.earliest()) == 10);

        assertThat(west.read(partition)).isEqualTo(numbered("copied", 5));
        assertThat(west.twinlog("status").path("lag_records").isNull()).isTrue();
        west.twinlog("link", "resume");
        eventually().until(() -> west.offset(partition, OffsetSpec.earliest()) == 10);
        assertThat(west.reported("gap", partition)).containsExactly("5-10");
    }

    @Test
    void aTombstoneWaitsForTheStandbyAndAfterTooLongThePartitionIsCopiedAgain() {
        TopicPartition partition = east.create("tombstones", COMPACTED, 101, 102, 103);
        east.write(partition, List.of("a=1", "a=2", "b=1"));
        east.compactUntil(partition, replica -> !replica.records().contains("a=1"));
        eventually().until(() -> west.read(partition).contains("a=2"));
        west.twinlog("link", "pause");
        long pausedNanos = System.nanoTime();

        east.write(partition, List.of("a=null"));
        east.compactUntil(
                partition, replica -> replica.records().stream().noneMatch(record -> record.startsWith("a=")));

        assertThat(Duration.ofNanos(System.nanoTime() - pausedNanos)).isGreaterThan(HOLD.dividedBy(2));
        assertThat(west.read(partition)).contains("a=2");
        west.twinlog("link", "resume");
        eventually()
                .untilAsserted(() -> assertThat(west.replicas(partition))
                        .allSatisfy(replica ->
                                assertThat(replica.records()).contains("b=1").doesNotContain("a=2")));
        assertThat(west.reported("recopy", partition)).hasSize(1);
    }

    @Test
    void aCorruptBatchStopsOnlyItsPartition() throws IOException {
        TopicPartition corrupt = east.create("corrupt", Map.of(), 101, 102, 103);
        TopicPartition sound = east.create("sound", Map.of(), 101, 102, 103);
        west.twinlog("link", "pause");
        east.write(corrupt, numbered("k", 3));
        ReplicaFiles source =
                east.replica(corrupt, east.describe(corrupt).leader().id());
        eventually()
                .until(() -> east.replicas(corrupt).stream()
                        .allMatch(replica -> replica.records().size() == 3));
        source.flipByte(source.bytes().length - 2);
        west.twinlog("link", "resume");

        eventually()
                .untilAsserted(() -> assertThat(west.twinlog("status").toString())
                        .contains("corrupt-0: the writer's batch at offset 2 is corrupt"));
        east.write(sound, numbered("k", 3));
        awaitSameBytes(sound, 101);
        assertThat(west.read(corrupt)).isEqualTo(numbered("k", 2));

        east.moveLeader(corrupt);
        awaitSameBytes(corrupt, east.describe(corrupt).leader().id());
    }

    @Test
    void aThrottleHoldsABacklogBackButNoOtherPartitionAndIsLiftedLive() {
        TopicPartition backlog = east.create("backlog", Map.of(), 101, 102, 103);
        TopicPartition live = east.create("live", Map.of(), 101, 102, 103);
        west.twinlog("link", "pause");
        String value = noise(new Random(2), 100_000);
        try (var producer = east.producer(Map.of())) {
            Stream.generate(() -> new ProducerRecord<>("backlog", "k", value))
                    .limit(400)
                    .forEach(producer::send);
        }
        west.twinlog("link", "alter", "--throttle", "10000");
        west.twinlog("link", "resume");
        eventually().until(() -> west.offset(backlog, OffsetSpec.latest()) > 0);

        east.write(live, numbered("k", 20));
        awaitSameBytes(live, 101);

        assertThat(west.offset(backlog, OffsetSpec.latest())).isLessThan(200);
        west.twinlog("link", "alter", "--throttle", "0");
        awaitSameBytes(backlog, 101);
    }

    private static void awaitSameBytes(TopicPartition partition, int writersBroker) {
        eventually().alias("the writer's bytes in each replica of " + partition).until(() -> {
            byte[] written = east.replica(partition, writersBroker).bytes();
            return written.length > 0
                    && west.replicas(partition).stream().allMatch(replica -> Arrays.equals(replica.bytes(), written));
        });
    }

    private static String noise(Random random, int bytes) {
        byte[] noise = new byte[bytes * 3 / 4];
        random.nextBytes(noise);
        return Base64.getEncoder().encodeToString(noise);
    }
}

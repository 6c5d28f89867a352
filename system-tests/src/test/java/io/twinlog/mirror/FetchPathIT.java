package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Dialer;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Which brokers and connections carry the records. */
@TestMethodOrder(MethodOrderer.MethodName.class)
class FetchPathIT {
    private static final int BROKERS = 3;
    private static final int BACKLOG = 1_000;

    private static Sandbox sandbox;
    private static Site east;
    private static Site west;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        sandbox = Sandbox.up(
                folder,
                new SandboxOptions()
                        .rttMs(60)
                        .setting("broker.session.timeout.ms", "30000")
                        .setting("leader.imbalance.check.interval.seconds", "3600"));
        east = new Site(sandbox, Sandbox.EAST);
        west = new Site(sandbox, Sandbox.WEST);
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @Test
    void aCopyIsLedByTheTwinOfItsSourcesLeaderAlsoWhenItGrows() {
        List<Integer> leaders = List.of(103, 103, 101, 102, 102, 102);
        Map<Integer, List<Integer>> first = Map.of(0, List.of(103, 101), 1, List.of(103, 102), 2, List.of(101, 102));
        east.admin(admin ->
                admin.createTopics(List.of(new NewTopic("twins", first))).all());
        eventually().until(() -> west.describe(new TopicPartition("twins", 2)) != null);
        List<List<Integer>> more = List.of(List.of(102, 101), List.of(102, 103), List.of(102, 101));
        east.admin(admin -> admin.createPartitions(Map.of("twins", NewPartitions.increaseTo(6, more)))
                .all());

        for (int index = 0; index < leaders.size(); index++) {
            TopicPartition partition = new TopicPartition("twins", index);
            int twin = leaders.get(index) + 100;
            eventually().untilAsserted(() -> {
                assertThat(west.describe(partition).leader().id()).isEqualTo(twin);
                assertThat(west.describe(partition).isr())
                        .extracting(Node::id)
                        .hasSize(2)
                        .contains(twin);
            });
            east.write(partition, List.of("a=1"));
            eventually().untilAsserted(() -> assertThat(west.read(partition)).containsExactly("a=1"));
        }
    }

    @Test
    void aBacklogMovesToAConnectionOfItsOwnAndBackWithoutLosingAByte() {
        TopicPartition backlog = east.create("backlog", Map.of(), 101, 102, 103);
        TopicPartition level = east.create("level", Map.of(), 101, 102, 103);
        east.write(level, List.of("first=1"));
        eventually().until(() -> west.read(level).size() == 1 && connections() == BROKERS);
        west.twinlog("link", "pause");
        String value = "v".repeat(100_000);
        try (var producer = east.producer(Map.of())) {
            IntStream.range(0, BACKLOG).forEach(i -> producer.send(new ProducerRecord<>("backlog", "k" + i, value)));
        }
        sandbox.slow(Sandbox.EAST, Sandbox.WEST, 1_000_000);
        west.twinlog("link", "resume");

        eventually().until(() -> connections() > BROKERS);
        east.write(level, numbered("k", 20));
        awaitSameBytes(level);
        // One more for the shadows, which have no backlog, and for longer than an unused connection is kept.
        eventually().during(Duration.ofSeconds(8)).until(() -> connections() >= BROKERS + 2);
        assertThat(west.offset(backlog, OffsetSpec.latest())).isLessThan(BACKLOG);

        sandbox.heal(Sandbox.WEST);
        awaitSameBytes(backlog);
        eventually().until(() -> connections() == BROKERS);
        east.write(backlog, numbered("k", 20));
        awaitSameBytes(backlog);
    }

    @Test
    void aStreamCarriesOnlyWhatChangedAndTellsAnErrorOnce() {
        int epoch = createOnOneBroker("streamed", 4);
        TopicPartition written = new TopicPartition("streamed", 1);
        try (RawStream stream = open("streamed")) {
            IntStream.range(0, 4).forEach(index -> stream.want(index, index == 3 ? epoch + 1 : epoch));
            var first = stream.next(0, 1 << 20);
            assertThat(first).containsOnlyKeys(0, 1, 2, 3);
            assertThat(first.get(3).errorCode()).isEqualTo(Errors.UNKNOWN_LEADER_EPOCH.code());
            assertThat(stream.next(600, 1 << 20)).isEmpty();

            for (long offset = 0; offset < 2; offset++) {
                var held = CompletableFuture.supplyAsync(() -> stream.next(3_600_000, 1 << 20));
                east.write(written, List.of("a=1"));
                assertThat(held.join()).containsOnlyKeys(1);
                assertThat(offsets(held.join().get(1))).containsExactly(offset);
            }

            east.deleteBefore(written, 1);
            eventually()
                    .until(() -> stream.next(300, 1 << 20).values().stream()
                            .anyMatch(part ->
                                    part.logStartOffset() == 1 && offsets(part).isEmpty()));
        }
    }

    @Test
    void aPartitionThatJoinsAStreamDoesNotWaitOutTheRequestsThatAreHeld() {
        int epoch = createOnOneBroker("joined", 2);
        TopicPartition joining = new TopicPartition("joined", 1);
        east.write(joining, List.of("a=1"));
        try (RawStream stream = open("joined")) {
            stream.want(0, epoch);
            assertThat(stream.next(0, 1 << 20)).containsOnlyKeys(0);
            stream.sendAhead(3_600_000);
            stream.want(1, epoch);
            stream.sendAhead(3_600_000);

            assertThat(offsets(stream.receive().get(1))).containsExactly(0L);
            east.write(joining, List.of("a=2"));
            assertThat(offsets(stream.receive().get(1))).containsExactly(1L);
        }
    }

    @Test
    void backlogsTakeTurnsAndLeaveRoomInEachAnswerForAPartitionThatKeepsUp() {
        int epoch = createOnOneBroker("turns", 3);
        try (var producer = east.producer(Map.of())) {
            IntStream.range(0, 40)
                    .forEach(i -> producer.send(new ProducerRecord<>("turns", i % 2, "k", "v".repeat(100_000))));
        }
        try (RawStream stream = open("turns")) {
            IntStream.range(0, 3).forEach(index -> stream.want(index, epoch));
            Map<Integer, List<Long>> got = Map.of(0, new ArrayList<>(), 1, new ArrayList<>(), 2, new ArrayList<>());
            Runnable take = () -> stream.next(0, 250_000)
                    .forEach((index, part) -> got.get(index).addAll(offsets(part)));
            take.run();
            for (int records = 1; records <= 4; records++) {
                east.write(new TopicPartition("turns", 2), List.of("a=1"));
                take.run();
                assertThat(got.get(2)).hasSize(records);
            }
            assertThat(List.of(got.get(0), got.get(1)))
                    .allSatisfy(offsets -> assertThat(offsets).hasSizeBetween(2, 8));
            IntStream.range(0, 30).forEach(answer -> take.run());
            assertThat(got.get(0))
                    .isEqualTo(got.get(1))
                    .isEqualTo(LongStream.range(0, 20).boxed().toList());
        }
    }

    /** Returns the leader epoch of its partitions. */
    private static int createOnOneBroker(String topic, int partitions) {
        Map<Integer, List<Integer>> replicas =
                IntStream.range(0, partitions).boxed().collect(Collectors.toMap(index -> index, index -> List.of(101)));
        east.admin(admin -> admin.createTopics(
                        List.of(new NewTopic(topic, replicas).configs(Map.of("min.insync.replicas", "1"))))
                .all());
        TopicPartition last = new TopicPartition(topic, partitions - 1);
        eventually().until(() -> west.describe(last) != null);
        return east.admin(admin ->
                        admin.listOffsets(Map.of(last, OffsetSpec.latest())).partitionResult(last))
                .leaderEpoch()
                .orElseThrow();
    }

    private static RawStream open(String topic) {
        return new RawStream(
                east.broker(101).address(io.twinlog.lab.sandbox.Node.DIRECT),
                Dialer.of(Map::of),
                east.describeAll().get(topic).topicId());
    }

    private static List<Long> offsets(FetchResponseData.PartitionData part) {
        List<Long> offsets = new ArrayList<>();
        FetchResponse.recordsOrFail(part).records().forEach(record -> offsets.add(record.offset()));
        return offsets;
    }

    @Test
    void recordsThatOnlyTheStandbysLeaderHasCountAsLagInTimeToo() {
        // Otherwise the copy would go on without the paused replica.
        TopicPartition partition = east.create("unreplicated", Map.of("min.insync.replicas", "3"), 101, 102, 103);
        east.write(partition, List.of("a=1"));
        awaitSameBytes(partition);
        sandbox.pause("west/203");
        try {
            east.write(partition, List.of("a=2"));
            eventually()
                    .until(() -> west.twinlog("status").findParents("lag_ms").stream()
                            .anyMatch(lag -> lag.path("topic").asText().equals(partition.topic())
                                    && lag.path("lag_ms").asLong() > 500));
        } finally {
            sandbox.resume("west/203");
        }
        awaitSameBytes(partition);
    }

    @Test
    void theTwinLeadsAgainSoonAfterItsRestart() {
        TopicPartition partition = east.create("restarted", Map.of(), 102, 101, 103);
        eventually().until(() -> west.describe(partition).isr().size() == 3);
        sandbox.stop("west/202");
        eventually().until(() -> west.describe(partition).leader().id() != 202);
        east.write(partition, List.of("a=1"));

        sandbox.start("west/202");

        eventually().until(() -> west.describe(partition).leader().id() == 202);
        east.write(partition, List.of("a=2"));
        eventually().untilAsserted(() -> assertThat(west.read(partition)).containsExactly("a=1", "a=2"));
    }

    private static int connections() {
        return west.twinlog("status").findValue("mirror_connections").asInt();
    }

    private static void awaitSameBytes(TopicPartition partition) {
        byte[] written = east.replica(partition, 101).bytes();
        assertThat(written).isNotEmpty();
        eventually()
                .until(() ->
                        west.replicas(partition).stream().allMatch(replica -> Arrays.equals(replica.bytes(), written)));
    }
}

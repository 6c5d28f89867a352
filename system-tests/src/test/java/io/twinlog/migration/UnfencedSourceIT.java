package io.twinlog.migration;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.migration.Stock.eventually;
import static io.twinlog.migration.Stock.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One migration from a Kafka 2.8 without an authorizer, which deletes and compacts without regard for the copy. */
@Timeout(400)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UnfencedSourceIT {
    private static Sandbox sandbox;
    private static OldCluster source;
    private static Stock old;
    private static Stock west;
    private static Migrate migrate;
    private static TopicPartition trimmed;
    private static TopicPartition idle;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(dir, new SandboxOptions().brokers(2).combined().withoutLink());
        sandbox.kill(EAST);
        // A cluster that nobody has opened.
        sandbox.rebuild(WEST);
        sandbox.launch(WEST);
        source = new OldCluster(sandbox, OldCluster.Release.ZOOKEEPER_2_8, 2, Map.of());
        sandbox.start(WEST);
        old = source.admin;
        west = new Stock(sandbox.clientSettings(sandbox.west().direct()));
        migrate = new Migrate(sandbox);
        trimmed = old.create("trimmed", Map.of(), 1, 2);
        // As after a seek to the end, the commit names an epoch that no record has.
        idle = old.create("idle", Map.of(), 1);
        old.commit("reader", idle, new OffsetAndMetadata(0, Optional.of(0), ""));
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    /** One batch of three records, of which the log then starts at the second. */
    private static void writeAndTrim() {
        long end = old.end(trimmed);
        try (var producer = old.producer(Map.of("linger.ms", 60_000))) {
            IntStream.range(0, 3).forEach(i -> producer.send(new ProducerRecord<>(trimmed.topic(), "k", "v" + i)));
        }
        old.ask(admin -> admin.deleteRecords(Map.of(trimmed, RecordsToDelete.beforeOffset(end + 1)))
                .all());
    }

    private static void whileCutOff(Runnable work) {
        sandbox.cut(WEST, EAST);
        try {
            work.run();
        } finally {
            sandbox.heal(WEST);
        }
    }

    private static void awaitSame(TopicPartition partition) {
        eventually().untilAsserted(() -> {
            assertThat(west.topics()).contains(partition.topic());
            assertThat(west.read(partition)).isEqualTo(old.read(partition)).isNotEmpty();
        });
    }

    @Test
    @Order(0)
    void theCopiesOutliveASourceThatLosesAllOfItsTopics() {
        List<String> topics = List.of("first", "second");
        topics.forEach(topic -> old.create(topic, Map.of(), 1));
        migrate.run("start", "--source", source.far(), "--topics=first|second");
        migrate.awaitLevel();

        whileCutOff(() -> {
            old.ask(admin -> admin.deleteTopics(topics).all());
            eventually().until(() -> Collections.disjoint(old.topics(), topics));
        });

        eventually().until(() -> migrate.status().path("problems").toString().contains("their copies are kept"));
        assertThat(west.topics()).containsAll(topics);
        migrate.run("abort");
        migrate.run("forget");
    }

    @Test
    @Order(1)
    void oldFormatsAreRefusedBeforeAnythingIsCopied() {
        TopicPartition ancient = old.create("ancient", Map.of("message.format.version", "0.10.2"), 1);
        try (var producer = old.producer(Map.of("enable.idempotence", false))) {
            send(producer, ancient, "old=1");
            old.configure("ancient", "message.format.version", "2.8");
            send(producer, ancient, "new=1");
        }

        assertThat(migrate.refusal("start", "--source", source.far()))
                .contains("ancient in a message format from before");
        assertThat(migrate.refusal("status")).contains("has no migration");
    }

    @Test
    @Order(2)
    void theCopyStartsWhereTheSourceDoesAlsoInsideABatch() {
        writeAndTrim();
        assertThat(migrate.run("start", "--source", source.far(), "--exclude-topics=ancient")
                        .path("notices")
                        .toString())
                .contains("--producers-stopped");
        awaitSame(trimmed);

        whileCutOff(() -> IntStream.range(0, 3).forEach(i -> writeAndTrim()));

        awaitSame(trimmed);
        assertThat(west.offset(trimmed, OffsetSpec.earliest())).isEqualTo(10);
        assertThat(west.describe(trimmed).isr()).hasSize(2);
    }

    @Test
    @Order(3)
    void aKeyWhoseTombstoneTheCopyMissedDoesNotLiveOn() {
        // Kafka 2.8 ages tombstones by their segments, which must therefore be too small to be merged.
        Map<String, String> eager = Map.of(
                "cleanup.policy",
                "compact",
                "segment.bytes",
                "100",
                "min.cleanable.dirty.ratio",
                "0",
                "delete.retention.ms",
                "100");
        TopicPartition accounts = old.create("accounts", eager, 1, 2);
        old.write(accounts, "closed=1", "open=1");
        awaitSame(accounts);

        whileCutOff(() -> {
            // The first answers the fetch that is waiting.
            old.write(accounts, "filler=1", "closed");
            eventually().until(() -> {
                old.write(accounts, "filler=1");
                return old.read(accounts).stream().noneMatch(record -> record.contains("closed"));
            });
        });

        migrate.awaitLevel();
        assertThat(west.read(accounts)).contains("1:open=1").noneMatch(record -> record.contains("closed"));
    }

    @Test
    @Order(4)
    void aTopicThatIsMadeAnewIsCopiedAnew() {
        TopicPartition again = old.create("again", Map.of(), 1);
        old.write(again, "first=1");
        awaitSame(again);

        whileCutOff(() -> {
            old.ask(admin -> admin.deleteTopics(List.of("again")).all());
            eventually().until(() -> old.create("again", Map.of(), 1) != null);
            old.write(again, "second=1", "second=2");
        });

        awaitSame(again);
    }

    @Test
    @Order(5)
    void aSilentBrokerOrTheLackOfAnAuthorizerNeedsTheOperatorsWord() {
        assertThat(migrate.refusal("cutover")).contains("it has no authorizer", "--producers-stopped");
        source.kill(2);
        source.awaitBrokers(1);
        assertThat(migrate.refusal("cutover")).contains("brokers [2] are down or cut off", "--producers-stopped");
    }

    @Test
    @Order(6)
    void onThatWordItFencesWhatItCanOutlivesALossOfPowerAndReportsGrowth() throws IOException {

        old.write(trimmed, "last=1");
        old.commit("reader", trimmed, new OffsetAndMetadata(12));

        JsonNode report = migrate.run("cutover", "--producers-stopped");
        // Each replica loses all that it has not synced.
        sandbox.powerLoss(WEST, () -> 0L);
        sandbox.start(WEST);
        eventually().until(() -> west.describe(trimmed).isr().size() == 2);
        eventually().untilAsserted(() -> assertThat(west.end(trimmed)).isEqualTo(13));
        assertThat(west.committed("reader").get(trimmed).offset()).isEqualTo(12);

        assertThat(Migrate.cuts(report)).containsEntry(trimmed, 13L);
        assertThat(west.read(trimmed)).containsExactly("10:k=v1", "11:k=v2", "12:last=1");
        for (Node broker : sandbox.west().brokers()) {
            assertThat(Stock.bytes(source.logDir(1), trimmed)).endsWith(Stock.bytes(Path.of(broker.logDir()), trimmed));
        }
        assertThatThrownBy(() -> old.write(trimmed, "k")).isInstanceOf(RecordTooLargeException.class);
        try (var reader = west.consumer(Map.of("group.id", "reader", "auto.offset.reset", "none"))) {
            reader.assign(List.of(idle));
            assertThat(reader.position(idle)).isZero();
        }
        assertThat(migrate.attempt("status").exitCode()).isZero();

        old.configure("trimmed", "max.message.bytes", "1000");
        eventually().untilAsserted(() -> old.write(trimmed, "stray=1"));
        west.write(trimmed, "moved=1");

        assertThat(migrate.attempt("status").exitCode()).isEqualTo(1);
        source.kill(1);
        assertThat(migrate.status().path("grown").toString())
                .isEqualTo("[{\"topic\":\"trimmed\",\"partition\":0,\"cut_offset\":13,\"source_end\":14}]");
        assertThat(west.read(trimmed)).endsWith("13:moved=1");
        migrate.run("forget");
        assertThat(migrate.refusal("status")).contains("has no migration");
        assertThat(west.topics()).contains("trimmed");
    }
}

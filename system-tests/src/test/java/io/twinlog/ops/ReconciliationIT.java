package io.twinlog.ops;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.core.store.Json;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One failover that loses something of every kind, and all that an operator then does about it. */
@Timeout(240)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ReconciliationIT {
    private static final int BULK = 300_000;
    private static final int LARGE_BYTES = 34 << 20;
    private static final Duration LIMIT = Duration.ofMinutes(1);

    private static Sandbox sandbox;
    private static Applications east;
    private static Applications west;
    private static long cutAtMs;

    @BeforeAll
    static void loseRecords(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        sandbox = Sandbox.up(dir, SandboxOptions.asynchronous().heap("1g"));
        east = new Applications(sandbox, sandbox.east().direct());
        west = new Applications(sandbox, sandbox.west().direct());
        Stream.of("debits", "credits", "bulk", "saved", "unsynced", "results")
                .forEach(topic -> east.create(topic, Map.of(), 101, 102));
        east.create("fees", Map.of("min.insync.replicas", "1"), 103);
        east.create("balances", Map.of("cleanup.policy", "compact"), 101, 102);
        east.create("large", Map.of("max.message.bytes", "50000000"), 101, 102);
        east.create("tight", Map.of("max.message.bytes", "2000"), 101, 102);

        // Its abort crosses, and the power failure then takes that marker from the old writer.
        try (var declined = east.begin("declined", "unsynced", "declined")) {
            declined.abortTransaction();
        }
        var torn = east.begin("torn", "debits", "torn");
        var crossed = east.begin("crossed", "debits", "crossed");
        Applications.send(crossed, "credits", "k", "crossed");
        var unmarked = east.begin("unmarked", "fees", "unmarked");
        var open = east.begin("open", "debits", "open");
        Applications.send(open, "results", "k", "open");
        await().atMost(LIMIT)
                .ignoreExceptions()
                .until(() -> west.logEnd("unsynced") == 2
                        && west.logEnd("debits") == 3
                        && west.logEnd("credits") == 1
                        && west.logEnd("fees") == 1
                        && west.logEnd("results") == 1);
        sandbox.awaitPromotable(WEST);
        sandbox.cut(EAST, WEST);
        sandbox.cut(WEST, EAST);
        cutAtMs = System.currentTimeMillis();

        Applications.send(torn, "credits", "k", "torn");
        torn.commitTransaction();
        crossed.commitTransaction();
        var stale = east.begin("stale", "credits", "stale");
        Applications.send(stale, "balances", "carol", "70");
        stale.commitTransaction();
        var halved = east.begin("halved", "saved", "halved");
        Applications.send(halved, "unsynced", "k", "halved");
        halved.commitTransaction();
        writePlainRecords();
        east.commit("auditor", "credits", 2);
        // The commit is acknowledged, but its marker cannot reach the one partition that crossed.
        Applications.send(unmarked, "credits", "k", "unmarked");
        sandbox.stop("east/103");
        unmarked.commitTransaction();
        sandbox.kill(EAST);
        Stream.of(torn, crossed, unmarked, open, stale, halved).forEach(producer -> producer.close(Duration.ZERO));
        loseUnsyncedLog();
        sandbox.twinlog(WEST, "failover");
        sandbox.heal(EAST);
        try (var producer = west.producer(Map.of())) {
            Applications.send(producer, "balances", "alice", "5");
            Applications.send(producer, "balances", "carol", "7");
        }
    }

    /** What a power failure does to a log that was not yet on disk. */
    private static void loseUnsyncedLog() throws IOException {
        for (JsonNode broker : sandbox.json().at("/clusters/east/brokers")) {
            Path segment = Path.of(broker.path("log_dir").asText(), "unsynced-0", "0".repeat(20) + ".log");
            if (Files.exists(segment)) {
                byte[] log = Files.readAllBytes(segment);
                Files.write(
                        segment, Arrays.copyOf(log, 12 + ByteBuffer.wrap(log).getInt(8)));
            }
        }
    }

    private static void writePlainRecords() {
        try (var producer = east.producer(Map.of("max.request.size", 50_000_000, "buffer.memory", 50_000_000))) {
            Applications.send(producer, "balances", "alice", "90");
            Applications.send(producer, "balances", "bob", "1");
            Applications.send(producer, "balances", "bob", "2");
            Applications.send(producer, "large", "k", "x".repeat(LARGE_BYTES));
            Applications.send(producer, "tight", "k", "x".repeat(1920));
            for (int i = 0; i < BULK; i++) {
                producer.send(new ProducerRecord<>("bulk", Integer.toString(i)));
            }
        }
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @Test
    @Order(1)
    void beforeTheRejoinNoAnswerLooksLikeNothingWasLost() {
        assertRefused(sandbox.run(WEST, "quarantine", "export"), "not known yet");
        CommandRun alone = sandbox.run(WEST, "lost");
        assertThat(alone.exitCode()).isOne();
        assertThat(alone.json().path("unknown").toString()).contains("does not answer");

        sandbox.start(EAST);
        await().atMost(LIMIT).untilAsserted(() -> {
            assertRefused(sandbox.run(EAST, "quarantine", "export"), "twinlog rejoin");
            assertThat(sandbox.run(WEST, "lost").json().path("unknown").toString())
                    .contains("twinlog rejoin");
        });
        sandbox.twinlog(EAST, "rejoin");
        assertRefused(sandbox.run(EAST, "quarantine", "export", "--topic", "debts"), "did you mean 'debits'");
        assertRefused(sandbox.run(EAST, "quarantine", "list", "--link", "nope"), "nope");
    }

    @Test
    @Order(2)
    void anExportHasEveryPartOfALostTransaction() {
        List<JsonNode> records =
                lines(sandbox.run(EAST, "quarantine", "export", "--topic", "debits,credits,fees,unsynced"));
        assertThat(records)
                .map(one -> String.join(
                        " ",
                        one.path("topic").asText(),
                        value(one),
                        one.path("transactional_id").asText(),
                        one.path("transaction").asText(),
                        one.path("before_cut").asText()))
                .containsExactly(
                        "credits crossed crossed committed true",
                        "credits torn torn committed false",
                        "credits stale stale committed false",
                        "credits unmarked unmarked committed false",
                        "debits torn torn committed true",
                        "debits crossed crossed committed true",
                        "debits open open open true",
                        "fees unmarked unmarked committed true");
        assertThat(records).allMatch(one -> one.path("producer_id").isTextual());
    }

    @Test
    @Order(3)
    void eitherClusterGivesTheSameAccount() {
        CommandRun incomplete = sandbox.run(WEST, "lost");
        JsonNode lost = incomplete.json();
        assertThat(incomplete.exitCode()).isOne();
        assertThat(lost.path("complete").asBoolean()).isFalse();
        assertThat(lost.path("unknown")).singleElement().asString().contains("such as unsynced-0");
        assertThat(sandbox.run(EAST, "lost").json()).isEqualTo(lost);
        assertThat(lost.path("topics"))
                .hasToString(
                        "{\"balances\":4,\"bulk\":300000,\"credits\":4,\"debits\":2,\"fees\":1,\"large\":1,\"saved\":1,\"tight\":1}");
        assertThat(lost.path("transactions"))
                .map(one -> one.path("transactional_id").asText() + " " + one.path("transactions") + " "
                        + one.path("records"))
                .containsExactly("crossed 1 2", "halved 1 1", "stale 1 2", "torn 1 2", "unmarked 1 2");
        assertThat(lost.path("groups")).hasToString("{\"auditor\":2}");
        JsonNode window = lost.path("window");
        assertThat(window.path("kept_until_ms").asLong()).isBetween(cutAtMs - LIMIT.toMillis(), cutAtMs);
        assertThat(window.path("lost_until_ms").asLong())
                .isGreaterThan(window.path("last_timestamp_ms").asLong());
    }

    @Test
    @Order(4)
    void aTransactionIsReplayedWholeOrNotAtAll() {
        CommandRun half = replay("--topic", "credits", "--transactions", "committed");
        assertThat(half.exitCode()).isOne();
        assertThat(half.json().path("left_out").toString()).contains("it also wrote to debits-0");
        assertThat(west.read("credits")).isEmpty();

        for (int run = 0; run < 2; run++) {
            CommandRun whole = replay("--topic", "credits,debits,fees,balances", "--transactions", "committed");
            assertThat(whole.exitCode()).isOne();
            assertThat(whole.json().path("ranges"))
                    .allSatisfy(range -> assertThat(List.of("not_whole", "doubtful", "refused"))
                            .allMatch(count -> range.required(count).asLong() == 0));
            assertThat(whole.json().path("left_out").findValuesAsText("producer"))
                    .containsExactly("stale");
            assertThat(west.read("debits")).containsExactlyInAnyOrder("k=torn", "k=crossed");
            assertThat(west.read("credits")).containsExactlyInAnyOrder("k=torn", "k=crossed", "k=unmarked");
            assertThat(west.read("fees")).containsExactly("k=unmarked");
        }
    }

    @Test
    @Order(5)
    void aTransactionOfWhichThePowerFailureTookAPartIsNotReplayed() {
        CommandRun half = replay("--transactional-id", "halved");
        assertThat(half.exitCode()).isOne();
        assertThat(half.json().path("left_out").toString()).contains("lost the end of unsynced-0");
        assertThat(west.read("saved")).isEmpty();
    }

    @Test
    @Order(5)
    void anOpenTransactionIsReplayedOnlyByName() {
        assertRefused(replay("--all", "--transactions", "open"), "--transactional-id");
        replay("--transactional-id", "open").orThrow();
        assertThat(west.read("results")).isEmpty();

        replay("--transactional-id", "open", "--transactions", "open").orThrow();
        assertThat(west.read("results")).containsExactly("k=open");
        assertThat(west.read("debits")).endsWith("k=open");
    }

    @Test
    @Order(5)
    void anOlderValueReplacesANewerOneOnlyOnRequest() {
        assertThat(west.read("balances")).containsExactly("alice=5", "carol=7", "bob=1", "bob=2");
        replay("--topic", "balances", "--overwrite-newer").orThrow();
        assertThat(west.read("balances")).containsExactly("alice=5", "carol=7", "bob=1", "bob=2", "alice=90");
    }

    @Test
    @Order(6)
    void whateverTheTopicTookCanBeReplayed() {
        for (int run = 0; run < 2; run++) {
            replay("--topic", "large,tight").orThrow();
            assertThat(west.read("large")).map(String::length).containsExactly(LARGE_BYTES + 2);
            assertThat(west.read("tight")).map(String::length).containsExactly(1922);
        }
    }

    @Test
    @Order(7)
    void aKilledReplayBlocksNoReaderAndIsNotTakenForDone() throws Exception {
        interruptReplay(Process::destroy);
        await().atMost(Duration.ofSeconds(5)).until(() -> west.stableEnd("bulk") == west.logEnd("bulk"));
        assertThat(west.read("bulk").size()).isLessThan(BULK);
        assertRefused(sandbox.run(EAST, "quarantine", "purge", "--topic", "bulk"), "has not ended");

        interruptReplay(Process::destroyForcibly);
        await().atMost(Duration.ofSeconds(30)).until(() -> west.stableEnd("bulk") == west.logEnd("bulk"));
        assertRefused(sandbox.run(EAST, "quarantine", "purge", "--all"), "has not ended");

        replay("--topic", "bulk").orThrow();
        assertThat(west.read("bulk"))
                .isEqualTo(IntStream.range(0, BULK).mapToObj(i -> "null=" + i).toList());
    }

    @Test
    @Order(8)
    void whatIsStillGoneIsListedAndAPurgeLeavesNoHalfToReplay() {
        assertThat(lines(sandbox.run(WEST, "lost", "--records")))
                .map(ReconciliationIT::value)
                .containsExactly("70", "stale", "halved");

        sandbox.twinlog(EAST, "quarantine", "purge", "--topic", "balances");
        CommandRun half = replay("--transactional-id", "stale");
        assertThat(half.exitCode()).isOne();
        assertThat(half.json().path("left_out").toString()).contains("purged");
        assertThat(west.read("credits")).doesNotContain("k=stale");
        assertThat(sandbox.run(WEST, "lost").json().path("unknown").toString()).contains("1 purged range");
        assertThat(sandbox.twinlog(EAST, "history").findValuesAsText("summary"))
                .anyMatch(summary -> summary.endsWith("replayed 8 records."))
                .anyMatch(summary -> summary.contains("began a replay that has not ended"))
                .anyMatch(summary -> summary.endsWith("purged quarantined records, in 1 partition."));
    }

    private static void interruptReplay(Consumer<Process> signal) throws Exception {
        long before = west.logEnd("bulk");
        Process replay = new ProcessBuilder(
                        System.getProperty("twinlog.root") + "/dist/target/twinlog/bin/twinlog",
                        "quarantine",
                        "replay",
                        "--topic=bulk",
                        "--producers-done",
                        "--bootstrap-server=" + sandbox.east().direct(),
                        "--writer=" + sandbox.west().direct())
                .redirectErrorStream(true)
                .redirectOutput(sandbox.dir().resolve("replay.log").toFile())
                .start();
        await().atMost(LIMIT).pollInterval(Duration.ofMillis(2)).until(() -> west.logEnd("bulk") > before + 15_000);
        signal.accept(replay);
        assertThat(replay.waitFor()).isNotZero();
    }

    private static CommandRun replay(String... choice) {
        return sandbox.run(
                EAST,
                Stream.concat(
                                Stream.of(
                                        "quarantine",
                                        "replay",
                                        "--producers-done",
                                        "--writer",
                                        sandbox.west().direct()),
                                Stream.of(choice))
                        .toArray(String[]::new));
    }

    private static void assertRefused(CommandRun run, String words) {
        assertThat(run.stderr()).contains(words);
        assertThat(run.exitCode()).isOne();
    }

    private static List<JsonNode> lines(CommandRun run) {
        return run.stdout().lines().map(line -> Json.read(line, JsonNode.class)).toList();
    }

    private static String value(JsonNode record) {
        return new String(Base64.getDecoder().decode(record.path("value").asText()), UTF_8);
    }
}

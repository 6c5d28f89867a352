package io.twinlog.ops;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An operator's mistakes, and {@code verify}, on a pair of one-node clusters that starts without the agent. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CommandsIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static Sandbox sandbox;

    @BeforeAll
    static void start() {
        sandbox = Sandbox.up(
                dir,
                new SandboxOptions().brokers(1).combined().withoutAgent().setting("log.cleaner.backoff.ms", "200"));
    }

    @AfterAll
    static void stop() {
        sandbox.down();
    }

    @Test
    @Order(1)
    void aClusterWithoutTheAgentIsNamed() {
        assertRefused(sandbox.run(EAST, "status"), "without the Twinlog agent", "KAFKA_OPTS");

        addAgent(EAST);
        sandbox.start(Sandbox.WITNESS);

        assertRefused(create(sandbox.west().peer(), sandbox.witnessUrl()), "without the Twinlog agent", "KAFKA_OPTS");
        addAgent(WEST);
        assertNoLink();
    }

    @Test
    @Order(2)
    void aWrongAddressOrPatternCreatesNothing() {
        String standby = sandbox.west().peer();
        String witness = sandbox.witnessUrl();
        String notKafka = URI.create(witness).getAuthority();

        assertRefused(
                CommandRun.of(sandbox.release(), List.of("status", "--json", "--bootstrap-server", notKafka)),
                notKafka,
                "check the address");
        assertRefused(create(notKafka, witness), notKafka, "check the addresses");
        assertRefused(create(sandbox.east().direct(), witness), "this same cluster");
        assertRefused(
                create(standby, "http://" + sandbox.west().direct()), "cannot reach a witness", "twinlog witness");
        assertRefused(create(standby, notKafka), "http");
        assertRefused(create(standby, witness, "--topics", "*orders"), "'*orders' is not a regular expression");
        assertRefused(sandbox.run(WEST, "failover"), "no link", "twinlog link create");
        assertThat(create(standby, witness, "--dry-run").exitCode()).isZero();
        assertNoLink();
    }

    @Test
    @Order(3)
    void aFlipInTheWrongStateChangesNothing() {
        sandbox.link();
        JsonNode before = sandbox.twinlog(EAST, "link", "list");

        assertRefused(sandbox.run(EAST, "switchover"), "already the writer");
        assertRefused(sandbox.run(EAST, "failover"), "already the writer");
        assertRefused(sandbox.run(EAST, "rejoin"), "nothing to rejoin");
        assertRefused(sandbox.run(EAST, "continue-alone"), "--vouch-peer-dead");
        assertRefused(sandbox.run(EAST, "continue-alone", "--vouch-peer-dead"), "answers");
        assertRefused(sandbox.run(WEST, "switchover", "--link", "mian"), "'mian'", "main");

        assertThat(sandbox.twinlog(EAST, "link", "list")).isEqualTo(before);
    }

    @Test
    @Order(4)
    void verifyHoldsUnderTrafficAndCompaction() throws Exception {
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            Map<String, String> eager =
                    Map.of("cleanup.policy", "compact", "segment.ms", "300", "min.cleanable.dirty.ratio", "0.01");
            admin.createTopics(List.of(
                            new NewTopic("plain", 2, (short) 1), new NewTopic("keyed", 4, (short) 1).configs(eager)))
                    .all()
                    .get();
        }
        AtomicBoolean running = new AtomicBoolean(true);
        CompletableFuture<Void> traffic = CompletableFuture.runAsync(() -> write(running::get));
        try {
            // Until a run has met records that only one side's cleaner had removed.
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> sandbox.twinlog(WEST, "verify")
                                    .get("compacted_records")
                                    .asLong()
                            > 0);
        } finally {
            running.set(false);
            traffic.get();
        }
        assertThat(sandbox.twinlog(EAST, "verify").get("partitions").asInt()).isEqualTo(6);

        long whole = verified("--topics=plain").path("offsets").asLong();
        List<JsonNode> shares = Stream.of("1/2", "2/2")
                .map(share -> verified("--topics=plain", "--share=" + share))
                .toList();
        assertThat(shares).allMatch(share -> share.path("partitions").asInt() > 0);
        assertThat(shares.stream()
                        .mapToLong(share -> share.path("offsets").asLong())
                        .sum())
                .isEqualTo(whole)
                .isPositive();
        assertThat(verified("--topics=plain", "--since=1h").path("offsets").asLong())
                .isEqualTo(whole);
        assertThat(verified("--topics=plain", "--since=1ms").path("offsets").asLong())
                .isZero();
    }

    private static JsonNode verified(String... flags) {
        return sandbox.twinlog(
                EAST, Stream.concat(Stream.of("verify"), Stream.of(flags)).toArray(String[]::new));
    }

    @Test
    @Order(5)
    void verifyDoesNotCompareTheWriterWithItself() {
        List<String> following =
                List.of("verify", "--json", "--bootstrap-server", sandbox.west().clients());

        assertRefused(CommandRun.of(sandbox.release(), following), "direct listener");
    }

    @Test
    @Order(6)
    void aNewTopicShowsAsUnprotectedUntilItHasCaughtUp() throws Exception {
        awaitUnprotected(0);
        // A paused link copies topics but no records, so the new one stays behind for as long as the test needs.
        sandbox.twinlog(WEST, "link", "pause");
        Map<String, Object> settings = sandbox.clientSettings(sandbox.east().direct());
        try (Admin admin = Admin.create(settings);
                var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            admin.createTopics(List.of(new NewTopic("newcomer", 1, (short) 1)))
                    .all()
                    .get();
            producer.send(new ProducerRecord<>("newcomer", "value")).get();
        }

        assertThat(awaitUnprotected(1).path("problems"))
                .filteredOn(problem -> problem.path("code").asText().equals("unprotected_topics"))
                .singleElement()
                .asString()
                .contains("newcomer");

        sandbox.twinlog(WEST, "link", "resume");
        assertThat(awaitUnprotected(0).path("problems").findValuesAsText("code"))
                .doesNotContain("unprotected_topics");
    }

    @Test
    @Order(7)
    void verifyFindsOneChangedByteAndACopyThatStandsStill() throws IOException {
        Node broker = sandbox.west().brokers().get(0);
        try (var log = new RandomAccessFile(
                Path.of(broker.logDir(), "plain-0", "00000000000000000000.log").toFile(), "rw")) {
            log.seek(40);
            log.write(0x7f);
        }
        sandbox.twinlog(EAST, "link", "pause");
        CommandRun check = sandbox.run(EAST, "check");
        assertThat(check.exitCode()).isEqualTo(1);
        assertThat(check.json().path("problems").findValuesAsText("code")).contains("paused");
        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            AtomicInteger left = new AtomicInteger(10);
            write(() -> left.getAndDecrement() > 0);

            CommandRun verify = sandbox.run(WEST, "verify", "--topics", "plain", "--wait", "1s");

            assertThat(verify.exitCode()).isEqualTo(1);
            assertThat(verify.json().findValuesAsText("reason"))
                    .satisfiesExactly(
                            first -> assertThat(first).isEqualTo("the batch is corrupt on this cluster"),
                            second -> assertThat(second).startsWith("it ends at"));
            assertThat(sandbox.run(WEST, "verify", "--topics", "plain", "--wait", "1s", "--since", "1ms")
                            .json()
                            .findValuesAsText("reason"))
                    .isNotEmpty()
                    .allMatch(reason -> reason.startsWith("it ends at"));
        });
    }

    @Test
    @Order(8)
    void anUnreachableClusterIsNamedAndItsLagIsUnknown() {
        sandbox.pause(EAST);

        assertRefused(sandbox.run(EAST, "status"), sandbox.east().direct(), "did not answer in time");
        await().atMost(Duration.ofMinutes(1))
                .until(() -> sandbox.twinlog(WEST, "status").get("lag_records").isNull());
    }

    /** The standby's status, once it counts that many unprotected topics. */
    private static JsonNode awaitUnprotected(int topics) {
        return await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> sandbox.twinlog(WEST, "status"),
                        status -> status.at("/figures/unprotected_topics").asInt(-1) == topics);
    }

    private static void write(BooleanSupplier goOn) {
        Map<String, Object> settings = sandbox.clientSettings(sandbox.east().direct());
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (int i = 0; goOn.getAsBoolean(); i++) {
                producer.send(new ProducerRecord<>("plain", i % 2, null, "value " + i));
                producer.send(new ProducerRecord<>("keyed", "key " + i % 50, i % 7 == 0 ? null : "value " + i));
                producer.flush();
            }
        }
    }

    private static void addAgent(String cluster) {
        sandbox.useAgent(cluster, true);
        sandbox.stop(cluster);
        sandbox.start(cluster);
    }

    private static CommandRun create(String standby, String witness, String... more) {
        Stream<String> command = Stream.of("link", "create", "--standby", standby, "--witness", witness);
        return sandbox.run(EAST, Stream.concat(command, Stream.of(more)).toArray(String[]::new));
    }

    private static void assertNoLink() {
        assertThat(List.of(EAST, WEST))
                .allSatisfy(cluster -> assertThat(
                                sandbox.twinlog(cluster, "link", "list").get("links"))
                        .isEmpty());
    }

    /** One sentence, with a cause and a next step. */
    private static void assertRefused(CommandRun run, String... words) {
        System.out.print(run.stderr());
        assertThat(run.exitCode()).as(run.toString()).isEqualTo(1);
        assertThat(run.stderr())
                .hasLineCount(1)
                .contains(words)
                .contains("; ")
                .endsWith(".\n")
                .doesNotContain("Exception");
        assertThat(run.json().get("error").asText()).isEqualTo(run.stderr().strip());
    }
}

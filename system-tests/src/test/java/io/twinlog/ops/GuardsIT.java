package io.twinlog.ops;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.BufferedReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ControllerRegistrationRequestData;
import org.apache.kafka.common.requests.ControllerRegistrationRequest;
import org.apache.kafka.common.requests.ControllerRegistrationResponse;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A pair with a link in each direction, and an operator who makes the mistakes that would do harm. */
@Timeout(240)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GuardsIT {
    private static final Duration LIMIT = Duration.ofMinutes(1);

    private static Sandbox sandbox;
    private static Applications east;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(dir, SandboxOptions.asynchronous().withoutLink());
        east = new Applications(sandbox, sandbox.east().direct());
        Stream.of("main.written", "main.read", "main.idle").forEach(topic -> east.create(topic, Map.of(), 101, 102));
        east.create("main.fees", Map.of("min.insync.replicas", "1"), 103);
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @Test
    @Order(1)
    void aWrongListenerIsRefusedAndARetiredControllerIsNoObstacle() {
        Map.of("CLEINTS", "did you mean CLIENTS", Node.INTERNAL, "replicate over it", Node.PEER, "reaches it there")
                .forEach((listener, reason) -> assertThatThrownBy(
                                () -> sandbox.createLink("main", EAST, "--follow-listener", listener))
                        .hasMessageContaining(reason));
        registerControllerWithoutAgent();

        sandbox.link("--topics=main.*", "--groups=main.*", "--name=london", "--standby-name=dublin");
        assertThatThrownBy(() -> sandbox.createLink(
                        "back", WEST, "--topics=back.*", "--groups=back.*", "--follow-listener=clients"))
                .hasMessageContaining("both would have every transactional ID");
        sandbox.createLink("back", WEST, "--topics=back.*", "--groups=back.*", "--principals=");
        assertRefused(alter(WEST, "--follow-listener", Node.INTERNAL), "replicate over it");
        assertRefused(alter(WEST, "--peer", sandbox.east().clients()), "reaches it there");
        assertRefused(sandbox.run(EAST, "history", "--link", "nope"), "no link named 'nope'");
    }

    @Test
    @Order(2)
    void whatIsInUseLeavesALinkOnlyOnRequest() {
        Map<String, Object> settings = sandbox.clientSettings(sandbox.east().direct());
        settings.put("group.id", "main.readers");
        try (var producer = east.producer(Map.of());
                var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            Applications.send(producer, "main.written", "k", "v");
            consumer.subscribe(List.of("main.read"));
            await().atMost(LIMIT)
                    .pollInSameThread()
                    .until(() -> consumer.poll(Duration.ofMillis(100)).isEmpty()
                            && !consumer.assignment().isEmpty());

            assertRefused(
                    alter(EAST, "--topics", "main.written,main.read"), "no topic would be left", "A comma does not");
            assertRefused(alter(WEST, "--exclude-topics", "main.written"), "main.written was written");
            assertRefused(alter(EAST, "--exclude-topics", "main.read"), "read by group main.readers");
            assertRefused(alter(EAST, "--groups", "other.*"), "main.readers has members");
            assertThat(alter(WEST, "--exclude-topics", "main.idle", "--throttle", "1MB", "--dry-run")
                            .orThrow()
                            .json()
                            .path("dropped_topics"))
                    .hasToString("[\"main.idle\"]");
            assertThat(sandbox.twinlog(EAST, "history").toString()).doesNotContain("link-altered");
            assertThat(topics()).hasSize(4);

            alter(EAST, "--exclude-topics", "main.idle").orThrow();
            awaitPromotable(WEST, "main");
            alter(EAST, "--exclude-topics", "main.idle|main.read", "--drop-in-use")
                    .orThrow();
            assertThat(topics()).containsExactlyInAnyOrder("main.written", "main.fees");
        }
        sandbox.twinlog(WEST, "link", "pause", "--link=main");
        sandbox.twinlog(WEST, "link", "resume", "--link=main");
        await().atMost(LIMIT)
                .untilAsserted(() -> assertThat(sandbox.twinlog(EAST, "history").findValuesAsText("summary"))
                        .anyMatch(summary -> summary.endsWith("changed topics.exclude from [] to [\"main.idle\"]."))
                        .anyMatch(summary -> summary.endsWith("changed paused from false to true.")));
    }

    @Test
    @Order(0)
    void aWarningOfTheJvmStaysOutOfTheAnswer() throws Exception {
        ProcessBuilder command = new ProcessBuilder(
                System.getProperty("twinlog.root") + "/dist/target/twinlog/bin/twinlog", "--version");
        command.environment().put("TWINLOG_OPTS", "-XX:+UseSerialGC -Xmx64m -Xmn128m");
        assertThat(command.start().inputReader().lines().toList())
                .singleElement()
                .asString()
                .startsWith("Twinlog ");
    }

    @Test
    @Order(3)
    void aTerminalIsAskedByNameEvenWhenTheOutputIsPiped() throws Exception {
        awaitPromotable(WEST, "main");
        String command = "%s/dist/target/twinlog/bin/twinlog switchover --link main --bootstrap-server %s 2>&1 | cat"
                .formatted(System.getProperty("twinlog.root"), sandbox.west().direct());
        Process terminal = new ProcessBuilder("script", "-qec", command, "/dev/null").start();
        terminal.getOutputStream().write("n\n".getBytes(StandardCharsets.UTF_8));
        terminal.getOutputStream().flush();

        assertThat(new String(terminal.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains(
                        "dublin is the standby; the other cluster is london",
                        "make dublin the writer? [y/N]",
                        "Nothing was changed");
        assertThat(roles(WEST)).containsEntry("main", "standby");

        Process script = new ProcessBuilder(
                        "sh", "-c", command.replace("switchover", "switchover --dry-run --await-yes"))
                .start();
        BufferedReader lines = script.inputReader();
        assertThat(lines.lines().filter(line -> line.startsWith("Ready;")).findFirst())
                .isPresent();
        assertThat(script.waitFor(1, TimeUnit.SECONDS)).isFalse();
        script.getOutputStream().write("yes\n".getBytes(StandardCharsets.UTF_8));
        script.getOutputStream().flush();
        assertThat(lines.lines().toList()).anyMatch(line -> line.contains("Cluster dublin would be the writer"));
    }

    @Test
    @Order(4)
    void oneCommandMovesARegionAndItsRepeatGivesTheSameReport() {
        awaitPromotable(EAST, "back");
        assertThat(roles(EAST)).isEqualTo(Map.of("main", "writer", "back", "standby"));

        JsonNode first = sandbox.twinlog(EAST, "switchover", "--all-links");
        assertThat(first.path("cluster_name").asText()).isEqualTo("london");
        assertThat(first.findValuesAsText("kind")).containsExactly("switchover");
        assertThat(withoutTimes(sandbox.twinlog(EAST, "switchover", "--all-links")))
                .isEqualTo(withoutTimes(first));
        assertThat(roles(EAST)).isEqualTo(Map.of("main", "writer", "back", "writer"));
        sandbox.twinlog(WEST, "rejoin", "--all-links");
    }

    @Test
    @Order(5)
    void aRegionFailsOverAtOnceAndItsOldWriterLeavesNoHalfCommitAndNoSecondWriter() {
        alter(EAST, "--follow-listener", "").orThrow();
        assertRefused(
                alter(EAST, "--exclude-topics", "main.idle|main.read|main.fees"), "listener CLIENTS has followed");
        awaitPromotable(WEST, "main");
        var bank = east.begin("bank", "main.written", "debit");
        Applications.send(bank, "main.fees", "k", "fee");
        sandbox.stop("east/103");
        bank.commitTransaction();
        await().atMost(LIMIT).until(() -> east.read("main.written").contains("k=debit"));
        sandbox.kill(EAST);
        bank.close(Duration.ZERO);

        assertThat(sandbox.twinlog(WEST, "failover", "--all-links").findValuesAsText("kind"))
                .containsExactly("failover", "failover");
        assertThat(roles(WEST)).isEqualTo(Map.of("main", "writer", "back", "writer"));
        sandbox.twinlog(WEST, "link", "delete", "--link=main");
        sandbox.start(EAST);
        await().atMost(LIMIT).until(() -> "fenced".equals(roles(EAST).get("main")));
        sandbox.twinlog(EAST, "link", "delete", "--link=main");

        assertThat(east.read("main.written")).contains("k=debit");
        assertThat(east.read("main.fees")).containsExactly("k=fee");
        Map<String, Object> impatient =
                Map.of("max.block.ms", 3000, "request.timeout.ms", 2000, "delivery.timeout.ms", 3000);
        Applications formerClients = new Applications(sandbox, sandbox.east().clients());
        try (var producer = formerClients.producer(impatient)) {
            assertThatThrownBy(() -> Applications.send(producer, "main.written", "k", "stray"));
        }
        assertThat(sandbox.twinlog(EAST, "link", "reopen-listeners").path("reopened"))
                .hasToString("[\"CLIENTS\"]");
        try (var producer = formerClients.producer(Map.of())) {
            Applications.send(producer, "main.written", "k", "welcome");
        }
    }

    /** What a controller leaves behind that ran before Twinlog was installed. */
    private static void registerControllerWithoutAgent() {
        var node = new ControllerRegistrationRequestData().setControllerId(999).setIncarnationId(Uuid.randomUuid());
        node.listeners()
                .add(new ControllerRegistrationRequestData.Listener()
                        .setName(Node.CONTROLLER)
                        .setHost("127.0.0.1")
                        .setPort(1));
        node.features()
                .add(new ControllerRegistrationRequestData.Feature()
                        .setName("metadata.version")
                        .setMinSupportedVersion((short) 7)
                        .setMaxSupportedVersion((short) 100));
        Endpoint controller = Endpoint.parse(sandbox.east().controllers().get(0).address(Node.CONTROLLER));
        try (Connections connections = new Connections(Dialer.of(Map::of))) {
            ControllerRegistrationResponse answer = connections.with(
                    controller,
                    LIMIT,
                    connection -> connection.call(new ControllerRegistrationRequest.Builder(node), LIMIT));
            assertThat(answer.data().errorCode()).isZero();
        }
    }

    private static JsonNode withoutTimes(JsonNode reports) {
        JsonNode copy = reports.deepCopy();
        copy.path("links").forEach(report -> ((ObjectNode) report).remove("phase_ms"));
        return copy;
    }

    private static Map<String, String> roles(String cluster) {
        Map<String, String> roles = new HashMap<>();
        sandbox.twinlog(cluster, "status")
                .path("links")
                .forEach(link ->
                        roles.put(link.path("link").asText(), link.path("role").asText()));
        return roles;
    }

    private static void awaitPromotable(String cluster, String link) {
        await().atMost(LIMIT).until(() -> Sandbox.follows(sandbox.twinlog(cluster, "status", "--link", link)));
    }

    private static List<String> topics() {
        return sandbox.twinlog(EAST, "link", "describe", "--link=main")
                .path("matching_topics")
                .findValuesAsText("name");
    }

    private static CommandRun alter(String cluster, String... flags) {
        return sandbox.run(
                cluster,
                Stream.concat(Stream.of("link", "alter", "--link=main"), Stream.of(flags))
                        .toArray(String[]::new));
    }

    private static void assertRefused(CommandRun run, String... words) {
        assertThat(run.stderr()).contains(words);
        assertThat(run.exitCode()).isOne();
    }
}

package io.twinlog.system.install;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Installation;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Adding the agent to clusters that are in use, and taking it out again. */
class InstallIT {
    private static final String TOPIC = "ledger";
    private static final Path KAFKA_4_3 =
            Path.of(System.getProperty("twinlog.root"), "system-tests/kafka-4.3/target/libs");

    @Test
    @Timeout(600)
    void rollingRestartsAddAndRemoveTheAgentWithNoFailedWrite(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        SandboxOptions stock = new SandboxOptions().withoutAgent().withoutLink().kafkaLibs("west", KAFKA_4_3);
        try (Sandbox sandbox = Sandbox.up(dir, stock)) {
            Traffic traffic = new Traffic(sandbox);
            traffic.create(sandbox.east().direct(), TOPIC);
            AtomicBoolean stop = new AtomicBoolean();
            CompletableFuture<Integer> written = CompletableFuture.supplyAsync(
                    () -> write(traffic, sandbox.east().clients(), stop));

            roll(sandbox, "east", true);
            roll(sandbox, "west", true);
            sandbox.start("witness");
            sandbox.link();
            for (String writer : List.of("west", "east")) {
                sandbox.awaitPromotable(writer);
                sandbox.twinlog(writer, "switchover");
                int before =
                        traffic.values(sandbox.cluster(writer).direct(), TOPIC).size();
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> traffic.values(sandbox.cluster(writer).direct(), TOPIC)
                                        .size()
                                > before);
            }
            sandbox.awaitPromotable("west");
            sandbox.twinlog("east", "link", "delete");
            assertThat(sandbox.twinlog("east", "history").findValuesAsText("kind"))
                    .contains("switchover");
            try (Admin admin =
                    Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
                admin.deleteTopics(List.of("__twinlog_history", "__twinlog_quarantine"))
                        .all()
                        .get();
            }
            roll(sandbox, "east", false);

            stop.set(true);
            List<String> acknowledged =
                    IntStream.range(0, written.get()).mapToObj(String::valueOf).toList();
            assertThat(traffic.values(sandbox.east().direct(), TOPIC))
                    .isNotEmpty()
                    .isEqualTo(acknowledged);

            // The producer knew west's brokers, and must not have taken the copy there for the original.
            assertThat(sandbox.twinlog("west", "link", "reopen-listeners").path("reopened"))
                    .map(JsonNode::asText)
                    .containsExactly(Node.CLIENTS);
            List<String> copy = traffic.values(sandbox.west().clients(), TOPIC);
            assertThat(copy).isNotEmpty().isEqualTo(acknowledged.subList(0, copy.size()));
        }
    }

    private static int write(Traffic traffic, String address, AtomicBoolean stop) {
        try (var producer = traffic.producer(address, Map.of("linger.ms", 20))) {
            int count = 0;
            for (; !stop.get(); count++) {
                producer.send(new ProducerRecord<>(TOPIC, String.valueOf(count)))
                        .get();
            }
            return count;
        } catch (InterruptedException | ExecutionException e) {
            throw new AssertionError("A write failed", e);
        }
    }

    private static void roll(Sandbox sandbox, String cluster, boolean agent) {
        for (Node node : sandbox.cluster(cluster).nodes()) {
            sandbox.stop(node.name());
            sandbox.useAgent(node.name(), agent);
            sandbox.start(node.name());
        }
    }

    @Test
    void aKafkaFolderIsCheckedBeforehand(@TempDir Path dir) throws Exception {
        Installation release = Installation.find();
        assertThat(check(release, KAFKA_4_3).json().path("kafka_version").asText())
                .isEqualTo("4.3.2");
        for (Path kafka : List.of(KAFKA_4_3, release.kafkaLibs())) {
            assertThat(check(release, kafka).json().get("changed_methods"))
                    .as("methods to read, before system-tests/by-hand/record-hooks")
                    .isEmpty();
        }
        assertThat(check(release, dir).stderr()).contains("Kafka is not on the class path");
    }

    private static CommandRun check(Installation release, Path folder) {
        return CommandRun.of(release, List.of("check-kafka", "--json", folder.toString()));
    }

    @Test
    void aNodeStopsAtStartIfItsKafkaOrItsSettingsDoNotFit(@TempDir Path dir) throws Exception {
        Path kafka = Installation.find().kafkaLibs();
        Path settings = Files.writeString(dir.resolve("node.properties"), "\uFEFFpeer.security.protocol = SSL \r\n");

        assertThat(start(dir, "5.0.0", kafka, settings))
                .contains("Twinlog stops this node: Kafka 5.0.0 is not supported");
        assertThat(start(dir, "4.4.9", KAFKA_4_3, settings)).contains("Twinlog stops this node: Kafka 4.4.9 differs");
        assertThat(start(dir, "4.4.0-vendor1", KAFKA_4_3, settings))
                .contains("Twinlog stops this node: Kafka 4.4.0-vendor1 differs");
        assertThat(start(dir, "4.4.0.vendor-00001", kafka, settings))
                .contains("USAGE")
                .doesNotContain("Twinlog stops");
        assertThat(start(dir, "4.4.9", kafka, settings)).contains("USAGE").doesNotContain("Twinlog stops");
        Files.writeString(settings, "peer.security.protocl=SSL");
        assertThat(start(dir, "4.4.0", kafka, settings)).contains("did you mean 'peer.security.protocol'");
        Files.writeString(settings, "peer.ssl.truststore.location=ca.p12");
        assertThat(start(dir, "4.4.0", kafka, settings))
                .contains("Twinlog stops this node", "set peer.security.protocol");
    }

    /** Starts Kafka with no arguments, under a version number of our choice, and returns what it printed. */
    private static String start(Path dir, String version, Path kafka, Path settings) throws IOException {
        Files.writeString(
                Files.createDirectories(dir.resolve("kafka")).resolve("kafka-version.properties"),
                "version=" + version);
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-javaagent:" + Installation.find().agentJar() + "=" + settings,
                        "-cp",
                        dir + ":" + kafka + "/*",
                        "kafka.Kafka")
                .redirectErrorStream(true)
                .start();
        return new String(node.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}

package io.twinlog.links;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.client.SettingsFile;
import io.twinlog.core.store.Json;
import io.twinlog.lab.sandbox.Installation;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.User;
import io.twinlog.witness.WitnessProbe;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A secured link that was given one address of the writer, whose brokers end each login after a second. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConnectionsIT {
    private static final TopicPartition PAYMENTS = new TopicPartition("payments", 0);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static Sandbox sandbox;
    private static Node bootstrap;

    @BeforeAll
    static void link() throws Exception {
        sandbox = Sandbox.up(
                dir,
                new SandboxOptions()
                        .secured()
                        .withoutLink()
                        .rttMs(60)
                        .setting("listener.name.peer.connections.max.reauth.ms", "1000"));
        bootstrap = sandbox.east().brokers().get(0);
        sandbox.twinlog(
                EAST,
                "link",
                "create",
                "--link=" + Sandbox.LINK,
                "--writer=" + sandbox.east().peer().split(",")[0],
                "--standby=" + sandbox.west().peer(),
                "--witness=" + sandbox.east().witnessUrl(),
                "--standby-witness=" + sandbox.west().witnessUrl(),
                "--exclude-principals=%s|%s".formatted(User.OPERATOR.login(), User.MONITOR.login()));
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            admin.createTopics(List.of(new NewTopic(PAYMENTS.topic(), 1, (short) 3)))
                    .all()
                    .get();
        }
        sandbox.awaitPromotable(WEST);
    }

    @AfterAll
    static void stop() {
        sandbox.down();
    }

    @Test
    @Order(1)
    void answersThatArriveDuringALoginDoNotStallTheMirror() throws Exception {
        try (KafkaProducer<String, String> producer = producer();
                Admin standby = standby()) {
            awaitCopied(standby, write(producer), Duration.ofMinutes(1));
            for (long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30); endNanos - System.nanoTime() > 0; ) {
                // Steady records keep several answers on their way whenever a login begins.
                for (int record = 0; record < 100; record++) {
                    producer.send(new ProducerRecord<>(PAYMENTS.topic(), "credit"));
                    Thread.sleep(10);
                }
                // A stalled feed gives up after ten seconds.
                awaitCopied(standby, write(producer), Duration.ofSeconds(8));
            }
        }
    }

    /** Kafka's selector would wait on the socket, with the login's answer already in its TLS buffer. */
    @Test
    @Order(1)
    void aLoginsAnswerThatArrivesTogetherWithAnotherIsReadAtOnce() {
        // An attempt fails by itself if its first request comes too late for its first login.
        await().atMost(Duration.ofMinutes(2)).ignoreExceptions().until(() -> {
            Duration limit = Duration.ofSeconds(20);
            String peer = bootstrap.address(Node.PEER);
            Dialer dialer = Dialer.of(() -> sandbox.clientSettings(User.TWINLOG, peer));
            var request = new DescribeClusterRequest(new DescribeClusterRequestData(), (short) 0);
            try (JoiningProxy proxy = new JoiningProxy(Endpoint.parse(peer));
                    KafkaConnection connection = KafkaConnection.open(proxy.endpoint(), dialer, limit)) {
                proxy.joinNextTwoAnswers();
                connection.send(request, limit);
                // The next request begins a login.
                Thread.sleep(1_200);
                long sentNanos = System.nanoTime();
                connection.send(request, limit);
                connection.receive(limit);
                connection.receive(limit);
                return System.nanoTime() - sentNanos < limit.toNanos() / 2;
            }
        });
    }

    /** The JVM's table of hosts is a pipe that nobody writes, so any look-up waits for ever. */
    @Test
    @Order(1)
    void theWitnessAnswersWhileNoNameCanBeLookedUp() throws Exception {
        Path hosts = dir.resolve("hosts");
        assertThat(new ProcessBuilder("mkfifo", hosts.toString()).start().waitFor())
                .isZero();
        Map<String, String> caller = new HashMap<>();
        SettingsFile.read(Path.of(bootstrap.dir(), "twinlog.properties")).forEach((name, value) -> {
            if (name.startsWith("witness.")) {
                caller.put(name.substring("witness.".length()), value);
            }
        });
        ProcessBuilder command = new ProcessBuilder(
                        Installation.find().home().resolve("bin/twinlog").toString(),
                        "witness",
                        "--listen=127.0.0.1:0",
                        "--config=" + dir.resolve("witness/witness.properties"),
                        "--json")
                .redirectError(dir.resolve("second-witness.log").toFile());
        command.environment().put("TWINLOG_OPTS", "-Djdk.net.hosts.file=" + hosts);
        Process witness = command.start();
        try {
            String url = Json.read(witness.inputReader(UTF_8).readLine(), JsonNode.class)
                    .required("url")
                    .asText();

            await().atMost(Duration.ofMinutes(2))
                    .ignoreExceptions()
                    .until(() -> !WitnessProbe.call(caller, url, Duration.ofSeconds(20))
                            .isEmpty());
        } finally {
            witness.destroyForcibly();
        }
    }

    @Test
    @Order(2)
    void aRestartedStandbyFindsTheWriterWhoseBootstrapBrokerIsGone() throws Exception {
        sandbox.stop(bootstrap.name());
        sandbox.kill(WEST);
        sandbox.start(WEST);

        try (KafkaProducer<String, String> producer = producer();
                Admin standby = standby()) {
            awaitCopied(standby, write(producer), Duration.ofMinutes(1));
        }
    }

    @Test
    @Order(3)
    void commandsFindThatWriterToo() {
        await().atMost(Duration.ofMinutes(2))
                .ignoreExceptions()
                .until(() -> sandbox.twinlog(WEST, "verify").path("identical").asBoolean());
        assertThat(sandbox.twinlog(WEST, "lost").path("complete").asBoolean()).isTrue();
    }

    private static long write(KafkaProducer<String, String> producer) throws Exception {
        return producer.send(new ProducerRecord<>(PAYMENTS.topic(), "debit"))
                .get()
                .offset();
    }

    private static void awaitCopied(Admin standby, long offset, Duration limit) {
        await().atMost(limit)
                .pollInterval(Duration.ofMillis(20))
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(standby.listOffsets(Map.of(PAYMENTS, OffsetSpec.latest()))
                                .partitionResult(PAYMENTS)
                                .get()
                                .offset())
                        .isGreaterThan(offset));
    }

    private static KafkaProducer<String, String> producer() {
        return new KafkaProducer<>(
                sandbox.clientSettings(sandbox.east().direct()), new StringSerializer(), new StringSerializer());
    }

    private static Admin standby() {
        return Admin.create(sandbox.clientSettings(sandbox.west().direct()));
    }
}

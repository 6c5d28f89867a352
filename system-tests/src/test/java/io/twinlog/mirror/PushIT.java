package io.twinlog.mirror;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twinlog.Brokers;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.User;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Leaders push to their followers, under TLS and ACLs. Sixteen fetchers on each of two followers stand for 32 followers. */
class PushIT {
    private static final String TOPIC = "payments";
    private static final int PARTITIONS = 16;
    private static final int PUSH_SESSION = -0x7478;
    private static final Duration LIMIT = Duration.ofSeconds(120);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static Sandbox sandbox;
    private static List<Node> east;
    private static Uuid topicId;

    @BeforeAll
    static void link() throws Exception {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .brokers(3)
                        .secured()
                        .agentSetting("push.standby", "true")
                        .agentSetting("push.writer", "true")
                        .setting("num.replica.fetchers", String.valueOf(PARTITIONS))
                        // So that a paused follower stays in sync, however slow the machine.
                        .setting("replica.lag.time.max.ms", "600000")
                        .setting("broker.session.timeout.ms", "600000"));
        east = sandbox.east().brokers();
        List<Integer> replicas = east.stream().map(Node::id).toList();
        try (Admin admin = sandbox.security().superUser(sandbox.east())) {
            var layout =
                    IntStream.range(0, PARTITIONS).boxed().collect(Collectors.toMap(each -> each, each -> replicas));
            topicId = admin.createTopics(List.of(new NewTopic(TOPIC, layout)))
                    .topicId(TOPIC)
                    .get();
        }
        Brokers.awaitTopic(sandbox, EAST, TOPIC);
        Brokers.awaitTopic(sandbox, WEST, TOPIC);
        await().atMost(LIMIT)
                .until(() ->
                        pushes(east.get(0)) && pushes(sandbox.west().brokers().get(0)));
    }

    @AfterAll
    static void stop() {
        sandbox.down();
    }

    @Test
    void aFollowerThatStandsStillHoldsUpNoOther() throws Exception {
        write("all", 1);
        sandbox.pause(east.get(2).name());
        try {
            // More than the paused follower's window and its sockets hold.
            for (int round = 0; round < 5; round++) {
                write("1", 100_000);
                awaitEqual(List.of(east.get(1)));
            }
        } finally {
            sandbox.resume(east.get(2).name());
        }

        awaitEqual(east);
        awaitEqual(sandbox.west().brokers());
    }

    @Test
    void onlyANodeIsPushedTo() {
        FetchResponse refusal = follow(User.APPLICATION, east.get(0));

        assertThat(refusal.sessionId()).isNotEqualTo(PUSH_SESSION);
        assertThat(refusal.errorCounts()).containsKey(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    @Test
    void followersGoOverToFetchingAndBackWithoutARestart() throws Exception {
        write("all", 1_000);

        // The standby's setting stays on, and does not count on a writer.
        pushOnWriter(east.get(0), false);
        write("all", 1_000);
        pushOnWriter(east.get(0), true);
        write("all", 1_000);

        awaitEqual(east);
        awaitEqual(sandbox.west().brokers());
    }

    private static void pushOnWriter(Node broker, boolean on) throws IOException {
        Path file = Path.of(broker.dir(), "twinlog.properties");
        Path next = Files.writeString(dir.resolve("next"), Files.readString(file) + "\npush.writer=" + on + "\n");
        Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        await().atMost(LIMIT).until(() -> pushes(broker) == on);
    }

    private static boolean pushes(Node broker) {
        return follow(User.TWINLOG, broker).sessionId() == PUSH_SESSION;
    }

    /** As a broker that holds no replica, so that no ISR changes. */
    private static FetchResponse follow(User user, Node leader) {
        String address = leader.address(Node.DIRECT);
        var position = new FetchRequest.PartitionData(topicId, 0, 0, 1, Optional.empty());
        var fetch = FetchRequest.Builder.forReplica(
                        (short) 17, 999, -1, 0, 1, Map.of(new TopicPartition(TOPIC, 0), position))
                .metadata(FetchMetadata.INITIAL);
        try (KafkaConnection connection = KafkaConnection.open(
                Endpoint.parse(address), Dialer.of(() -> sandbox.clientSettings(user, address)), LIMIT)) {
            return connection.call(fetch, LIMIT);
        }
    }

    private static void write(String acks, int bytes) throws Exception {
        Map<String, Object> settings =
                new HashMap<>(sandbox.clientSettings(east.get(0).address(Node.DIRECT)));
        settings.putAll(Map.of("acks", acks, "enable.idempotence", false));
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            List<Future<?>> writes = new ArrayList<>();
            for (int partition = 0; partition < PARTITIONS; partition++) {
                writes.add(producer.send(new ProducerRecord<>(TOPIC, partition, null, new byte[bytes])));
            }
            for (Future<?> write : writes) {
                write.get();
            }
        }
    }

    private static void awaitEqual(List<Node> replicas) {
        await().atMost(LIMIT).ignoreExceptionsInstanceOf(IOException.class).until(() -> {
            for (int partition = 0; partition < PARTITIONS; partition++) {
                for (Node replica : replicas) {
                    if (!Arrays.equals(log(replica, partition), log(east.get(0), partition))) {
                        return false;
                    }
                }
            }
            return true;
        });
    }

    private static byte[] log(Node replica, int partition) throws IOException {
        return Files.readAllBytes(Path.of(replica.logDir(), TOPIC + "-" + partition, "0".repeat(20) + ".log"));
    }
}

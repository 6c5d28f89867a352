package io.twinlog.network;

import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.User;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A connection goes on being read while its writes wait for the standby, under TLS, new logins and quotas. */
class PipeliningIT {
    private static final String HELD = "payments";
    private static final String PLAIN = "clicks";
    private static final String LIMITED = "limited";
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final short ALL = -1;
    private static final short BY_NAME = 11;
    private static final int TOO_LARGE = 1_100_000;
    private static final long UNUSED_IDS = 900_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static Sandbox sandbox;

    @BeforeAll
    static void link() throws Exception {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .brokers(1)
                        .combined()
                        .secured()
                        .withoutLink()
                        .rttMs(60)
                        .setting("listener.name.clients.connections.max.reauth.ms", "4000"));
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            admin.createTopics(Stream.of(HELD, PLAIN)
                            .map(topic -> new NewTopic(topic, 1, (short) 1))
                            .toList())
                    .all()
                    .get();
        }
        sandbox.link("--topics=" + HELD, "--mode=sync", "--degrade-after=never");
        await().atMost(LIMIT)
                .until(() -> sandbox.twinlog(Sandbox.EAST, "status")
                        .path("protection")
                        .asText()
                        .equals("zero-loss"));
    }

    @AfterAll
    static void stop() {
        sandbox.down();
    }

    @Test
    void laterWritesAreAppendedWhileTheFirstWaitsAndAreAnsweredInOrder() throws Exception {
        try (KafkaConnection connection = connect()) {
            long before = logBytes(PLAIN);
            List<String> topics = List.of(HELD, HELD, HELD, HELD, PLAIN);
            sandbox.pause(WEST);
            try {
                topics.forEach(topic -> connection.send(write(topic, ALL), LIMIT));
                await().atMost(Duration.ofSeconds(15)).until(() -> logBytes(PLAIN) > before);
                assertThat(connection.hasAnswer(Duration.ofMillis(200))).isFalse();
            } finally {
                sandbox.resume(WEST);
            }
            for (String topic : topics) {
                ProduceResponse answer = (ProduceResponse) connection.receive(LIMIT);
                assertThat(answer.errorCounts()).containsOnlyKeys(Errors.NONE);
                assertThat(answer.data().responses().iterator().next().name()).isEqualTo(topic);
            }
        }
    }

    @Test
    void aWriteThatWantsNoAnswerDoesNotTakeAnothersTurn() {
        try (KafkaConnection connection = connect()) {
            connection.send(write(HELD, ALL), LIMIT);
            connection.send(write(HELD, ALL), LIMIT);
            connection.send(write(PLAIN, (short) 0), LIMIT);
            connection.send(write(PLAIN, ALL), LIMIT);
            for (int held = 0; held < 2; held++) {
                assertThat(connection.receive(LIMIT).errorCounts()).containsOnlyKeys(Errors.NONE);
            }
            assertThat(connection.hasAnswer(LIMIT)).isTrue();
        }
    }

    @Test
    void aBatchDoesNotPassOneWhoseRefusalWaitsForItsTurn() throws Exception {
        try (KafkaConnection connection = connectAs("librdkafka")) {
            sandbox.pause(WEST);
            try {
                connection.send(write(HELD, ALL), LIMIT);
                connection.send(numbered(1, 0, TOO_LARGE), LIMIT);
                connection.send(numbered(1, 1, 1), LIMIT);
                assertThat(connection.hasAnswer(Duration.ofSeconds(1))).isFalse();
            } finally {
                sandbox.resume(WEST);
            }
            for (Errors error : List.of(Errors.NONE, Errors.MESSAGE_TOO_LARGE, Errors.NOT_LEADER_OR_FOLLOWER)) {
                assertThat(connection.receive(LIMIT).errorCounts()).containsOnlyKeys(error);
            }
        }
    }

    @Test
    void aStoredWriteIsNotToldThatALaterOneWasOutOfOrder() throws Exception {
        try (KafkaConnection connection = connectAs("apache-kafka-java")) {
            ProduceRequest impatient = write(HELD, ALL);
            impatient.data().setTimeoutMs(1000);
            sandbox.pause(WEST);
            try {
                connection.send(impatient, LIMIT);
                connection.send(numbered(2, 5, 1), LIMIT);
                for (Errors error : List.of(Errors.REQUEST_TIMED_OUT, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER)) {
                    assertThat(connection.receive(LIMIT).errorCounts()).containsOnlyKeys(error);
                }
            } finally {
                sandbox.resume(WEST);
            }
        }
    }

    @Test
    void aClientThatLeavesWithRequestsUnreadAndAnswersUnsentIsNoError() throws Exception {
        for (int client = 0; client < 5; client++) {
            try (KafkaConnection connection = connect()) {
                for (int request = 0; request < 300; request++) {
                    connection.send(write(HELD, ALL), LIMIT);
                }
            }
        }
        try (KafkaConnection connection = connect()) {
            for (int request = 0; request < 10; request++) {
                assertThat(connection.exchange(write(HELD, ALL), LIMIT).errorCounts())
                        .containsOnlyKeys(Errors.NONE);
            }
        }
        assertThat(Files.readAllLines(sandbox.east().brokers().get(0).output()))
                .noneMatch(line -> line.contains("ERROR") && line.contains("kafka.network"));
    }

    @Test
    void aProducerLogsInAgainWithoutLosingItsConnection() throws Exception {
        try (KafkaProducer<byte[], byte[]> producer = producer("logins", sandbox.clients())) {
            writeFor(producer, Duration.ofSeconds(13), 100, HELD);
            assertThat(metric(producer, "successful-reauthentication-total")).isGreaterThanOrEqualTo(2);
            assertThat(metric(producer, "record-retry-total")).isZero();
        }
    }

    @Test
    void aQuotaStillSlowsAProducerAndCostsItNoAnswer() throws Exception {
        var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, LIMITED));
        try (Admin admin = sandbox.security().superUser(sandbox.east())) {
            admin.alterClientQuotas(List.of(new ClientQuotaAlteration(
                            entity, List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 100_000.0)))))
                    .all()
                    .get();
        }
        // Not where logins last 4 s: Kafka closes a connection whose login ran out while it was throttled.
        try (KafkaProducer<byte[], byte[]> producer =
                producer(LIMITED, sandbox.east().direct())) {
            writeFor(producer, Duration.ofSeconds(4), 2000, PLAIN);
            assertThat(metric(producer, "produce-throttle-time-max")).isPositive();
            assertThat(metric(producer, "record-retry-total")).isZero();
        }
    }

    /** Writes a record every 5 ms, each third to a given topic, and checks that each follows the last. */
    private static void writeFor(KafkaProducer<byte[], byte[]> producer, Duration time, int bytes, String third)
            throws Exception {
        List<Future<RecordMetadata>> answers = new ArrayList<>();
        for (int record = 0; record < time.toMillis() / 5; record++) {
            answers.add(producer.send(new ProducerRecord<>(record % 3 == 0 ? third : HELD, new byte[bytes])));
            Thread.sleep(5);
        }
        // Over TLS, Kafka's client can sleep on a login's answer that it has already read. A flush wakes it.
        await().atMost(LIMIT).pollInterval(Duration.ofMillis(200)).until(() -> {
            new Thread(producer::flush).start();
            return answers.stream().allMatch(Future::isDone);
        });
        Map<String, Long> last = new HashMap<>();
        for (Future<RecordMetadata> answer : answers) {
            RecordMetadata stored = answer.get();
            Long previous = last.put(stored.topic(), stored.offset());
            assertThat(stored.offset()).isEqualTo(previous == null ? stored.offset() : previous + 1);
        }
    }

    private static double metric(KafkaProducer<?, ?> producer, String name) {
        return producer.metrics().values().stream()
                .filter(metric -> metric.metricName().group().equals("producer-metrics")
                        && metric.metricName().name().equals(name))
                .mapToDouble(metric -> (double) metric.metricValue())
                .findFirst()
                .orElseThrow();
    }

    private static KafkaProducer<byte[], byte[]> producer(String name, String servers) {
        Map<String, Object> settings = sandbox.clientSettings(servers);
        settings.put("client.id", name);
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    private static KafkaConnection connect() {
        String address = sandbox.east().direct();
        Map<String, String> settings = new HashMap<>();
        sandbox.clientSettings(User.APPLICATION, address).forEach((name, value) -> settings.put(name, (String) value));
        return KafkaConnection.open(Endpoint.parse(address), Dialer.of(() -> settings), LIMIT);
    }

    private static KafkaConnection connectAs(String software) {
        KafkaConnection connection = connect();
        var client =
                new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("1");
        connection.exchange(new ApiVersionsRequest(client, (short) 3), LIMIT);
        return connection;
    }

    private static ProduceRequest write(String topic, short acks) {
        return write(topic, acks, MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
    }

    private static ProduceRequest numbered(long producerId, int sequence, int bytes) {
        return write(
                HELD,
                ALL,
                MemoryRecords.withIdempotentRecords(
                        Compression.NONE,
                        UNUSED_IDS + producerId,
                        (short) 0,
                        sequence,
                        new SimpleRecord(new byte[bytes])));
    }

    private static ProduceRequest write(String topic, short acks, MemoryRecords records) {
        ProduceRequestData data = new ProduceRequestData().setAcks(acks).setTimeoutMs((int) LIMIT.toMillis());
        data.topicData()
                .add(new TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
        return new ProduceRequest(data, BY_NAME);
    }

    private static long logBytes(String topic) throws Exception {
        return Files.size(Path.of(sandbox.east().brokers().get(0).logDir(), topic + "-0", "%020d.log".formatted(0)));
    }
}

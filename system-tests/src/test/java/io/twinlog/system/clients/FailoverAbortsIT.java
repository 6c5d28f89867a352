package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.system.clients.Transactors.commit;
import static io.twinlog.system.clients.Transactors.commitAfterFlip;
import static io.twinlog.system.clients.Transactors.send;
import static io.twinlog.system.clients.Wire.get;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Transactions that a failover aborts, and the rejoins after it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FailoverAbortsIT {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final Duration EXPIRATION = Duration.ofSeconds(40);
    private static final String AHEAD = "ahead";
    private static final String BEHIND = "behind";
    private static final String TRANSFERS = "transfers";
    private static final TopicPartition INPUT = new TopicPartition(TRANSFERS, 0);
    private static final int OLDEST_END = 1;

    private Sandbox sandbox;
    private Transactors transactors;
    private String writer = EAST;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .brokers(1)
                        .combined()
                        .setting("transactional.id.expiration.ms", Long.toString(EXPIRATION.toMillis()))
                        .setting("transaction.remove.expired.transaction.cleanup.interval.ms", "200"));
        transactors = new Transactors(sandbox);
        try (Admin admin = admin()) {
            get(admin.createTopics(Stream.of(AHEAD, BEHIND, TRANSFERS)
                            .map(name -> new NewTopic(name, 1, (short) 1))
                            .toList())
                    .all());
        }
    }

    @AfterAll
    void stop() {
        Optional.ofNullable(transactors).ifPresent(Transactors::close);
        Optional.ofNullable(sandbox).ifPresent(Sandbox::close);
    }

    /** Kafka's abort of the old transaction is refused for good by the offsets log, which knows a later epoch. */
    @Test
    @Order(1)
    void aRejoinEndsAlthoughTheTransactionLogLostMoreThanTheOffsetsLog() throws Exception {
        String id = "pipeline";
        KafkaProducer<String, String> producer = transactors.start(id, 2);
        begin(producer, 1);
        Path log = transactionLog(id);
        long whileOpen = Files.size(log);
        producer.commitTransaction();
        for (int offset = 2; offset <= 4; offset++) {
            begin(producer, offset);
            producer.commitTransaction();
        }
        awaitStandby();
        begin(producer, 5);
        sandbox.kill(writer);
        try (FileChannel file = FileChannel.open(log, StandardOpenOption.WRITE)) {
            file.truncate(whileOpen);
        }

        failOver();
        rejoin();
        writer = standby();
        sandbox.twinlog(writer, "switchover");

        assertThat(stableOffset()).isEqualTo(4);
        assertThatThrownBy(producer::commitTransaction).isInstanceOf(KafkaException.class);
        producer.abortTransaction();
        begin(producer, 6);
        producer.commitTransaction();
        assertThat(stableOffset()).isEqualTo(6);
        assertThat(awaitValue(writer, TRANSFERS, "6"))
                .filteredOn(value -> value.length() == 1)
                .containsExactly("1", "2", "3", "4", "6");
    }

    /** As kafkajs and aiokafka do. The first numbers a failed batch's successor as it numbered that batch. */
    @Test
    @Order(2)
    void aClientThatCannotTakeANewIdentityAbortsAndGoesOnWithItsOldOne() throws Exception {
        String id = "simple";
        transactors.start(id, 1);
        TransactionDescription held;
        try (Wire old = wire()) {
            held = old.describe(id);
            for (String topic : List.of(AHEAD, BEHIND)) {
                assertThat(old.begin(held, id, topic)).isEqualTo(Errors.NONE);
                assertThat(old.produceUntilAnswered(topic, held, id, 0, "cut")).isEqualTo(Errors.NONE);
            }
            awaitStandby();
            sandbox.cut(writer, standby());
            assertThat(old.produceUntilAnswered(AHEAD, held, id, 1, "lost")).isEqualTo(Errors.NONE);
        }
        sandbox.kill(writer);
        failOver();

        try (Wire wire = wire()) {
            assertThat(wire.begin(held, id, TRANSFERS)).isEqualTo(Errors.NONE);
            assertThat(wire.produceUntilAnswered(BEHIND, held, id, 0, "cut")).isEqualTo(Errors.TRANSACTION_ABORTABLE);
            assertThat(wire.commit(held, id, OLDEST_END)).isEqualTo(Errors.UNKNOWN_PRODUCER_ID);
            assertThat(wire.end(held, id, OLDEST_END, false)).isEqualTo(Errors.NONE);

            for (var next : Map.of(AHEAD, 2, BEHIND, 0).entrySet()) {
                assertThat(wire.begin(held, id, next.getKey())).isEqualTo(Errors.NONE);
                for (int attempt = 0; attempt < 2; attempt++) {
                    assertThat(wire.produceUntilAnswered(next.getKey(), held, id, next.getValue(), "new"))
                            .isEqualTo(Errors.NONE);
                }
            }
            assertThat(wire.commit(held, id, OLDEST_END)).isEqualTo(Errors.NONE);
            assertThat(awaitValue(writer, AHEAD, "new")).containsExactly("new");
            assertThat(awaitValue(writer, BEHIND, "new")).containsExactly("new");

            transactors.start(id, 1);
            assertThat(wire.describe(id).producerId())
                    .as("of a new instance, since the lost records may hold the next epoch")
                    .isNotEqualTo(held.producerId());
        }
        rejoin();
    }

    @Test
    @Order(3)
    void aZombieStaysFencedAlthoughTheStandbyWasAwayForLongerThanIdsLast() throws Exception {
        KafkaProducer<String, String> zombie = transactors.start("twice", 2);
        KafkaProducer<String, String> successor = transactors.start("twice", 2);
        commit(successor, TRANSFERS, "successor before");
        awaitStandby();
        sandbox.cut(writer, standby());
        long until = System.nanoTime() + EXPIRATION.plusSeconds(1).toNanos();
        while (System.nanoTime() - until < 0) {
            commit(successor, TRANSFERS, "busy");
            Thread.sleep(1000);
        }
        sandbox.kill(writer);
        failOver();

        zombie.beginTransaction();
        assertThatThrownBy(() -> send(zombie, TRANSFERS, "zombie")).isInstanceOf(KafkaException.class);
        assertThatThrownBy(zombie::abortTransaction).isInstanceOf(ProducerFencedException.class);
        commitAfterFlip(successor, TRANSFERS, "successor after");
        rejoin();
    }

    @Test
    @Order(4)
    void anOldWriterWhoseLinkIsDeletedEndsItsTransactionsAsPlainKafkaDoes() {
        Map<String, Object> settings =
                sandbox.clientSettings(sandbox.cluster(writer).direct());
        settings.putAll(Map.of("transactional.id", "left", "transaction.timeout.ms", 600_000));
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        try {
            producer.initTransactions();
            begin(producer, 7);
            sandbox.twinlog(standby(), "failover", "--depose-live-writer");
            Await.until(
                    LIMIT,
                    () -> sandbox.twinlog(writer, "status")
                            .path("phase")
                            .asText()
                            .equalsIgnoreCase("deposed"),
                    () -> "the old writer has not heard of the failover");

            sandbox.twinlog(standby(), "link", "delete");
            sandbox.twinlog(writer, "link", "delete");

            producer.commitTransaction();
        } finally {
            producer.close(Duration.ZERO);
        }
        assertThat(stableOffset()).isEqualTo(7);
        assertThat(awaitValue(writer, TRANSFERS, "7")).containsOnlyOnce("7");
    }

    @SuppressWarnings("removal")
    private static void begin(KafkaProducer<String, String> producer, int offset) {
        producer.beginTransaction();
        send(producer, TRANSFERS, Integer.toString(offset));
        producer.sendOffsetsToTransaction(
                Map.of(INPUT, new OffsetAndMetadata(offset)), new ConsumerGroupMetadata("pipeline"));
    }

    private Long stableOffset() {
        return Stored.committed(sandbox.cluster(writer).direct(), "pipeline", INPUT);
    }

    /** Its last segment. */
    private Path transactionLog(String id) throws IOException {
        try (Wire wire = wire();
                Stream<Path> files = Files.list(Path.of(
                        sandbox.cluster(writer).brokers().get(0).logDirs().get(0),
                        wire.transactionLog(id).toString()))) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .max(Path::compareTo)
                    .orElseThrow();
        }
    }

    /** The standby shows a commit only once a failover would keep it. */
    private void awaitStandby() throws Exception {
        String value = "seen-" + System.nanoTime();
        commit(transactors.start(value, 2), TRANSFERS, value);
        awaitValue(standby(), TRANSFERS, value);
        sandbox.awaitPromotable(standby());
    }

    private void failOver() {
        writer = standby();
        sandbox.twinlog(writer, "failover");
    }

    private void rejoin() {
        sandbox.heal(standby());
        sandbox.start(standby());
        sandbox.twinlog(standby(), "rejoin");
    }

    private String standby() {
        return Sandbox.other(writer);
    }

    private List<String> awaitValue(String cluster, String topic, String last) {
        return Stored.awaitValue(sandbox.cluster(cluster).direct(), topic, last);
    }

    private Wire wire() {
        return new Wire(sandbox.cluster(writer).direct());
    }

    private Admin admin() {
        return Admin.create(sandbox.clientSettings(sandbox.cluster(writer).direct()));
    }
}

package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.system.clients.Transactors.commit;
import static io.twinlog.system.clients.Transactors.commitAfterFlip;
import static io.twinlog.system.clients.Transactors.send;
import static io.twinlog.system.clients.Wire.get;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.Brokers;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Transactions that are open at switchovers, in both protocols. Link "main" covers the names that start with "linked".
 * Link "other" flips more often, so the two clusters' coordinator epochs are out of step.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CrossingTransactionsIT {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final String DEBITS = "linked-debits";
    private static final String CREDITS = "linked-credits";
    private static final String BUSY = "linked-busy";
    private static final TopicPartition INPUT = new TopicPartition("linked-input", 0);
    private static final List<Integer> PROTOCOLS = List.of(1, 2);

    private final Map<String, KafkaProducer<String, String>> producers = new HashMap<>();
    private Sandbox sandbox;
    private Transactors transactors;
    private String writer = EAST;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .withoutLink()
                        .setting("transaction.abort.timed.out.transaction.cleanup.interval.ms", "500"));
        transactors = new Transactors(sandbox, Map.of("transaction.timeout.ms", 600_000));
        try (Admin admin = admin(EAST)) {
            get(admin.createTopics(Stream.of(DEBITS, CREDITS, BUSY, INPUT.topic(), "other")
                            .map(name -> new NewTopic(name, 1, (short) 3))
                            .toList())
                    .all());
        }
        sandbox.link("--topics=linked.*", "--groups=linked.*");
        sandbox.createLink("other", EAST, "--topics=other", "--groups=other");
        commit(producer("filler", 2), INPUT.topic(), "input");
    }

    @AfterAll
    void stop() {
        Optional.ofNullable(transactors).ifPresent(Transactors::close);
        Optional.ofNullable(sandbox).ifPresent(Sandbox::close);
    }

    @Test
    @Order(0)
    void anotherLinksFlipsLeaveItAloneAndItsMarkersAreTakenAfterThem() {
        for (int protocol : PROTOCOLS) {
            begin("patient-" + protocol, protocol);
        }
        // The last of these leaves the writer of "main" in the higher band.
        for (String cluster : List.of(standby(), writer, standby())) {
            sandbox.twinlog(cluster, "switchover", "--link=other");
        }
        for (int protocol : PROTOCOLS) {
            finish("patient-" + protocol);
            producers.get("patient-" + protocol).beginTransaction();
            send(producers.get("patient-" + protocol), DEBITS, "later-" + protocol);
        }
        switchOver();

        for (int protocol : PROTOCOLS) {
            producers.get("patient-" + protocol).commitTransaction();
            assertThat(offset("patient-" + protocol)).isEqualTo(1);
        }
        assertThat(awaitValue(writer, DEBITS, "later-2")).contains("patient-1", "patient-2", "later-1");
    }

    @Test
    @Order(1)
    void anOpenTransactionCommitsWholeOnTheOtherClusterWithItsOffsets() {
        for (int protocol : PROTOCOLS) {
            begin("crosses-" + protocol, protocol);
            begin("aborts-" + protocol, protocol);
            begin("returns-" + protocol, protocol);
            KafkaProducer<String, String> reader = producer("reads-" + protocol, protocol);
            reader.beginTransaction();
            sendOffsets("reads-" + protocol, 1);
        }
        TransactionDescription before = describe("crosses-2");

        assertThat(switchOver().path("aborted_transactions")).isEmpty();

        assertThat(describe("crosses-2"))
                .usingRecursiveComparison()
                .ignoringFields("coordinatorId")
                .isEqualTo(before);
        assertThat(values(writer, DEBITS)).doesNotContain("crosses-1", "crosses-2");
        for (int protocol : PROTOCOLS) {
            finish("crosses-" + protocol);
            producers.get("aborts-" + protocol).abortTransaction();
            producers.get("reads-" + protocol).commitTransaction();

            assertThat(offset("crosses-" + protocol)).isEqualTo(1);
            assertThat(offset("reads-" + protocol)).isEqualTo(1);
            assertThat(offset("aborts-" + protocol)).isNull();
        }
    }

    @Test
    @Order(2)
    void itOutlastsElectionsAndTheWayBack() {
        for (var broker : sandbox.cluster(writer).brokers().subList(0, 2)) {
            sandbox.stop(writer + "/" + broker.id());
            sandbox.start(writer + "/" + broker.id());
        }
        switchOver();

        for (int protocol : PROTOCOLS) {
            finish("returns-" + protocol);
            assertThat(offset("returns-" + protocol)).isEqualTo(1);
            // The old writer dropped this one's offsets without fencing it.
            producers.get("crosses-" + protocol).beginTransaction();
            sendOffsets("crosses-" + protocol, 2);
            producers.get("crosses-" + protocol).commitTransaction();
            assertThat(offset("crosses-" + protocol)).isEqualTo(2);
        }
        for (String cluster : List.of(EAST, WEST)) {
            for (String topic : List.of(DEBITS, CREDITS)) {
                assertThat(awaitValue(cluster, topic, "returns-2"))
                        .filteredOn(value -> !value.startsWith("patient") && !value.startsWith("later"))
                        .containsExactlyInAnyOrder("crosses-1", "crosses-2", "returns-1", "returns-2");
            }
        }
    }

    @Test
    @Order(3)
    void producersThatNeverRestNoticeNoSwitchover() {
        AtomicBoolean stop = new AtomicBoolean();
        List<CompletableFuture<List<String>>> running = IntStream.range(0, 8)
                .mapToObj(index -> producer("busy-" + index, 1 + index % 2))
                .map(producer -> CompletableFuture.supplyAsync(
                        () -> commitUntil(stop, producer), work -> new Thread(work).start()))
                .toList();
        IntStream.range(0, 4).forEach(flip -> switchOver());
        stop.set(true);

        List<String> committed =
                running.stream().flatMap(one -> one.join().stream()).toList();
        commit(producers.get("filler"), BUSY, "last");
        assertThat(awaitValue(writer, BUSY, "last"))
                .filteredOn(value -> !value.equals("last"))
                .containsExactlyInAnyOrderElementsOf(committed);
    }

    @Test
    @Order(4)
    void aZombieStaysFencedAndAnAbandonedTransactionTimesOut() throws Exception {
        KafkaProducer<String, String> zombie = producer("twice", 2);
        begin("twice", 2);
        try (Transactors brief = new Transactors(sandbox, Map.of("transaction.timeout.ms", 20_000))) {
            KafkaProducer<String, String> abandoned = brief.start("abandoned", 2);
            abandoned.beginTransaction();
            send(abandoned, DEBITS, "abandoned");
            switchOver();
        }

        zombie.beginTransaction();
        assertThatThrownBy(() -> send(zombie, DEBITS, "zombie")).isInstanceOf(KafkaException.class);
        assertThatThrownBy(zombie::abortTransaction).isInstanceOf(ProducerFencedException.class);
        // A new instance aborts what crossed.
        commit(producer("twice", 2), DEBITS, "successor");
        assertThat(awaitValue(writer, DEBITS, "successor")).doesNotContain("twice", "zombie", "abandoned");
    }

    @Test
    @Order(5)
    void theOperatorMayAbortWhatIsOpenInstead() {
        for (int protocol : PROTOCOLS) {
            begin("cut-" + protocol, protocol);
        }
        TransactionDescription open = describe("cut-2");
        try (Admin admin = admin(standby())) {
            var spec = new AbortTransactionSpec(
                    new TopicPartition(DEBITS, 0), open.producerId(), (short) open.producerEpoch(), Integer.MAX_VALUE);
            assertThatThrownBy(() -> get(admin.abortTransaction(spec).all())).isInstanceOf(KafkaException.class);
        }

        assertThat(switchOver("--abort-open-transactions").path("aborted_transactions"))
                .hasSize(2);

        commit(producers.get("filler"), DEBITS, "idle");
        for (int protocol : PROTOCOLS) {
            KafkaProducer<String, String> producer = producers.get("cut-" + protocol);
            assertThatThrownBy(producer::commitTransaction).isInstanceOf(KafkaException.class);
            producer.abortTransaction();
            commitAfterFlip(producer, DEBITS, "again-" + protocol);
            assertThat(offset("cut-" + protocol)).isNull();
        }
        assertThat(awaitValue(writer, DEBITS, "again-2")).contains("idle").doesNotContain("cut-1", "cut-2");
    }

    @Test
    @Order(6)
    void aCoordinatorThatMissedTheSwitchoverTakesItsTransactionsOverLater() {
        begin("late", 2);
        String next = standby();
        var last = sandbox.cluster(next).brokers().get(2);
        try (Wire wire = new Wire(sandbox.cluster(next).direct())) {
            wire.place(wire.transactionLog("late"), List.of(last.id()));
        }
        sandbox.stop(next + "/" + last.id());
        switchOver();
        sandbox.start(next + "/" + last.id());

        Await.until(LIMIT, () -> isOpen("late"), () -> "its coordinator waits for the producer to return");
        finish("late");
        assertThat(awaitValue(writer, CREDITS, "late")).containsOnlyOnce("late");
        assertThat(offset("late")).isEqualTo(1);

        producers.get("late").beginTransaction();
        send(producers.get("late"), DEBITS, "late again");
        switchOver();
        producers.get("late").commitTransaction();
        assertThat(awaitValue(writer, DEBITS, "late again")).containsOnlyOnce("late", "late again");
    }

    private static List<String> commitUntil(AtomicBoolean stop, KafkaProducer<String, String> producer) {
        List<String> committed = new ArrayList<>();
        for (int number = 0; !stop.get(); number++) {
            String value = System.identityHashCode(producer) + "-" + number;
            producer.beginTransaction();
            producer.sendOffsetsToTransaction(Map.of(INPUT, new OffsetAndMetadata(1)), group("busy"));
            send(producer, BUSY, value);
            if (number % 5 == 0) {
                producer.abortTransaction();
            } else {
                producer.commitTransaction();
                committed.add(value);
            }
        }
        return committed;
    }

    private void begin(String id, int protocol) {
        KafkaProducer<String, String> producer = producer(id, protocol);
        producer.beginTransaction();
        send(producer, DEBITS, id);
        sendOffsets(id, 1);
    }

    private void finish(String id) {
        send(producers.get(id), CREDITS, id);
        producers.get(id).commitTransaction();
    }

    private void sendOffsets(String id, long offset) {
        producers.get(id).sendOffsetsToTransaction(Map.of(INPUT, new OffsetAndMetadata(offset)), group(id));
    }

    @SuppressWarnings("removal")
    private static ConsumerGroupMetadata group(String id) {
        return new ConsumerGroupMetadata("linked-" + id);
    }

    private Long offset(String id) {
        return Stored.committed(sandbox.cluster(writer).direct(), "linked-" + id, INPUT);
    }

    private KafkaProducer<String, String> producer(String id, int protocol) {
        try {
            producers.put(id, transactors.start(id, protocol));
            return producers.get(id);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private JsonNode switchOver(String... flags) {
        writer = standby();
        return sandbox.twinlog(
                writer,
                Stream.concat(Stream.of("switchover", "--link=main"), Stream.of(flags))
                        .toArray(String[]::new));
    }

    private String standby() {
        return writer.equals(EAST) ? WEST : EAST;
    }

    private boolean isOpen(String id) {
        return Brokers.transactions(sandbox, writer).stream()
                .anyMatch(one -> one.transactionalId().equals(id)
                        && TransactionState.parse(one.transactionState()) == TransactionState.ONGOING);
    }

    private TransactionDescription describe(String id) {
        try (Admin admin = admin(writer)) {
            return get(admin.describeTransactions(Set.of(id)).description(id));
        }
    }

    private List<String> awaitValue(String cluster, String topic, String last) {
        return Stored.awaitValue(sandbox.cluster(cluster).direct(), topic, last);
    }

    private List<String> values(String cluster, String topic) {
        return Stored.readAll(sandbox.cluster(cluster).direct(), topic).stream()
                .map(Stored::value)
                .toList();
    }

    private Admin admin(String cluster) {
        return Admin.create(sandbox.clientSettings(sandbox.cluster(cluster).direct()));
    }
}

package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.system.clients.Transactors.commit;
import static io.twinlog.system.clients.Transactors.send;
import static io.twinlog.system.clients.Wire.get;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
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

/** What producers leave behind on a cluster before it becomes a standby, and before it stops being one. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UsedStandbyIT {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final String TRANSFERS = "transfers";
    private static final String EVENTS = "events";
    private static final String OWN = "own";
    private static final TopicPartition INPUT = new TopicPartition(TRANSFERS, 0);

    private final List<KafkaProducer<String, String>> producers = new ArrayList<>();
    private Sandbox sandbox;
    private KafkaProducer<String, String> ledger;
    private KafkaProducer<String, String> idleLedger;
    private KafkaProducer<String, String> plain;
    private KafkaProducer<String, String> idlePlain;

    /** Each cluster numbers its producers from zero, so the two of each kind have one ID. */
    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(dir, new SandboxOptions().brokers(1).combined().withoutLink());
        create(EAST, TRANSFERS);
        create(EAST, EVENTS);
        create(WEST, OWN);
        ledger = transactor(sandbox.east().clients(), "ledger");
        idleLedger = transactor(sandbox.west().direct(), "idle-ledger");
        plain = producer(sandbox.east().clients(), Map.of("client.id", "plain"));
        send(plain, EVENTS, "before");
        idlePlain = producer(sandbox.west().direct(), Map.of("client.id", "idle-plain"));
        send(idlePlain, OWN, "before");
        // As an agent's installation does, this leaves no connection that shows an ID.
        sandbox.stop(WEST);
        sandbox.start(WEST);
        sandbox.link("--exclude-topics", OWN);
    }

    @AfterAll
    void stop() {
        producers.forEach(producer -> producer.close(Duration.ZERO));
        Optional.ofNullable(sandbox).ifPresent(Sandbox::close);
    }

    @Test
    @Order(1)
    void aTransactionalProducerThatWasIdleOnTheStandbyCannotUseItsOldId() {
        // Once in use again, it would keep its ID through every flip.
        Throwable refusal = catchThrowable(() -> commit(idleLedger, OWN, "old ID"));
        idleLedger.close(Duration.ZERO);
        sandbox.awaitPromotable(WEST);
        sandbox.twinlog(WEST, "switchover");

        assertThat(refusal).isInstanceOf(KafkaException.class);
        commit(ledger, TRANSFERS, "writer's");
        commit(transactor(sandbox.clients(), "idle-ledger"), TRANSFERS, "restarted");
        assertThat(Stored.awaitValue(sandbox.west().direct(), TRANSFERS, "restarted"))
                .containsExactly("writer's", "restarted");
    }

    @Test
    @Order(2)
    void checkNamesTwoProducersOfOneIdUntilOneStops() {
        send(plain, EVENTS, "after");
        Await.until(LIMIT, () -> collisions().isEmpty(), () -> "named: " + collisions());

        send(idlePlain, OWN, "after");

        assertThat(collisions()).singleElement().asString().contains("'plain'", "'idle-plain'");
        idlePlain.close();
        Await.until(LIMIT, () -> collisions().isEmpty(), () -> "still named: " + collisions());
    }

    @Test
    @Order(3)
    @SuppressWarnings("removal")
    void aLinkThatIsDeletedInMidRejoinLeavesNoOffsetOpen() {
        KafkaProducer<String, String> pipeline = transactor(sandbox.clients(), "pipeline");
        for (int offset = 1; offset <= 2; offset++) {
            pipeline.beginTransaction();
            pipeline.sendOffsetsToTransaction(
                    Map.of(INPUT, new OffsetAndMetadata(offset)), new ConsumerGroupMetadata("pipeline"));
            if (offset == 1) {
                pipeline.commitTransaction();
            }
        }
        sandbox.awaitPromotable(EAST);
        sandbox.twinlog(EAST, "failover", "--depose-live-writer");
        awaitPhase("deposed");
        // The rejoin takes several round trips to reach the groups.
        sandbox.roundTrip(EAST, WEST, Duration.ofSeconds(1));
        CompletableFuture<?> rejoin = CompletableFuture.runAsync(() -> sandbox.run(WEST, "rejoin"));
        awaitPhase("rejoining");
        sandbox.kill(EAST);

        sandbox.twinlog(WEST, "link", "delete", "--vouch-peer-dead");

        assertThat(Stored.committed(sandbox.west().direct(), "pipeline", INPUT)).isEqualTo(1);
        rejoin.join();
    }

    private void awaitPhase(String phase) {
        Await.until(
                LIMIT,
                () -> sandbox.run(WEST, "status").json().path("phase").asText().equalsIgnoreCase(phase),
                () -> "the old writer is not " + phase);
    }

    private List<String> collisions() {
        List<String> texts = new ArrayList<>();
        for (JsonNode problem : sandbox.run(WEST, "check").json().path("problems")) {
            if (problem.path("code").asText().equals("colliding-producers")) {
                texts.add(problem.path("text").asText());
            }
        }
        return texts;
    }

    private void create(String cluster, String topic) {
        try (Admin admin =
                Admin.create(sandbox.clientSettings(sandbox.cluster(cluster).direct()))) {
            get(admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all());
        }
    }

    private KafkaProducer<String, String> transactor(String bootstrapServers, String id) {
        var producer = producer(bootstrapServers, Map.of("transactional.id", id));
        producer.initTransactions();
        return producer;
    }

    private KafkaProducer<String, String> producer(String bootstrapServers, Map<String, Object> more) {
        Map<String, Object> settings = sandbox.clientSettings(bootstrapServers);
        settings.putAll(more);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        producers.add(producer);
        return producer;
    }
}

package io.twinlog.flips;

import static io.twinlog.flips.Writes.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two links share each cluster's transaction coordinators, and one's flip must leave the other's producers alone. */
class TwoLinksIT {
    private static final String ORDERS = "orders";
    private static final String LEDGER = "ledger";
    private static final long LONGER_THAN_A_LEASE_MS = 5_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    @Test
    void transactionalProducersFollowTheirOwnLinkThroughTheOthersFlips() throws Exception {
        try (Sandbox sandbox = Sandbox.up(
                dir, SandboxOptions.asynchronous().brokers(1).combined().withoutLink())) {
            new Writes(sandbox, EAST, ORDERS).createTopic(1, 1);
            new Writes(sandbox, EAST, LEDGER).createTopic(1, 1);
            sandbox.createLink(ORDERS, EAST, "--topics", ORDERS, "--groups", "", "--follow-listener", "CLIENTS");
            sandbox.createLink(LEDGER, EAST, "--topics", LEDGER, "--groups", "");
            try (var moving = producer(sandbox, sandbox.clients(), "moving");
                    var zombie = producer(sandbox, sandbox.east().direct(), "staying")) {
                commit(moving, ORDERS, "1");
                commit(zombie, LEDGER, "1");
                try (var staying = producer(sandbox, sandbox.east().direct(), "staying")) {
                    // One transaction is open, and later one ID is idle, while the other link leaves and comes back.
                    begin(staying, LEDGER, "2");
                    switchOver(sandbox, ORDERS, WEST);
                    commit(moving, ORDERS, "2");
                    awaitPromotable(sandbox, ORDERS, EAST);
                    staying.commitTransaction();
                    switchOver(sandbox, ORDERS, EAST);
                    commit(moving, ORDERS, "3");
                    commit(staying, LEDGER, "3");

                    // The other way round: west gets a copy of an ID that goes on in east, and must not keep to it.
                    begin(moving, ORDERS, "4");
                    switchOver(sandbox, LEDGER, WEST);
                    moving.commitTransaction();
                    commit(moving, ORDERS, "5");
                    switchOver(sandbox, ORDERS, WEST);
                    commit(moving, ORDERS, "6");
                    switchOver(sandbox, LEDGER, EAST);
                    commit(staying, LEDGER, "4");
                }
                assertThatThrownBy(() -> commit(zombie, LEDGER, "zombie"))
                        .isInstanceOfAny(KafkaException.class, ExecutionException.class);
            }
            for (String cluster : List.of(EAST, WEST)) {
                soon().untilAsserted(() -> {
                    assertThat(committed(sandbox, cluster, ORDERS)).containsExactly("1", "2", "3", "4", "5", "6");
                    assertThat(committed(sandbox, cluster, LEDGER)).containsExactly("1", "2", "3", "4");
                });
            }
        }
    }

    @Test
    void onlyALinksOwnOffsetsNeedItsLeaseToCommit() throws Exception {
        try (Sandbox sandbox = Sandbox.up(
                dir, SandboxOptions.asynchronous().brokers(1).combined().withoutLink())) {
            new Writes(sandbox, EAST, ORDERS).createTopic(1, 1);
            new Writes(sandbox, EAST, LEDGER).createTopic(1, 1);
            sandbox.createLink(ORDERS, EAST, "--topics", ORDERS);
            awaitPromotable(sandbox, ORDERS, WEST);
            try (var linked = withOnlyAnOffset(sandbox, ORDERS);
                    var bystander = withOnlyAnOffset(sandbox, LEDGER)) {
                sandbox.isolate(EAST);
                Thread.sleep(LONGER_THAN_A_LEASE_MS);

                bystander.commitTransaction();
                assertThatThrownBy(linked::commitTransaction).isInstanceOf(TimeoutException.class);

                sandbox.heal(EAST);
                soon().ignoreException(TimeoutException.class).untilAsserted(linked::commitTransaction);
            }
        }
    }

    private static KafkaProducer<String, String> withOnlyAnOffset(Sandbox sandbox, String topic) {
        Map<String, Object> settings = sandbox.clientSettings(sandbox.east().direct());
        settings.putAll(Map.of("transactional.id", topic, "max.block.ms", "10000", "transaction.timeout.ms", "300000"));
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        soon().ignoreException(TimeoutException.class).untilAsserted(producer::initTransactions);
        producer.beginTransaction();
        var offset = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0));
        soon().ignoreException(TimeoutException.class)
                .untilAsserted(() -> producer.sendOffsetsToTransaction(offset, group()));
        return producer;
    }

    @SuppressWarnings("removal")
    private static ConsumerGroupMetadata group() {
        return new ConsumerGroupMetadata("readers");
    }

    private static void switchOver(Sandbox sandbox, String link, String to) {
        awaitPromotable(sandbox, link, to);
        sandbox.twinlog(to, "switchover", "--link", link);
    }

    private static void awaitPromotable(Sandbox sandbox, String link, String cluster) {
        soon().until(() ->
                Sandbox.follows(sandbox.run(cluster, "status", "--link", link).json()));
    }

    private static KafkaProducer<String, String> producer(Sandbox sandbox, String bootstrap, String id) {
        Map<String, Object> settings = sandbox.clientSettings(bootstrap);
        settings.put("transactional.id", id);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        producer.initTransactions();
        return producer;
    }

    private static void begin(KafkaProducer<String, String> producer, String topic, String value) throws Exception {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(topic, value)).get();
    }

    private static void commit(KafkaProducer<String, String> producer, String topic, String value) throws Exception {
        begin(producer, topic, value);
        producer.commitTransaction();
    }

    private static List<String> committed(Sandbox sandbox, String cluster, String topic) {
        Map<String, Object> settings =
                sandbox.clientSettings(sandbox.cluster(cluster).direct());
        settings.put("isolation.level", "read_committed");
        TopicPartition partition = new TopicPartition(topic, 0);
        List<String> values = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            long end = consumer.endOffsets(List.of(partition)).get(partition);
            while (consumer.position(partition) < end) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            }
        }
        return values;
    }
}

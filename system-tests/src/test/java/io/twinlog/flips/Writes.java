package io.twinlog.flips;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twinlog.core.Futures;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.core.ConditionFactory;

/** Tries single writes on one cluster's direct listener, with a stock producer that never retries. */
record Writes(Sandbox sandbox, String cluster, String topic) {
    static final long REFUSED = -1;

    static ConditionFactory soon() {
        return await().atMost(Duration.ofSeconds(90))
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(100));
    }

    void createTopic(int partitions, int replicas) {
        try (Admin admin =
                Admin.create(sandbox.clientSettings(sandbox.cluster(cluster).direct()))) {
            Futures.await(admin.createTopics(List.of(new NewTopic(topic, partitions, (short) replicas)))
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture());
        }
    }

    /** Null sets it back to the default. */
    void setMinInSync(String replicas) {
        var change = new AlterConfigOp(
                new ConfigEntry("min.insync.replicas", replicas), replicas == null ? OpType.DELETE : OpType.SET);
        try (Admin admin =
                Admin.create(sandbox.clientSettings(sandbox.cluster(cluster).direct()))) {
            soon().ignoreExceptions()
                    .untilAsserted(() -> admin.incrementalAlterConfigs(
                                    Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                            .all()
                            .get());
        }
    }

    /**
     * The first write here is stored just after that offset. It may be an attempt that was not acknowledged, so the log is
     * read: from there to the acknowledged one, every offset must hold an attempt of this call.
     */
    void assertGoesOnAfter(long last) {
        String value = UUID.randomUUID().toString();
        long accepted;
        try (KafkaProducer<String, String> producer = producer()) {
            accepted = soon().until(() -> attempt(producer, value), offset -> offset != REFUSED);
        }
        assertThat(accepted).isGreaterThan(last);

        TopicPartition first = new TopicPartition(topic, 0);
        Map<Long, String> stored = new HashMap<>();
        try (var consumer = new KafkaConsumer<>(
                sandbox.clientSettings(sandbox.cluster(cluster).direct()),
                new StringDeserializer(),
                new StringDeserializer())) {
            consumer.assign(List.of(first));
            consumer.seek(first, last + 1);
            soon().until(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> stored.put(record.offset(), record.value()));
                return stored.containsKey(accepted);
            });
        }
        for (long offset = last + 1; offset <= accepted; offset++) {
            assertThat(stored).containsEntry(offset, value);
        }
    }

    KafkaProducer<String, String> producer() {
        Map<String, Object> settings =
                sandbox.clientSettings(sandbox.cluster(cluster).direct());
        settings.putAll(Map.of(
                "retries", "0",
                "enable.idempotence", "false",
                "linger.ms", "0",
                "max.block.ms", "5000",
                "request.timeout.ms", "5000"));
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    /** The offset that partition 0 acknowledged, or {@link #REFUSED}. */
    long attempt(KafkaProducer<String, String> producer) {
        return attempt(producer, "value");
    }

    private long attempt(KafkaProducer<String, String> producer, String value) {
        try {
            return producer.send(new ProducerRecord<>(topic, 0, "key", value))
                    .get()
                    .offset();
        } catch (ExecutionException | KafkaException refused) {
            return REFUSED;
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    /** Returns the offset of the first write that is accepted. */
    long awaitAccepted() {
        try (KafkaProducer<String, String> producer = producer()) {
            return soon().until(() -> attempt(producer), offset -> offset != REFUSED);
        }
    }

    void awaitRefused() {
        try (KafkaProducer<String, String> producer = producer()) {
            soon().until(() -> attempt(producer) == REFUSED);
        }
    }

    /** For longer than a lease, no write is accepted. */
    void assertStaysRefused() {
        try (KafkaProducer<String, String> producer = producer()) {
            long end = System.nanoTime() + LeaseRules.WAIT.toNanos();
            soon().until(() -> {
                assertThat(attempt(producer)).as("a write to " + cluster).isEqualTo(REFUSED);
                return System.nanoTime() - end > 0;
            });
        }
    }

    /** A write is accepted once every lease asked for before now has run out, so someone has renewed it. */
    void assertLeaseIsRenewed() {
        soon().pollDelay(LeaseRules.WAIT).until(() -> awaitAccepted() != REFUSED);
    }
}

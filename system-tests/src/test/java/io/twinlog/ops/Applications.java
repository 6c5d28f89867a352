package io.twinlog.ops;

import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Stock clients at some addresses of a sandbox, for topics of one partition. */
record Applications(Sandbox sandbox, String addresses) {
    void create(String topic, Map<String, String> settings, Integer... replicas) {
        NewTopic wanted = new NewTopic(topic, Map.of(0, List.of(replicas))).configs(settings);
        admin(admin -> admin.createTopics(List.of(wanted)).all());
    }

    void commit(String group, String topic, long offset) {
        var offsets = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset));
        admin(admin -> admin.alterConsumerGroupOffsets(group, offsets).all());
    }

    KafkaProducer<String, String> producer(Map<String, Object> more) {
        Map<String, Object> settings = sandbox.clientSettings(addresses);
        settings.putAll(more);
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    /** A producer whose transaction has one record so far. */
    KafkaProducer<String, String> begin(String transactionalId, String topic, String value) {
        var producer = producer(Map.of("transactional.id", transactionalId, "transaction.timeout.ms", 600_000));
        producer.initTransactions();
        producer.beginTransaction();
        send(producer, topic, "k", value);
        return producer;
    }

    static void send(KafkaProducer<String, String> producer, String topic, String key, String value) {
        try {
            producer.send(new ProducerRecord<>(topic, key, value)).get();
        } catch (InterruptedException | ExecutionException e) {
            throw new IllegalStateException(e);
        }
    }

    long logEnd(String topic) {
        return end(topic, IsolationLevel.READ_UNCOMMITTED);
    }

    long stableEnd(String topic) {
        return end(topic, IsolationLevel.READ_COMMITTED);
    }

    private long end(String topic, IsolationLevel isolation) {
        TopicPartition partition = new TopicPartition(topic, 0);
        return admin(admin -> admin.listOffsets(
                                Map.of(partition, OffsetSpec.latest()), new ListOffsetsOptions(isolation))
                        .partitionResult(partition))
                .offset();
    }

    /** Each committed record as key=value, once no transaction is open. */
    List<String> read(String topic) {
        Map<String, Object> settings = sandbox.clientSettings(addresses);
        settings.put("isolation.level", "read_committed");
        settings.put("fetch.max.wait.ms", 50);
        List<String> records = new ArrayList<>();
        TopicPartition partition = new TopicPartition(topic, 0);
        long end = logEnd(topic);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            while (consumer.position(partition) < end) {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record -> records.add(record.key() + "=" + record.value()));
            }
        }
        return records;
    }

    <T> T admin(Function<Admin, KafkaFuture<T>> work) {
        try (Admin admin = Admin.create(sandbox.clientSettings(addresses))) {
            return work.apply(admin).toCompletionStage().toCompletableFuture().join();
        }
    }
}

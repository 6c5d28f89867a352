package io.twinlog.system.install;

import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Stock clients of a sandbox, for topics of one partition. */
record Traffic(Sandbox sandbox) {
    void create(String address, String topic) throws Exception {
        try (Admin admin = Admin.create(sandbox.clientSettings(address))) {
            admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3))).all().get();
        }
    }

    KafkaProducer<String, String> producer(String address, Map<String, Object> more) {
        Map<String, Object> settings = sandbox.clientSettings(address);
        settings.putAll(more);
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    /** All that is committed. */
    List<ConsumerRecord<String, String>> read(String address, String topic) {
        Map<String, Object> settings = sandbox.clientSettings(address);
        settings.put("isolation.level", "read_committed");
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            List<TopicPartition> partition = List.of(new TopicPartition(topic, 0));
            consumer.assign(partition);
            consumer.seekToBeginning(partition);
            long end = consumer.endOffsets(partition).get(partition.get(0));
            while (consumer.position(partition.get(0)) < end) {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            }
        }
        return records;
    }

    /** Fetches for a while, even from an empty partition. */
    void firstPoll(String address, String topic) {
        try (var consumer = new KafkaConsumer<>(
                sandbox.clientSettings(address), new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition(topic, 0)));
            consumer.poll(Duration.ofSeconds(30));
        }
    }

    List<String> values(String address, String topic) {
        return read(address, topic).stream().map(ConsumerRecord::value).toList();
    }
}

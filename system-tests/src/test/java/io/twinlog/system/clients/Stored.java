package io.twinlog.system.clients;

import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Await;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A record, and where it is. */
record Stored(String topic, int partition, long offset, String value) {
    private static final Duration LIMIT = Duration.ofSeconds(60);

    /** What a read-committed consumer gets from a topic, in each partition's order. */
    static List<Stored> readAll(String bootstrapServers, String topic) {
        return readAll(bootstrapServers, topic, "");
    }

    /** The same on an old writer, which serves only Twinlog's own readers. */
    static List<Stored> readOldWriter(String bootstrapServers, String topic) {
        return readAll(bootstrapServers, topic, KafkaConnection.CLIENT_ID);
    }

    private static List<Stored> readAll(String bootstrapServers, String topic, String clientId) {
        return readAll(Map.of("client.id", clientId, "bootstrap.servers", bootstrapServers), topic);
    }

    static List<Stored> readAll(Map<String, Object> connection, String topic) {
        Map<String, Object> settings = new HashMap<>(connection);
        settings.putAll(Map.of("isolation.level", "read_committed", "max.poll.records", 100_000));
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            List<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                    .map(info -> new TopicPartition(topic, info.partition()))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
            List<Stored> all = new ArrayList<>();
            Await.until(
                    LIMIT,
                    () -> {
                        consumer.poll(Duration.ofMillis(100))
                                .forEach(one -> all.add(new Stored(topic, one.partition(), one.offset(), one.value())));
                        return partitions.stream().allMatch(each -> consumer.position(each) >= ends.get(each));
                    },
                    () -> "could not read " + topic + " up to " + ends);
            return all;
        }
    }

    /** All of a topic's values, once they include this one. */
    static List<String> awaitValue(String bootstrapServers, String topic, String last) {
        Supplier<List<String>> values = () ->
                readAll(bootstrapServers, topic).stream().map(Stored::value).toList();
        Await.until(LIMIT, () -> values.get().contains(last), () -> bootstrapServers + " does not show " + last);
        return values.get();
    }

    /** A group's offset, once no transaction's marker is outstanding; null if it has none. */
    static Long committed(String bootstrapServers, String group, TopicPartition partition) {
        Map<String, Object> settings = Map.of("bootstrap.servers", bootstrapServers, "group.id", group);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            OffsetAndMetadata committed = consumer.committed(Set.of(partition)).get(partition);
            return committed == null ? null : committed.offset();
        }
    }

    long number() {
        return Long.parseLong(value);
    }
}

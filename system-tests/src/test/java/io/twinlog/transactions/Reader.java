package io.twinlog.transactions;

import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.awaitility.Awaitility;

/** Reads a whole topic from one cluster's direct listeners, and counts the records of each transfer. */
final class Reader implements AutoCloseable {
    private final KafkaConsumer<String, String> consumer;
    private final List<TopicPartition> partitions;
    private final Map<String, Integer> legs = new HashMap<>();
    private final Map<TopicPartition, Long> ends = new HashMap<>();

    Reader(Sandbox sandbox, String cluster, String topic, IsolationLevel isolation) {
        Map<String, Object> settings =
                sandbox.clientSettings(sandbox.cluster(cluster).direct());
        settings.put("isolation.level", isolation.toString());
        settings.put("auto.offset.reset", "earliest");
        settings.put("allow.auto.create.topics", false);
        settings.put("max.poll.records", 100_000);
        consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        // A second question could go to a broker that has not heard of the topic yet.
        List<PartitionInfo> found = Awaitility.await(topic + " on " + cluster)
                .atMost(Duration.ofSeconds(30))
                .pollDelay(Duration.ZERO)
                .pollInSameThread()
                .until(() -> consumer.partitionsFor(topic), answer -> !answer.isEmpty());
        partitions = found.stream()
                .map(PartitionInfo::partition)
                .map(index -> new TopicPartition(topic, index))
                .toList();
        consumer.assign(partitions);
    }

    void poll() {
        poll(name -> {});
    }

    void poll(Consumer<String> onTransfer) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(50))) {
            onTransfer.accept(record.key());
            legs.merge(record.key(), 1, Integer::sum);
            ends.put(new TopicPartition(record.topic(), record.partition()), record.offset() + 1);
        }
    }

    void await(Set<String> transfers) {
        Await.until(
                Duration.ofSeconds(60),
                () -> {
                    poll();
                    return transfers.stream().allMatch(name -> legs.getOrDefault(name, 0) == Transfers.LEGS);
                },
                () -> "The reader did not get every transfer.");
    }

    /** Reads all that the cluster now offers at this isolation. */
    Reader toEnd() {
        Map<TopicPartition, Long> offered = endOffsets();
        Await.until(
                Duration.ofSeconds(60),
                () -> {
                    poll();
                    return partitions.stream()
                            .allMatch(partition -> consumer.position(partition) >= offered.getOrDefault(partition, 0L));
                },
                () -> "The reader did not get to the end.");
        return this;
    }

    Map<TopicPartition, Long> endOffsets() {
        return consumer.endOffsets(partitions);
    }

    /** The offset after the last record that it has read, in each partition. */
    Map<TopicPartition, Long> readUpTo() {
        return Map.copyOf(ends);
    }

    Set<String> seen() {
        return Set.copyOf(legs.keySet());
    }

    Set<String> torn() {
        return legs.entrySet().stream()
                .filter(transfer -> transfer.getValue() != Transfers.LEGS)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    @Override
    public void close() {
        consumer.close();
    }
}

package io.twinlog.cli.quarantine;

import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.NoAnswer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads what the writer has committed, in many partitions at once. */
final class WriterLogs implements AutoCloseable {
    private static final Duration READ_LIMIT = Duration.ofSeconds(90);

    private final Admin admin;
    private final KafkaConsumer<byte[], byte[]> consumer;

    WriterLogs(Map<String, Object> settings) {
        admin = Admin.create(settings);
        Map<String, Object> reading = new HashMap<>(settings);
        reading.remove(ConsumerConfig.GROUP_ID_CONFIG);
        reading.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        reading.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        reading.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        reading.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 50);
        consumer = new KafkaConsumer<>(reading, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    String clusterId() {
        return await(admin.describeCluster().clusterId());
    }

    List<String> brokers() {
        return await(admin.describeCluster().nodes()).stream()
                .map(node -> io.twinlog.client.Endpoint.of(node).toString())
                .toList();
    }

    /** The high watermarks: the last stable offset may still lie below an earlier replay's records. */
    Map<TopicPartition, Long> ends(Set<TopicPartition> partitions) {
        Set<String> topics = await(admin.listTopics().names());
        var described = await(admin.describeTopics(partitions.stream()
                        .map(TopicPartition::topic)
                        .filter(topics::contains)
                        .collect(Collectors.toSet()))
                .allTopicNames());
        Map<TopicPartition, OffsetSpec> latest = new HashMap<>();
        for (TopicPartition partition : partitions) {
            var topic = described.get(partition.topic());
            if (topic == null || topic.partitions().size() <= partition.partition()) {
                throw new Refusal(
                        "The writer has no partition " + partition + "; create it, or use 'quarantine export'.");
            }
            latest.put(partition, OffsetSpec.latest());
        }
        Map<TopicPartition, Long> ends = new HashMap<>();
        await(admin.listOffsets(latest).all()).forEach((partition, end) -> ends.put(partition, end.offset()));
        return ends;
    }

    /** Reads each partition from its start up to its end, or until {@code goOn} says no. */
    void scan(
            Map<TopicPartition, Long> starts,
            Map<TopicPartition, Long> ends,
            BiPredicate<TopicPartition, ConsumerRecord<byte[], byte[]>> goOn) {
        Map<TopicPartition, Long> open = new HashMap<>(starts);
        open.entrySet().removeIf(start -> start.getValue() >= ends.getOrDefault(start.getKey(), 0L));
        consumer.assign(Set.copyOf(open.keySet()));
        consumer.resume(open.keySet());
        open.forEach(consumer::seek);
        long progressAt = System.nanoTime();
        while (!open.isEmpty()) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(100));
            Set<TopicPartition> finished = new HashSet<>();
            for (var entry : open.entrySet()) {
                TopicPartition partition = entry.getKey();
                long position = consumer.position(partition);
                progressAt = position > entry.setValue(position) ? System.nanoTime() : progressAt;
                if (!records.records(partition).stream().allMatch(record -> goOn.test(partition, record))
                        || position >= ends.getOrDefault(partition, 0L)) {
                    finished.add(partition);
                }
            }
            consumer.pause(finished);
            open.keySet().removeAll(finished);
            if (System.nanoTime() - progressAt > READ_LIMIT.toNanos()) {
                throw new NoAnswer("Cannot read " + open.keySet().iterator().next()
                        + " on the writer; repeat the command once its open transactions have ended.");
            }
        }
    }

    private static <T> T await(KafkaFuture<T> future) {
        return Futures.await(future.toCompletionStage().toCompletableFuture());
    }

    @Override
    public void close() {
        admin.close();
        consumer.close();
    }
}

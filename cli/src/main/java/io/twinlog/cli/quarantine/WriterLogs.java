package io.twinlog.cli.quarantine;

import io.twinlog.core.Futures;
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
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads what the writer has committed, in many partitions at once. */
final class WriterLogs implements AutoCloseable {
    private static final Duration READ_LIMIT = Duration.ofSeconds(90);

    private final Admin admin;
    private final Map<String, Object> reading;
    private final Map<String, KafkaConsumer<byte[], byte[]>> consumers = new HashMap<>();
    private final Map<String, Topic> topics = new HashMap<>();

    /** @param remembersMs for how long a compacted topic surely shows that a key was written or deleted */
    record Topic(int maxBytes, boolean compacted, long remembersMs) {
        static Topic of(Config config) {
            String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
            long tombstonesMs = Long.parseLong(
                    config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value());
            long recordsMs =
                    Long.parseLong(config.get(TopicConfig.RETENTION_MS_CONFIG).value());
            boolean expires = policy.contains(TopicConfig.CLEANUP_POLICY_DELETE) && recordsMs >= 0;
            return new Topic(
                    Integer.parseInt(
                            config.get(TopicConfig.MAX_MESSAGE_BYTES_CONFIG).value()),
                    policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT),
                    expires ? Math.min(tombstonesMs, recordsMs) : tombstonesMs);
        }
    }

    WriterLogs(Map<String, Object> settings) {
        admin = Admin.create(settings);
        reading = new HashMap<>(settings);
        reading.remove(ConsumerConfig.GROUP_ID_CONFIG);
        reading.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        reading.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        reading.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 50);
    }

    Topic topic(String name) {
        return topics.computeIfAbsent(name, absent -> {
            ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
            return Topic.of(await(admin.describeConfigs(Set.of(topic)).all())
                    .values()
                    .iterator()
                    .next());
        });
    }

    String clusterId() {
        return await(admin.describeCluster().clusterId());
    }

    List<String> brokers() {
        return await(admin.describeCluster().nodes()).stream()
                .map(node -> io.twinlog.client.Endpoint.of(node).toString())
                .toList();
    }

    /** The high watermarks of those that exist: the last stable offset may still lie below an earlier replay's records. */
    Map<TopicPartition, Long> ends(Set<TopicPartition> partitions) {
        Set<String> present = await(admin.listTopics().names());
        var described = await(admin.describeTopics(partitions.stream()
                        .map(TopicPartition::topic)
                        .filter(present::contains)
                        .collect(Collectors.toSet()))
                .allTopicNames());
        Map<TopicPartition, OffsetSpec> latest = new HashMap<>();
        for (TopicPartition partition : partitions) {
            var topic = described.get(partition.topic());
            if (topic != null && partition.partition() < topic.partitions().size()) {
                latest.put(partition, OffsetSpec.latest());
            }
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
        scan("read_committed", starts, ends, goOn);
    }

    void scanUncommitted(
            Map<TopicPartition, Long> starts,
            Map<TopicPartition, Long> ends,
            BiPredicate<TopicPartition, ConsumerRecord<byte[], byte[]>> goOn) {
        scan("read_uncommitted", starts, ends, goOn);
    }

    private void scan(
            String isolation,
            Map<TopicPartition, Long> starts,
            Map<TopicPartition, Long> ends,
            BiPredicate<TopicPartition, ConsumerRecord<byte[], byte[]>> goOn) {
        KafkaConsumer<byte[], byte[]> consumer = consumers.computeIfAbsent(isolation, absent -> {
            reading.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, isolation);
            return new KafkaConsumer<>(reading, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        });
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
        consumers.values().forEach(KafkaConsumer::close);
    }
}

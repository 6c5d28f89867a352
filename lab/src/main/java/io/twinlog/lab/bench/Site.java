package io.twinlog.lab.bench;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import io.twinlog.core.Refusal;
import io.twinlog.lab.sandbox.Await;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** One cluster of a pair, as stock clients see it. */
final class Site implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration SILENCE_LIMIT = Duration.ofSeconds(30);
    private static final int READERS = 8;

    private final Map<String, Object> connection;
    private final List<TopicPartition> partitions;
    private final Admin admin;
    private Map<TopicPartition, Long> starts;

    /**
     * The committed records of a partition.
     *
     * @param hash of their offsets, times, keys and values, in order
     * @param places the sum of each one's {@link Answers#place}
     */
    record Digest(long records, long hash, long places) {
        Digest then(Digest next) {
            return new Digest(records + next.records, hash * 31 + next.hash, places + next.places);
        }
    }

    Site(Map<String, Object> connection, List<TopicPartition> partitions) {
        this(connection, partitions, Map.of());
    }

    /** @param starts where the records that have not been discarded begin */
    Site(Map<String, Object> connection, List<TopicPartition> partitions, Map<TopicPartition, Long> starts) {
        this.starts = starts;
        this.connection = connection;
        this.partitions = partitions;
        this.admin = Admin.create(connection);
    }

    void createTopics() {
        createTopics(Placement.ONE_SITE);
    }

    void createTopics(Placement placement) {
        List<NewTopic> topics =
                partitions.stream().collect(groupingBy(TopicPartition::topic, counting())).entrySet().stream()
                        .map(topic ->
                                placement.of(topic.getKey(), topic.getValue().intValue()))
                        .toList();
        Threads.await(admin.createTopics(topics).all());
        // A new leader that refuses a producer's first batch and takes its second leaves that producer stuck.
        Await.until(SILENCE_LIMIT, () -> !ends().isEmpty(), () -> "The topics got no leaders; see the logs.");
    }

    /** The high watermarks, or none while a topic is unknown. */
    Map<TopicPartition, Long> ends() {
        try {
            return Threads.await(admin.listOffsets(
                                    partitions.stream().collect(toMap(name -> name, name -> OffsetSpec.latest())))
                            .all())
                    .entrySet()
                    .stream()
                    .collect(toMap(Map.Entry::getKey, end -> end.getValue().offset()));
        } catch (UnknownTopicOrPartitionException e) {
            return Map.of();
        }
    }

    /** The records that all in-sync replicas hold. */
    long records() {
        return ends().values().stream().mapToLong(Long::longValue).sum();
    }

    void commit(String group, Map<TopicPartition, Long> offsets) {
        Threads.await(admin.alterConsumerGroupOffsets(
                        group,
                        offsets.entrySet().stream()
                                .collect(toMap(Map.Entry::getKey, offset -> new OffsetAndMetadata(offset.getValue()))))
                .all());
    }

    Map<TopicPartition, OffsetAndMetadata> committed(String group) {
        return Threads.await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
    }

    /** A consumer that stands at the given offsets. */
    KafkaConsumer<byte[], byte[]> consumer(Map<TopicPartition, Long> from) {
        return consumer(from, IsolationLevel.READ_UNCOMMITTED);
    }

    private KafkaConsumer<byte[], byte[]> consumer(Map<TopicPartition, Long> from, IsolationLevel isolation) {
        Map<String, Object> settings = new HashMap<>(connection);
        settings.put("isolation.level", isolation.toString());
        settings.putAll(
                Map.of("receive.buffer.bytes", -1, "max.poll.records", 5_000, "max.partition.fetch.bytes", 8 << 20));
        KafkaConsumer<byte[], byte[]> consumer =
                new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.assign(from.keySet());
        from.forEach(consumer::seek);
        return consumer;
    }

    /** Hands on the records below the ends, and refuses if they stop coming. */
    private static void read(
            KafkaConsumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> ends,
            Consumer<ConsumerRecord<byte[], byte[]>> taker) {
        long heardNanos = System.nanoTime();
        while (consumer.assignment().stream().anyMatch(name -> consumer.position(name) < ends.getOrDefault(name, 0L))) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
            records.forEach(taker);
            heardNanos = records.isEmpty() ? heardNanos : System.nanoTime();
            if (System.nanoTime() - heardNanos > SILENCE_LIMIT.toNanos()) {
                throw new Refusal("Some records never reached a reader; see the logs.");
            }
        }
    }

    /** Deletes every record, on this cluster or through its mirror. */
    void discard(boolean here) {
        starts = ends();
        if (here) {
            Threads.await(admin.deleteRecords(starts.entrySet().stream()
                            .collect(toMap(Map.Entry::getKey, end -> RecordsToDelete.beforeOffset(end.getValue()))))
                    .all());
        }
    }

    /** Reads every committed record that has not been discarded. */
    Map<TopicPartition, Digest> digests() {
        Map<TopicPartition, Long> ends = ends();
        Map<TopicPartition, Digest> digests = new ConcurrentHashMap<>();
        Threads.each(
                partitions.stream()
                        .collect(groupingBy(name -> partitions.indexOf(name) % READERS))
                        .values(),
                share -> {
                    try (KafkaConsumer<byte[], byte[]> consumer = consumer(
                            share.stream().collect(toMap(name -> name, name -> starts.getOrDefault(name, 0L))),
                            IsolationLevel.READ_COMMITTED)) {
                        read(
                                consumer,
                                ends,
                                record -> digests.merge(
                                        new TopicPartition(record.topic(), record.partition()),
                                        new Digest(
                                                1, hash(record), Answers.place(Data.number(record), record.offset())),
                                        Digest::then));
                    }
                });
        return digests;
    }

    private static long hash(ConsumerRecord<byte[], byte[]> record) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(record.offset())
                .putLong(record.timestamp())
                .flip());
        crc.update(record.key());
        crc.update(record.value());
        return crc.getValue();
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}

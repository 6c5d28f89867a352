package io.twinlog.cli.quarantine;

import io.twinlog.cli.Remote;
import io.twinlog.cli.verify.Side;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.link.EpochBands;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Reads the writer's logs as they are stored, in many partitions at once. */
final class WriterLogs implements AutoCloseable {
    private static final Duration READ_LIMIT = Duration.ofSeconds(90);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** The markers that a failover writes lie just beyond its cuts, and are often all that is wanted. */
    private static final int FIRST_READ_BYTES = 32 << 10;

    private final Remote writer;
    private final Admin admin;
    private final Map<String, Topic> topics = new HashMap<>();
    private @Nullable Side leaders;

    /**
     * @param topicId null if the writer has no such topic
     * @param end the high watermark
     * @param generation that of its leader's epoch; -1 if the writer has no such partition
     */
    record Extent(@Nullable UUID topicId, long start, long end, int generation) {
        boolean exists() {
            return generation >= 0;
        }

        boolean isOf(Saved saved) {
            return saved.topicId().equals(topicId);
        }
    }

    /**
     * @param maxDecompressedBytes of a record in a compressed batch
     * @param remembersMs for how long a compacted topic surely shows that a key was written or deleted
     */
    record Topic(int maxBytes, int maxDecompressedBytes, boolean compacted, boolean deletes, long remembersMs) {
        static Topic of(Config config) {
            String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
            long tombstonesMs = Long.parseLong(
                    config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value());
            long recordsMs =
                    Long.parseLong(config.get(TopicConfig.RETENTION_MS_CONFIG).value());
            boolean expires = policy.contains(TopicConfig.CLEANUP_POLICY_DELETE) && recordsMs >= 0;
            // Kafka 4.3 has no such setting.
            ConfigEntry decompressed = config.get("max.decompressed.message.bytes");
            return new Topic(
                    Integer.parseInt(
                            config.get(TopicConfig.MAX_MESSAGE_BYTES_CONFIG).value()),
                    decompressed == null ? Integer.MAX_VALUE : Integer.parseInt(decompressed.value()),
                    policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT),
                    policy.contains(TopicConfig.CLEANUP_POLICY_DELETE),
                    expires ? Math.min(tombstonesMs, recordsMs) : tombstonesMs);
        }
    }

    WriterLogs(Remote writer) {
        this.writer = writer;
        admin = Admin.create(writer.clientSettings());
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

    /** Leaves out those that lose records only to a later value of their key. */
    Set<String> thatMayDelete(Set<TopicPartition> partitions) {
        return thatMayDelete(extents(partitions), this::topic);
    }

    static Set<String> thatMayDelete(Map<TopicPartition, Extent> logs, Function<String, Topic> topics) {
        return logs.entrySet().stream()
                .filter(log -> !log.getValue().exists()
                        || topics.apply(log.getKey().topic()).deletes())
                .map(log -> log.getKey().toString())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    Remote cluster() {
        return writer;
    }

    String clusterId() {
        return await(admin.describeCluster().clusterId());
    }

    List<String> brokers() {
        return await(admin.describeCluster().nodes()).stream()
                .map(node -> Endpoint.of(node).toString())
                .toList();
    }

    /** One for each partition asked for. */
    Map<TopicPartition, Extent> extents(Set<TopicPartition> partitions) {
        var described = admin.describeTopics(
                        partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet()))
                .topicNameValues();
        Map<TopicPartition, Extent> extents = new HashMap<>();
        Map<TopicPartition, UUID> present = new HashMap<>();
        for (TopicPartition partition : partitions) {
            TopicDescription topic = describe(Objects.requireNonNull(described.get(partition.topic())));
            UUID id = topic == null
                    ? null
                    : new UUID(
                            topic.topicId().getMostSignificantBits(),
                            topic.topicId().getLeastSignificantBits());
            extents.put(partition, new Extent(id, 0, 0, -1));
            if (topic != null
                    && id != null
                    && partition.partition() < topic.partitions().size()) {
                present.put(partition, id);
            }
        }
        var starts = offsets(present.keySet(), OffsetSpec.earliest());
        offsets(present.keySet(), OffsetSpec.latest())
                .forEach((partition, end) -> extents.put(
                        partition,
                        new Extent(
                                present.get(partition),
                                Objects.requireNonNull(starts.get(partition)).offset(),
                                end.offset(),
                                EpochBands.bandOf(end.leaderEpoch().orElse(0)))));
        return extents;
    }

    private static @Nullable TopicDescription describe(KafkaFuture<TopicDescription> topic) {
        try {
            return await(topic);
        } catch (UnknownTopicOrPartitionException e) {
            return null;
        }
    }

    private Map<TopicPartition, ListOffsetsResultInfo> offsets(Set<TopicPartition> partitions, OffsetSpec which) {
        return await(admin.listOffsets(partitions.stream().collect(Collectors.toMap(one -> one, one -> which)))
                .all());
    }

    /** Gives each partition's batches in order, up to its end, with those of aborted and open transactions. */
    void scan(
            Map<TopicPartition, Long> starts,
            Map<TopicPartition, Extent> logs,
            BiConsumer<TopicPartition, RecordBatch> take) {
        scan(starts, logs, partition -> true, take);
    }

    /** @param wanted asked before each fetch; a partition is read no further once it says no */
    void scan(
            Map<TopicPartition, Long> starts,
            Map<TopicPartition, Extent> logs,
            Predicate<TopicPartition> wanted,
            BiConsumer<TopicPartition, RecordBatch> take) {
        Map<TopicPartition, Long> open = new HashMap<>(starts);
        Map<TopicPartition, Extent> now = logs;
        long progressAt = System.nanoTime();
        for (int bytes = FIRST_READ_BYTES; ; bytes = Integer.MAX_VALUE) {
            now.forEach((partition, log) -> open.computeIfPresent(partition, (same, at) -> Math.max(at, log.start())));
            open.entrySet()
                    .removeIf(at -> at.getValue()
                            >= Objects.requireNonNull(logs.get(at.getKey())).end());
            open.keySet().removeIf(wanted.negate());
            if (open.isEmpty()) {
                return;
            }
            Map<TopicPartition, Long> before = Map.copyOf(open);
            fetch(
                    before,
                    bytes,
                    (partition, records) -> records.batches().forEach(batch -> {
                        if (batch.baseOffset()
                                < Objects.requireNonNull(logs.get(partition)).end()) {
                            take.accept(partition, batch);
                        }
                        open.put(partition, batch.nextOffset());
                    }));
            if (!open.equals(before)) {
                progressAt = System.nanoTime();
            } else if (System.nanoTime() - progressAt > READ_LIMIT.toNanos()) {
                throw new NoAnswer("Cannot read " + open.keySet().iterator().next()
                        + " on the writer; repeat the command once 'twinlog status' shows it well.");
            } else {
                LockSupport.parkNanos(RETRY_PAUSE.toNanos());
                leaders = null;
                now = extents(open.keySet());
            }
        }
    }

    private void fetch(
            Map<TopicPartition, Long> positions, int mostBytes, BiConsumer<TopicPartition, MemoryRecords> take) {
        Side side = leaders != null ? leaders : new Side("the writer", writer);
        leaders = side;
        Map<Endpoint, Map<TopicPartition, Long>> byLeader = new HashMap<>();
        positions.forEach((partition, position) -> Optional.ofNullable(side.leader(partition))
                .ifPresent(leader -> byLeader.computeIfAbsent(leader, first -> new HashMap<>())
                        .put(partition, position)));
        Ahead.each(
                List.copyOf(byLeader.entrySet()),
                led -> {
                    try {
                        return side.fetch(led.getKey(), led.getValue(), mostBytes);
                    } catch (NoAnswer moved) {
                        return Map.<TopicPartition, MemoryRecords>of();
                    }
                },
                fetched -> fetched.forEach(take));
    }

    private static <T> T await(KafkaFuture<T> future) {
        return Futures.await(future.toCompletionStage().toCompletableFuture());
    }

    @Override
    public void close() {
        admin.close();
    }
}

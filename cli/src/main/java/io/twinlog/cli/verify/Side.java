package io.twinlog.cli.verify;

import io.twinlog.cli.Remote;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Cleaned;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** One cluster's partitions and leaders at one moment, and raw reads of their logs with an ordinary client's rights. */
public final class Side {
    private static final Duration LIMIT = Duration.ofSeconds(30);
    private static final Duration STARVED = Duration.ofMinutes(5);
    private static final int FETCH_BYTES = 8 << 20;
    private static final int SMALLEST_SHARE_BYTES = 1 << 20;

    final String name;
    private final Remote remote;
    private final Cluster cluster;
    private final AtomicReference<Long> servedNanos = new AtomicReference<>();

    public Side(String name, Remote remote) {
        this.name = name;
        this.remote = remote;
        this.cluster = remote.<MetadataResponse>request(MetadataRequest.Builder.allTopics())
                .buildCluster();
    }

    String clusterId() {
        return cluster.clusterResource().clusterId();
    }

    Stream<TopicPartition> partitions(Predicate<String> topics) {
        return cluster.topics().stream()
                .filter(topics)
                .flatMap(topic -> cluster.partitionsForTopic(topic).stream())
                .map(partition -> new TopicPartition(partition.topic(), partition.partition()));
    }

    /** Kafka says that a topic is forbidden only when it is asked for by name. */
    void requireVisible(Stream<String> topics) {
        List<String> unseen = topics.filter(topic -> !cluster.topics().contains(topic))
                .distinct()
                .toList();
        if (!unseen.isEmpty()) {
            remote.<MetadataResponse>request(new MetadataRequest.Builder(unseen, false))
                    .errors()
                    .forEach((topic, error) -> succeeded(error.code(), topic));
        }
    }

    boolean has(TopicPartition partition) {
        return cluster.partition(partition) != null;
    }

    Uuid topicId(TopicPartition partition) {
        return cluster.topicId(partition.topic());
    }

    @Nullable
    public Endpoint leader(TopicPartition partition) {
        Node leader = cluster.leaderFor(partition);
        return leader == null ? null : Endpoint.of(leader);
    }

    /** What a topic's settings let Kafka remove. Negative limits are none. */
    record Cleanup(boolean compacts, long retentionMs, long retentionBytes) {}

    Map<String, Cleanup> cleanups(Predicate<String> topics) {
        DescribeConfigsRequestData request = new DescribeConfigsRequestData();
        cluster.topics().stream()
                .filter(topics)
                .forEach(topic -> request.resources()
                        .add(new DescribeConfigsResource()
                                .setResourceType(ConfigResource.Type.TOPIC.id())
                                .setResourceName(topic)
                                .setConfigurationKeys(List.of(
                                        TopicConfig.CLEANUP_POLICY_CONFIG,
                                        TopicConfig.RETENTION_MS_CONFIG,
                                        TopicConfig.RETENTION_BYTES_CONFIG))));
        Map<String, Cleanup> cleanups = new HashMap<>();
        DescribeConfigsResponse response = remote.request(new DescribeConfigsRequest.Builder(request));
        for (var topic : response.data().results()) {
            succeeded(topic.errorCode(), topic.resourceName());
            Map<String, String> settings = new HashMap<>();
            topic.configs().forEach(setting -> settings.put(setting.name(), setting.value()));
            String policy = settings.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, "");
            ToLongFunction<String> limit = key -> policy.contains(TopicConfig.CLEANUP_POLICY_DELETE)
                    ? Long.parseLong(settings.getOrDefault(key, "-1").trim())
                    : -1;
            cleanups.put(
                    topic.resourceName(),
                    new Cleanup(
                            policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT),
                            limit.applyAsLong(TopicConfig.RETENTION_MS_CONFIG),
                            limit.applyAsLong(TopicConfig.RETENTION_BYTES_CONFIG)));
        }
        return cleanups;
    }

    /** The topics that a broker has ever compacted. One that does not say adds none, which can only show more differences. */
    Set<String> cleaned() {
        return cluster.nodes().parallelStream()
                .flatMap(node -> {
                    try {
                        return remote.askBroker(Endpoint.of(node), new Cleaned.ListCleaned()).topics().stream();
                    } catch (NoAnswer | Refusal e) {
                        return Stream.empty();
                    }
                })
                .collect(Collectors.toSet());
    }

    /** @param recent the first offset with a timestamp in the window, or else the end */
    record Held(Comparison.Range range, long recent) {}

    /** The offsets that one leader holds. Partitions that it cannot serve now are left out. */
    Map<TopicPartition, Held> ranges(Endpoint leader, List<Comparison> wanted, @Nullable Long sinceMs) {
        Map<TopicPartition, Long> starts = offsets(leader, wanted, ListOffsetsRequest.EARLIEST_TIMESTAMP);
        Map<TopicPartition, Long> ends = offsets(leader, wanted, ListOffsetsRequest.LATEST_TIMESTAMP);
        Map<TopicPartition, Long> recents = sinceMs == null ? starts : offsets(leader, wanted, Math.max(0, sinceMs));
        Map<TopicPartition, Held> ranges = new HashMap<>();
        starts.forEach((partition, start) -> {
            Long end = ends.get(partition);
            Long recent = recents.get(partition);
            if (end != null && recent != null) {
                ranges.put(partition, new Held(new Comparison.Range(start, end), recent < 0 ? end : recent));
            }
        });
        return ranges;
    }

    Map<TopicPartition, MemoryRecords> fetch(Endpoint leader, List<Comparison> wanted) {
        Map<TopicPartition, Long> positions = new LinkedHashMap<>();
        wanted.forEach(one -> positions.put(one.partition, one.position()));
        return fetch(leader, positions, FETCH_BYTES);
    }

    /**
     * The next batches of each partition, as stored. Partitions that the leader cannot serve now are left out.
     *
     * @param mostBytes of one partition. Only the answer's first batch may be larger
     */
    public Map<TopicPartition, MemoryRecords> fetch(Endpoint leader, Map<TopicPartition, Long> wanted, int mostBytes) {
        int share = Math.min(mostBytes, Math.max(SMALLEST_SHARE_BYTES, FETCH_BYTES / wanted.size()));
        Map<TopicPartition, FetchRequest.PartitionData> request = new LinkedHashMap<>();
        wanted.forEach((partition, position) -> request.put(
                partition, new FetchRequest.PartitionData(topicId(partition), position, -1, share, Optional.empty())));
        FetchRequest.Builder fetch = FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(false), 0, 0, request)
                .setMaxBytes(FETCH_BYTES);
        FetchResponse response = remote.connections().with(leader, LIMIT, connection -> withinQuota(connection, fetch));
        Map<TopicPartition, MemoryRecords> fetched = new HashMap<>();
        for (var topic : response.data().responses()) {
            String topicName = cluster.topicName(topic.topicId());
            for (var partition : topic.partitions()) {
                if (succeeded(partition.errorCode(), topicName)) {
                    fetched.put(new TopicPartition(topicName, partition.partitionIndex()), (MemoryRecords)
                            FetchResponse.recordsOrFail(partition));
                }
            }
        }
        return fetched;
    }

    /** Over a quota Kafka sends no records, which says nothing of the log, and mutes the connection for a while. */
    private FetchResponse withinQuota(KafkaConnection connection, FetchRequest.Builder fetch) {
        servedNanos.compareAndSet(null, System.nanoTime());
        while (true) {
            FetchResponse response = connection.call(fetch, LIMIT);
            long now = System.nanoTime();
            if (response.throttleTimeMs() == 0 || !response.data().responses().isEmpty()) {
                servedNanos.set(now);
                return response;
            }
            long until = now + TimeUnit.MILLISECONDS.toNanos(response.throttleTimeMs());
            if (until - Objects.requireNonNull(servedNanos.get()) > STARVED.toNanos()) {
                throw new Refusal(
                        "A quota on %s lets you read nothing for over %d minutes; ask for a higher consumer_byte_rate."
                                .formatted(name, STARVED.toMinutes()));
            }
            LockSupport.parkNanos(until - now);
        }
    }

    private Map<TopicPartition, Long> offsets(Endpoint leader, List<Comparison> wanted, long which) {
        Map<TopicPartition, ListOffsetsPartition> request = new HashMap<>();
        for (Comparison one : wanted) {
            request.put(
                    one.partition,
                    new ListOffsetsPartition()
                            .setPartitionIndex(one.partition.partition())
                            .setTimestamp(which));
        }
        ListOffsetsResponse response = call(
                leader,
                ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
                        .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(request)));
        Map<TopicPartition, Long> offsets = new HashMap<>();
        for (var topic : response.topics()) {
            for (var partition : topic.partitions()) {
                if (succeeded(partition.errorCode(), topic.name())) {
                    offsets.put(new TopicPartition(topic.name(), partition.partitionIndex()), partition.offset());
                }
            }
        }
        return offsets;
    }

    @SuppressWarnings("TypeParameterUnusedInFormals")
    private <T extends AbstractResponse> T call(Endpoint broker, AbstractRequest.Builder<?> request) {
        return remote.connections().with(broker, LIMIT, connection -> connection.<T>call(request, LIMIT));
    }

    private boolean succeeded(short errorCode, String topic) {
        if (errorCode == Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
            throw new Refusal(
                    "You may not read topic '%s' on %s; ask for Read and DescribeConfigs on the linked topics."
                            .formatted(topic, name));
        }
        return errorCode == Errors.NONE.code();
    }
}

package io.twinlog.groups;

import static org.awaitility.Awaitility.await;

import io.twinlog.Brokers;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.Futures;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ReplicaInfo;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.awaitility.core.ConditionFactory;

/** Stock clients for one address of a sandbox. */
record Clients(Sandbox sandbox, String bootstrap) {
    static final Duration LIMIT = Duration.ofSeconds(90);
    private static final String OFFSETS = "__consumer_offsets";

    static Clients direct(Sandbox sandbox, String cluster) {
        return new Clients(sandbox, sandbox.cluster(cluster).direct());
    }

    static Clients following(Sandbox sandbox) {
        return new Clients(sandbox, sandbox.clients());
    }

    static ConditionFactory soon() {
        return await().atMost(LIMIT).pollInSameThread().pollDelay(Duration.ZERO).pollInterval(Duration.ofMillis(50));
    }

    Map<String, Object> settings(String... pairs) {
        Map<String, Object> settings = sandbox.clientSettings(bootstrap);
        for (int i = 0; i < pairs.length; i += 2) {
            settings.put(pairs[i], pairs[i + 1]);
        }
        return settings;
    }

    KafkaProducer<String, String> producer(String... pairs) {
        return new KafkaProducer<>(settings(pairs), new StringSerializer(), new StringSerializer());
    }

    KafkaConsumer<String, String> consumer(String... pairs) {
        Map<String, Object> settings = settings(pairs);
        settings.putIfAbsent("enable.auto.commit", "false");
        settings.putIfAbsent("auto.offset.reset", "earliest");
        settings.putIfAbsent("isolation.level", "read_committed");
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    <T> T admin(Function<Admin, org.apache.kafka.common.KafkaFuture<T>> request) {
        try (Admin admin = Admin.create(settings())) {
            return Futures.await(request.apply(admin).toCompletionStage().toCompletableFuture());
        }
    }

    /** Linked topics. Kafka Streams ends if the broker that it asks lacks its input, and it may ask either cluster. */
    void createTopics(int partitions, String... names) {
        admin(admin -> admin.createTopics(Stream.of(names)
                        .map(name -> new NewTopic(name, partitions, (short) 3))
                        .toList())
                .all());
        for (String name : names) {
            Stream.of(Sandbox.EAST, Sandbox.WEST).forEach(cluster -> Brokers.awaitTopic(sandbox, cluster, name));
        }
    }

    void produce(TopicPartition partition, int count) {
        try (KafkaProducer<String, String> producer = producer()) {
            var sent = IntStream.range(0, count)
                    .mapToObj(i ->
                            producer.send(new ProducerRecord<>(partition.topic(), partition.partition(), "k", "v")))
                    .toList();
            for (var each : sent) {
                each.get();
            }
        } catch (InterruptedException | ExecutionException e) {
            throw new AssertionError(e);
        }
    }

    /** Waits until the partition exists here, and ends at the offset. */
    void awaitEnd(TopicPartition partition, long end) {
        try (KafkaConsumer<String, String> consumer = consumer("allow.auto.create.topics", "false")) {
            soon().ignoreExceptions()
                    .until(() -> Objects.equals(
                            consumer.endOffsets(List.of(partition)).get(partition), end));
        }
    }

    void reset(String group, TopicPartition partition, long offset) {
        admin(admin -> admin.alterConsumerGroupOffsets(group, Map.of(partition, new OffsetAndMetadata(offset)))
                .all());
    }

    /** Commits an offset that is to be kept for a millisecond. */
    void commitExpired(String group, TopicPartition partition, long offset) {
        soon().until(() -> Stream.of(bootstrap.split(","))
                .anyMatch(address -> commitOnce(address, group, partition, offset, 1) == Errors.NONE));
    }

    /** One request, with no retry. Only its old versions choose their own retention; -1 leaves that to the broker. */
    static Errors commitOnce(String address, String group, TopicPartition partition, long offset, long retentionMs) {
        var entry = new OffsetCommitRequestData.OffsetCommitRequestPartition()
                .setPartitionIndex(partition.partition())
                .setCommittedOffset(offset);
        var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic()
                .setName(partition.topic())
                .setPartitions(List.of(entry));
        var request = OffsetCommitRequest.Builder.forTopicNames(new OffsetCommitRequestData()
                        .setGroupId(group)
                        .setRetentionTimeMs(retentionMs)
                        .setTopics(List.of(topic)))
                .build((short) 4);
        try (KafkaConnection broker = KafkaConnection.open(Endpoint.parse(address), Dialer.of(Map::of), LIMIT)) {
            return broker.exchange(request, LIMIT)
                    .errorCounts()
                    .keySet()
                    .iterator()
                    .next();
        }
    }

    static KafkaConnection as(String software, KafkaConnection connection) {
        var hello = new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("2");
        connection.exchange(new ApiVersionsRequest(hello, (short) 3), LIMIT);
        return connection;
    }

    /** The committed offset, or -1. */
    long offset(String group, TopicPartition partition) {
        OffsetAndMetadata offset = admin(
                        admin -> admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
                .get(partition);
        return offset == null ? -1 : offset.offset();
    }

    void awaitOffset(String group, TopicPartition partition, long expected) {
        soon().untilAsserted(() -> org.assertj.core.api.Assertions.assertThat(offset(group, partition))
                .as(group)
                .isEqualTo(expected));
    }

    List<String> groups() {
        return admin(admin -> admin.listGroups().all()).stream()
                .map(group -> group.groupId())
                .toList();
    }

    /** Moves a partition to these brokers, and waits until one of them leads it. */
    void place(TopicPartition partition, List<Integer> brokers) {
        admin(admin -> admin.alterPartitionReassignments(
                        Map.of(partition, Optional.of(new NewPartitionReassignment(brokers))))
                .all());
        soon().until(() -> describe(partition).replicas().size() == brokers.size()
                && brokers.contains(describe(partition).leader().id()));
    }

    /** Moves a partition to two brokers, and waits until the first leads it. */
    void elect(TopicPartition partition, Node leader, Node follower) {
        place(partition, List.of(leader.id(), follower.id()));
        soon().until(() -> {
            admin(admin -> admin.electLeaders(ElectionType.PREFERRED, Set.of(partition))
                    .partitions());
            return describe(partition).leader().id() == leader.id();
        });
    }

    /** The bytes in the leader's log, whether or not readers may see them. */
    long size(TopicPartition partition) {
        int leader = describe(partition).leader().id();
        return admin(admin ->
                        admin.describeLogDirs(List.of(leader)).descriptions().get(leader))
                .values()
                .stream()
                .flatMap(dir -> Stream.ofNullable(dir.replicaInfos().get(partition)))
                .mapToLong(ReplicaInfo::size)
                .sum();
    }

    TopicPartitionInfo describe(TopicPartition partition) {
        return partitions(partition.topic()).get(partition.partition());
    }

    /** The partition of the offsets log whose leader coordinates the group. */
    TopicPartition coordinatorOf(String group) {
        return new TopicPartition(
                OFFSETS, Utils.abs(group.hashCode()) % partitions(OFFSETS).size());
    }

    private List<TopicPartitionInfo> partitions(String topic) {
        return admin(admin ->
                        admin.describeTopics(List.of(topic)).topicNameValues().get(topic))
                .partitions();
    }

    /** Everything committed in a topic so far. */
    List<ConsumerRecord<String, String>> readAll(String topic) {
        try (KafkaConsumer<String, String> consumer = consumer()) {
            List<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                    .map(each -> new TopicPartition(topic, each.partition()))
                    .toList();
            consumer.assign(partitions);
            Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
            List<ConsumerRecord<String, String>> records = new ArrayList<>();
            soon().until(() -> {
                consumer.poll(Duration.ofMillis(50)).forEach(records::add);
                return ends.entrySet().stream().allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
            });
            return records;
        }
    }
}

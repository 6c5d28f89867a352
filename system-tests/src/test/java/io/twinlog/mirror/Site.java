package io.twinlog.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.Brokers;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.TopicPartitionReplica;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.core.ConditionFactory;

/** One cluster of a sandbox, through stock clients on its direct listener. */
record Site(Sandbox sandbox, String name) {
    static final Map<String, String> COMPACTED = Map.of(
            "cleanup.policy",
            "compact",
            "segment.ms",
            "100",
            "min.cleanable.dirty.ratio",
            "0",
            "delete.retention.ms",
            "0");
    static final String FILLER = "filler=x";

    interface AdminWork<T> {
        org.apache.kafka.common.KafkaFuture<T> on(Admin admin);
    }

    static ConditionFactory eventually() {
        return await().atMost(Duration.ofSeconds(90))
                .pollInterval(Duration.ofMillis(200))
                .pollInSameThread()
                .ignoreExceptions();
    }

    static List<String> numbered(String prefix, int count) {
        return java.util.stream.IntStream.range(0, count)
                .mapToObj(i -> prefix + i + "=" + i)
                .toList();
    }

    private Map<String, Object> settings(Map<String, Object> more) {
        Map<String, Object> settings =
                new HashMap<>(sandbox.clientSettings(sandbox.cluster(name).direct()));
        settings.putAll(more);
        return settings;
    }

    <T> T admin(AdminWork<T> work) {
        try (Admin admin = Admin.create(settings(Map.of()))) {
            return work.on(admin).toCompletionStage().toCompletableFuture().join();
        }
    }

    /** Creates a topic with one partition on the given brokers, the first leading. */
    TopicPartition create(String topic, Map<String, String> configs, Integer... replicas) {
        create(new NewTopic(topic, Map.of(0, List.of(replicas))).configs(configs), 1);
        return new TopicPartition(topic, 0);
    }

    /** Returns once every running broker knows it. */
    void create(NewTopic topic, int partitions) {
        Uuid id = admin(admin -> admin.createTopics(List.of(topic)).topicId(topic.name()));
        Brokers.awaitTopic(sandbox, name, topic.name(), id, partitions);
    }

    KafkaProducer<String, String> producer(Map<String, Object> more) {
        return new KafkaProducer<>(settings(more), new StringSerializer(), new StringSerializer());
    }

    KafkaConsumer<String, String> consumer(TopicPartition partition) {
        return consumer(partition, "");
    }

    private KafkaConsumer<String, String> consumer(TopicPartition partition, String clientId) {
        KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                settings(Map.of(
                        "isolation.level", "read_committed", "auto.offset.reset", "none", "client.id", clientId)),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(List.of(partition));
        consumer.seekToBeginning(List.of(partition));
        return consumer;
    }

    /** Writes each key=value, or key=null, as a batch of its own. */
    void write(TopicPartition partition, List<String> records) {
        try (var producer = producer(Map.of("linger.ms", 0))) {
            records.forEach(record -> send(producer, partition, record));
        }
    }

    static void send(KafkaProducer<String, String> producer, TopicPartition partition, String record) {
        String[] parts = record.split("=", 2);
        try {
            producer.send(new ProducerRecord<>(
                            partition.topic(),
                            partition.partition(),
                            parts[0],
                            parts[1].equals("null") ? null : parts[1]))
                    .get();
        } catch (InterruptedException | ExecutionException e) {
            throw new IllegalStateException(e);
        }
    }

    /** What a read-committed consumer sees. */
    List<String> read(TopicPartition partition) {
        return read(partition, "");
    }

    /** The same on an old writer, which serves only Twinlog's own readers. */
    List<String> readWithSuffix(TopicPartition partition) {
        return read(partition, KafkaConnection.CLIENT_ID);
    }

    private List<String> read(TopicPartition partition, String clientId) {
        try (var consumer = consumer(partition, clientId)) {
            List<String> records = new ArrayList<>();
            long end = consumer.endOffsets(List.of(partition)).get(partition);
            eventually().until(() -> {
                consumer.poll(Duration.ofMillis(200))
                        .forEach(record -> records.add(record.key() + "=" + record.value()));
                return consumer.position(partition) >= end;
            });
            consumer.close(org.apache.kafka.clients.consumer.CloseOptions.timeout(Duration.ZERO));
            return records;
        }
    }

    long offset(TopicPartition partition, OffsetSpec which) {
        return admin(admin -> admin.listOffsets(Map.of(partition, which)).partitionResult(partition))
                .offset();
    }

    TopicPartitionInfo describe(TopicPartition partition) {
        return admin(admin -> admin.describeTopics(List.of(partition.topic())).allTopicNames())
                .get(partition.topic())
                .partitions()
                .get(partition.partition());
    }

    List<ReplicaFiles> replicas(TopicPartition partition) {
        return describe(partition).replicas().stream()
                .map(replica -> replica(partition, replica.id()))
                .toList();
    }

    ReplicaFiles replica(TopicPartition partition, int broker) {
        return ReplicaFiles.of(broker(broker), partition);
    }

    Node broker(int id) {
        return sandbox.cluster(name).brokers().stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow();
    }

    Map<String, TopicDescription> describeAll() {
        var names = admin(admin ->
                admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
        return admin(admin -> admin.describeTopics(names).allTopicNames());
    }

    void awaitInSync() {
        Brokers.awaitInSync(sandbox, name);
    }

    /** Moves each replica to a log directory of its broker. */
    void moveReplicas(Map<TopicPartitionReplica, String> moves) {
        admin(admin -> admin.alterReplicaLogDirs(moves).all());
        moves.forEach((replica, target) -> eventually().until(() -> target.equals(disk(replica))));
    }

    String disk(TopicPartitionReplica replica) {
        return admin(admin -> admin.describeReplicaLogDirs(List.of(replica)).all())
                .get(replica)
                .getCurrentReplicaLogDir();
    }

    /** Passes the leadership to the next replica. */
    void moveLeader(TopicPartition partition) {
        TopicPartitionInfo before = describe(partition);
        List<Integer> replicas = new ArrayList<>(
                before.replicas().stream().map(node -> node.id()).toList());
        Collections.rotate(replicas, -replicas.indexOf(before.leader().id()) - 1);
        admin(admin -> admin.alterPartitionReassignments(
                        Map.of(partition, Optional.of(new NewPartitionReassignment(replicas))))
                .all());
        elect(partition, ElectionType.PREFERRED, replicas.get(0));
    }

    void elect(TopicPartition partition, ElectionType type, int expected) {
        eventually().untilAsserted(() -> {
            admin(admin -> admin.electLeaders(type, Set.of(partition)).partitions());
            assertThat(describe(partition).leader())
                    .extracting(node -> node.id())
                    .isEqualTo(expected);
        });
    }

    void configure(String topic, String setting, String value) {
        var change = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
        admin(admin -> admin.incrementalAlterConfigs(
                        Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                .all());
    }

    ConfigEntry setting(String topic, String name) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        return admin(admin -> admin.describeConfigs(List.of(resource)).all())
                .get(resource)
                .get(name);
    }

    OffsetAndMetadata committed(String group, TopicPartition partition) {
        return admin(admin -> admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
                .get(partition);
    }

    void deleteBefore(TopicPartition partition, long offset) {
        admin(admin -> admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset)))
                .all());
    }

    /** Only a new record rolls the active segment, and only new segments make the cleaner look again. */
    void compactUntil(TopicPartition partition, Predicate<ReplicaFiles> done) {
        try (var producer = producer(Map.of())) {
            eventually().until(() -> {
                send(producer, partition, FILLER);
                return replicas(partition).stream()
                        .allMatch(replica -> !replica.records().isEmpty() && done.test(replica));
            });
        }
    }

    JsonNode twinlog(String... arguments) {
        return sandbox.twinlog(name, arguments);
    }

    /** The ranges of a topic in the history's events of one kind, each as start-end. */
    List<String> reported(String kind, TopicPartition partition) {
        List<String> ranges = new ArrayList<>();
        for (JsonNode event : twinlog("history").path("events")) {
            if (event.path("kind").asText().equals(kind)) {
                ranges.addAll(ranges(event.path("ranges"), partition));
            }
        }
        return ranges;
    }

    static List<String> ranges(Iterable<JsonNode> suffixes, TopicPartition partition) {
        List<String> ranges = new ArrayList<>();
        for (JsonNode suffix : suffixes) {
            if (suffix.path("topic").asText().equals(partition.topic())) {
                ranges.add(suffix.path("suffix_start").asLong() + "-"
                        + suffix.path("suffix_end").asLong());
            }
        }
        return ranges;
    }

    List<String> quarantined(TopicPartition partition) {
        return ranges(twinlog("quarantine", "list").findValues("range"), partition);
    }
}

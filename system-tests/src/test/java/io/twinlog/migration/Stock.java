package io.twinlog.migration;

import static org.awaitility.Awaitility.await;

import io.twinlog.core.Futures;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.core.ConditionFactory;

/** A cluster through Kafka's own clients, under one login. */
record Stock(Map<String, Object> login) {
    static ConditionFactory eventually() {
        return await().atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofMillis(200))
                .pollInSameThread()
                .ignoreExceptions();
    }

    private Map<String, Object> settings(Map<String, Object> more) {
        Map<String, Object> settings = new HashMap<>(login);
        settings.putAll(more);
        return settings;
    }

    <T> T ask(Function<Admin, KafkaFuture<T>> call) {
        try (Admin admin = Admin.create(login)) {
            return Futures.await(call.apply(admin).toCompletionStage().toCompletableFuture());
        }
    }

    /** A topic with one partition on these brokers. */
    TopicPartition create(String topic, Map<String, String> settings, Integer... replicas) {
        ask(admin -> admin.createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(replicas))).configs(settings)))
                .all());
        TopicPartition partition = new TopicPartition(topic, 0);
        eventually().until(() -> end(partition) == 0);
        return partition;
    }

    Set<String> topics() {
        return ask(admin -> admin.listTopics().names());
    }

    TopicPartitionInfo describe(TopicPartition partition) {
        return ask(admin -> admin.describeTopics(List.of(partition.topic())).allTopicNames())
                .get(partition.topic())
                .partitions()
                .get(partition.partition());
    }

    long end(TopicPartition partition) {
        return offset(partition, OffsetSpec.latest());
    }

    long offset(TopicPartition partition, OffsetSpec which) {
        return ask(admin -> admin.listOffsets(Map.of(partition, which)).partitionResult(partition))
                .offset();
    }

    /** What the leader remembers of each producer. */
    Set<ProducerState> producers(TopicPartition partition) {
        return Set.copyOf(
                ask(admin -> admin.describeProducers(List.of(partition)).partitionResult(partition))
                        .activeProducers());
    }

    KafkaProducer<String, String> producer(Map<String, Object> more) {
        return new KafkaProducer<>(settings(more), new StringSerializer(), new StringSerializer());
    }

    /** With a transaction begun, which only its producer or the cut-over will end. */
    KafkaProducer<String, String> transactor(String id) {
        var producer = producer(
                Map.of("transactional.id", id, "transaction.timeout.ms", 900_000, "delivery.timeout.ms", 900_000));
        producer.initTransactions();
        producer.beginTransaction();
        return producer;
    }

    /** Writes each key=value, or a key alone for a tombstone, as a batch of its own. */
    void write(TopicPartition partition, String... records) {
        try (var producer = producer(Map.of("linger.ms", 0))) {
            Stream.of(records).forEach(record -> send(producer, partition, record));
        }
    }

    static long send(KafkaProducer<String, String> producer, TopicPartition partition, String record) {
        String[] parts = record.split("=", 2);
        CompletableFuture<Long> offset = new CompletableFuture<>();
        producer.send(
                new ProducerRecord<>(
                        partition.topic(), partition.partition(), parts[0], parts.length == 1 ? null : parts[1]),
                (stored, error) -> {
                    if (error == null) {
                        offset.complete(stored.offset());
                    } else {
                        offset.completeExceptionally(error);
                    }
                });
        return Futures.await(offset);
    }

    KafkaConsumer<String, String> consumer(Map<String, Object> more) {
        Map<String, Object> settings = settings(more);
        settings.put("isolation.level", "read_committed");
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    /** What is committed, each as offset:key=value. */
    List<String> read(TopicPartition partition) {
        try (var consumer = consumer(Map.of("auto.offset.reset", "earliest"))) {
            consumer.assign(List.of(partition));
            List<String> records = new ArrayList<>();
            long end = consumer.endOffsets(List.of(partition)).get(partition);
            eventually().until(() -> {
                consumer.poll(Duration.ofMillis(200))
                        .forEach(record -> records.add(record.offset() + ":" + record.key() + "=" + record.value()));
                return consumer.position(partition) >= end;
            });
            consumer.close(CloseOptions.timeout(Duration.ZERO));
            return records;
        }
    }

    void commit(String group, TopicPartition partition, OffsetAndMetadata offset) {
        ask(admin -> admin.alterConsumerGroupOffsets(group, Map.of(partition, offset))
                .all());
    }

    Map<TopicPartition, OffsetAndMetadata> committed(String group) {
        return ask(admin -> admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
    }

    void configure(String topic, String name, String value) {
        var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
        ask(admin -> admin.incrementalAlterConfigs(Map.of(resource(topic), List.of(change)))
                .all());
    }

    /** Those set on the topic itself. */
    Map<String, String> settingsOf(String topic) {
        return ask(admin -> admin.describeConfigs(List.of(resource(topic))).all())
                .get(resource(topic))
                .entries()
                .stream()
                .filter(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
                .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value));
    }

    private static ConfigResource resource(String topic) {
        return new ConfigResource(ConfigResource.Type.TOPIC, topic);
    }

    Set<AclBinding> acls() {
        return Set.copyOf(ask(admin -> admin.describeAcls(AclBindingFilter.ANY).values()));
    }

    void addAcls(String... acls) {
        List<AclBinding> all = Stream.of(acls).map(Stock::acl).toList();
        ask(admin -> admin.createAcls(all).all());
        eventually().until(() -> acls().containsAll(all));
    }

    /** From words such as "ALLOW alice READ TOPIC orders". */
    static AclBinding acl(String text) {
        String[] words = text.split(" ", -1);
        return new AclBinding(
                new ResourcePattern(ResourceType.valueOf(words[3]), words[4], PatternType.LITERAL),
                new AccessControlEntry(
                        "User:" + words[1], "*", AclOperation.valueOf(words[2]), AclPermissionType.valueOf(words[0])));
    }

    /** A replica's segments, joined. */
    static byte[] bytes(Path logDir, TopicPartition partition) throws IOException {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        try (Stream<Path> files = Files.list(logDir.resolve(partition.toString()))) {
            for (Path segment : files.filter(file -> file.toString().endsWith(".log"))
                    .sorted()
                    .toList()) {
                all.write(Files.readAllBytes(segment));
            }
        }
        return all.toByteArray();
    }
}

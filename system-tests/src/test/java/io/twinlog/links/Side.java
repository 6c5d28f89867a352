package io.twinlog.links;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.Brokers;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;

/** One cluster of a sandbox, as a Kafka user sees it. */
final class Side implements AutoCloseable {
    final String name;
    final Admin admin;
    private final Sandbox sandbox;

    Side(Sandbox sandbox, String name) {
        this.sandbox = sandbox;
        this.name = name;
        admin = Admin.create(settings());
    }

    private Map<String, Object> settings() {
        return new HashMap<>(sandbox.clientSettings(sandbox.cluster(name).direct()));
    }

    static void eventually(org.awaitility.core.ThrowingRunnable assertion) {
        await().atMost(Duration.ofSeconds(60))
                .pollInterval(Duration.ofMillis(50))
                .ignoreExceptions()
                .untilAsserted(assertion);
    }

    Uuid create(String topic, int partitions, Map<String, String> settings) throws Exception {
        return admin.createTopics(List.of(new NewTopic(topic, partitions, (short)
                                Math.min(3, sandbox.cluster(name).brokers().size()))
                        .configs(settings)))
                .topicId(topic)
                .get();
    }

    void grow(String topic, int partitions) throws Exception {
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions)))
                .all()
                .get();
    }

    void delete(String topic) throws Exception {
        admin.deleteTopics(List.of(topic)).all().get();
    }

    /** A null value removes the setting. */
    void set(String topic, String key, String value) throws Exception {
        var change = new AlterConfigOp(
                new ConfigEntry(key, value), value == null ? AlterConfigOp.OpType.DELETE : AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                .all()
                .get();
    }

    String setting(String topic, String key) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        return admin.describeConfigs(List.of(resource))
                .all()
                .get()
                .get(resource)
                .get(key)
                .value();
    }

    Set<String> topics() throws Exception {
        return admin.listTopics(new ListTopicsOptions().listInternal(true))
                .names()
                .get();
    }

    TopicDescription describe(String topic) throws Exception {
        return admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic);
    }

    void awaitTopic(String topic, Uuid id, int partitions) {
        Brokers.awaitTopic(sandbox, name, topic, id, partitions);
    }

    org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo end(String topic, int index)
            throws Exception {
        TopicPartition partition = new TopicPartition(topic, index);
        return admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                .partitionResult(partition)
                .get();
    }

    KafkaProducer<String, String> producer(Map<String, Object> more) {
        Map<String, Object> settings = settings();
        settings.putAll(more);
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    void write(String topic, int partition, int records) throws Exception {
        try (var producer = producer(Map.of())) {
            for (int i = 0; i < records; i++) {
                producer.send(new ProducerRecord<>(topic, partition, null, "record " + i))
                        .get();
            }
        }
    }

    List<Long> producerIds(String topic, int index) throws Exception {
        TopicPartition partition = new TopicPartition(topic, index);
        return admin.describeProducers(List.of(partition)).partitionResult(partition).get().activeProducers().stream()
                .map(state -> state.producerId())
                .toList();
    }

    List<String> problems() {
        JsonNode status = sandbox.twinlog(name, "status");
        return status.get("problems").findValuesAsText("code");
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}

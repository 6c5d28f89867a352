package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Ordinary uses of Kafka that have no part in a flip, and that it must leave working. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(120)
@SuppressWarnings("NullAway.Init")
class BystandersIT {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private Sandbox sandbox;
    private Clients east;
    private Clients west;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(
                dir, SandboxOptions.asynchronous().brokers(1).combined().jvmOption(Breakpoint.OPTION));
        east = Clients.direct(sandbox, EAST);
        west = Clients.direct(sandbox, WEST);
        east.admin(admin -> admin.createTopics(one(ORDERS.topic())).all());
        east.produce(ORDERS, 10);
        west.awaitEnd(ORDERS, 10);
    }

    @AfterAll
    void stop() {
        sandbox.close();
    }

    @Test
    @Order(1)
    void aWriteThatHangsThroughASwitchoverHoldsUpNoOtherOnceThatIsGivenUp() throws Exception {
        try (KafkaProducer<String, String> hanging = east.producer();
                KafkaProducer<String, String> other = east.producer();
                Breakpoint admitted = new Breakpoint(
                        sandbox, sandbox.east().brokers().get(0), "io.twinlog.agent.fence.Fence", "isOpen")) {
            hanging.send(new ProducerRecord<>(ORDERS.topic(), "hanging"));
            admitted.await();
            admitted.letOthersPass();

            assertThat(sandbox.run(WEST, "switchover", "--timeout", "2s").stdout() + sandbox.twinlog(EAST, "history"))
                    .contains("while fencing the writer's brokers");

            assertThat(other.send(new ProducerRecord<>(ORDERS.topic(), "other"))
                            .get(PATIENCE.toSeconds(), TimeUnit.SECONDS)
                            .offset())
                    .isEqualTo(10);
        }
    }

    @Test
    @Order(2)
    void aTopicThatIsAskedForDuringAFailoverIsCreated() throws Exception {
        sandbox.awaitPromotable(WEST);
        // The witness goes on granting, so the failover waits out a whole lease.
        sandbox.cut(WEST, EAST);
        soon().until(() -> sandbox.run(WEST, "status").stdout().contains("peer-silent"));

        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.west().clients()))) {
            var created = admin.createTopics(one("meanwhile")).all();
            sandbox.twinlog(WEST, "failover", "--depose-live-writer");

            created.get();
        }
        soon().until(() -> west.admin(admin -> admin.listTopics().names()).contains("meanwhile"));
    }

    @Test
    @Order(3)
    void deletingATopicNamedLikeTheCoordinatorsMarkLeavesTheGroupsServed() {
        TopicPartition namesake = new TopicPartition("mark", 0);
        west.admin(admin -> admin.createTopics(one(namesake.topic())).all());
        west.awaitEnd(namesake, 0);
        west.reset("group", namesake, 0);

        west.admin(admin -> admin.deleteTopics(List.of(namesake.topic())).all());

        try (KafkaConsumer<String, String> consumer = west.consumer("group.id", "group")) {
            soon().until(() -> west.offset("group", namesake) == -1);
            consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(5)), PATIENCE);
            assertThat(consumer.committed(Set.of(ORDERS))).containsEntry(ORDERS, new OffsetAndMetadata(5));
        }
    }

    private static List<NewTopic> one(String topic) {
        return List.of(new NewTopic(topic, 1, (short) 1));
    }
}

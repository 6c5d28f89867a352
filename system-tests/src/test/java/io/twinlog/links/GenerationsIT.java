package io.twinlog.links;

import static io.twinlog.links.Side.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Carrier;
import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.PartitionId;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A pair at the end of its generations. */
class GenerationsIT {
    private static final int LAST_PLANNED = 2000;

    @Test
    void theLastGenerationsAreKeptForFailoversAndNewTopicsStartAgain(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        try (Sandbox sandbox = Sandbox.up(
                        dir, SandboxOptions.asynchronous().brokers(1).combined().withoutLink());
                Side east = new Side(sandbox, "east");
                Side west = new Side(sandbox, "west")) {
            age(sandbox, east, "old", LAST_PLANNED - 1);
            sandbox.link("--topics=old");
            pay(east, "old", "before");

            CommandRun switchover = sandbox.run("west", "switchover");
            assertThat(switchover.exitCode()).isEqualTo(1);
            assertThat(switchover.stdout()).contains("for failovers", "new topics");
            assertThat(failOver(sandbox, "west")).isEqualTo(LAST_PLANNED + 1);

            sandbox.twinlog("west", "link", "delete");
            eventually(() -> assertThat(sandbox.twinlog("east", "link", "list").findValues("generation"))
                    .isEmpty());
            east.create("fresh", 1, Map.of());
            sandbox.link("--topics=fresh");
            pay(east, "fresh", "first");
            assertThat(sandbox.twinlog("west", "switchover").get("generation").asInt())
                    .isEqualTo(2);
            pay(west, "fresh", "second");
            sandbox.awaitPromotable("east");
            eventually(() -> assertThat(payments(sandbox, "east")).containsExactly("first", "second"));
            assertThat(failOver(sandbox, "east")).isEqualTo(3);
            pay(east, "fresh", "third");

            eventually(() -> assertThat(payments(sandbox, "west")).containsExactly("first", "second", "third"));
            eventually(() -> assertThat(east.problems()).contains("coordinator-epochs"));
        }
    }

    /** Makes a topic whose epochs are as if it had been through that many flips. */
    private static void age(Sandbox sandbox, Side side, String topic, int band) throws Exception {
        Uuid id = side.create(topic, 1, Map.of());
        PartitionId partition = new PartitionId(new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits()), 0);
        Store.BumpEpochs bump =
                new Store.BumpEpochs(List.of(new Store.Bump(partition, 0, EpochBands.firstEpoch(band))));
        Endpoint controller = Endpoint.parse(sandbox.east().controllers().get(0).address(Node.CONTROLLER));
        try (Connections connections = new Connections(Dialer.of(Map::of))) {
            Carrier.send(connections, controller, Envelope.of(bump, Duration.ofSeconds(20), null))
                    .open(bump);
        }
        eventually(() -> assertThat(side.end(topic, 0).leaderEpoch()).contains(EpochBands.firstEpoch(band)));
    }

    /** Returns the new generation, once the old writer has rejoined. */
    private static int failOver(Sandbox sandbox, String standby) {
        String old = Sandbox.other(standby);
        eventually(() -> assertThat(sandbox.run(standby, "check").exitCode()).isZero());
        int generation = sandbox.twinlog(standby, "failover", "--depose-live-writer")
                .get("generation")
                .asInt();
        sandbox.twinlog(old, "rejoin");
        return generation;
    }

    private static void pay(Side writer, String topic, String payment) {
        try (KafkaProducer<String, String> producer = writer.producer(Map.of("transactional.id", "payer"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic, payment));
            producer.commitTransaction();
        }
    }

    private static List<String> payments(Sandbox sandbox, String cluster) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", sandbox.cluster(cluster).direct(), "isolation.level", "read_committed");
        TopicPartition partition = new TopicPartition("fresh", 0);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            long end = consumer.endOffsets(List.of(partition)).get(partition);
            List<String> payments = new ArrayList<>();
            while (consumer.position(partition) < end) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> payments.add(record.value()));
            }
            return payments;
        }
    }
}

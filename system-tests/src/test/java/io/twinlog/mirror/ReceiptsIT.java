package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Carrier;
import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Reply;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.receipts.Receipt;
import io.twinlog.core.receipts.SendReceipts;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Which receipts a synchronous writer takes. It runs Kafka 4.3, and the test speaks for its standby. */
class ReceiptsIT {
    private static final Path OLDER_KAFKA =
            Path.of(System.getProperty("twinlog.root"), "system-tests/kafka-4.3/target/libs");

    private static Sandbox sandbox;
    private static Site east;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        sandbox = Sandbox.up(
                folder,
                new SandboxOptions().brokers(1).combined().mode(LinkMode.SYNC).kafkaLibs(Sandbox.EAST, OLDER_KAFKA));
        east = new Site(sandbox, Sandbox.EAST);
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @Test
    void aReceiptCountsOnlyForItsLinkGenerationAndLeaderAndOnlyAsFarAsItGoes() throws Exception {
        TopicPartition partition = east.create("t", Map.of(), 101);
        east.twinlog("link", "alter", "--degrade-after", "never");
        east.write(partition, List.of("a=1"));
        eventually()
                .until(() -> east.twinlog("status").path("protection").asText().equals("zero-loss"));
        UUID link =
                UUID.fromString(east.twinlog("link", "describe").findValue("id").asText());
        int epoch = east.admin(admin -> admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                        .partitionResult(partition))
                .leaderEpoch()
                .orElseThrow();

        sandbox.cut(Sandbox.EAST, Sandbox.WEST);
        try (var producer = east.producer(Map.of())) {
            try {
                var second = producer.send(new ProducerRecord<>("t", "b", "1"));
                eventually().until(() -> east.replica(partition, 101).records().size() == 2);
                var third = producer.send(new ProducerRecord<>("t", "c", "1"));
                eventually()
                        .alias("a write is appended while the one before it waits")
                        .until(() -> east.replica(partition, 101).records().size() == 3);

                send(UUID.randomUUID(), 1, new Receipt(epoch, 3));
                send(link, 2, new Receipt(epoch, 3));
                send("a standby that was replaced", link, 1, new Receipt(epoch, 3));
                send(link, 1, new Receipt(epoch - 1, 3));
                send(link, 1, new Receipt(epoch + 1, 3));
                send(link, 1, new Receipt(epoch, 4));
                assertThat(east.offset(partition, OffsetSpec.latest())).isEqualTo(1);
                assertThat(second).isNotDone();

                assertThat(send(link, 1, new Receipt(epoch, 2)).error()).isNull();
                assertThat(east.offset(partition, OffsetSpec.latest())).isEqualTo(2);
                assertThat(second).succeedsWithin(Duration.ofSeconds(30));
                assertThat(east.read(partition)).containsExactly("a=1", "b=1");
                assertThat(third).isNotDone();
            } finally {
                sandbox.heal(Sandbox.EAST);
            }
        }
        assertThat(east.read(partition)).hasSize(3);
    }

    private static Reply send(UUID link, int generation, Receipt receipt) {
        return send(sandbox.west().clusterId(), link, generation, receipt);
    }

    /** Returns once the writer has acted on it. */
    private static Reply send(String cluster, UUID link, int generation, Receipt receipt) {
        Uuid topic = east.describeAll().get("t").topicId();
        var id = new PartitionId(new UUID(topic.getMostSignificantBits(), topic.getLeastSignificantBits()), 0);
        SendReceipts call = SendReceipts.of(link, generation, Map.of(id, receipt), List.of())
                .from(cluster, new SendReceipts.Heartbeat(201, 0));
        try (Connections connections = new Connections(Dialer.of(Map::of))) {
            return Carrier.send(
                    connections,
                    Endpoint.parse(sandbox.east().direct()),
                    Envelope.of(call, Duration.ofSeconds(30), null));
        }
    }
}

package io.twinlog.flips;

import static io.twinlog.flips.Writes.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.lab.sandbox.Sandbox.WITNESS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.Checks;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Flips that no operator orders. Each case leaves a writer and a promotable standby, whichever way round. */
class AutoFailoverIT {
    private static final String TOPIC = "orders";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static Sandbox sandbox;
    private String writer;
    private String standby;

    @BeforeAll
    static void start() {
        sandbox = Sandbox.up(
                dir, SandboxOptions.asynchronous().brokers(1).combined().withoutLink());
        on(EAST).createTopic(1, 1);
        sandbox.link("--auto-failover", "observe", "--max-loss", "1m");
        assertThat(sandbox.twinlog(WEST, "link", "describe")
                        .at("/failover/automatic")
                        .asText())
                .isEqualTo("OBSERVE");
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @BeforeEach
    void findRoles() {
        writer = role(EAST).equals("writer") ? EAST : WEST;
        standby = Sandbox.other(writer);
        on(writer).awaitAccepted();
        sandbox.awaitPromotable(standby);
        soon().untilAsserted(() -> Checks.assertPasses(sandbox, standby));
    }

    @Test
    void aRunningProducerGoesOnInTheOtherRegionWithNoCommand() throws Exception {
        sandbox.twinlog(standby, "link", "alter", "--auto-failover", "on", "--max-loss", "1m", "--lease", "2s");
        try (var producer = new KafkaProducer<>(
                sandbox.clientSettings(sandbox.clients()), new StringSerializer(), new StringSerializer())) {
            long last =
                    producer.send(new ProducerRecord<>(TOPIC, "before")).get().offset();
            soon().until(() -> sandbox.run(standby, "verify").exitCode() == 0);
            sandbox.kill(writer);

            assertThat(producer.send(new ProducerRecord<>(TOPIC, "after")).get().offset())
                    .isEqualTo(last + 1);
        }
        soon().until(() -> history(standby).contains("ordered by automatic failover"));
        sandbox.start(writer);
        on(writer).assertStaysRefused();
        sandbox.twinlog(writer, "rejoin");
    }

    @Test
    void neitherACutLineNorALostWitnessSetsItOffNorALossBeyondTheBound() {
        sandbox.twinlog(writer, "link", "alter", "--auto-failover", "on", "--max-loss", "8s", "--lease", "4s");
        sandbox.kill(WITNESS);
        on(writer).assertLeaseIsRenewed();
        sandbox.start(WITNESS);
        soon().untilAsserted(() -> Checks.assertPasses(sandbox, standby));
        sandbox.cut(writer, standby);
        sandbox.cut(standby, writer);
        on(writer).assertLeaseIsRenewed();
        CommandRun unheard = sandbox.run(writer, "link", "alter", "--auto-failover", "off");
        sandbox.pause(writer);
        soon().until(() -> history(standby).contains("--max-loss is 8000 ms"));

        assertThat(unheard.stderr()).contains("the standby has not heard of it");
        assertThat(sandbox.twinlog(standby, "status").toString()).contains("failover-withheld");
        sandbox.resume(writer);
        sandbox.heal(writer);
        on(writer).awaitAccepted();
        assertThat(role(standby)).isEqualTo("standby");
    }

    @Test
    void observingOnlyRecordsWhatItWouldHaveDone() {
        sandbox.twinlog(writer, "link", "alter", "--auto-failover", "observe", "--max-loss", "1m");
        sandbox.pause(writer);
        soon().until(() -> history(standby).contains("would have failed over"));
        sandbox.resume(writer);

        on(writer).awaitAccepted();
        assertThat(role(standby)).isEqualTo("standby");
        assertThat(sandbox.run(writer, "link", "alter", "--lease", "1s").stderr())
                .contains("from 2s to 4s");
    }

    @Test
    void anOldWriterTakesBackAHandoverThatNeverArrivedAndItsOpenTransactionCommits() throws Exception {
        sandbox.twinlog(writer, "link", "alter", "--auto-failover", "off");
        // Otherwise the standby's leases from an earlier case would count as recent.
        on(writer).assertLeaseIsRenewed();
        Map<String, Object> settings = sandbox.clientSettings(sandbox.clients());
        settings.put("transactional.id", "open-throughout");
        int next = sandbox.twinlog(writer, "status").path("generation").asInt() + 1;
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            long first =
                    producer.send(new ProducerRecord<>(TOPIC, "debit")).get().offset();
            sandbox.roundTrip(writer, standby, Duration.ofMillis(1000));
            var switchover = CompletableFuture.supplyAsync(
                    () -> sandbox.run(standby, "switchover", "--timeout", "10s"), task -> new Thread(task).start());
            Path log = sandbox.cluster(writer).brokers().get(0).output();
            soon().pollInterval(Duration.ofMillis(10))
                    .until(() -> Files.readString(log).contains("phase=REJOINING generation=" + next));
            sandbox.kill(standby);
            sandbox.roundTrip(writer, standby, Duration.ZERO);
            soon().until(() -> role(writer).equals("writer"));

            assertThat(producer.send(new ProducerRecord<>(TOPIC, "credit"))
                            .get()
                            .offset())
                    .isEqualTo(first + 1);
            producer.commitTransaction();
            assertThat(committedFrom(first)).containsExactly("debit", "credit");
            sandbox.start(standby);
            assertThat(switchover.join().exitCode()).isOne();
        }
        sandbox.twinlog(standby, "rejoin");
        assertThat(history(writer)).contains("ordered by the switchover's timeout");
    }

    private List<String> committedFrom(long offset) {
        Map<String, Object> settings =
                sandbox.clientSettings(sandbox.cluster(writer).direct());
        settings.put("isolation.level", "read_committed");
        TopicPartition partition = new TopicPartition(TOPIC, 0);
        List<String> values = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, offset);
            soon().until(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
                return consumer.position(partition) > offset + 2;
            });
        }
        return values;
    }

    private static String history(String cluster) {
        return sandbox.twinlog(cluster, "history").toString();
    }

    private static String role(String cluster) {
        return sandbox.twinlog(cluster, "status").path("role").asText();
    }

    private static Writes on(String cluster) {
        return new Writes(sandbox, cluster, TOPIC);
    }
}

package io.twinlog.flips;

import static io.twinlog.flips.Writes.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.lab.sandbox.Sandbox.WITNESS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees and can do when a zero-loss topic loses its standby. Each case ends with a level standby. */
class DegradedIT {
    private static final String TOPIC = "payments";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static Sandbox sandbox;
    private String writer;
    private String standby;

    @BeforeAll
    static void start() {
        sandbox = Sandbox.up(dir, new SandboxOptions().brokers(1).combined().withoutLink());
        new Writes(sandbox, EAST, TOPIC).createTopic(1, 1);
        sandbox.link("--zero-loss-topics", TOPIC, "--auto-failover", "lossless");
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @BeforeEach
    void block() {
        writer = status(EAST).path("role").asText().equals("writer") ? EAST : WEST;
        standby = Sandbox.other(writer);
        sandbox.twinlog(writer, "link", "alter", "--zero-loss-topics", TOPIC, "--degrade-after", "never");
        awaitProtection("zero-loss", writer, standby);
    }

    @Test
    void writesWaitUntilTheOperatorLetsThemDegradeAndTheLinkReturnsByItself() throws Exception {
        assertThat(sandbox.run(writer, "link", "pause").stderr()).contains("would stop every write");
        try (var producer = producer("all")) {
            cutLine();
            Future<?> held = producer.send(new ProducerRecord<>(TOPIC, "held"));
            soon().untilAsserted(
                            () -> assertThat(status(writer).path("problems").toString())
                                    .contains("writes-waiting", "the standby does not answer", "--degrade-after"));
            assertThat(held).isNotDone();

            sandbox.twinlog(writer, "link", "alter", "--degrade-after", "1s");
            held.get(30, TimeUnit.SECONDS);
        }
        awaitProtection("degraded", writer, standby);

        sandbox.heal(writer);
        awaitProtection("zero-loss", writer, standby);
        assertThat(sandbox.twinlog(writer, "history").toString()).contains("payments-0 waited");
        assertThat(sandbox.twinlog(standby, "failover", "--dry-run")
                        .path("lossless")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void aWitnessThatRestartsCannotHideADegradedPeriod() throws Exception {
        sandbox.twinlog(writer, "link", "alter", "--degrade-after", "1s");
        cutLine();
        write("all", "unprotected");
        sandbox.kill(writer);
        sandbox.kill(WITNESS);
        sandbox.start(WITNESS);
        soon().untilAsserted(() -> assertThat(status(standby).path("problems").toString())
                .contains("failover-withheld", "the witness has restarted"));

        JsonNode report = sandbox.twinlog(standby, "failover");
        assertThat(report.path("lossless").asBoolean(true)).isFalse();
        assertThat(report.path("doubt").asText()).contains("the witness has restarted");
        rejoin();
    }

    @Test
    void aSettingThatChangesBehindACutLineIsNotTakenForLossless() throws Exception {
        cutLine();
        sandbox.twinlog(writer, "link", "alter", "--zero-loss-topics", "other");
        write("all", "unprotected");

        assertThat(sandbox.twinlog(standby, "failover", "--dry-run")
                        .path("doubt")
                        .asText())
                .contains("changed its zero-loss topics");
        sandbox.heal(writer);
    }

    @Test
    void aBlockingLinkFailsOverByItselfAndItsNewWriterIsDegradedUntilTheRejoin() throws Exception {
        write("1", "hasty");
        assertThat(sandbox.run(writer, "check").stdout()).contains("weak-acks", "acks-1");
        write("all", "kept");
        sandbox.kill(writer);
        new Writes(sandbox, standby, TOPIC).awaitAccepted();

        assertThat(status(standby).path("protection").asText()).isEqualTo("degraded");
        soon().untilAsserted(() -> assertThat(
                        sandbox.twinlog(standby, "history").findValues("report"))
                .anyMatch(report -> report.path("ordered_by").asText().equals("automatic failover")
                        && report.path("lossless").asBoolean()));
        rejoin();
    }

    private void rejoin() {
        sandbox.heal(writer);
        sandbox.start(writer);
        sandbox.twinlog(writer, "rejoin");
        awaitProtection("zero-loss", writer, standby);
    }

    private void cutLine() {
        sandbox.cut(writer, standby);
        sandbox.cut(standby, writer);
    }

    private void write(String acks, String value) throws Exception {
        try (var producer = producer(acks)) {
            producer.send(new ProducerRecord<>(TOPIC, value)).get(60, TimeUnit.SECONDS);
        }
    }

    private KafkaProducer<String, String> producer(String acks) {
        Map<String, Object> settings =
                sandbox.clientSettings(sandbox.cluster(writer).direct());
        settings.putAll(Map.of("acks", acks, "client.id", "acks-" + acks));
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    private static void awaitProtection(String wanted, String... clusters) {
        for (String cluster : clusters) {
            soon().untilAsserted(() -> {
                JsonNode status = status(cluster);
                assertThat(status.path("protection").asText()).as("%s", status).isEqualTo(wanted);
            });
        }
    }

    private static JsonNode status(String cluster) {
        return sandbox.twinlog(cluster, "status");
    }
}

package io.twinlog.flips;

import static io.twinlog.flips.Writes.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.lab.sandbox.Sandbox.WITNESS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.Checks;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.witness.WitnessServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Regions that come back empty or from a backup. Each case leaves a writer and a promotable standby. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LostRegionIT {
    private static final String TOPIC = "orders";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static Sandbox sandbox;
    private String writer;
    private String standby;

    @BeforeAll
    static void start() {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .brokers(1)
                        .combined()
                        .withoutLink()
                        .agentSetting("link.id", "none"));
        on(EAST).createTopic(1, 1);
        on(EAST).awaitAccepted();
        sandbox.backup(EAST);
        sandbox.link();
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @BeforeEach
    void findRoles() {
        writer = sandbox.twinlog(EAST, "status").path("role").asText().equals("writer") ? EAST : WEST;
        standby = Sandbox.other(writer);
        on(writer).awaitAccepted();
        sandbox.awaitPromotable(standby);
        soon().until(() -> sandbox.run(standby, "verify").exitCode() == 0);
    }

    @Test
    @Order(1)
    void aBackupFromBeforeTheLinkClosesOnceTheOtherClusterReachesIt() throws IOException {
        sandbox.restore(EAST);
        sandbox.twinlog(WEST, "failover");
        sandbox.start(EAST);
        soon().until(() -> sandbox.run(EAST, "status").stderr().contains("has lost a link"));

        on(EAST).assertStaysRefused();
        replace(EAST);
    }

    @Test
    @Order(2)
    void anEmptyStandbyKeepsNoClientAndIsReplacedWhileTheWriterRuns() throws Exception {
        sandbox.wipe(standby);
        sandbox.isolate(standby);
        sandbox.start(standby);

        on(standby).assertStaysRefused();
        assertNewClientsReach(writer);
        sandbox.heal(standby);
        soon().until(() -> problems(writer).contains("link replace-standby"));
        replace(standby);
    }

    @Test
    @Order(3)
    void aWriterThatIsInstalledAgainUnderANewIdBecomesTheStandby() throws Exception {
        long last = on(writer).awaitAccepted();
        soon().until(() -> sandbox.run(standby, "verify").exitCode() == 0);
        sandbox.rebuild(writer);
        sandbox.start(writer);
        sandbox.twinlog(standby, "failover");

        assertThat(on(standby).awaitAccepted()).isEqualTo(last + 1);
        assertNewClientsReach(standby);
        replace(writer);
        sandbox.twinlog(writer, "switchover");
        assertThat(on(writer).awaitAccepted()).isGreaterThan(last + 1);
    }

    @Test
    @Order(4)
    void aBackupOfALoneWriterTakesNoWriteThoughItIsCutOff() throws IOException {
        sandbox.kill(writer);
        sandbox.twinlog(standby, "failover");
        on(standby).awaitAccepted();
        sandbox.backup(standby);
        sandbox.start(writer);
        sandbox.twinlog(writer, "rejoin");
        sandbox.twinlog(writer, "switchover");
        sandbox.restore(standby);
        sandbox.isolate(standby);
        sandbox.start(standby);

        on(standby).assertStaysRefused();
        on(writer).assertLeaseIsRenewed();
        sandbox.heal(standby);
        replace(standby);
        sandbox.twinlog(standby, "switchover");
    }

    @Test
    @Order(5)
    void aLoneWriterThatRestartsNeedsTheWitnessOrTheOperatorAndItsLossHasAWayOn() throws Exception {
        TopicPartition partition = new TopicPartition(TOPIC, 0);
        long last = on(writer).awaitAccepted();
        try (Admin admin = admin(writer)) {
            // After the earlier failovers, a commit without an epoch needs a connection that has read the group.
            admin.listConsumerGroupOffsets("readers").all().get();
            admin.alterConsumerGroupOffsets("readers", Map.of(partition, new OffsetAndMetadata(last)))
                    .all()
                    .get();
        }
        sandbox.isolate(writer);
        sandbox.twinlog(standby, "failover");
        sandbox.kill(standby);
        sandbox.start(standby);
        on(standby).assertLeaseIsRenewed();
        sandbox.kill(WITNESS);
        sandbox.start(WITNESS);
        on(standby).awaitRefused();
        soon().until(() -> problems(standby).contains("continue-alone"));
        sandbox.twinlog(standby, "continue-alone", "--vouch-peer-dead");
        on(standby).awaitAccepted();

        sandbox.kill(standby);
        sandbox.heal(writer);
        soon().until(() -> problems(writer).contains("'twinlog failover --vouch-peer-dead' here"));
        CommandRun unvouched = sandbox.run(writer, "failover");
        JsonNode report = sandbox.twinlog(writer, "failover", "--vouch-peer-dead");

        assertThat(unvouched.stderr()).contains("was deposed", "--vouch-peer-dead");
        assertThat(report.path("suffixes")).isEmpty();
        assertThat(on(writer).awaitAccepted()).isEqualTo(last + 1);
        try (Admin admin = admin(writer)) {
            var offsets = admin.listConsumerGroupOffsets("readers").partitionsToOffsetAndMetadata();
            assertThat(offsets.get().get(partition).offset()).isEqualTo(last);
        }
        sandbox.start(standby);
        on(standby).assertStaysRefused();
        assertThat(sandbox.twinlog(standby, "rejoin").path("partitions")).isNotEmpty();
    }

    @Test
    @Order(6)
    void aRestoreThatNoDriverSawRepeatsNoProducerIdAndStopsNoLaterRejoin() throws Exception {
        sandbox.backup(writer);
        // Each start gives the coordinators' logs an epoch that the restored cluster will issue again.
        sandbox.kill(writer);
        sandbox.start(writer);
        commit(writer, on(writer).awaitAccepted());
        long issued = newProducerId(writer);
        sandbox.twinlog(standby, "switchover");
        sandbox.awaitPromotable(writer);

        sandbox.kill(standby);
        sandbox.restore(writer);
        sandbox.start(writer);
        sandbox.start(standby);
        soon().until(() -> sandbox.run(writer, "rejoin").exitCode() == 0);
        sandbox.twinlog(writer, "switchover");
        long last = on(writer).awaitAccepted();
        commit(writer, last);

        assertThat(newProducerId(writer)).isGreaterThan(issued);
        sandbox.twinlog(standby, "rejoin");
        sandbox.twinlog(standby, "switchover");
        try (Admin admin = admin(standby)) {
            var offsets = admin.listConsumerGroupOffsets("readers").partitionsToOffsetAndMetadata();
            assertThat(offsets.get().get(new TopicPartition(TOPIC, 0)).offset()).isEqualTo(last);
        }
    }

    @Test
    @Order(7)
    void aBackupGetsNoLeaseFromAWitnessThatMissedItsOwnReplacement() throws IOException {
        sandbox.backup(writer);
        sandbox.isolate(WITNESS);
        try (WitnessServer second =
                WitnessServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Map::of)) {
            sandbox.twinlog(writer, "link", "alter", "--witness", second.url());
            sandbox.awaitPromotable(standby);
            sandbox.twinlog(standby, "switchover");
            sandbox.restore(writer);
            sandbox.heal(WITNESS);
            sandbox.cut(writer, standby);
            sandbox.cut(standby, writer);
            on(standby).assertLeaseIsRenewed();

            sandbox.start(writer);

            on(writer).assertStaysRefused();
            sandbox.heal(writer);
            sandbox.heal(standby);
            soon().until(() -> sandbox.run(writer, "rejoin").exitCode() == 0);
            sandbox.twinlog(
                    standby,
                    "link",
                    "alter",
                    "--witness=" + sandbox.cluster(standby).witnessUrl(),
                    "--peer-witness=" + sandbox.cluster(writer).witnessUrl());
        }
    }

    @Test
    @Order(8)
    void aBackupFromBeforeASecondLinkClosesAndOneThatDeletedItDoesNot() throws IOException {
        sandbox.twinlog(writer, "link", "alter", "--topics", TOPIC, "--groups", "readers");
        Writes refunds = new Writes(sandbox, standby, "refunds");
        refunds.createTopic(1, 1);
        refunds.awaitAccepted();
        sandbox.awaitPromotable(standby);
        sandbox.backup(standby);
        sandbox.createLink("second", standby, "--topics=refunds", "--groups=");
        soon().until(() -> sandbox.run(writer, "check", "--link=second").exitCode() == 0);
        refunds.assertLeaseIsRenewed();

        sandbox.restore(standby);
        sandbox.twinlog(writer, "failover", "--link=second");
        sandbox.start(standby);

        refunds.awaitRefused();
        refunds.assertStaysRefused();
        sandbox.twinlog(
                writer,
                "link",
                "replace-standby",
                "--link=second",
                "--writer=" + sandbox.cluster(writer).peer());
        sandbox.twinlog(standby, "rejoin", "--link=second");
        soon().untilAsserted(() -> Checks.assertPasses(sandbox, standby));

        sandbox.isolate(standby);
        sandbox.twinlog(standby, "link", "delete", "--link=second", "--vouch-peer-dead", "--accept-loss");
        sandbox.heal(standby);
        soon().until(() ->
                sandbox.run(writer, "status", "--link=second").stdout().contains("peer-unlinked"));
        refunds.assertLeaseIsRenewed();
    }

    private static void commit(String cluster, long offset) throws Exception {
        try (Admin admin = admin(cluster)) {
            admin.listConsumerGroupOffsets("readers").all().get();
            admin.alterConsumerGroupOffsets(
                            "readers", Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(offset)))
                    .all()
                    .get();
        }
    }

    private static long newProducerId(String cluster) throws Exception {
        String id = "new-" + UUID.randomUUID();
        try (Admin admin = admin(cluster)) {
            return admin.fenceProducers(List.of(id)).producerId(id).get();
        }
    }

    /** Runs the manual's commands. */
    private void replace(String lost) throws IOException {
        String survivor = Sandbox.other(lost);
        List<String> commands =
                Files.readAllLines(Path.of(System.getProperty("twinlog.root"), "docs/lost-region.md")).stream()
                        .map(String::strip)
                        .filter(line -> line.startsWith("twinlog "))
                        .toList();
        assertThat(commands).hasSize(3);
        for (String command : commands) {
            String[] words = command.replaceFirst(" --bootstrap-server \\S+", "")
                    .replace("\"$WRITER_FOR_PEER\"", sandbox.cluster(survivor).peer())
                    .split(" ");
            sandbox.twinlog(command.contains("$LOST") ? lost : survivor, Arrays.copyOfRange(words, 1, words.length));
        }
        soon().untilAsserted(() -> assertThat(sandbox.run(lost, "check").exitCode())
                .as(problems(lost))
                .isZero());
    }

    /** Each producer asks the other cluster first or last, as it happens. */
    private void assertNewClientsReach(String cluster) throws Exception {
        long next = on(cluster).awaitAccepted() + 1;
        for (int i = 0; i < 8; i++) {
            try (var producer = new KafkaProducer<>(
                    sandbox.clientSettings(sandbox.clients()), new StringSerializer(), new StringSerializer())) {
                assertThat(producer.send(new ProducerRecord<>(TOPIC, "new"))
                                .get()
                                .offset())
                        .isEqualTo(next + i);
            }
        }
    }

    private static String problems(String cluster) {
        return sandbox.run(cluster, "status").json().path("problems").toString();
    }

    private static Admin admin(String cluster) {
        return Admin.create(sandbox.clientSettings(sandbox.cluster(cluster).direct()));
    }

    private static Writes on(String cluster) {
        return new Writes(sandbox, cluster, TOPIC);
    }
}

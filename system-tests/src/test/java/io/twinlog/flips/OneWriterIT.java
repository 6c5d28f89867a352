package io.twinlog.flips;

import static io.twinlog.flips.Writes.soon;
import static io.twinlog.lab.sandbox.Sandbox.WITNESS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.Checks;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.link.EpochBands;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The lease on real processes. Each case leaves a writer and a promotable standby, whichever way round. */
class OneWriterIT {
    private static final String TOPIC = "orders";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static Sandbox sandbox;
    private String writer;
    private String standby;

    @BeforeAll
    static void start() {
        sandbox = Sandbox.up(dir, SandboxOptions.asynchronous().brokers(1).combined());
        on(Sandbox.EAST).createTopic(1, 1);
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @BeforeEach
    void findRoles() {
        writer = role(Sandbox.EAST).equals("writer") ? Sandbox.EAST : Sandbox.WEST;
        standby = Sandbox.other(writer);
        on(writer).awaitAccepted();
        sandbox.awaitPromotable(standby);
        soon().until(() -> sandbox.run(standby, "verify").exitCode() == 0
                && sandbox.run(standby, "check").exitCode() == 0);
    }

    @Test
    void anIsolatedWriterStopsBeforeTheStandbyStartsAndStaysStoppedWhenRestarted() {
        try (KafkaProducer<String, String> old = on(writer).producer();
                KafkaProducer<String, String> next = on(standby).producer()) {
            soon().until(() -> on(writer).attempt(old) != Writes.REFUSED);
            sandbox.isolate(writer);
            AtomicLong lastOld = new AtomicLong(on(writer).attempt(old));
            CompletableFuture<JsonNode> failover =
                    CompletableFuture.supplyAsync(() -> sandbox.twinlog(standby, "failover"));
            soon().until(() -> {
                boolean opened = on(standby).attempt(next) != Writes.REFUSED;
                long offset = on(writer).attempt(old);
                assertThat(opened && offset != Writes.REFUSED)
                        .as("both clusters accept writes")
                        .isFalse();
                lastOld.accumulateAndGet(offset, Math::max);
                return opened;
            });
            long cut = failover.join().at("/partitions/0/cut_offset").asLong();

            sandbox.kill(writer);
            sandbox.start(writer);
            on(writer).assertStaysRefused();
            sandbox.heal(writer);
            soon().until(() -> role(writer).equals("fenced"));
            JsonNode suffix = sandbox.twinlog(writer, "rejoin").at("/partitions/0");

            assertThat(suffix.path("suffix_start").asLong()).isEqualTo(cut);
            assertThat(suffix.path("suffix_end").asLong())
                    .isGreaterThan(lastOld.get())
                    .isGreaterThan(cut);
        }
    }

    @Test
    void aWriterBehindACutLineIsDeposedOnlyOnPurposeAndARepeatGivesTheSameReport() {
        sandbox.cut(writer, standby);
        sandbox.cut(standby, writer);

        CommandRun refused = sandbox.run(standby, "failover");
        on(writer).assertLeaseIsRenewed();
        JsonNode report = sandbox.twinlog(standby, "failover", "--depose-live-writer");
        JsonNode repeated = sandbox.twinlog(standby, "failover");

        assertThat(refused.exitCode()).isOne();
        assertThat(refused.stderr()).contains("is alive", "--depose-live-writer");
        assertThat(report.path("partitions")).isNotEmpty();
        assertThat(repeated).isEqualTo(report);
        on(writer).assertStaysRefused();
        sandbox.heal(writer);
        sandbox.twinlog(writer, "rejoin");
    }

    @Test
    void aRegionThatDiedALeaseAgoIsNotWaitedFor() {
        sandbox.kill(writer);
        soon().pollDelay(LeaseRules.WAIT)
                .until(() -> sandbox.run(standby, "status").stdout().contains("peer-silent"));

        JsonNode report = sandbox.twinlog(standby, "failover");

        assertThat(report.requiredAt("/phase_ms/lease_wait").asLong()).isLessThan(LeaseRules.LEASE.toMillis() / 2);
        on(standby).awaitAccepted();
        sandbox.start(writer);
        on(writer).assertStaysRefused();
        sandbox.twinlog(writer, "rejoin");
    }

    @Test
    void eitherTheWitnessOrTheStandbyKeepsTheWriterWriting() {
        sandbox.kill(WITNESS);
        on(writer).assertLeaseIsRenewed();
        CommandRun failover = sandbox.run(standby, "failover");
        CommandRun vouched = sandbox.run(standby, "failover", "--vouch-peer-dead");
        sandbox.start(WITNESS);
        soon().untilAsserted(() -> Checks.assertPasses(sandbox, standby));
        sandbox.isolate(standby);
        on(writer).assertLeaseIsRenewed();
        sandbox.heal(standby);

        assertThat(failover.stderr()).contains("the witness does not answer", "--vouch-peer-dead");
        assertThat(vouched.stderr()).contains("the writer answers");
        assertThat(role(standby)).isEqualTo("standby");
    }

    @Test
    void aWriterThatLostBothStopsUntilTheOperatorVouches() {
        CommandRun whileAlive = sandbox.run(writer, "continue-alone", "--vouch-peer-dead");
        sandbox.isolate(standby);
        sandbox.kill(WITNESS);
        on(writer).awaitRefused();
        // A witness that has restarted cannot know whether it had sealed.
        sandbox.start(WITNESS);
        on(writer).assertStaysRefused();

        sandbox.twinlog(writer, "continue-alone", "--vouch-peer-dead");

        on(writer).awaitAccepted();
        assertThat(whileAlive.stderr()).contains("answers");
        assertThat(sandbox.twinlog(writer, "history").toString()).contains("vouched that the standby was dead");
        sandbox.heal(standby);
        soon().untilAsserted(() -> Checks.assertPasses(sandbox, writer));
    }

    @Test
    void aStandbyThatLostBothFailsOverOnTheOperatorsWordAndAllOfItSurvivesARestart() {
        sandbox.kill(writer);
        sandbox.kill(WITNESS);

        JsonNode report = sandbox.twinlog(standby, "failover", "--vouch-peer-dead");

        assertThat(report.path("vouched").asBoolean()).isTrue();
        long first = on(standby).awaitAccepted();
        assertThat(first).isEqualTo(report.at("/partitions/0/cut_offset").asLong());

        sandbox.kill(standby);
        List<String> everything = List.of(WITNESS, writer, standby);
        everything.forEach(sandbox::launch);
        everything.forEach(sandbox::start);

        on(writer).assertStaysRefused();
        assertThat(on(standby).awaitAccepted()).isGreaterThan(first);
        assertThat(sandbox.twinlog(writer, "rejoin").path("generation")).isEqualTo(report.path("generation"));
    }

    @Test
    void anOldWriterTakesOverAgainWithAllItsRecordsIfTheNewOneDiesBeforeItHasRejoined() throws Exception {
        TopicPartition partition = new TopicPartition(TOPIC, 0);
        Map<String, Object> settings =
                sandbox.clientSettings(sandbox.cluster(writer).direct());
        settings.put("transactional.id", "before-the-handover");
        int next = sandbox.twinlog(writer, "status").path("generation").asInt() + 1;
        long last;
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            last = producer.send(new ProducerRecord<>(TOPIC, "committed")).get().offset();
            producer.sendOffsetsToTransaction(
                    Map.of(partition, new OffsetAndMetadata(last, Optional.of(EpochBands.firstEpoch(next - 1)), "")),
                    new ConsumerGroupMetadata("readers"));
            producer.commitTransaction();
        }
        // A rejoin takes several round trips, and the new writer is killed before the first has ended.
        sandbox.roundTrip(writer, standby, Duration.ofMillis(600));
        // If it dies before its first lease, the old writer takes the link back after a fifth of the timeout.
        CompletableFuture<CommandRun> switchover = CompletableFuture.supplyAsync(
                () -> sandbox.run(standby, "switchover", "--timeout", "150s"), task -> new Thread(task).start());
        Path log = sandbox.cluster(standby).brokers().get(0).output();
        soon().pollInterval(Duration.ofMillis(10))
                .until(() -> Files.readString(log).contains("phase=WRITING generation=" + next));
        sandbox.kill(standby);
        sandbox.roundTrip(writer, standby, Duration.ZERO);

        assertThat(sandbox.twinlog(writer, "status").path("phase").asText()).isEqualTo("REJOINING");
        JsonNode report = sandbox.twinlog(writer, "failover");

        assertThat(report.path("vouched").asBoolean()).isFalse();
        assertThat(report.path("suffixes")).isEmpty();
        assertThat(report.path("aborted_transactions")).isEmpty();
        assertThat(report.at("/partitions/0/cut_offset").asLong())
                .as("after the commit marker")
                .isEqualTo(last + 2);
        assertThat(on(writer).awaitAccepted()).isEqualTo(last + 2);
        assertThat(readersOffsets().get(partition).offset()).isEqualTo(last);
        sandbox.start(standby);
        soon().until(() -> role(standby).equals("fenced"));
        assertThat(sandbox.twinlog(standby, "rejoin").path("generation").asInt())
                .isEqualTo(next + 1);
        switchover.join();
    }

    private Map<TopicPartition, OffsetAndMetadata> readersOffsets() throws Exception {
        try (Admin admin =
                Admin.create(sandbox.clientSettings(sandbox.cluster(writer).direct()))) {
            return admin.listConsumerGroupOffsets("readers")
                    .partitionsToOffsetAndMetadata()
                    .get();
        }
    }

    private static Writes on(String cluster) {
        return new Writes(sandbox, cluster, TOPIC);
    }

    private static String role(String cluster) {
        return sandbox.twinlog(cluster, "status").path("role").asText();
    }
}

package io.twinlog.system.install;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.Brokers;
import io.twinlog.core.store.Json;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What an operator does with the records that a failover lost. */
class QuarantineIT {
    private static final String TOPIC = "payments";
    private static final Duration LIMIT = Duration.ofMinutes(1);

    @Test
    @Timeout(400)
    void lostRecordsAreExportedReplayedOnceAndPurged(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        try (Sandbox sandbox = Sandbox.up(dir, SandboxOptions.asynchronous())) {
            Traffic traffic = new Traffic(sandbox);
            String west = sandbox.west().direct();
            loseRecords(sandbox, traffic);
            try (var retrying = traffic.producer(west, Map.of())) {
                retrying.send(record("resent")).get();
            }

            sandbox.start("east");
            JsonNode suffix =
                    sandbox.twinlog("east", "rejoin").path("partitions").get(0);
            assertThat(suffix.path("suffix_start").asLong()).isEqualTo(1);
            Brokers.awaitInSync(sandbox, "east");
            sandbox.kill("east/102");
            await().atMost(LIMIT)
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(exported(sandbox))
                            .containsExactly(
                                    "lost null",
                                    "resent null",
                                    "paid committed",
                                    "declined aborted",
                                    "unfinished open"));

            assertThat(sandbox.twinlog("east", "quarantine", "list", "--by", "group")
                            .path("records"))
                    .hasToString("{\"ahead\":2}");

            String[] replay = {"quarantine", "replay", "--writer", west, "--topic", TOPIC, "--producers-done"};
            JsonNode first = sandbox.twinlog("east", replay).path("ranges").get(0);
            assertThat(List.of(
                            first.path("replayed").asInt(),
                            first.path("resent").asInt(),
                            first.path("not_chosen").asInt()))
                    .containsExactly(1, 1, 3);
            assertThat(sandbox.twinlog("east", replay)
                            .path("ranges")
                            .get(0)
                            .path("replayed")
                            .asInt())
                    .isZero();
            sandbox.twinlog("east", "quarantine", "replay", "--writer", west, "--all", "--transactions", "committed");
            await().atMost(LIMIT)
                    .untilAsserted(() ->
                            assertThat(traffic.values(west, TOPIC)).containsExactly("kept", "resent", "lost", "paid"));
            assertThat(traffic.read(west, TOPIC))
                    .map(one -> one.headers().lastHeader("twinlog.replay") != null)
                    .containsExactly(false, false, true, true);

            assertThat(sandbox.run("east", "quarantine", "purge").exitCode()).isEqualTo(1);
            sandbox.twinlog("east", "quarantine", "purge", "--all");
            assertThat(exported(sandbox)).isEmpty();
        }
    }

    private static void loseRecords(Sandbox sandbox, Traffic traffic) throws Exception {
        String east = sandbox.east().direct();
        traffic.create(east, TOPIC);
        try (var plain = traffic.producer(east, Map.of())) {
            plain.send(record("kept")).get();
            commit(sandbox, "level", 1);
            await().atMost(LIMIT)
                    .ignoreExceptions()
                    .until(() -> traffic.values(sandbox.west().direct(), TOPIC).size() == 1);
            sandbox.cut("east", "west");
            sandbox.cut("west", "east");
            plain.send(record("lost")).get();
            plain.send(record("resent")).get();
            commit(sandbox, "ahead", 3);
        }
        var transactional = traffic.producer(east, Map.of("transactional.id", "till"));
        transactional.initTransactions();
        transactional.beginTransaction();
        transactional.send(record("paid")).get();
        transactional.commitTransaction();
        transactional.beginTransaction();
        transactional.send(record("declined")).get();
        transactional.abortTransaction();
        transactional.beginTransaction();
        transactional.send(record("unfinished")).get();
        sandbox.kill("east");
        transactional.close(Duration.ZERO);
        sandbox.twinlog("west", "failover");
        sandbox.heal("east");
    }

    private static void commit(Sandbox sandbox, String group, long offset) throws Exception {
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            admin.alterConsumerGroupOffsets(group, Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(offset)))
                    .all()
                    .get();
        }
    }

    private static ProducerRecord<String, String> record(String value) {
        return new ProducerRecord<>(TOPIC, 0, START + value.length(), "key", value);
    }

    /** A whole second would not tell the retry from an equal record. */
    private static final long START = System.currentTimeMillis() | 1;

    private static List<String> exported(Sandbox sandbox) {
        return sandbox.run("east", "quarantine", "export")
                .orThrow()
                .stdout()
                .lines()
                .map(line -> Json.read(line, JsonNode.class))
                .map(lost ->
                        new String(Base64.getDecoder().decode(lost.path("value").asText()), StandardCharsets.UTF_8)
                                + " " + lost.path("transaction").asText())
                .toList();
    }
}

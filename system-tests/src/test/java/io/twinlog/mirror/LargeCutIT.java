package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.core.store.Json;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Much lies beyond the recovery point at a failover. It reaches the quarantine afterwards, even without its leader. */
class LargeCutIT {
    private static final String PADDING = "x".repeat(500_000);
    private static final String QUARANTINE = "__twinlog_quarantine";

    @Test
    void theReplicasHoldALargeSuffixAndAnotherStoresItWhenTheLeaderDies(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        try (Sandbox sandbox = Sandbox.up(dir, SandboxOptions.asynchronous())) {
            Site east = new Site(sandbox, "east");
            Site west = new Site(sandbox, "west");
            TopicPartition wide = east.create("wide", Map.of(), 102, 101, 103);
            TopicPartition lone = east.create("lone", Map.of("min.insync.replicas", "1"), 103);
            east.write(wide, List.of("kept=1"));
            east.write(lone, List.of("kept=1"));
            eventually()
                    .until(() -> west.read(wide).size() == 1 && west.read(lone).size() == 1);
            eventually()
                    .until(() -> west.twinlog("status")
                                    .at("/figures/unprotected_topics")
                                    .asInt(-1)
                            == 0);
            int absent = west.describe(lone).leader().id();
            // The quarantine takes nothing until that broker is back, or the leader could store the range first.
            moveQuarantine(west, absent);
            sandbox.stop("west/" + absent);
            int leader = west.describe(wide).leader().id();
            int follower = Stream.of(201, 202, 203)
                    .filter(id -> id != absent && id != leader)
                    .findFirst()
                    .orElseThrow();
            try (var producer = east.producer(Map.of("transactional.id", "held-back"))) {
                producer.initTransactions();
                producer.beginTransaction();
                Site.send(producer, wide, "torn=1");
                Site.send(producer, lone, "torn=1");
                producer.commitTransaction();
            }
            int[] written = {0};
            try (var producer = east.producer(Map.of())) {
                Runnable more = () -> Stream.generate(() -> written[0]++ + "=" + PADDING)
                        .limit(4)
                        .forEach(record -> Site.send(producer, wide, record));
                eventually().until(() -> {
                    more.run();
                    return segments(west, wide, leader) > 1 && segments(west, wide, follower) > 1;
                });
                more.run();
            }
            long size = bytes(east.replica(wide, 102).folder(), ".log");
            eventually().until(() -> bytes(west.replica(wide, follower).folder(), ".log") == size);
            sandbox.kill("east");

            CompletableFuture<JsonNode> failover = CompletableFuture.supplyAsync(() -> west.twinlog("failover"));
            eventually()
                    .pollInterval(Duration.ofMillis(5))
                    .until(() -> bytes(west.replica(wide, leader).folder(), ".log.deleted") > 0);
            sandbox.kill("west/" + leader);

            assertThat(bytes(Path.of(west.broker(follower).logDir()), "twinlog-held"))
                    .isGreaterThan((long) written[0] * PADDING.length());
            sandbox.start("west/" + absent);
            eventually().untilAsserted(() -> assertThat(west.read(wide)).containsExactly("kept=1"));
            eventually()
                    .untilAsserted(() -> assertThat(west.quarantined(wide)).containsExactly("2-" + (written[0] + 3)));
            assertThat(failover.join().path("generation").asInt()).isEqualTo(2);
            // The first report may list the partition as pending, and a repeat gives the latest.
            eventually()
                    .untilAsserted(() -> assertThat(west.twinlog("failover").path("partitions"))
                            .filteredOn(cut -> cut.path("topic").asText().equals("wide"))
                            .map(cut -> cut.path("cut_offset").asLong())
                            .containsExactly(2L));
            assertThat(west.broker(follower).output()).content().contains("Stored the held range");
            assertExported(sandbox, written[0]);
            eventually().until(() -> bytes(Path.of(west.broker(follower).logDir()), "twinlog-held") == 0);
        }
    }

    private static void moveQuarantine(Site site, int broker) {
        eventually().untilAsserted(() -> {
            var partitions = site.describeAll().get(QUARANTINE).partitions();
            site.admin(admin -> admin.alterPartitionReassignments(partitions.stream()
                            .collect(Collectors.toMap(
                                    each -> new TopicPartition(QUARANTINE, each.partition()),
                                    each -> Optional.of(new NewPartitionReassignment(List.of(broker))))))
                    .all());
            assertThat(partitions).allMatch(each -> each.replicas().size() == 1);
        });
    }

    private static void assertExported(Sandbox sandbox, int written) throws IOException {
        List<String> exported = sandbox.run("west", "quarantine", "export", "--topic", "wide")
                .stdout()
                .lines()
                .toList();
        JsonNode records = Json.TEXT.readTree("[" + String.join(",", exported) + "]");
        assertThat(records.findValuesAsText("key").stream().map(LargeCutIT::decoded))
                .containsExactlyElementsOf(Stream.iterate(0, i -> i + 1)
                        .limit(written)
                        .map(String::valueOf)
                        .toList());
        assertThat(records.findValuesAsText("value").stream()
                        .map(LargeCutIT::decoded)
                        .allMatch(PADDING::equals))
                .isTrue();
    }

    private static String decoded(String base64) {
        return Utils.utf8(Base64.getDecoder().decode(base64));
    }

    private static long segments(Site site, TopicPartition partition, int broker) {
        return files(site.replica(partition, broker).folder(), ".log").count();
    }

    private static long bytes(Path folder, String named) {
        return files(folder, named).mapToLong(File::length).sum();
    }

    private static Stream<File> files(Path folder, String named) {
        return Stream.of(folder.toFile().listFiles())
                .filter(file -> file.getName().contains(named));
    }
}

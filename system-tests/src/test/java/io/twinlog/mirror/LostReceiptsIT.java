package io.twinlog.mirror;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A writer loses power, and comes back without acknowledged records of a zero-loss topic. */
class LostReceiptsIT {
    private static final List<String> RECORDS = numbered("paid", 50);

    @Test
    void theStandbyKeepsThemForAFailover(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        try (Sandbox sandbox = Sandbox.up(folder, new SandboxOptions().brokers(1))) {
            Site east = new Site(sandbox, EAST);
            Site west = new Site(sandbox, WEST);
            east.twinlog("link", "alter", "--zero-loss-topics", "safe|waived", "--degrade-after", "20s");
            TopicPartition safe = east.create("safe", Map.of(), 101);
            TopicPartition waived = east.create("waived", Map.of(), 101);
            TopicPartition loose = east.create("loose", Map.of(), 101);
            awaitProtection(west);
            List.of(loose, waived, safe).forEach(partition -> east.write(partition, RECORDS));
            eventually().until(() -> west.read(loose).equals(RECORDS));
            assertThat(east.admin(admin -> admin.electLeaders(ElectionType.UNCLEAN, Set.of(safe))
                                    .partitions())
                            .get(safe))
                    .hasValueSatisfying(refusal -> assertThat(refusal).hasMessageContaining("zero-loss"));

            Map<String, Long> lost = sandbox.powerLoss(EAST, new SplittableRandom(25));
            assertThat(lost).containsKeys("safe-0", "waived-0", "loose-0");
            sandbox.start(EAST);

            for (String cluster : List.of(WEST, EAST)) {
                eventually()
                        .untilAsserted(() -> assertThat(sandbox.run(cluster, "check")
                                        .json()
                                        .path("problems")
                                        .toString())
                                .contains("writer-lacks-records", "safe-0", "failover"));
            }
            try (var hasty = east.producer(Map.of(
                    "acks",
                    "1",
                    "enable.idempotence",
                    false,
                    "delivery.timeout.ms",
                    2000,
                    "request.timeout.ms",
                    1000))) {
                assertThatThrownBy(() -> Site.send(hasty, safe, "refused=1"))
                        .hasRootCauseInstanceOf(TimeoutException.class);
            }
            eventually().until(() -> !west.quarantined(loose).isEmpty());

            east.twinlog("link", "alter", "--zero-loss-topics", "safe.*");
            TopicPartition later = east.create("safe-later", Map.of(), 101);
            east.write(later, RECORDS);
            east.write(waived, List.of("again=1"));
            eventually().until(() -> !west.quarantined(waived).isEmpty());

            west.twinlog("failover", "--depose-live-writer");
            assertThat(west.read(safe)).isEqualTo(RECORDS);
            assertThat(west.read(loose)).hasSize(Math.toIntExact(lost.get("loose-0")));
            eventually()
                    .until(() -> east.twinlog("status").path("phase").asText().equalsIgnoreCase("deposed"));
            assertThat(east.read(waived)).endsWith("again=1");
            try (var consumer = east.consumer(later)) {
                assertThat(consumer.poll(Duration.ofSeconds(2)))
                        .as("a deposed writer may hold what the failover cut off")
                        .isEmpty();
            }
            east.twinlog("rejoin");
            eventually().until(() -> east.read(safe).equals(RECORDS));
            awaitProtection(east);
        }
    }

    private static void awaitProtection(Site standby) {
        eventually()
                .until(() ->
                        standby.twinlog("status").path("protection").asText().equals("zero-loss"));
    }
}

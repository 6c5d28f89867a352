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
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Waits out the five minutes for which a deletion waits behind a stalled partition, so it runs only by name. */
class LongStall {
    private static final TopicPartition INPUT = new TopicPartition("input", 0);
    private static final TopicPartition RESULTS = new TopicPartition("results", 0);

    @Test
    @Timeout(900)
    void aDeletionGoesAheadAndIsReportedWhileTheOffsetKeepsWaiting(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        try (Sandbox sandbox = Sandbox.up(dir, new SandboxOptions().setting("auto.leader.rebalance.enable", "false"))) {
            Clients east = Clients.direct(sandbox, EAST);
            Clients west = Clients.direct(sandbox, WEST);
            Map.of(INPUT, 101, RESULTS, 103).forEach((partition, broker) -> {
                NewTopic topic = new NewTopic(partition.topic(), Map.of(0, List.of(broker)))
                        .configs(Map.of("min.insync.replicas", "1"));
                east.admin(admin -> admin.createTopics(List.of(topic)).all());
                east.produce(partition, 100);
                west.awaitEnd(partition, 100);
                west.place(partition, List.of(broker + 100));
            });
            east.reset("pipeline", INPUT, 10);
            west.awaitOffset("pipeline", INPUT, 10);
            soon().until(() -> sandbox.twinlog(WEST, "status")
                            .at("/figures/unprotected_topics")
                            .asInt(-1)
                    == 0);

            sandbox.stop("west/203");
            east.produce(RESULTS, 50);
            east.reset("pipeline", INPUT, 60);
            long deletedNanos = System.nanoTime();
            east.admin(admin -> admin.deleteRecords(Map.of(INPUT, RecordsToDelete.beforeOffset(60)))
                    .all());

            soon().atMost(Duration.ofMinutes(11))
                    .pollInterval(Duration.ofSeconds(2))
                    .until(() -> west.admin(admin -> admin.listOffsets(Map.of(INPUT, OffsetSpec.earliest()))
                                            .partitionResult(INPUT))
                                    .offset()
                            == 60);
            assertThat(Duration.ofNanos(System.nanoTime() - deletedNanos)).isGreaterThan(Duration.ofMinutes(5));
            soon().untilAsserted(() -> assertThat(
                            sandbox.twinlog(WEST, "history").findParents("kind"))
                    .filteredOn(event -> event.path("kind").asText().equals("early-deletion"))
                    .singleElement()
                    .asString()
                    .contains(INPUT.toString()));
            assertThat(west.offset("pipeline", INPUT)).isEqualTo(10);
            assertThat(sandbox.run(WEST, "check").exitCode()).isOne();
        }
    }
}

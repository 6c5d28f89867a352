package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Which brokers and connections carry the records. */
class FetchPathIT {
    private static Sandbox sandbox;
    private static Site east;
    private static Site west;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        sandbox = Sandbox.up(folder, new SandboxOptions().rttMs(60));
        east = new Site(sandbox, Sandbox.EAST);
        west = new Site(sandbox, Sandbox.WEST);
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @Test
    void aCopyIsLedByTheTwinOfItsSourcesLeaderAlsoWhenItGrows() {
        List<Integer> leaders = List.of(103, 103, 101, 102, 102, 102);
        Map<Integer, List<Integer>> first = Map.of(0, List.of(103, 101), 1, List.of(103, 102), 2, List.of(101, 102));
        east.admin(admin ->
                admin.createTopics(List.of(new NewTopic("twins", first))).all());
        eventually().until(() -> west.describe(new TopicPartition("twins", 2)) != null);
        List<List<Integer>> more = List.of(List.of(102, 101), List.of(102, 103), List.of(102, 101));
        east.admin(admin -> admin.createPartitions(Map.of("twins", NewPartitions.increaseTo(6, more)))
                .all());

        for (int index = 0; index < leaders.size(); index++) {
            TopicPartition partition = new TopicPartition("twins", index);
            int twin = leaders.get(index) + 100;
            eventually().untilAsserted(() -> {
                assertThat(west.describe(partition).leader().id()).isEqualTo(twin);
                assertThat(west.describe(partition).isr())
                        .extracting(Node::id)
                        .hasSize(2)
                        .contains(twin);
            });
            east.write(partition, List.of("a=1"));
            eventually().untilAsserted(() -> assertThat(west.read(partition)).containsExactly("a=1"));
        }
    }
}

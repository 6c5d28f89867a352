package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.lab.sandbox.Sandbox.WITNESS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.Checks;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A pipeline writes its results, commits its input and purges it, while the results' partition does not reach the
 * standby. Then what status says of a cut line, of a writer without a lease and of a dead region.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class CausesIT {
    private static final String GROUP = "pipeline";
    private static final TopicPartition INPUT = new TopicPartition("input", 0);
    private static final TopicPartition OVERTAKEN = new TopicPartition("overtaken", 0);
    private static final TopicPartition RESULTS = new TopicPartition("results", 0);

    private Sandbox sandbox;
    private Clients east;
    private Clients west;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        sandbox = Sandbox.up(folder, SandboxOptions.asynchronous().setting("auto.leader.rebalance.enable", "false"));
        east = Clients.direct(sandbox, EAST);
        west = Clients.direct(sandbox, WEST);
        Map.of(INPUT, 101, OVERTAKEN, 102, RESULTS, 103).forEach((partition, broker) -> {
            east.admin(admin -> admin.createTopics(List.of(new NewTopic(partition.topic(), Map.of(0, List.of(broker)))
                            .configs(Map.of("min.insync.replicas", "1"))))
                    .all());
            east.produce(partition, 50);
            west.awaitEnd(partition, 50);
            west.place(partition, List.of(broker + 100));
        });
        east.produce(INPUT, 250);
        east.reset(GROUP, INPUT, 50);
        west.awaitOffset(GROUP, INPUT, 50);
        soon().until(() -> status(WEST).at("/figures/unprotected_topics").asInt(-1) == 0);
    }

    @AfterAll
    void stop() {
        sandbox.close();
    }

    @Test
    @Order(1)
    void aHealthyPairShowsItsLossItsStagesAndEveryNodesRelease() {
        soon().untilAsserted(() -> {
            JsonNode status = status(EAST);
            assertThat(status.path("takes_writes").asBoolean()).isTrue();
            assertThat(status.path("loss_ms").asLong(-1)).isBetween(0L, 2000L);
            assertThat(status.path("lags").findValuesAsText("kept_ms")).containsExactly("0", "0", "0");
            assertThat(status.path("problems").findValuesAsText("code")).isSubsetOf("direct-producers");
        });
        // A status leaves out the nodes that are slow to answer.
        JsonNode releases = soon().until(() -> status(WEST).path("releases"), known -> known.size() >= 9);
        assertThat(releases.fieldNames()).toIterable().hasSize(9).contains("broker 203", "peer broker 101", "witness");
        assertThat(releases).containsOnly(releases.get("witness"));
        assertThat(releases.get("witness").asText()).matches("\\d+\\.\\d+\\.\\d+");
    }

    @Test
    @Order(2)
    void offsetsAndDeletionsWaitBehindAStalledPartitionAndThenFollow() {
        sandbox.isolate("west/202");
        sandbox.isolate("west/203");
        east.produce(OVERTAKEN, 50);
        process(50, 100);
        purge(OVERTAKEN, 80);
        sandbox.heal("west/202");

        awaitStalled();
        assertThat(west.offset(GROUP, INPUT)).isEqualTo(50);
        assertThat(start(west, INPUT)).isZero();
        assertThat(start(west, OVERTAKEN)).isZero();

        sandbox.heal("west/203");
        west.awaitOffset(GROUP, INPUT, 100);
        soon().until(() -> start(west, INPUT) == 100 && start(west, OVERTAKEN) == 80);
        soon().untilAsserted(() -> Checks.assertPasses(sandbox, WEST));
    }

    @Test
    @Order(3)
    void aCutLineIsNoReasonToFailOver() {
        sandbox.cut(EAST, WEST);
        sandbox.cut(WEST, EAST);
        soon().until(() -> firstProblem(WEST).equals("line-cut"));

        CommandRun check = sandbox.run(WEST, "check");
        assertThat(check.exitCode()).isOne();
        assertThat(check.json().path("loss_ms").asLong()).isGreaterThan(2500);
        assertThat(check.json().path("problems").findValuesAsText("remedy"))
                .noneMatch(remedy -> remedy.contains("twinlog failover"));
        assertThat(status(EAST).path("takes_writes").asBoolean()).isTrue();
    }

    @Test
    @Order(4)
    void aWriterWithoutALeaseSaysFirstThatNoClusterTakesWrites() {
        sandbox.isolate(WITNESS);
        soon().until(() -> firstProblem(EAST).equals("no-writer"));
        assertThat(status(EAST).path("takes_writes").asBoolean(true)).isFalse();

        List.of(EAST, WEST, WITNESS).forEach(sandbox::heal);
        soon().until(() -> sandbox.run(WEST, "check").exitCode() == 0
                && sandbox.run(EAST, "check").exitCode() == 0);
    }

    @Test
    @Order(5)
    void aFailoverKeepsNeitherACommitNorAPurgeWhoseResultsItLoses() {
        sandbox.isolate("west/203");
        process(100, 200);
        awaitStalled();
        sandbox.kill(EAST);
        sandbox.heal("west/203");

        soon().until(() -> firstProblem(WEST).equals("no-writer"));
        JsonNode dead = sandbox.twinlog(WEST, "check");
        assertThat(dead.path("loss_ms").asLong()).isGreaterThan(10_000);
        // The loss has stopped growing, and the next driver knows it too.
        sandbox.stop("west/201");
        sandbox.start("west/201");
        soon().ignoreExceptions()
                .untilAsserted(() -> assertThat(status(WEST).path("loss_ms").asLong(-1)
                                - dead.path("loss_ms").asLong())
                        .isBetween(-1500L, 1500L));

        sandbox.twinlog(WEST, "failover");
        west.awaitEnd(RESULTS, 100);
        assertThat(west.offset(GROUP, INPUT)).isEqualTo(100);
        assertThat(start(west, INPUT)).isEqualTo(100);
    }

    @Test
    @Order(6)
    void aSwitchoverKeepsACommitAndAPurgeThatCameJustBefore() {
        sandbox.start(EAST);
        soon().until(() -> sandbox.run(EAST, "rejoin").exitCode() == 0);
        west.produce(RESULTS, 100);
        west.reset(GROUP, INPUT, 250);
        west.admin(admin -> admin.deleteRecords(Map.of(INPUT, RecordsToDelete.beforeOffset(250)))
                .all());

        sandbox.twinlog(EAST, "switchover");
        assertThat(east.offset(GROUP, INPUT)).isEqualTo(250);
        assertThat(start(east, INPUT)).isEqualTo(250);
    }

    private void process(int from, int to) {
        east.produce(RESULTS, to - from);
        east.reset(GROUP, INPUT, to);
        purge(INPUT, to);
    }

    private void purge(TopicPartition partition, long before) {
        east.admin(admin -> admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(before)))
                .all());
    }

    private void awaitStalled() {
        soon().untilAsserted(() -> {
            CommandRun check = sandbox.run(WEST, "check");
            assertThat(check.exitCode()).isOne();
            assertThat(check.json().path("problems"))
                    .as(() -> check.stdout() + status(WEST).path("lags"))
                    .filteredOn(problem -> problem.path("code").asText().equals("partition-stalled"))
                    .singleElement()
                    .satisfies(problem -> assertThat(problem.path("text").asText())
                            .contains(RESULTS.toString())
                            .doesNotContain("__twinlog"));
        });
    }

    private static long start(Clients cluster, TopicPartition partition) {
        return cluster.admin(admin -> admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                        .partitionResult(partition))
                .offset();
    }

    private JsonNode status(String cluster) {
        return sandbox.twinlog(cluster, "status");
    }

    private String firstProblem(String cluster) {
        return status(cluster).at("/problems/0/code").asText();
    }
}

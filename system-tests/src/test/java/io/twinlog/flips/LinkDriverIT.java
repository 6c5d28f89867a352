package io.twinlog.flips;

import static io.twinlog.flips.Writes.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.Checks;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.report.Problem;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.witness.WitnessServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The driver on real processes: commands that collide, run out of time or lose their broker. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LinkDriverIT {
    private static final String TOPIC = "orders";
    private static final int PARTITIONS = 6;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static Sandbox sandbox;
    private String writer;
    private String standby;
    private int generation;

    @BeforeAll
    static void start() {
        sandbox = Sandbox.up(dir, SandboxOptions.asynchronous().rttMs(20));
        on(Sandbox.EAST).createTopic(PARTITIONS, 3);
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @BeforeEach
    void findRoles() {
        JsonNode east = sandbox.twinlog(Sandbox.EAST, "status");
        writer = east.path("role").asText().equals("writer") ? Sandbox.EAST : Sandbox.WEST;
        standby = Sandbox.other(writer);
        generation = east.path("generation").asInt();
        on(writer).awaitAccepted();
        soon().untilAsserted(() -> Checks.assertPasses(sandbox, standby));
    }

    @Test
    @Order(1)
    void aCommandInTheWrongStateOrOutOfTimeChangesNothing() {
        assertRefused("already the writer", writer, "switchover");
        assertRefused("already the writer", writer, "failover");
        assertRefused("nothing to rejoin", writer, "rejoin");
        assertRefused("run the command on the writer", standby, "continue-alone", "--vouch-peer-dead");
        assertRefused("ran out of time", standby, "switchover", "--timeout", "10ms");
        sandbox.twinlog(standby, "link", "pause");
        assertRefused("is paused", standby, "switchover");
        sandbox.twinlog(writer, "link", "resume");

        on(writer).awaitAccepted();
        assertThat(sandbox.twinlog(writer, "status").path("generation").asInt()).isEqualTo(generation);
        assertThat(sandbox.twinlog(writer, "history").toString()).contains("switchover-abandoned");
    }

    @Test
    @Order(2)
    void switchoversOrderedAtOnceFlipOnce() {
        long last = on(writer).awaitAccepted();

        List<CommandRun> runs = Stream.generate(() -> inBackground(standby, "switchover")).limit(3).toList().stream()
                .map(CompletableFuture::join)
                .toList();

        assertThat(runs).anyMatch(run -> run.exitCode() == 0).allSatisfy(run -> {
            if (run.exitCode() == 0) {
                assertThat(run.json().path("generation").asInt()).isEqualTo(generation + 1);
            } else {
                assertThat(run.stderr()).contains("already the writer");
            }
        });
        on(standby).assertGoesOnAfter(last);
    }

    @Test
    @Order(3)
    void aSwitchoverWaitsOutTheLeaseOfABrokerThatCannotConfirm() {
        Node dead = sandbox.cluster(writer).brokers().get(2);
        sandbox.stop(dead.name());
        long last = on(writer).awaitAccepted();

        JsonNode report = sandbox.twinlog(standby, "switchover");

        assertThat(report.at("/phase_ms/fence").asLong()).isGreaterThanOrEqualTo(LeaseRules.LEASE.toMillis());
        on(standby).assertGoesOnAfter(last);
        assertNoWayBackWithTooFewReplicas();
        sandbox.start(dead.name());
        soon().untilAsserted(() -> Checks.assertPasses(sandbox, writer));
    }

    /** The old writer, which lacks a broker, is now the standby. */
    private void assertNoWayBackWithTooFewReplicas() {
        sandbox.awaitPromotable(writer);
        on(standby).setMinInSync("3");
        soon().until(() -> sandbox.run(writer, "check").stdout().contains(Problem.TOO_FEW_REPLICAS));

        assertThat(sandbox.run(writer, "check").exitCode()).isEqualTo(1);
        assertRefused("than min.insync.replicas", writer, "switchover");
        // Its copy of this record stays above the high watermark, so a failover could not open the partition.
        on(standby).awaitAccepted();
        soon().ignoreExceptions()
                .until(() -> sandbox.twinlog(writer, "failover", "--dry-run")
                        .path("pending")
                        .toString()
                        .contains(TOPIC));

        on(standby).setMinInSync(null);
        soon().until(() -> {
            String found = sandbox.run(writer, "check").stdout();
            return found.contains("problems") && !found.contains(Problem.TOO_FEW_REPLICAS);
        });
    }

    @Test
    @Order(4)
    void anotherBrokerFinishesAFailoverWhoseDriverDies() {
        Node driver = sandbox.cluster(standby).brokers().get(0);
        sandbox.isolate(writer);
        CompletableFuture<CommandRun> failover = inBackground(standby, "failover");
        soon().until(() -> Files.readString(driver.output()).contains("phase=PROMOTING generation=" + generation));

        sandbox.kill(driver.name());

        assertThat(failover.join().orThrow().json().path("partitions")).hasSize(PARTITIONS);
        on(standby).awaitAccepted();
        soon().until(() -> sandbox.twinlog(standby, "history").toString().contains("by failover"));
        sandbox.start(driver.name());
        sandbox.heal(writer);
        soon().until(() ->
                sandbox.twinlog(writer, "status").path("role").asText().equals("fenced"));
        sandbox.twinlog(writer, "rejoin");
    }

    @Test
    @Order(5)
    void driversThatAreCutOffFromTheOtherSitesHoldUpNothing() {
        List<Node> drivers = Stream.of(writer, standby)
                .map(cluster -> sandbox.cluster(cluster).brokers().get(0))
                .toList();
        drivers.forEach(driver -> sandbox.isolate(driver.name()));
        // A new topic has to cross too, and each of the two leads some of it at first.
        Writes late = new Writes(sandbox, writer, "late");
        late.createTopic(PARTITIONS, 3);
        long last = late.awaitAccepted();

        JsonNode report = soon().until(() -> sandbox.run(standby, "switchover"), run -> run.exitCode() == 0)
                .json();

        assertThat(report.path("partitions")).hasSize(2 * PARTITIONS);
        new Writes(sandbox, standby, "late").assertGoesOnAfter(last);
        // That takes a recovery point of the new generation.
        sandbox.awaitPromotable(writer);
        drivers.forEach(driver -> sandbox.heal(driver.name()));
    }

    @Test
    @Order(6)
    void aNewWitnessAndNewPatternsTakeOverAndThenTheLinkIsDeleted() {
        InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (WitnessServer witness = WitnessServer.start(anyPort, Map::of)) {
            sandbox.twinlog(writer, "link", "alter", "--peer-witness", witness.url());
            soon().until(() -> sandbox.run(standby, "check").stdout().contains("two-witnesses"));

            sandbox.kill(Sandbox.WITNESS);
            sandbox.twinlog(
                    standby,
                    "link",
                    "alter",
                    "--witness",
                    witness.url(),
                    "--peer-witness",
                    witness.url(),
                    "--exclude",
                    "scratch.*");
            soon().untilAsserted(() -> Checks.assertPasses(sandbox, standby));
            assertThat(sandbox.twinlog(writer, "link", "describe").toString()).contains(witness.url(), "scratch.*");

            sandbox.cut(writer, standby);
            on(writer).assertLeaseIsRenewed();
            assertRefused("--vouch-peer-dead", writer, "link", "delete");
            sandbox.heal(writer);
            soon().untilAsserted(() -> Checks.assertPasses(sandbox, writer));
            sandbox.twinlog(standby, "link", "delete");
        }

        on(writer).assertLeaseIsRenewed();
        assertRefused("no link", standby, "status");
        assertRefused("no link", writer, "status");
    }

    private static void assertRefused(String reason, String cluster, String... command) {
        CommandRun run = sandbox.run(cluster, command);
        assertThat(run.stderr()).contains(reason);
        assertThat(run.exitCode()).isEqualTo(1);
    }

    private static CompletableFuture<CommandRun> inBackground(String cluster, String... command) {
        return CompletableFuture.supplyAsync(() -> sandbox.run(cluster, command), task -> new Thread(task).start());
    }

    private static Writes on(String cluster) {
        return new Writes(sandbox, cluster, TOPIC);
    }
}

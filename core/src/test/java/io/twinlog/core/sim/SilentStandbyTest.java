package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Switchovers whose standby dies, or only seems to. */
class SilentStandbyTest extends Stories {
    /** At each moment until it has had a lease. From then on it is a dead writer, which takes a failover. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesPauseForLessThanTenSeconds(boolean synchronous) {
        Set<Integer> generationsAdded = new HashSet<>();
        for (int diesAfter = 0; ; diesAfter += 20) {
            world = World.atRest(synchronous);
            int generation = world.east.link().generation();
            long paused = fence(30_000);
            world.clock.runFor(diesAfter);
            world.faults.kill(world.west);
            world.clock.runFor(100);
            if (world.west.link().phase() == Phase.WRITING) {
                break;
            }
            runUntil(() -> world.east.brokers.stream()
                    .allMatch(broker -> broker.acceptsWrites() && (!synchronous || broker.mayPass())));
            assertThat(world.clock.millis() - paused)
                    .as("dead after %d", diesAfter)
                    .isLessThan(9000);

            world.clock.runFor(2000);
            world.promises.checkAtEnd();
            assertThat(world.promises.violation).isNull();
            generationsAdded.add(world.east.link().generation() - generation);
        }
        assertThat(generationsAdded).as("reopened, and taken back").containsExactlyInAnyOrder(0, 2);
    }

    @Test
    void theCommandAndTheHistorySayWhy() {
        int generation = world.east.link().generation();
        fence(30_000);
        freeze(world.west, 10_000);
        List<Object> outcome = follow(world.west, Kind.SWITCHOVER, generation + 1);
        world.clock.runFor(15_000);

        assertThat(outcome).singleElement().asString().contains("did not answer", "nothing changed");
        assertThat(world.east.history.values()).asString().contains("no broker of the standby had answered");
    }

    @Test
    void aStandbyThatLosesItsControllerIsNotWaitedForEither() {
        long paused = fence(30_000);
        world.west.changeController(60_000);

        runUntil(() -> world.east.link().phase() == Phase.WRITING);

        assertThat(world.clock.millis() - paused).isLessThan(10_000);
    }

    @Test
    void aStandbyThatOnlyCrawlsBecomesTheWriter() {
        fence(30_000);
        for (int stall = 0; stall < 2; stall++) {
            freeze(world.west, 5000);
            world.clock.runFor(5050);
        }
        assertThat(world.west.link().phase()).isNotEqualTo(Phase.WRITING);

        awaitWest();
    }

    @Test
    void aStallOfBothClustersIsNoSilence() {
        fence(30_000);
        world.clock.runFor(50);
        freeze(world.east, 7000);
        freeze(world.west, 8000);

        awaitWest();
    }

    @Test
    void aLongerTimeoutWaitsForLonger() {
        fence(120_000);
        freeze(world.west, 20_000);

        awaitWest();
    }

    @Test
    void aNewWriterBehindACutLineKeepsTheLink() {
        fence(30_000);
        runUntil(() -> world.west.link().phase() == Phase.PROMOTING);
        world.network.cut("east", "west", 60_000);
        world.network.cut("west", "east", 60_000);
        world.clock.runFor(20_000);

        assertThat(world.west.brokers).allMatch(SimBroker::acceptsWrites);
        assertThat(world.east.link().phase()).isEqualTo(Phase.REJOINING);
    }

    @Test
    void aFinalPointThatIsLostOnItsWayIsSentAgain() {
        fence(30_000);
        world.clock.runFor(50);
        world.network.cut("east", "west", 500);
        world.clock.runFor(4000);

        assertThat(world.west.brokers).allMatch(SimBroker::acceptsWrites);
    }

    private long fence(long timeoutMs) {
        order(world.west, Kind.SWITCHOVER, timeoutMs);
        runUntil(() -> world.east.link().phase() == Phase.FENCED);
        return world.clock.millis();
    }

    private void freeze(SimCluster cluster, long millis) {
        cluster.brokers.forEach(broker -> broker.pausedUntil = world.clock.millis() + millis);
    }

    private void awaitWest() {
        runUntil(() -> world.west.brokers.stream().allMatch(SimBroker::acceptsWrites));
    }
}

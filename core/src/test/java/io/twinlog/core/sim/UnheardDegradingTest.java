package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Protection.Stage;
import org.junit.jupiter.api.Test;

/** A writer degrades without its witness and its driver, so that the standby hears of it only by a request for a lease. */
class UnheardDegradingTest extends SynchronousStories {
    @Test
    void theStandbyStopsBeingLevelBeforeItGrants() {
        dieAtTheFirstWriteThatPasses();

        assertThat(stage(world.west)).isNotEqualTo(Stage.LEVEL);
        assertThat(refusal(FAILOVER)).contains("--accept-loss");
    }

    @Test
    void otherwiseALosslessFailoverTakesThatWriteBack() {
        world = World.atRest(true, Weakening.LEVEL_GRANTS_DEGRADED);
        dieAtTheFirstWriteThatPasses();

        assertThat(failOver(FAILOVER).lossless()).isTrue();
        world.receipts.checkVerdicts();
        expectBroken(Weakening.LEVEL_GRANTS_DEGRADED.breaks());
    }

    private void dieAtTheFirstWriteThatPasses() {
        protect(1000);
        world.network.cut("east", World.FIRST_WITNESS, 60_000);
        world.east.unnoticed = true;
        world.receipts.lateUntil = world.clock.millis() + 60_000;
        // A writer degrades only while all of its brokers answer, so the driver dies as that is stored.
        runUntil(() -> stage(world.east) == Stage.DEGRADED);
        world.east.brokers.get(0).killed = true;
        runUntil(() -> world.east.brokers.stream().anyMatch(broker -> broker.acceptsWrites() && broker.mayPass()));
        world.east.sample();
        world.faults.kill(world.east);
        world.clock.runFor(5000);
    }
}

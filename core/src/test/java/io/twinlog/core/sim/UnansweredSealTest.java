package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The standby stops hearing the witness at each moment of a failover that deposes a live writer. */
class UnansweredSealTest extends SynchronousStories {
    @Test
    void oneClusterGoesOnWriting() {
        int promoted = 0;
        for (int millis = 0; millis < 300; millis += 10) {
            world = World.atRest(true);
            protect(1000);
            world.network.enter(world.west, FAILOVER.deposingLiveWriter(true), (ok, no) -> {});
            world.clock.runFor(millis);
            world.network.cut(World.FIRST_WITNESS, "west", 60_000);
            world.clock.runFor(15_000);

            boolean flipped = world.west.link().state().inOffice();
            assertThat((flipped ? world.west : world.east).brokers)
                    .as("cut after %d ms", millis)
                    .allMatch(SimBroker::acceptsWrites);
            noPromiseIsBroken();
            promoted += flipped ? 1 : 0;
        }
        assertThat(promoted).isPositive();
    }
}

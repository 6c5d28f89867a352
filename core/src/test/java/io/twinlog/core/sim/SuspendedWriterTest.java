package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.report.FlipReport.Kind;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** East's machines are suspended with their clocks stopped, and wake after a failover. */
class SuspendedWriterTest extends Stories {
    private static final Duration SUSPENDED = Duration.ofSeconds(30);

    @Test
    void theWallClockEndsItsLease() {
        wakeAfterAFailover(Duration.ZERO);
        assertThat(world.east.brokers).noneMatch(SimBroker::acceptsWrites);
    }

    /** Expected to fail; journal/caveats-of-the-manual.md says why. */
    @Test
    void knownIssueItWritesUntilItsWallClockIsCorrected() {
        wakeAfterAFailover(SUSPENDED);
        assertThat(world.east.brokers).anyMatch(SimBroker::acceptsWrites);
    }

    private void wakeAfterAFailover(Duration wallClockBehind) {
        world.east.brokers.forEach(broker -> broker.pausedUntil = world.clock.millis() + SUSPENDED.toMillis());
        world.clock.after(10_000, () -> order(world.west, Kind.FAILOVER, 0));
        world.clock.runFor(SUSPENDED.toMillis() - 1);
        assertThat(world.west.brokers).allMatch(SimBroker::acceptsWrites);
        for (SimBroker broker : world.east.brokers) {
            broker.stoodStill = SUSPENDED;
            broker.wallStoodStill = wallClockBehind;
            broker.pausedUntil = 0;
        }
    }
}

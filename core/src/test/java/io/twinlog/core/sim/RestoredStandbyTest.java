package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport.Kind;
import org.junit.jupiter.api.Test;

class RestoredStandbyTest extends Stories {
    /** The witness expects no stamp in a generation that has had no standby yet. */
    @Test
    void aBackupThatHearsOfALaterGenerationStillWaitsForPermissions() {
        Image backup = world.west.image;
        order(world.west, Kind.SWITCHOVER, 3000);
        runUntil(() -> world.east.link().phase() == Phase.REJOINING);
        world.faults.kill(world.west);
        runUntil(() -> world.east.brokers.stream().allMatch(SimBroker::acceptsWrites));

        world.permissions.stalled = true;
        world.forgetting.restore(world.west, backup);
        runUntil(() -> world.west.link().generation() == world.east.link().generation());
        world.clock.runFor(3000);
        assertThat(world.west.brokers).noneMatch(SimBroker::servesReaders);

        world.permissions.stalled = false;
        runUntil(() -> world.west.brokers.stream().allMatch(SimBroker::servesReaders));
    }
}

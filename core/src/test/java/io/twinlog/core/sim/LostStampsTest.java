package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Operator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer returns from a backup, and is told to replace a standby that has lost the link. */
class LostStampsTest extends Stories {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBackupTakesRecordsOnlyOnceNoGrantorHasALaterStamp(boolean witnessRestarts) {
        Image backup = world.east.image;
        for (int turn = 0; turn < 4; turn++) {
            world.stamps.turn(world.east);
            world.clock.runFor(1000);
        }
        world.forgetting.restore(world.east, backup);
        world.west.store(null, Map.of());
        world.clock.runFor(1000);
        if (witnessRestarts) {
            world.witnessOf(backup.link()).restart(0);
        }
        world.clock.runFor(8000);

        assertThat(ask(world.east, new Operator.ReplaceStandby(null, null, List.of("peer"), null, true)))
                .isInstanceOf(Operator.LinkInfo.class);
        runUntil(() -> world.east.brokers.stream().allMatch(broker -> broker.acceptsWrites() && !broker.lacksStamp()));

        assertThat(world.promises.backupHeldLease).isEqualTo(!witnessRestarts);
        assertThat(world.promises.violation).isNull();
    }
}

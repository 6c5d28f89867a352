package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Operator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer returns from a backup, and the standby cannot tell it so. */
class LostStampsTest extends Stories {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKnownBackupReplacesItsStandbyOnlyOnceItIsAccepted(boolean witnessRestarts) {
        Image backup = world.east.image;
        raiseStamps();
        world.forgetting.restore(world.east, backup);
        world.west.store(null, Map.of());
        world.clock.runFor(1000);
        if (witnessRestarts) {
            world.witnessOf(backup.link()).restart(0);
        }
        world.clock.runFor(8000);

        Operator.ReplaceStandby replace = new Operator.ReplaceStandby(null, null, List.of("peer"), null, true);
        if (!witnessRestarts) {
            assertThat(ask(world.east, replace)).asString().contains("accept-restore");
            world.stamps.turn(world.east);
        }
        assertThat(ask(world.east, replace)).isInstanceOf(Operator.LinkInfo.class);
        runUntil(() -> world.east.brokers.stream().allMatch(broker -> broker.acceptsWrites() && !broker.lacksStamp()));

        assertThat(world.promises.backupHeldLease).isEqualTo(!witnessRestarts);
        assertThat(world.promises.violation).isNull();
    }

    @Test
    void theWitnessKnowsABackupByTheWritersOwnWord() {
        world.network.cut("west", World.FIRST_WITNESS, 60_000);
        Image backup = world.east.image;
        raiseStamps();

        world.network.cut("east", "west", 60_000);
        world.forgetting.restore(world.east, backup);
        runUntil(() -> world.east.brokers.stream().allMatch(SimBroker::acceptsWrites));

        assertThat(world.east.brokers).allMatch(SimBroker::lacksStamp);
    }
}

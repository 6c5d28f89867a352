package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.Futures;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Operator;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.function.BooleanSupplier;

/** A calm world for a scripted test, in which east writes and west is promotable. */
abstract class Scenarios {
    final World world = World.atRest();

    void order(SimCluster cluster, Kind kind, long timeoutMs) {
        world.network.enter(cluster, new Operator.StartFlip(null, kind, false, timeoutMs, false), (answer, failure) -> {
            // As the command does.
            if (failure != null && Futures.cause(failure) instanceof NoAnswer) {
                world.clock.after(200, () -> order(cluster, kind, timeoutMs));
            }
        });
    }

    void runUntil(BooleanSupplier condition) {
        for (int millis = 0; millis < 60_000 && !condition.getAsBoolean(); millis++) {
            world.clock.runFor(1);
        }
        assertThat(condition.getAsBoolean()).isTrue();
    }
}

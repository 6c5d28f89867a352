package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Switchovers to a standby that copies more slowly than east writes. */
class OverloadTest extends Stories {
    private static final Operator.StartFlip SWITCHOVER =
            new Operator.StartFlip(null, Kind.SWITCHOVER, false, 30_000, false);

    private final SimLoad load = world.steps.load;
    private final long start = world.clock.millis();

    @Test
    void producersAreSlowedUntilTheStandbyIsClose() {
        load.fallBehind(16_000, 0.9);

        Operator.Progress progress = (Operator.Progress) ask(world.west, SWITCHOVER);
        List<Object> outcome = follow(world.west, Kind.SWITCHOVER, progress.generation());
        runUntil(() -> world.east.link().phase() == Phase.FENCED);

        assertThat(progress.activity()).contains("slowing the producers");
        assertThat(load.lacked()).isLessThan(2000);
        runUntil(() -> !outcome.isEmpty());
        assertThat(outcome).singleElement().isInstanceOf(Operator.Progress.class);
        assertThat(world.clock.millis() - start).isLessThan(60_000);
    }

    @Test
    void aBacklogThatSlowingCannotClearIsRefusedAtOnceWithItsTime() {
        load.fallBehind(90_000, 0.9);

        assertThat(ask(world.west, SWITCHOVER)).asString().contains("about 100 s", "--timeout 300s");
        assertThat(world.clock.millis() - start).isLessThan(7000);
        assertThat(load.slowedUntil).isZero();
    }

    @Test
    void aStandbyThatStandsStillSlowsNobody() {
        load.fallBehind(20_000, 0);

        assertThat(ask(world.west, SWITCHOVER)).asString().contains("not catching up");
        assertThat(load.slowedUntil).isZero();
    }

    @Test
    void aBrakeThatDoesNotHelpIsSoonGivenUp() {
        load.fallBehind(16_000, 0.9);
        int generation = ((Operator.Progress) ask(world.west, SWITCHOVER)).generation();
        load.fallBehind(0, 0.5);

        List<Object> outcome = follow(world.west, Kind.SWITCHOVER, generation);
        world.clock.runFor(20_000);

        assertThat(outcome).singleElement().asString().contains("writes would pause");
    }

    /** Strikes in the approach, when the order is only in the memory of the standby's driver. */
    private int orderThen(Runnable fault) {
        load.fallBehind(16_000, 0.9);
        int generation = ((Operator.Progress) ask(world.west, SWITCHOVER)).generation();
        fault.run();
        return generation;
    }

    private Object outcomeOf(int generation) {
        List<Object> outcome = follow(world.west, Kind.SWITCHOVER, generation);
        runUntil(() -> !outcome.isEmpty());
        return outcome.get(0);
    }

    @Test
    void anOrderThatDiesWithItsDriverIsNotSaidToHaveTimedOut() {
        int generation = orderThen(() -> {
            world.west.brokers.get(Collections.min(SimCluster.BROKER_IDS)).killed = true;
            world.faults.revive(world.west);
        });

        assertThat(outcomeOf(generation)).asString().contains("has stopped", "nothing changed", "again");
        assertThat(world.east.link().phase()).isEqualTo(Phase.WRITING);
    }

    @Test
    void anOrderThatTheWriterNeverAnswersSaysWhatToDo() {
        int generation = orderThen(() -> {
            world.faults.kill(world.east);
            load.fallBehind(0, 100);
        });
        world.clock.runFor(60_000);
        assertThat(ask(world.west, new Operator.FollowFlip(null, Kind.SWITCHOVER, generation)))
                .asString()
                .contains("the writer is silent", "twinlog failover");

        world.faults.revive(world.east);
        assertThat(outcomeOf(generation)).asString().contains("gave no answer", "nothing changed", "again");
    }

    @Test
    void anApproachThatFailsPausesNoWriteAndLetsTheProducersGo() {
        long version = world.east.link().state().version();
        load.fallBehind(16_000, 0.9);
        int generation = ((Operator.Progress) ask(world.west, SWITCHOVER)).generation();
        List<Object> outcome = follow(world.west, Kind.SWITCHOVER, generation);

        load.fallBehind(0, 0.3);
        runUntil(() -> !outcome.isEmpty());

        assertThat(outcome).singleElement().asString().contains("writes would pause");
        assertThat(world.east.link().state().version()).isEqualTo(version);
        assertThat(load.slowedUntil - start).isLessThan(60_000);
    }
}

package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Protection.Stage;
import io.twinlog.core.point.Bases;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Stories of a level link that does without its recovery point. */
class OrderTest extends SynchronousStories {
    @Test
    void theOrderBeginsWithTheTransactionsAndCostsNoProtection() {
        level(Weakening.NONE);
        world.clock.runFor(20_000);
        assertThat(world.east.link().state().vouches()).isFalse();

        world.order.transactions = 1;
        for (int step = 0; step < 500; step++) {
            world.clock.runFor(10);
            assertThat(stage(world.west)).isEqualTo(Stage.LEVEL);
        }
        assertThat(world.west.link().state().inOrder()).isTrue();
    }

    @Test
    void aRestartWithoutTheSettingBringsThePointBack() {
        enter(Weakening.NONE);
        world.order.wanted = false;
        world.west.brokers.get(0).killed = true;
        world.faults.revive(world.west);
        world.clock.runFor(20_000);

        assertThat(stage(world.west)).isEqualTo(Stage.LEVEL);
        assertThat(world.order.basesOf(world.west)).isEmpty();
    }

    @Test
    void someCopiesGoOnWithoutTheOthersOnlyOnceTheWriterHasStopped() {
        enter(Weakening.NONE);
        world.order.lacksBase = true;
        world.west.brokers.get(1).dropRecords();
        world.clock.runFor(5000);
        assertThat(world.order.basings).isZero();

        cutLine(3000);
        world.clock.runFor(10_000);
        assertThat(world.order.basings).isPositive();
        assertThat(world.order.basesOf(world.west).map(Bases::complete)).contains(false);
    }

    @Test
    void aWriterWithoutACoordinatorGoesOnWhenTheStandbyHasHeardOrTheOperatorSaysSo() {
        for (boolean heard : new boolean[] {true, false}) {
            enter(Weakening.NONE);
            fenceTheCoordinator(heard ? 10_000 : 120_000);
            assertThat(world.east.link().state().stopping()).isTrue();
            int stops = world.order.stops;

            if (!heard) {
                ask(world.east, new Operator.ContinueAlone(null));
            }
            world.clock.runFor(15_000);
            assertThat(world.order.stops).isGreaterThan(stops);
        }
    }

    @ParameterizedTest
    @EnumSource(value = Weakening.class, from = "PASSES_WHILE_STOPPING", to = "STOPS_BESIDE_A_FENCED_COORDINATOR")
    void aBrokerWithAnOldViewBreaksAPromiseOnlyWhenOneRuleIsWeakened(Weakening rule) {
        tell(rule, rule);
        assertThat(world.promises.violation)
                .extracting(broken -> broken.invariant())
                .isEqualTo(rule.breaks());

        tell(rule, Weakening.NONE);
        assertThat(world.promises.violation).isNull();
    }

    private void tell(Weakening story, Weakening weakened) {
        if (story == Weakening.ANY_VIEW_BEGINS_THE_ORDER) {
            level(weakened);
            lag(world.west);
            world.order.transactions = 1;
        } else {
            enter(weakened);
            switch (story) {
                case STOPS_BESIDE_A_FENCED_COORDINATOR -> fenceTheCoordinator(20_000);
                case ANY_VIEW_STANDS_STILL -> {
                    lag(world.west);
                    world.west.brokers.get(0).dropRecords();
                }
                default -> {
                    lag(world.east);
                    cutLine(20_000);
                }
            }
        }
        world.clock.runFor(40_000);
    }

    private void level(Weakening weakened) {
        world = World.beforeTransactions(weakened);
        protect(1000);
    }

    private void enter(Weakening weakened) {
        level(weakened);
        world.order.transactions = 1;
        world.clock.runFor(10_000);
        assertThat(world.west.link().state().inOrder()).isTrue();
    }

    private void lag(SimCluster cluster) {
        cluster.brokers.get(1).laggingUntil = world.clock.millis() + 15_000;
    }

    private void fenceTheCoordinator(long lineMillis) {
        world.east.brokers.get(2).strandedUntil = world.clock.millis() + 120_000;
        world.clock.runFor(12_000);
        cutLine(lineMillis);
        world.clock.runFor(8000);
    }
}

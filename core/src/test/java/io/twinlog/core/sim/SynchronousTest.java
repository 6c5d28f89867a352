package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Operator;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.SetFailoverPolicy;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.FailoverPolicy.Mode;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection.Stage;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Single stories of a synchronous link that east writes. */
class SynchronousTest extends SynchronousStories {
    @Test
    void aWriterThatNeverDegradesHoldsBehindACutLineAndItsDeathLosesNothing() {
        protect(FailoverPolicy.NEVER);
        cutLine(60_000);
        world.clock.runFor(30_000);
        assertThat(world.east.brokers).noneMatch(SimBroker::mayPass);
        world.faults.kill(world.east);

        assertThat(failOver(FAILOVER).lossless()).isTrue();
        assertThat(world.west.brokers).as("a lone writer").allMatch(SimBroker::mayPass);

        world.network.heal();
        world.faults.revive(world.east);
        world.clock.runFor(3000);
        order(world.east, Kind.REJOIN, 0);
        awaitZeroLoss();
    }

    @Test
    void aDegradedWriterReturnsByItself() {
        protect(2000);
        cutLine(10_000);
        world.clock.runFor(1500);
        assertThat(world.east.brokers).noneMatch(SimBroker::mayPass);
        world.clock.runFor(1500);
        assertThat(world.east.brokers).allMatch(SimBroker::mayPass);
        assertThat(view(world.west).doubt()).isEqualTo("the writer went on without the standby");
        assertThat(view(world.east).protection()).isEqualTo("degraded");

        awaitZeroLoss();
        world.faults.kill(world.east);
        assertThat(failOver(FAILOVER).lossless()).isTrue();
    }

    @Test
    void aSwitchoverDrainsABacklogBeforeItsFence() {
        assertThat(lackedAtTheFence()).isZero();
    }

    @Test
    void besideAnEarlierReleaseABacklogCrossesInThePause() {
        world.protocol = ProtocolVersion.SIXTH;

        assertThat(lackedAtTheFence()).isGreaterThan(7000);
        assertThat(world.steps.load.heldUntil).isZero();
    }

    private long lackedAtTheFence() {
        protect(FailoverPolicy.NEVER);
        world.steps.load.fallBehind(8000, 1);
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.east.link().phase() == Phase.FENCED);
        return world.steps.load.lacked();
    }

    @Test
    void aDrainThatGetsNowhereEndsAfterHalfTheTimeout() {
        protect(FailoverPolicy.NEVER);
        world.steps.load.fallBehind(4000, 0);
        long start = world.clock.millis();

        order(world.west, Kind.SWITCHOVER, 10_000);
        runUntil(() -> world.east.link().phase() == Phase.FENCED);

        assertThat(world.clock.millis() - start).isBetween(5000L, 7000L);
    }

    @Test
    void anIsolatedWriterCannotDegrade() {
        protect(1000);
        cutLine(60_000);
        world.network.cut("east", World.FIRST_WITNESS, 60_000);
        world.clock.runFor(3000);

        assertThat(stage(world.east)).isEqualTo(Stage.DEGRADED);
        assertThat(world.east.brokers).noneMatch(SimBroker::mayPass);
        assertThat(failOver(FAILOVER).lossless()).isTrue();
    }

    @Test
    void withoutTheWitnessTheStandbyGrantsADegradedLeaseOnceItHasStoredThat() {
        protect(1000);
        world.witnesses.get(World.FIRST_WITNESS).restart(60_000);
        world.receipts.lateUntil = world.clock.millis() + 60_000;

        runUntil(() -> world.east.brokers.stream().anyMatch(SimBroker::mayPass));
        assertThat(stage(world.west)).isEqualTo(Stage.DEGRADED);
    }

    @Test
    void aRefusalDeposesNobodyAndAcceptingTheLossGoesOn() {
        protect(1000);
        cutLine(60_000);
        world.clock.runFor(3000);

        assertThat(refusal(FAILOVER.deposingLiveWriter(true))).contains("went on without the standby", "--accept-loss");
        world.clock.runFor(6000);
        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);

        assertThat(failOver(FAILOVER.deposingLiveWriter(true).acceptingLoss(true))
                        .doubt())
                .contains("went on without");
    }

    @Test
    void aWriterThatDegradesJustBeforeTheSealKeepsWriting() {
        protect(1000);
        SimWitness witness = world.witnesses.get(World.FIRST_WITNESS);
        witness.slowMillis = 400;
        List<Object> outcome = new ArrayList<>();
        world.network.enter(world.west, FAILOVER.deposingLiveWriter(true), (ok, no) -> outcome.add(no));
        // The witness's answer to the order's look is on its way.
        world.clock.runFor(100);
        cutLine(60_000);
        world.receipts.lateUntil = world.clock.millis() + 60_000;
        runUntil(() -> world.west.link().state().awaited() != null);
        world.clock.runFor(10_000);

        assertThat(outcome).singleElement().asString().contains("--accept-loss");
        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);
    }

    @Test
    void aWriterThatAHoldHasDeposedCannotBeVouchedBack() {
        protect(1000);
        world.witnesses.get(World.FIRST_WITNESS).slowMillis = 400;
        world.network.enter(world.west, FAILOVER.deposingLiveWriter(true), (ok, no) -> {});
        runUntil(() -> world.west.link().state().awaited() != null);
        world.west.controllerDownUntil = world.clock.millis() + 8000;
        runUntil(() -> world.east.link().phase() == Phase.DEPOSED);
        world.clock.runFor(500);

        assertThat(refusal(world.east, new Operator.StartFlip(null, Kind.FAILOVER, false, 0, true).acceptingLoss(true)))
                .contains("'twinlog rejoin'");
        runUntil(() -> world.west.brokers.stream().allMatch(SimBroker::acceptsWrites));
    }

    @Test
    void aWitnessThatRestartsCannotHideADegradedPeriod() {
        protect(1000);
        cutLine(60_000);
        world.clock.runFor(3000);
        world.faults.kill(world.east);
        world.witnesses.get(World.FIRST_WITNESS).restart(0);

        assertThat(refusal(FAILOVER)).contains("--accept-loss");
    }

    @Test
    void aVouchedFailoverNeedsTheFlagToo() {
        protect(1000);
        world.faults.disaster(world.east);
        Operator.StartFlip vouched = new Operator.StartFlip(null, Kind.FAILOVER, false, 0, true);

        assertThat(refusal(FAILOVER)).contains("--vouch-peer-dead and --accept-loss");
        assertThat(refusal(vouched)).contains("only the witness could tell");
        assertThat(failOver(vouched.acceptingLoss(true)).lossless()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextDriverKeepsTheVerdictThoughTheWitnessHasRestarted(boolean vouched) {
        protect(1000);
        world.faults.kill(world.east);
        order(world.west, Kind.FAILOVER, 0);
        runUntil(() -> world.west.link().phase() == Phase.PROMOTING);
        world.west.brokers.get(0).killed = true;
        world.witnesses.get(World.FIRST_WITNESS).restart(60_000);
        world.faults.revive(world.west);
        List<Object> outcome =
                follow(world.west, Kind.FAILOVER, world.west.link().generation() + 1);

        if (vouched) {
            failOver(new Operator.StartFlip(null, Kind.FAILOVER, false, 0, true));
        }

        runUntil(() -> !outcome.isEmpty() && world.west.brokers.stream().allMatch(SimBroker::acceptsWrites));
        assertThat(((Operator.Progress) outcome.get(0)).report())
                .matches(report -> report.vouched() == vouched && report.lossless());
    }

    @Test
    void aStandbyThatRestartsAsAWholeIsNotLevelUntilItIsCompared() {
        protect(FailoverPolicy.NEVER);
        cutLine(15_000);
        world.faults.kill(world.west);
        world.faults.revive(world.west);
        world.clock.runFor(2000);

        assertThat(stage(world.west)).isEqualTo(Stage.LEVEL);
        assertThat(refusal(FAILOVER.deposingLiveWriter(true))).contains("have restarted");
        awaitZeroLoss();
    }

    @Test
    void aNotedLossOfPowerStopsEveryFailoverThatAcceptsNoLoss() {
        losePowerAndThenTheWriter(true);
        assertThat(refusal(FAILOVER)).contains("lost power");
    }

    @Test
    void aLossOfPowerWithoutItsNoteTakesAnswersBack() {
        losePowerAndThenTheWriter(false);
        assertThat(world.receipts.lossless).isOne();
        world.receipts.checkVerdicts();
        expectBroken(Promises.Invariant.LOSSLESS_TAKES_NOTHING_BACK);
    }

    /** Only one broker loses its tails, so the others still vouch for the stored level. */
    private void losePowerAndThenTheWriter(boolean noted) {
        protect(1000);
        ask(world.east, new SetFailoverPolicy(null, Mode.ON, null, null));
        awaitZeroLoss();
        world.west.brokers.get(2).killed = true;
        world.receipts.lostTail(world.west);
        world.west.powerLossNoted = noted;
        world.faults.revive(world.west);
        world.faults.kill(world.east);
        world.clock.runFor(30_000);
    }

    @Test
    void aRollingRestartOfTheStandbyKeepsItLevel() {
        protect(1000);
        world.faults.kill(world.east);
        for (int id : SimCluster.BROKER_IDS) {
            world.west.brokers.get(id).killed = true;
            world.faults.revive(world.west);
            world.clock.runFor(1000);
        }

        assertThat(failOver(FAILOVER).lossless()).isTrue();
    }

    @Test
    void aCopyThatDropsRecordsEndsTheStandbysClaim() {
        protect(1000);
        world.faults.kill(world.east);
        world.west.brokers.get(2).dropRecords();
        world.clock.runFor(1000);

        assertThat(refusal(FAILOVER)).contains("may lack");
    }

    @Test
    void theStandbyStaysDegradedUntilACopyHasDroppedItsRecords() {
        protect(1000);
        world.west.brokers.get(1).dropping = true;
        world.west.brokers.get(2).dropRecords();
        world.clock.runFor(5000);
        assertThat(world.west.link().state().protection().degraded()).isTrue();

        world.west.brokers.get(1).dropping = false;

        runUntil(() -> world.west.link().state().protection().stage() == Stage.LEVEL);
    }

    @Test
    void aCopyWithoutALeaderIsADoubt() {
        protect(1000);
        world.faults.kill(world.east);
        world.west.leaderless = List.of("orders-2");

        assertThat(refusal(FAILOVER)).contains("leads orders-2");
    }

    @Test
    void withoutABoundOnlyALosslessFailoverIsAutomatic() {
        protect(1000);
        ask(world.east, new SetFailoverPolicy(null, Mode.ON, null, null));
        cutLine(20_000);
        world.clock.runFor(3000);
        world.faults.kill(world.east);
        world.clock.runFor(15_000);
        assertThat(view(world.west).activity()).contains("no --max-loss is set");

        world.faults.revive(world.east);
        awaitZeroLoss();
        world.faults.kill(world.east);
        runUntil(() -> world.west.link().phase() == Phase.PROMOTING);
        assertThat(world.west.link().state().order().lossless()).isTrue();
    }

    @Test
    void aWriterThatLostRecordsGivesWayOnlyToAnAutomaticFailoverThatLosesNone() {
        protect(1000);
        world.receipts.shortGeneration = world.west.link().generation();
        world.clock.runFor(5000);
        ask(world.east, new SetFailoverPolicy(null, Mode.OBSERVE, null, null));
        world.clock.runFor(5000);
        assertThat(view(world.west).activity()).contains("would have failed over");

        world.receipts.lateUntil = world.clock.millis() + 20_000;
        runUntil(() -> stage(world.west) == Stage.DEGRADED);
        ask(world.east, new SetFailoverPolicy(null, Mode.ON, 60_000L, null));
        world.clock.runFor(10_000);
        assertThat(view(world.west).activity()).contains("not failing over by itself");
        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);

        runUntil(() -> world.west.link().phase() == Phase.PROMOTING);
        assertThat(world.west.link().state().order().lossless()).isTrue();
        runUntil(() -> world.west.brokers.stream().allMatch(SimBroker::acceptsWrites));
    }

    @Test
    void aSwitchoverToALevelStandbyDoesNotWaitForItsSlowestPartition() {
        protect(1000);
        world.steps.load.fallBehind(3000, 1);

        assertThat(timeUntilOpen(Kind.SWITCHOVER)).isLessThan(1000);
        assertThat(world.steps.load.slowedUntil).isZero();
    }

    @Test
    void aSwitchoverHasNoDegradedPeriod() {
        protect(1000);
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.west.brokers.stream().anyMatch(SimBroker::acceptsWrites));
        runUntil(() -> {
            assertThat(world.west.brokers).noneMatch(broker -> broker.acceptsWrites() && broker.mayPass());
            return world.east.link().phase() == Phase.FOLLOWING;
        });
        world.clock.runFor(600);
        world.faults.kill(world.west);

        order(world.east, Kind.FAILOVER, 0);
        runUntil(() -> world.east.link().phase() == Phase.PROMOTING);
        assertThat(world.east.link().state().order().lossless()).isTrue();
    }

    @Test
    void anOldWriterFailsOverWithoutLossBeforeItHasRejoined() {
        protect(1000);
        switchOverUntilOpen();
        world.faults.kill(world.west);

        order(world.east, Kind.FAILOVER, 0);

        awaitLosslessTakeBack();
    }

    @Test
    void anOldWriterDoesSoByItself() {
        protect(1000);
        ask(world.east, new SetFailoverPolicy(null, Mode.ON, null, null));
        awaitZeroLoss();
        switchOverUntilOpen();
        world.faults.kill(world.west);

        awaitLosslessTakeBack();
    }

    @Test
    void anOldWriterWhoseTransactionsWereAbortedFailsOverWithoutLoss() {
        protect(1000);
        world.network.enter(
                world.west,
                new Operator.StartFlip(null, Kind.SWITCHOVER, false, 30_000, false).abortingOpenTransactions(true),
                (ok, no) -> {});
        runUntil(() -> world.west.brokers.stream().anyMatch(SimBroker::acceptsWrites));
        world.faults.kill(world.west);

        world.clock.runFor(3000);

        order(world.east, Kind.FAILOVER, 0);
        awaitLosslessTakeBack();
    }

    private void switchOverUntilOpen() {
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.west.brokers.stream().anyMatch(SimBroker::acceptsWrites));
    }

    private void awaitLosslessTakeBack() {
        runUntil(() -> world.east.link().phase() == Phase.PROMOTING);
        assertThat(world.east.link().state().order())
                .matches(order -> order.ending(true) == Ending.LOSSLESS_FAILOVER)
                .matches(Order::takesBack);
        runUntil(() -> world.east.brokers.stream().allMatch(SimBroker::acceptsWrites));
    }

    @Test
    void anOldWriterWhoseSuccessorDegradedAtOnceIsRefused() {
        protect(1000);
        switchOverUntilOpen();
        cutLine(60_000);
        runUntil(() -> world.west.brokers.stream().anyMatch(SimBroker::mayPass));
        world.faults.kill(world.west);

        assertThat(refusal(world.east, FAILOVER)).contains("went on without the standby");
    }

    @Test
    void takingBackAHandoverThatHadNoLeaseNeedsNoFlag() {
        protect(1000);
        world.clock.runFor(6000);
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.east.link().state().justHandedOver());
        world.faults.kill(world.west);
        world.clock.runFor(200);

        order(world.east, Kind.FAILOVER, 0);
        runUntil(() -> world.east.link().phase() == Phase.PROMOTING);
        assertThat(world.east.link().state().order())
                .matches(Order::resumes)
                .matches(Order::lossless)
                .extracting(Order::orderedBy)
                .isEqualTo("User:operator");
    }

    @Test
    void aTimeoutTakesAHandoverBackWithoutLoss() {
        protect(1000);
        order(world.west, Kind.SWITCHOVER, 3000);
        runUntil(() -> world.east.link().state().justHandedOver());
        world.faults.kill(world.west);

        runUntil(() -> world.east.link().phase() == Phase.PROMOTING);
        assertThat(world.east.link().state().order()).matches(Order::lossless);
    }

    @Test
    void aHandoverThatIsTakenBackNamesItsDoubt() {
        protect(1000);
        order(world.west, Kind.SWITCHOVER, 3000);
        runUntil(() -> world.east.link().state().justHandedOver());
        world.faults.kill(world.west);
        world.east.powerLossNoted = true;

        runUntil(() -> world.east.link().phase() == Phase.PROMOTING);
        assertThat(world.east.link().state().order().doubt()).contains("lost power");
    }

    @Test
    void copiesInDoubtSetOffNoFailoverWhateverItsBound() {
        setPolicy(Mode.ON, 60_000, 4000);
        world.west.brokers.forEach(broker -> broker.dropping = true);
        world.faults.kill(world.east);
        world.clock.runFor(10_000);

        assertThat(view(world.west).activity()).contains("not failing over by itself, since a copy is not aligned");
    }

    @Test
    void aLagThatHoversAtTheLimitIsTriedEverLessOften() {
        protect(1000);
        long until = world.clock.millis() + 120_000;
        while (world.clock.millis() < until) {
            world.receipts.lateUntil = stage(world.east) == Stage.HOLDING ? world.clock.millis() + 300 : 0;
            world.clock.runFor(250);
        }

        assertThat(world.receipts.degradings).isBetween(5, 9);
    }

    @Test
    void goingAsynchronousBehindACutLineIsNoticed() {
        protect(FailoverPolicy.NEVER);
        cutLine(60_000);
        ask(world.east, new SetFailoverPolicy(null, null, null, null, LinkMode.ASYNC, null));
        assertThat(world.east.brokers).allMatch(SimBroker::mayPass);
        world.faults.kill(world.east);

        assertThat(refusal(FAILOVER)).contains("went on without the standby");
    }

    @Test
    void aPauseDegradesAndIsRefusedIfTheLinkNeverDoes() {
        Operator.AlterLink pause = new Operator.AlterLink(null, null, null, null, null, null, null, null, null, true);
        protect(FailoverPolicy.NEVER);
        assertThat(refusal(world.east, pause)).contains("would stop every write", "--degrade-after");

        protect(60_000);
        ask(world.east, pause);
        world.clock.runFor(500);
        assertThat(world.east.brokers).allMatch(SimBroker::mayPass);
        assertThat(view(world.west).doubt()).contains("paused");
    }
}

package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Switchovers that meet a fault, handed over in one message and after a confirmation. */
class HandoverScenarioTest extends Scenarios {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOldWriterResumesByItselfWhenTheStandbyDiesAtTheHandover(boolean inOneMessage) {
        world.steps.lagIsKnown = inOneMessage;
        long start = world.clock.millis();
        order(world.west, Kind.SWITCHOVER, 3000);
        runUntil(() -> world.east.link().state().grantsPeer());
        assertThat(world.east.link().state().offered()).isEqualTo(inOneMessage);
        world.faults.kill(world.west);
        runUntil(() -> world.east.link().phase() == Phase.WRITING);

        assertThat(world.clock.millis() - start).isLessThan(4000);
        assertThat(world.promises.cuts(world.east.image)).matches(cuts -> cuts.keepsTransactions() && !cuts.lossy());
        assertThat(world.promises.violation).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewWriterThatIsStuckWithLeasesIsFailedOverFromButOneThatOpenedUnseenIsNot(boolean inOneMessage) {
        world.steps.lagIsKnown = inOneMessage;
        order(world.west, Kind.SWITCHOVER, 3000);
        runUntil(() -> world.west.link().phase() == Phase.PROMOTING);
        world.clock.runFor(60);
        world.west.controllerDownUntil = world.clock.millis() + 8000;
        world.clock.runFor(7000);
        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);
        assertThat(world.promises.cuts(world.east.image).lossy()).isTrue();

        runUntil(() -> world.west.link().phase() == Phase.DEPOSED);
        world.clock.runFor(1000);
        order(world.west, Kind.REJOIN, 0);
        runUntil(() -> world.west.link().state().promotable());
        order(world.west, Kind.SWITCHOVER, 3000);
        runUntil(() -> world.west.link().phase() == Phase.PROMOTING);
        world.network.cut("west", "east", 60_000);
        world.clock.runFor(10_000);
        world.faults.kill(world.west);
        world.clock.runFor(20_000);
        assertThat(world.east.link().state()).matches(state -> state.grantsPeer() && !state.takingBack());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theNextBrokerOpensTheLinkWhenTheStandbysDriverFreezesAtTheHandover(boolean inOneMessage) {
        world.steps.lagIsKnown = inOneMessage;
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.east.link().phase() == Phase.REJOINING);
        world.west.unnoticed = true;
        world.west.brokers.get(0).pausedUntil = world.clock.millis() + 60_000;
        world.clock.runFor(4500);

        assertThat(world.west.brokers.get(1).acceptsWrites()).isTrue();
    }

    @Test
    void anOfferIsTakenBackWithinTenSecondsWhenTheStandbysDriverFreezesAtIt() {
        order(world.west, Kind.SWITCHOVER, 0);
        runUntil(() -> world.east.link().state().offered());
        long start = world.clock.millis();
        world.west.unnoticed = true;
        world.west.brokers.get(0).pausedUntil = start + 60_000;
        runUntil(() -> world.east.brokers.get(1).acceptsWrites());

        assertThat(world.clock.millis() - start).isLessThan(10_000);
        assertThat(world.promises.violation).isNull();
    }

    @Test
    void aStandbyThatInvitedAnOfferAndNeverHeardOfItGrantsNoLeaseOfItsOwn() {
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.west.image.attachments().containsKey("invited"));
        world.network.cut("east", "west", 60_000);
        runUntil(() -> world.east.link().state().offered());
        world.network.cut("west", "east", 60_000);
        order(world.west, Kind.FAILOVER, 0);
        runUntil(() -> world.west.link().phase() == Phase.PROMOTING);
        world.network.cut("west", World.FIRST_WITNESS, 60_000);
        order(world.east, Kind.FAILOVER, 0);
        world.clock.runFor(15_000);

        assertThat(world.promises.violation).isNull();
        assertThat(world.west.brokers).noneMatch(SimBroker::acceptsWrites);
        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);
    }

    /** Kafka notices none of these within the pause. */
    @ParameterizedTest
    @CsvSource({"east,0", "east,2", "west,0", "west,2", "west,-1"})
    void byDefaultWritesGoOnWithinTenSecondsWhicheverNodeFreezesInThePause(String site, int broker) {
        SimCluster struck = site.equals("east") ? world.east : world.west;
        order(world.west, Kind.SWITCHOVER, 0);
        runUntil(() -> world.east.link().phase() == Phase.FENCED);
        long start = world.clock.millis();
        struck.unnoticed = true;
        if (broker < 0) {
            struck.controllerDownUntil = start + 60_000;
        } else {
            struck.brokers.get(broker).pausedUntil = start + 60_000;
        }
        world.clock.runFor(100);
        runUntil(() -> world.east.brokers.get(1).acceptsWrites()
                || world.west.brokers.get(1).acceptsWrites());

        assertThat(world.clock.millis() - start).isLessThan(10_000);
        assertThat(world.promises.violation).isNull();
    }

    @Test
    void aBackupThatHadOfferedTheLinkRecoversAfterTheOtherClusterIsLostToo() {
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.east.link().state().offered());
        Image backup = world.east.image;
        runUntil(() -> world.east.link().state().promotable());
        world.forgetting.rebuild(world.west, true);
        world.faults.kill(world.east);
        world.east.returnTo(backup);
        world.faults.revive(world.east);

        for (int round = 0; round < 40 && !isPromotable(world.west); round++) {
            world.faults.revive(world.west);
            world.operator.repair(world.east);
            world.clock.runFor(2000);
        }
        assertThat(isPromotable(world.west)).isTrue();
        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);
    }

    private static boolean isPromotable(SimCluster cluster) {
        return cluster.link() != null && cluster.link().state().promotable();
    }

    @Test
    void anInvitationThatComesLateGetsNoOffer() {
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.west.image.attachments().containsKey("invited"));
        world.east.brokers.forEach(broker -> broker.pausedUntil = world.clock.millis() + 2100);
        runUntil(() -> world.west.link().phase() == Phase.WRITING);

        assertThat(world.promises.offers).isZero();
    }

    @Test
    void aWriterWithoutItsWitnessOffersNothingAndSoCanReopen() {
        world.network.cut("east", World.FIRST_WITNESS, 60_000);
        world.clock.runFor(4000);
        order(world.west, Kind.SWITCHOVER, 1000);
        runUntil(() -> world.east.link().phase() == Phase.FENCED);
        world.west.controllerDownUntil = world.clock.millis() + 3000;
        world.clock.runFor(5000);

        assertThat(world.promises.offers).isZero();
        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);
    }

    @Test
    void aSwitchoverPausesNoWriteWhileTheStandbyIsSecondsBehind() {
        world.steps.lagMillis = 5000;
        long version = world.east.link().state().version();
        order(world.west, Kind.SWITCHOVER, 30_000);
        world.clock.runFor(5000);
        assertThat(world.east.link().state().version()).isEqualTo(version);

        world.steps.lagMillis = 50;
        runUntil(() -> world.west.link().state().inOffice() && world.promises.offers == 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSwitchoverThatRanOutOfTimeIsNotRunAgainByARepeatedOrder(boolean inOneMessage) {
        world.steps.lagIsKnown = inOneMessage;
        var command = new Operator.StartFlip(null, Kind.SWITCHOVER, false, 1000, false).withId(world.randomId());
        world.network.enter(world.west, command, (ok, no) -> {});
        runUntil(() -> world.east.link().phase() == Phase.FENCED);
        world.west.brokers.forEach(broker -> broker.pausedUntil = world.clock.millis() + 3000);
        world.clock.runFor(4000);
        List<Throwable> refusals = new ArrayList<>();
        world.network.enter(world.west, command, (ok, no) -> refusals.add(no));
        world.clock.runFor(3000);

        assertThat(refusals).singleElement().asString().contains("ran out of time");
        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOldWriterTakesBackAHandoverThatTheDeadStandbyNeverHeardOf(boolean inOneMessage) {
        world.steps.lagIsKnown = inOneMessage;
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.east.link().state().grantsPeer());
        world.faults.kill(world.west);
        world.clock.runFor(500);

        world.network.enter(world.east, new Operator.StartFlip(null, Kind.FAILOVER, false, 0, true), (ok, no) -> {});
        runUntil(() -> world.east.brokers.stream().allMatch(SimBroker::acceptsWrites));
        world.faults.revive(world.west);

        runUntil(() -> world.west.link().generation() == world.east.link().generation()
                && world.west.link().state().promotable());
        assertThat(world.promises.violation).isNull();
    }
}

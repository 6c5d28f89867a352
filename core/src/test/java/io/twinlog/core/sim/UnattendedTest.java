package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.FailoverPolicy.Mode;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stories of what the clusters do with no operator: timeouts, take-backs and automatic failover. */
class UnattendedTest extends Stories {
    /** The new writer wakes at each moment around the timeout. */
    @Test
    void aTakeBackDropsNoWriteAndTheCommandTellsWhoWrites() {
        Set<SimCluster> winners = new HashSet<>();
        for (int wakesAt = 2600; wakesAt < 3900; wakesAt += 20) {
            world = World.atRest();
            long start = world.clock.millis();
            order(world.west, Kind.SWITCHOVER, 3000);
            runUntil(() -> world.west.link().phase() == Phase.PROMOTING);
            long until = start + wakesAt;
            world.west.brokers.forEach(broker -> broker.pausedUntil = until);
            int generation = world.east.link().generation();
            List<Object> outcome = follow(world.west, Kind.SWITCHOVER, generation);
            world.clock.runFor(20_000);

            boolean takenBack = world.east.link().phase() == Phase.WRITING;
            winners.add(takenBack ? world.east : world.west);
            assertThat((takenBack ? world.east : world.west).brokers).allMatch(SimBroker::acceptsWrites);
            assertThat(world.promises.written(generation) == 0)
                    .as("woken at %d", wakesAt)
                    .isEqualTo(takenBack);
            assertThat(outcome).singleElement().asString().contains(takenBack ? "has taken link" : "done");
        }
        assertThat(winners).extracting(cluster -> cluster.id).contains("east", "west");
    }

    @Test
    void aWriterThatReturnsAsTheStandbyDecidesIsNotDeposedWithALease() {
        Set<Phase> ends = new HashSet<>();
        for (int awayFor = 3600; awayFor < 4400; awayFor += 10) {
            world = World.atRest();
            setPolicy(Mode.ON, 10_000, 4000);
            long back = world.clock.millis() + awayFor;
            world.east.brokers.forEach(broker -> broker.pausedUntil = back);
            world.clock.runFor(12_000);
            world.promises.checkAtEnd();

            assertThat(world.promises.violation).as("away for %d", awayFor).isNull();
            ends.add(world.east.link().phase());
            assertThat((world.east.link().phase() == Phase.WRITING ? world.east : world.west).brokers)
                    .allMatch(SimBroker::acceptsWrites);
        }
        assertThat(ends).containsExactlyInAnyOrder(Phase.WRITING, Phase.DEPOSED);
    }

    @Test
    void aLossThatPassesItsBoundDuringTheHoldStopsTheFailover() {
        setPolicy(Mode.ON, 10_000, 4000);
        world.faults.kill(world.east);
        runUntil(() -> world.west.link().state().hold() != null);
        world.steps.lagMillis = 30_000;
        world.clock.runFor(20_000);

        assertThat(world.west.link().phase()).isEqualTo(Phase.FOLLOWING);
        assertThat(ask(world.west, new Steps.DescribeProtocol("main")))
                .asString()
                .contains("failover-withheld", "--max-loss");
    }

    @Test
    void aStandbyThatDiesWhileItHoldsStopsNoWriter() {
        setPolicy(Mode.ON, 10_000, 4000);
        world.faults.kill(world.east);
        runUntil(() -> world.west.link().state().hold() != null);
        world.faults.kill(world.west);
        world.faults.revive(world.east);
        world.clock.runFor(2000);

        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);
    }

    @Test
    void aDeputyThatHasBecomeTheDriverFailsOverByItself() {
        setPolicy(Mode.ON, 10_000, 4000);
        world.west.unnoticed = true;
        world.west.brokers.get(0).killed = true;
        world.clock.runFor(5000);
        world.west.unnoticed = false;
        runUntil(() -> world.west.brokers.get(1).isDriver());
        world.clock.runFor(2000);
        world.faults.kill(world.east);
        world.clock.runFor(6000);

        assertThat(world.west.brokers.get(1).acceptsWrites()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"the witness does not answer", "has not armed", "has not finished joining"})
    void aStandbyThatCannotFailOverByItselfSaysWhy(String reason) {
        setPolicy(Mode.ON, 10_000, 4000);
        if (reason.contains("witness")) {
            world.witnesses.get(World.FIRST_WITNESS).restart(60_000);
        } else {
            changeGroups();
            runUntil(() -> reason.contains("armed")
                    ? !world.west.link().state().promotable()
                    : world.west.link().phase() == Phase.REJOINING);
        }
        world.faults.kill(world.east);
        world.clock.runFor(20_000);

        assertThat(ask(world.west, new Steps.DescribeProtocol("main")))
                .asString()
                .contains("failover-withheld", reason);
        assertThat(world.west.history.values())
                .filteredOn(event -> event.kind().equals("failover-withheld"))
                .singleElement()
                .matches(event -> event.summary().contains(reason));
    }

    @Test
    void aFailoverWaitsForAWitnessThatKnowsConditionalSeals() {
        setPolicy(Mode.ON, 10_000, 4000);
        world.witnesses.get(World.FIRST_WITNESS).earlier = true;
        world.faults.kill(world.east);
        world.clock.runFor(6000);
        assertThat(world.west.brokers).noneMatch(SimBroker::acceptsWrites);

        world.witnesses.get(World.FIRST_WITNESS).earlier = false;
        world.clock.runFor(6000);

        assertThat(world.west.brokers).allMatch(SimBroker::acceptsWrites);
    }

    @Test
    void aBrokerThatIsSlowToSeeTheFinalPointDoesNotFailTheRehearsal() {
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.west.brokers.get(2).view.link().state().term() > 0);
        world.west.brokers.get(2).laggingUntil = world.clock.millis() + 5000;

        runUntil(() -> world.west.link().phase() == Phase.WRITING);
    }

    @Test
    void aSealThatArrivesAfterItsHoldDeposesNoWriter() {
        setPolicy(Mode.ON, 10_000, 4000);
        world.witnesses.get(World.FIRST_WITNESS).freezesAtSealMillis = 20_000;
        world.faults.kill(world.east);
        runUntil(() -> world.west.link().state().hold() != null);
        runUntil(() -> world.west.link().state().hold() == null);
        world.faults.revive(world.east);
        world.clock.runFor(30_000);

        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);
    }

    @Test
    void aSealWhoseAnswerIsLostStillLeadsToAFailover() {
        setPolicy(Mode.ON, 60_000, 4000);
        SimWitness witness = world.witnesses.get(World.FIRST_WITNESS);
        witness.freezesAtSealMillis = 1;
        world.faults.kill(world.east);
        runUntil(() -> witness.freezesAtSealMillis == 0);
        world.network.cut(World.FIRST_WITNESS, "west", 15_000);
        runUntil(() -> world.west.link().state().hold() == null);
        world.faults.revive(world.east);
        runUntil(() -> world.east.link().phase() == Phase.DEPOSED);

        runUntil(() -> world.west.brokers.stream().allMatch(SimBroker::acceptsWrites));
    }

    @Test
    void aFrozenBrokerOfTheStandbyThatLeadsNothingStopsNoSwitchover() {
        world.steps.idleBroker = 2;
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.east.link().phase() == Phase.FENCED);
        world.west.unnoticed = true;
        world.west.brokers.get(2).pausedUntil = world.clock.millis() + 60_000;
        world.clock.runFor(6000);

        assertThat(world.west.brokers.get(0).acceptsWrites()).isTrue();
    }

    /** A client stays with a broker until a call to it has failed, so one call after another can meet the same. */
    @Test
    void theFinalPointIsSentUntilALiveBrokerHasIt() {
        world.network.finalPointsToSwallow = 3;
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.east.link().phase() == Phase.FENCED);

        world.clock.runFor(6000);

        assertThat(world.west.brokers).allMatch(SimBroker::acceptsWrites);
    }

    /** A failure ends the repeats of that call, also while an earlier one is unanswered. The step is then tried again. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aSwitchoverOutlastsCallsThatFail(int swallowed) {
        world.network.finalPointsToSwallow = swallowed;
        world.network.handoverCallsToFail = 4;
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.east.link().phase() == Phase.FENCED);

        world.clock.runFor(4000);

        assertThat(world.network.handoverCallsToFail).isNegative();
        assertThat(world.west.brokers).allMatch(SimBroker::acceptsWrites);
    }

    /** Its grants arrive, but too late to be of use. */
    @ParameterizedTest
    @ValueSource(ints = {1500, 1900, 2200, 2600, 2900})
    void aSlowWitnessStopsNoWriterThatHasItsStandby(int delayMillis) {
        for (int leaseMillis : List.of(2000, 3000, 4000)) {
            world = World.atRest();
            setPolicy(Mode.OFF, 10_000, leaseMillis);
            world.witnesses.get(World.FIRST_WITNESS).slowMillis = delayMillis;

            for (int millis = 0; millis < 20_000; millis += 20) {
                world.clock.runFor(20);
                assertThat(world.east.brokers)
                        .as("lease %d, at %d", leaseMillis, millis)
                        .allMatch(SimBroker::acceptsWrites);
            }
        }
    }

    @Test
    void observingNotesAFailoverThatWasWithheldAtFirst() {
        setPolicy(Mode.OBSERVE, 10_000, 4000);
        world.west.leaderless = List.of("orders-0");
        world.faults.kill(world.east);
        world.clock.runFor(6000);

        world.west.leaderless = List.of();
        world.clock.runFor(10_000);

        assertThat(world.west.history.values())
                .extracting(event -> event.kind())
                .containsOnlyOnce("failover-withheld", "failover-observed");
    }

    @Test
    void aHandoverIsTakenBackWithNoOperatorInTheMiddleOfAnUpgradeToo() {
        world.protocol = ProtocolVersion.OLDEST;
        order(world.west, Kind.SWITCHOVER, 3000);
        runUntil(() -> world.east.link().phase() == Phase.REJOINING);
        world.faults.kill(world.west);
        world.clock.runFor(20_000);

        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);
    }

    @Test
    void aSwitchoverWithAnEndlessTimeoutEnds() {
        order(world.west, Kind.SWITCHOVER, Long.MAX_VALUE);
        runUntil(() -> world.west.brokers.stream().allMatch(SimBroker::acceptsWrites));
    }

    @Test
    void aWriterThatRestartsWhileFencedReopens() {
        int generation = world.east.link().generation();
        order(world.west, Kind.SWITCHOVER, 10_000);
        runUntil(() -> world.east.link().phase() == Phase.FENCED);
        world.faults.kill(world.east);
        world.clock.runFor(30_000);
        world.faults.revive(world.east);
        world.clock.runFor(3000);

        assertThat(world.east.link().generation()).isEqualTo(generation);
        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);
    }

    @Test
    void aStandbyThatWouldCutBelowTheFinalPointIsNotHandedTheLink() {
        int generation = world.east.link().generation();
        world.steps.faulty.put(new Ticket(generation, world.east.link().state().term() + 1), true);
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.east.link().phase() == Phase.FENCED);
        List<Object> outcome = follow(world.west, Kind.SWITCHOVER, generation + 1);
        world.clock.runFor(4500);

        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);
        assertThat(outcome).singleElement().asString().contains("orders-0: it would be cut at", "nothing changed");
        assertThat(world.east.history.values())
                .anyMatch(event -> event.summary().contains("orders-0"));
    }
}

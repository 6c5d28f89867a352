package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Operator;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.SetFailoverPolicy;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.FailoverPolicy.Mode;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport.Kind;
import io.twinlog.core.report.Problem;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Single stories of witnesses that restart, or share a name. East writes. */
class PinnedWitnessTest extends Stories {
    private final SimWitness first = world.witnesses.get(World.FIRST_WITNESS);
    private final SimWitness second = world.witnesses.get(World.SECOND_WITNESS);

    @AfterEach
    void noPromiseIsBroken() {
        assertThat(world.promises.violation).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSecondWitnessBehindACutLineAllowsNoFailover(boolean bothHaveMetIt) {
        setPolicy(Mode.ON, 30_000, 4000);
        if (bothHaveMetIt) {
            reach(second, second);
            world.clock.runFor(10_000);
            reach(first, first);
            world.clock.runFor(20_000);
        }
        cutLine();
        reach(first, second);
        world.clock.runFor(20_000);

        assertThat(ask(world.west, FAILOVER)).asString().contains("--vouch-peer-dead");
        assertThat(world.west.link().phase()).isEqualTo(Phase.FOLLOWING);
        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestartedWitnessIsPinnedWithoutAnOperator(boolean behindACutLine) {
        if (behindACutLine) {
            cutLine();
        }
        first.restart(0);
        world.clock.runFor(4000);
        cutLine();
        world.clock.runFor(40_000);
        assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites);
        world.faults.kill(world.east);

        assertThat(timeUntilOpen(Kind.FAILOVER)).isLessThan(5000);
    }

    @Test
    void aDeadBrokerIsWaitedOut() {
        world.east.brokers.get(2).killed = true;
        first.restart(0);
        world.clock.runFor(30_000);
        assertThat(world.west.link().state().pin().settled()).isFalse();

        world.clock.runFor(8000);
        assertThat(world.west.link().state().pin().settled()).isTrue();
    }

    @Test
    void aFailoverWhoseWitnessRestartsHalfWayEndsOnceTheOldWriterIsDeposed() {
        order(world.west, Kind.FAILOVER, 0);
        world.faults.kill(world.east);
        runUntil(() -> world.west.link().phase() == Phase.PROMOTING);
        first.restart(0);
        world.clock.runFor(60_000);
        assertThat(problems()).anyMatch(problem -> problem.remedy().contains("--vouch-peer-dead"));

        world.faults.revive(world.east);
        runUntil(() -> world.west.brokers.stream().allMatch(SimBroker::acceptsWrites));
    }

    @Test
    void aBootThatAnswersAgainRaisesTheAlarm() {
        for (SimWitness both : List.of(second, first)) {
            reach(both, both);
            world.clock.runFor(1000);
        }

        assertThat(problems()).anyMatch(problem -> problem.code().equals("two-witnesses"));
    }

    @Test
    void aNewPinDoesNotHideADegradedLeaseOfTheOldOne() {
        world.synchronous = true;
        ask(world.east, new SetFailoverPolicy(null, null, null, null, LinkMode.SYNC, null));
        world.clock.runFor(5000);
        reach(second, first);
        world.clock.runFor(1000);
        reach(first, first);
        world.clock.runFor(15_000);
        cutLine();
        world.clock.runFor(3000);
        reach(second, second);
        world.clock.runFor(20_000);
        world.faults.kill(world.east);

        assertThat(ask(world.west, FAILOVER)).asString().contains("went on without the standby");
    }

    @Test
    void aWitnessThatIsPutBackToASnapshotGrantsNothingToTheOldWriter() {
        Runnable resume = first.snapshot(world.east.link().state().pin().boot());
        world.clock.runFor(5000);
        cutLine();
        world.network.cut("east", World.FIRST_WITNESS, 20_000);
        world.clock.runFor(5000);
        timeUntilOpen(Kind.FAILOVER);

        world.network.cut("west", World.FIRST_WITNESS, 40_000);
        world.clock.runFor(1000);
        resume.run();
        world.clock.runFor(25_000);

        assertThat(world.east.brokers).noneMatch(SimBroker::acceptsWrites);
    }

    @Test
    void aBrokerThatMissesTheFirstPinIsWaitedOut() {
        armWithoutAPin();
        SimBroker late = world.east.brokers.get(2);
        late.laggingUntil = world.clock.millis() + 100_000;
        world.protocol = ProtocolVersion.LATEST;
        world.clock.runFor(3000);

        assertThat(world.west.link().state().pin().settled()).isFalse();
        cutLine();
        world.clock.runFor(36_000);
        assertThat(late.acceptsWrites()).isFalse();
    }

    @Test
    void noFailoverGoesByAWitnessThatWasNeverPinned() {
        armWithoutAPin();

        world.faults.kill(world.east);
        world.protocol = ProtocolVersion.LATEST;
        world.clock.runFor(15_000);

        assertThat(ask(world.west, FAILOVER)).asString().contains("--vouch-peer-dead");
    }

    /** As beside a witness that is too old, until the caller upgrades it. */
    private void armWithoutAPin() {
        world.protocol = ProtocolVersion.OLDEST - 1;
        world.network.enter(
                world.east,
                new Operator.AlterLink(null, null, null, null, null, null, World.SECOND_WITNESS, null, null, null),
                (ok, no) -> {});
        runUntil(() -> world.east.link().state().pin().boot() == null);
        world.clock.runFor(10_000);
    }

    private void reach(SimWitness fromEast, SimWitness fromWest) {
        world.east.strayWitness = fromEast;
        world.west.strayWitness = fromWest;
    }

    private void cutLine() {
        world.network.cut("east", "west", 50_000);
        world.network.cut("west", "east", 50_000);
    }

    private List<Problem> problems() {
        return ((Steps.ProtocolView) ask(world.west, new Steps.DescribeProtocol("main"))).problems();
    }
}

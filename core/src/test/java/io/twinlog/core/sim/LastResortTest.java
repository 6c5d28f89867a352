package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Steps;
import io.twinlog.core.flip.DriverCalls;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Stamps;
import io.twinlog.core.report.FlipReport.Kind;
import io.twinlog.core.report.Problem;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stories of what an operator can do, and is told, when little is left. */
class LastResortTest extends Stories {
    private static final NameFilter NARROW = new NameFilter(List.of(".*"), List.of("later"));
    private static final Operator.StartFlip VOUCHED = new Operator.StartFlip(null, Kind.FAILOVER, false, 0, true);

    @Test
    void aStandbyThatWasWholeFailsOverThoughItsWriterDiedInAChange() {
        changeGroups();
        runUntil(() -> world.west.link().phase() == Phase.REJOINING);
        world.faults.kill(world.east);
        world.clock.runFor(5000);

        assertThat(ask(world.west, FAILOVER)).asString().contains("--vouch-peer-dead");
        assertThat(ask(world.west, VOUCHED)).isInstanceOf(Operator.Progress.class);
        runUntil(() -> world.west.brokers.stream().allMatch(SimBroker::acceptsWrites));
        assertThat(world.promises.cuts(world.west.image)).matches(cuts -> cuts.lossy() && !cuts.takenBack());
    }

    @Test
    void noVouchPassesWhileABrokerOfTheOtherClusterAnswers() {
        world.witnesses.get(World.FIRST_WITNESS).restart(600_000);
        world.east.unnoticed = true;
        world.east.brokers.get(0).killed = true;

        for (Call<?> vouch : List.of(VOUCHED.deposingLiveWriter(true), new Operator.DeleteLink(null, true))) {
            assertThat(ask(world.west, vouch)).asString().contains("alive, but");
        }
        assertThat(world.west.link().state().promotable()).isTrue();
    }

    /** Whichever cluster has gone back, both advise the other. */
    @ParameterizedTest
    @CsvSource({"9, 3, east", "3, 9, west", "9, 9, east"})
    void aStalemateIsEndedByTheClusterWithTheLaterStamp(long eastsStamp, long westsStamp, String later) {
        Image backup = world.west.image;
        world.faults.kill(world.east);
        timeUntilOpen(Kind.FAILOVER);
        world.forgetting.restore(world.west, backup);
        String name = Stamps.PREFIX + backup.link().generation() + ".";
        world.east.store(world.east.link(), Map.of(name + eastsStamp, "{}"));
        world.west.store(world.west.link(), Map.of(name + westsStamp, "{}"));
        world.faults.revive(world.east);
        world.clock.runFor(10_000);

        for (SimCluster cluster : List.of(world.east, world.west)) {
            assertThat(ask(cluster, new Steps.DescribeProtocol("main")))
                    .asString()
                    .contains(cluster.id.equals(later) ? "This one has the later copy" : "fail over there");
        }
        SimCluster chosen = later.equals("east") ? world.east : world.west;
        ask(chosen, VOUCHED);
        runUntil(() -> chosen.brokers.stream().allMatch(SimBroker::acceptsWrites));
    }

    @Test
    void theStatusSaysWhenAFailoverWouldBeRefused() {
        world.faults.kill(world.east);
        world.witnesses.get(World.FIRST_WITNESS).restart(0);
        world.faults.kill(world.west);
        world.faults.revive(world.west);
        world.clock.runFor(10_000);

        String reason = "knows the writer's latest state";
        assertThat(ask(world.west, FAILOVER)).asString().contains(reason);
        assertThat(problems(world.west))
                .anyMatch(problem -> problem.blocking() && problem.text().contains(reason));
    }

    @Test
    void anOldWriterThatIsStillRejoiningIsToldThatItCanFailOver() {
        timeUntilOpen(Kind.SWITCHOVER);
        world.faults.kill(world.west);
        world.clock.runFor(10_000);

        assertThat(world.east.link().phase()).isEqualTo(Phase.REJOINING);
        assertThat(problems(world.east)).noneMatch(Problem::blocking);
        assertThat(ask(world.east, new Operator.StartFlip(null, Kind.FAILOVER, true, 0, false)))
                .isInstanceOf(Operator.Progress.class);
        assertThat(ask(world.east, FAILOVER)).isInstanceOf(Operator.Progress.class);
    }

    @Test
    void aStandbyThatHasTheLinkIsFoundAtItsNewAddresses() {
        ask(world.east, new Operator.ReplaceStandby(null, List.of("elsewhere"), List.of("peer"), null, false));

        assertThat(world.east.link().spec().peerBootstrap()).containsExactly("elsewhere");
    }

    @Test
    void anEmptyNamesakeAtNewAddressesReplacesTheStandbyOnlyOnTheOperatorsWord() {
        world.forgetting.rebuild(world.west, false);
        world.clock.runFor(15_000);

        assertThat(ask(world.east, replaceElsewhere(false)))
                .asString()
                .contains("same cluster ID", "--vouch-peer-dead");
        assertThat(world.west.link()).isNull();
        assertThat(ask(world.east, replaceElsewhere(true))).isInstanceOf(Operator.LinkInfo.class);
        assertThat(world.west.link()).isNotNull();
    }

    private static Operator.ReplaceStandby replaceElsewhere(boolean vouched) {
        return new Operator.ReplaceStandby(null, List.of("elsewhere"), List.of("peer"), null, vouched);
    }

    @Test
    void aWitnessThatIsSlowToStartPassesTheProbe() {
        world.witnesses.get(World.FIRST_WITNESS).slowMillis = 4000;

        assertThat(ask(
                        world.west,
                        new DriverCalls.ProbeAddresses(world.west.link().spec())))
                .isEqualTo(Done.DONE);
    }

    private List<Problem> problems(SimCluster cluster) {
        return ((Steps.ProtocolView) ask(cluster, new Steps.DescribeProtocol("main"))).problems();
    }

    @Test
    void anOldWriterCanResumeAPausedLinkAndThenRejoin() {
        tune(null, true);
        ask(world.west, FAILOVER.deposingLiveWriter(true));
        runUntil(() -> world.west.brokers.stream().allMatch(SimBroker::acceptsWrites));
        Operator.StartFlip rejoin = new Operator.StartFlip(null, Kind.REJOIN, false, 0, false);
        assertThat(ask(world.east, rejoin)).asString().contains("'twinlog link resume'");

        tune(null, false);
        ask(world.east, rejoin);
        runUntil(() -> world.east.link().state().promotable());

        assertThat(world.east.link().spec().paused()).isFalse();
    }

    @Test
    void aLateCopyOfALinksCreationDoesNotBringItBackAtALaterController() {
        ask(world.east, new Operator.DeleteLink(null, false));
        assertThat(world.west.link()).isNull();
        world.west.changeController(0);

        assertThatThrownBy(() -> world.west.serve(world.west.creation)).hasMessageContaining("the controller changed");
        assertThat(world.west.link()).isNull();
    }

    @Test
    void aStandbyCopiesAChangeToWhichARestoredWriterGaveTheNumberOfAForgottenOne() {
        Image backup = world.east.image;
        tune(null, true);
        assertThat(world.west.link().spec().paused()).isTrue();
        world.network.cut("east", "west", 8000);
        world.network.cut("west", "east", 8000);
        world.faults.kill(world.east);
        world.east.returnTo(backup);
        world.faults.revive(world.east);
        world.clock.runFor(1000);
        tune(1000L, null);
        world.clock.runFor(10_000);

        assertThat(world.east.link().spec().throttleBytesPerSecond()).isEqualTo(1000);
        assertThat(world.west.link().spec().throttleBytesPerSecond()).isEqualTo(1000);
        assertThat(world.west.link().spec().paused()).isFalse();
    }

    @Test
    void aDeposedBackupClosesWhatTheLinkHasGainedSince() {
        changeTopics(NARROW);
        Image backup = world.east.image;
        changeTopics(NameFilter.ALL);
        world.faults.kill(world.east);
        timeUntilOpen(Kind.FAILOVER);
        world.east.returnTo(backup);
        world.faults.revive(world.east);
        world.clock.runFor(10_000);

        assertThat(world.east.link().phase()).isEqualTo(Phase.DEPOSED);
        assertThat(world.east.link().spec().topics()).isEqualTo(NameFilter.ALL);
    }

    private void changeTopics(NameFilter topics) {
        var alter = new Operator.AlterLink("main", topics, null, null, null, null, null, null, null, null);
        world.network.enter(world.east, alter, (ok, no) -> {});
        runUntil(() -> world.west.link().spec().topics().equals(topics)
                && world.west.link().state().promotable());
    }

    private void tune(Long throttle, Boolean paused) {
        var alter = new Operator.AlterLink("main", null, null, null, null, null, null, null, throttle, paused);
        world.network.enter(world.east, alter, (ok, no) -> {});
        world.clock.runFor(2000);
    }
}

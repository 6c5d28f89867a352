package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.Futures;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.FailoverPolicy.Mode;
import io.twinlog.core.link.FailoverPolicy.SetFailoverPolicy;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection.Stage;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Single stories of zero-loss topics. East writes, and west fails over by itself only if that is lossless. */
class ZeroLossScenarioTest {
    private final World world = World.atRest();

    @AfterEach
    void noPromiseIsBroken() {
        assertThat(world.promises.violation).isNull();
    }

    @Test
    void aBlockingWriterHoldsBehindACutLineAndItsDeathLosesNothing() {
        protect(FailoverPolicy.NEVER);
        cutLine(60_000);
        world.clock.runFor(30_000);
        assertThat(holds(world.east, "payments")).isTrue();
        assertThat(holds(world.east, "ledger")).isFalse();

        world.faults.kill(world.east);
        world.clock.runFor(5000);
        assertThat(report().lossless()).isTrue();
        assertThat(holds(world.west, "payments")).as("without a standby").isFalse();
        assertThat(degradedBy(world.west)).isNotNull();

        world.network.heal();
        world.faults.revive(world.east);
        world.clock.runFor(3000);
        send(world.east, new Operator.StartFlip(null, Kind.REJOIN, false, 0, false));
        world.clock.runFor(5000);
        assertThat(degradedBy(world.west)).isNull();
        assertThat(degradedBy(world.east)).isNull();
    }

    @Test
    void aDegradedWriterReturnsByItself() {
        protect(2000);
        cutLine(10_000);
        world.clock.runFor(1500);
        assertThat(holds(world.east, "payments")).isTrue();
        world.clock.runFor(1500);
        assertThat(holds(world.east, "payments")).isFalse();
        assertThat(degradedBy(world.west)).contains("the writer was degraded");

        world.clock.runFor(12_000);
        assertThat(holds(world.east, "payments")).isTrue();
        world.faults.kill(world.east);
        world.clock.runFor(5000);
        assertThat(report().lossless()).isTrue();
    }

    @Test
    void anIsolatedWriterCannotDegrade() {
        protect(1000);
        cutLine(60_000);
        world.network.cut("east", World.FIRST_WITNESS, 60_000);
        world.clock.runFor(6000);

        assertThat(world.east.link().state().protection().stage()).isEqualTo(Stage.DEGRADED);
        assertThat(holds(world.east, "payments")).isTrue();
        assertThat(report().lossless()).isTrue();
    }

    @Test
    void aWitnessThatRestartsCannotHideADegradedPeriod() {
        protect(1000);
        cutLine(60_000);
        world.clock.runFor(3000);
        world.faults.kill(world.east);
        world.witnesses.get(World.FIRST_WITNESS).restart(0);

        assertThat(failOverByHand().doubt()).contains("the witness has restarted");
    }

    @Test
    void aSettingThatChangesBehindACutLineIsNoticed() {
        protect(FailoverPolicy.NEVER);
        cutLine(60_000);
        send(world.east, new SetFailoverPolicy(null, null, null, null, topic("ledger"), null, null));
        world.clock.runFor(3000);
        assertThat(holds(world.east, "payments")).isFalse();
        world.faults.kill(world.east);

        assertThat(failOverByHand().doubt()).contains("changed its zero-loss topics");
    }

    @Test
    void aCopyThatShrinksEndsTheStandbysClaim() {
        protect(FailoverPolicy.NEVER);
        world.steps.shrunk = true;
        world.clock.runFor(1000);
        world.faults.kill(world.east);

        assertThat(failOverByHand().doubt()).contains("not level");
    }

    @ParameterizedTest
    @CsvSource({"10000, true", "40000, false"})
    void aPartitionThatIsCutLateIsADoubtUnlessItWasMerelySlow(long lateMs, boolean lossless) {
        protect(FailoverPolicy.NEVER);
        world.steps.leaderlessUntil = world.clock.millis() + lateMs;
        world.faults.kill(world.east);
        world.clock.runFor(9000);
        assertThat(report().doubt()).contains("could not be cut");

        world.clock.runFor(lateMs);
        assertThat(world.promises.cuts(world.west.image).pending()).isEmpty();
        assertThat(report().lossless()).isEqualTo(lossless);
    }

    @Test
    void aSwitchoverHasNoDegradedPeriod() {
        protect(FailoverPolicy.NEVER);
        send(world.west, new Operator.StartFlip(null, Kind.SWITCHOVER, false, 30_000, false));
        for (int millis = 0; millis < 5000; millis += 10) {
            world.clock.runFor(10);
            assertThat(world.west.brokers)
                    .allMatch(broker -> !broker.acceptsWrites() || broker.held().selectsTopic("payments"));
        }

        assertThat(world.west.link().phase()).isEqualTo(Phase.WRITING);
        assertThat(degradedBy(world.east)).isNull();
    }

    @Test
    void pausingIsRefusedUnlessTheLinkMayDegrade() {
        Operator.AlterLink pause = new Operator.AlterLink(null, null, null, null, null, null, null, null, null, true);
        protect(FailoverPolicy.NEVER);
        assertThat(send(world.east, pause)).asString().contains("would stop every write", "--degrade-after");

        protect(60_000);
        send(world.east, pause);
        assertThat(holds(world.east, "payments")).isFalse();
        assertThat(degradedBy(world.east)).contains("paused");
    }

    private void protect(long degradeAfterMs) {
        send(
                world.west,
                new SetFailoverPolicy(null, Mode.LOSSLESS, null, null, topic("payments"), null, degradeAfterMs));
        world.clock.runFor(3000);
        assertThat(degradedBy(world.east)).isNull();
        assertThat(degradedBy(world.west)).isNull();
    }

    private FlipReport failOverByHand() {
        world.clock.runFor(15_000);
        assertThat(world.west.link().phase()).as("no failover by itself").isEqualTo(Phase.FOLLOWING);
        send(world.west, new Operator.StartFlip(null, Kind.FAILOVER, false, 0, false));
        world.clock.runFor(5000);
        assertThat(report().lossless()).isFalse();
        return report();
    }

    private FlipReport report() {
        return world.decode(world.west.image.attachments().get("report"), FlipReport.class);
    }

    private void cutLine(long millis) {
        world.network.cut("east", "west", millis);
        world.network.cut("west", "east", millis);
    }

    private String degradedBy(SimCluster cluster) {
        return ((Steps.ProtocolView) send(cluster, new Steps.DescribeProtocol("main"))).degradedBy();
    }

    /** The answer or the refusal, if it comes soon. */
    private Object send(SimCluster cluster, Call<?> call) {
        List<Object> answers = new ArrayList<>();
        world.network.enter(
                cluster, call, (answer, failure) -> answers.add(failure == null ? answer : Futures.message(failure)));
        for (int millis = 0; millis < 500 && answers.isEmpty(); millis++) {
            world.clock.runFor(1);
        }
        return answers.isEmpty() ? null : answers.get(0);
    }

    private static boolean holds(SimCluster cluster, String topic) {
        List<Boolean> each = cluster.brokers.stream()
                .map(broker -> broker.held().selectsTopic(topic))
                .distinct()
                .toList();
        assertThat(each).hasSize(1);
        return each.get(0);
    }

    private static NameFilter topic(String name) {
        return new NameFilter(List.of(name), List.of());
    }
}

package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.Call;
import io.twinlog.core.call.Operator;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.report.FlipReport.Kind;
import org.junit.jupiter.api.Test;

/** Single stories of a link that is disarmed. */
class MaintenanceTest extends SynchronousStories {
    private static final Operator.DisarmLink DISARM = new Operator.DisarmLink(null, false);
    private static final Operator.DisarmLink VOUCHED = new Operator.DisarmLink(null, true);
    private static final Operator.ArmLink ARM = new Operator.ArmLink(null);

    @Test
    void aWriterThatNeverDegradesNeedsNobodyUntilItIsArmed() {
        protect(FailoverPolicy.NEVER);

        succeed(DISARM);
        cutOffTheWriter(30_000);
        writesFor(20_000);
        assertThat(refusal(world.east, ARM)).contains("once it is back");
        writesFor(40_000);

        assertThat(refusal(FAILOVER.deposingLiveWriter(true).acceptingLoss(true)))
                .contains("link arm");
        assertThat(refusal(new Operator.StartFlip(null, Kind.SWITCHOVER, false, 0, false)))
                .contains("link arm");
        succeed(ARM);
        awaitZeroLoss();
        world.faults.kill(world.east);
        assertThat(failOver(FAILOVER).lossless()).isTrue();
    }

    @Test
    void anAbsentStandbyTakesTheOperatorsWordAndTheWitnessThenStopsItsFailover() {
        protect(FailoverPolicy.NEVER);
        cutLine(120_000);

        assertThat(refusal(world.east, DISARM)).contains("--vouch-peer-dead");
        succeed(VOUCHED);
        writesFor(5000);

        assertThat(refusal(FAILOVER.deposingLiveWriter(true).acceptingLoss(true)))
                .contains("continued alone");
    }

    @Test
    void aSilentWitnessKeepsTheWriterFromGrantingItsOwnLeases() {
        protect(1000);
        world.network.cut("east", World.FIRST_WITNESS, 120_000);

        assertThat(ask(world.east, DISARM)).asString().contains("Do not take the standby down");
        cutLine(10_000);
        world.clock.runFor(6000);
        assertThat(world.east.brokers).noneMatch(SimBroker::acceptsWrites);
        world.clock.runFor(10_000);

        succeed(VOUCHED);
        cutLine(30_000);
        writesFor(20_000);
    }

    @Test
    void aStandbyThatComesBackAsAnArmedBackupCannotFailOver() {
        protect(1000);
        Image armed = world.west.image;
        succeed(DISARM);

        cutLine(60_000);
        world.network.cut("east", World.FIRST_WITNESS, 60_000);
        world.forgetting.restore(world.west, armed);
        writesFor(15_000);

        assertThat(world.west.link().state().promotable()).isTrue();
        assertThat(refusal(FAILOVER.acceptingLoss(true))).contains("continued alone");
    }

    @Test
    void aWriterThatIsRestoredToItsMaintenanceNeitherWritesNorDisarms() {
        protect(1000);
        succeed(DISARM);
        Image disarmed = world.east.image;
        succeed(ARM);
        awaitZeroLoss();

        cutOffTheWriter(20_000);
        world.forgetting.restore(world.east, disarmed);
        world.clock.runFor(15_000);
        assertThat(world.east.brokers).noneMatch(SimBroker::acceptsWrites);
        world.clock.runFor(15_000);

        assertThat(refusal(world.east, DISARM)).contains("later writer");
    }

    @Test
    void aDisarmedWriterThatIsLostIsFailedOverFromOnTheOperatorsWord() {
        protect(1000);
        succeed(DISARM);

        world.faults.kill(world.east);

        assertThat(failOver(new Operator.StartFlip(null, Kind.FAILOVER, false, 0, true).acceptingLoss(true))
                        .lossless())
                .isFalse();
    }

    private void succeed(Call<?> command) {
        assertThat(ask(world.east, command)).isInstanceOf(Operator.LinkInfo.class);
        world.clock.runFor(500);
    }

    private void cutOffTheWriter(long millis) {
        cutLine(millis);
        world.witnesses.get(World.FIRST_WITNESS).restart(millis);
    }

    private void writesFor(long millis) {
        for (long passed = 0; passed < millis; passed += 50) {
            world.clock.runFor(50);
            assertThat(world.east.brokers).allMatch(SimBroker::acceptsWrites).allMatch(SimBroker::mayPass);
        }
    }
}

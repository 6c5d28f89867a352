package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.Call;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.SetFailoverPolicy;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.FailoverPolicy.Mode;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection;
import io.twinlog.core.link.Protection.Stage;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stories of what may end a link's protection, and what may not. */
class NamedCausesTest extends SynchronousStories {
    private static final SetFailoverPolicy NEVER = degradeAfter(FailoverPolicy.NEVER);
    private static final Operator.ContinueAlone ALONE = new Operator.ContinueAlone(null);

    @Test
    void oneBrokersDoubtKeepsAllFromDegrading() {
        protect(1000);
        world.west.mirroredAt -= 2000;
        world.east.brokers.get(2).doubtsItsLogs = true;
        cutLine(120_000);
        world.clock.runFor(40_000);
        assertThat(failOver(FAILOVER.deposingLiveWriter(true)).lossless()).isTrue();
    }

    @Test
    void itTakesMostOfTheStandbyToDegrade() {
        protect(1000);
        world.receipts.silentTwins.add(world.west.brokers.get(2).id);
        world.clock.runFor(9000);
        assertThat(world.receipts.degradings).isZero();
        world.receipts.silentTwins.add(world.west.brokers.get(1).id);
        world.clock.runFor(1000);
        assertThat(stage(world.east)).isEqualTo(Stage.DEGRADED);
    }

    @Test
    void oneSilentBrokerDegradesWhileAnyNodeIsOld() {
        world.protocol = ProtocolVersion.SIXTH;
        protect(1000);
        world.receipts.silentTwins.add(world.west.brokers.get(2).id);
        world.clock.runFor(1000);
        assertThat(stage(world.east)).isEqualTo(Stage.DEGRADED);
    }

    @Test
    void aSilentBrokerThatKafkaKeepsOnlyDelaysTheDegrading() {
        protect(1000);
        world.east.unnoticed = true;
        world.east.brokers.get(2).killed = true;
        cutLine(60_000);
        world.clock.runFor(10_000);
        assertThat(stage(world.east)).isEqualTo(Stage.HOLDING);
        world.clock.runFor(10_000);
        assertThat(stage(world.east)).isEqualTo(Stage.DEGRADED);
    }

    @Test
    void aChangeThatDisarmsIsRefusedUnderNeverAndRecordedOtherwise() {
        var narrower =
                new Operator.AlterLink(null, SimOperator.topics(1), null, null, null, null, null, null, null, null);
        var witness =
                new Operator.AlterLink(null, null, null, null, null, null, World.SECOND_WITNESS, null, null, null);
        protect(FailoverPolicy.NEVER);
        for (Call<?> change : List.of(narrower, witness, new LinkChecks.PreviewAlter(narrower))) {
            assertThat(refusal(world.east, change)).contains("--degrade-after 1s");
        }
        protect(1000);
        ask(world.east, narrower);
        awaitZeroLoss();
        assertThat(world.east.history.values())
                .anyMatch(event ->
                        event.kind().equals("degraded") && event.summary().contains("link alter"));
    }

    @Test
    void aStandbyLevelsAgainForNewPrincipals() {
        ask(world.east, principals(SimOperator.topics(1)));
        protect(FailoverPolicy.NEVER);
        int since = world.west.link().state().protection().sinceTerm();

        ask(world.east, principals(SimOperator.topics(0)));

        assertThat(world.east.brokers).noneMatch(SimBroker::mayPass);
        assertThat(world.west.link().state().protection()).isNotEqualTo(new Protection(Stage.LEVEL, since));
        awaitZeroLoss();
    }

    private static Operator.AlterLink principals(NameFilter names) {
        return new Operator.AlterLink(null, null, null, names, null, null, null, null, null, null);
    }

    @Test
    void neverIsStoredOnlyOnAWriterThatWaits() {
        assertThat(ask(world.east, NEVER)).isInstanceOf(Operator.LinkInfo.class);
        assertThat(world.east.brokers).noneMatch(SimBroker::mayPass);
        protect(1000);
        world.faults.kill(world.west);
        world.clock.runFor(2000);
        assertThat(refusal(world.east, NEVER)).contains("does not wait for its standby now");
    }

    @Test
    void aChangeOfPrincipalsIsConfirmedOnlyOnceTheStandbyHasIt() {
        var alter = new Operator.AlterLink(null, null, null, SimOperator.topics(1), null, null, null, null, null, null);
        protect(1000);
        cutLine(20_000);

        assertThat(ask(world.east, alter)).asString().contains("the standby has not heard");
        assertThat(ask(world.east, alter)).asString().contains("the standby has not heard");

        world.clock.runFor(20_000);
        assertThat(ask(world.east, alter)).isInstanceOf(Operator.LinkInfo.class);
    }

    @Test
    void underNeverOnlyAnOperatorTakesAHandoverBack() {
        protect(FailoverPolicy.NEVER);
        order(world.west, Kind.SWITCHOVER, 3000);
        runUntil(() -> world.east.link().state().justHandedOver());
        world.faults.kill(world.west);
        world.clock.runFor(60_000);
        assertThat(world.east.brokers).noneMatch(SimBroker::acceptsWrites);
        order(world.east, Kind.FAILOVER, 0);
        runUntil(() -> world.east.brokers.stream().allMatch(SimBroker::acceptsWrites));
    }

    /** The writer has had no lease, and its command was not confirmed. */
    @Test
    void aTakeBackCopiesNoSettingsFromTheWriterThatItHasSealed() {
        protect(1000);
        order(world.west, Kind.SWITCHOVER, 3000);
        runUntil(() -> world.west.link().phase() == Phase.PROMOTING);
        cutLine(600_000);
        world.network.cut("west", World.FIRST_WITNESS, 600_000);
        runUntil(() -> world.east.link().state().takingBack());
        world.network.cut("east", World.FIRST_WITNESS, 600_000);
        assertThat(ask(world.west, degradeAfter(FailoverPolicy.NEVER)))
                .asString()
                .contains("has not heard");
        assertThat(world.west.link().spec().failover().waitsForEver()).isTrue();

        world.network.cut("west", "east", 0);
        world.clock.runFor(5000);

        assertThat(world.east.link().state().takingBack()).isTrue();
        assertThat(world.east.link().spec().failover().waitsForEver()).isFalse();
    }

    @Test
    void aModeThatTheStandbyHasNotHeardIsNotConfirmed() {
        cutLine(20_000);
        for (int tries = 0; tries < 2; tries++) {
            assertThat(ask(world.east, degradeAfter(1000))).asString().contains("the standby has not heard");
        }
        world.network.heal();
        assertThat(ask(world.east, degradeAfter(1000))).isInstanceOf(Operator.LinkInfo.class);
    }

    @Test
    void aDriverThatHasHeardNobodyCanStillLetTheLinkDegrade() {
        protect(FailoverPolicy.NEVER);
        world.faults.kill(world.west);
        world.protocol = 0;
        assertThat(ask(world.east, new SetFailoverPolicy(null, null, null, null, null, 1000L)))
                .isInstanceOf(Operator.LinkInfo.class);
        runUntil(() -> world.east.brokers.stream().allMatch(SimBroker::mayPass));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAutomaticFailoverAndTheOperatorsWordNeverBothCount(boolean disarms) {
        for (long standbyBack = 5000; standbyBack < 60_000; standbyBack += 2500) {
            world = World.atRest(true);
            failOverAutomatically();
            outage(standbyBack, disarms ? new Operator.DisarmLink(null, true) : ALONE);
            assertThat(world.promises.violation)
                    .as("back after %d", standbyBack)
                    .isNull();
        }
    }

    @Test
    void anAutomaticFailoverAfterAnySilenceGivesTwoWriters() {
        failOverAutomatically();
        world.witnesses.get(World.FIRST_WITNESS).hidesLongSilences = true;
        outage(60_000, ALONE);
        expectBroken(Promises.Invariant.ONE_WRITER);
    }

    @Test
    void anOldRequestThatAWokenWitnessGrantsIsNoSignOfTheWriter() {
        failOverAutomatically();
        Link writer = world.east.link();
        var old = new LeaseCalls.AskWitness(
                LeaseCalls.Seat.of(writer), world.west.clusterId, writer.state().ticket(), 4000, true);
        world.clock.after(60_000, () -> world.witnessOf(writer).serve(old));

        outage(60_000, ALONE);
    }

    @Test
    void aLinkThatOnceHadNeverGetsItBackOnlyIfItWaits() {
        protect(FailoverPolicy.NEVER);
        ask(world.east, new SetFailoverPolicy(null, null, null, null, LinkMode.ASYNC, null));
        ask(world.east, new Operator.AlterLink(null, null, null, null, null, null, null, null, null, true));

        assertThat(refusal(world.east, NEVER)).contains("does not wait for its standby now");
    }

    @Test
    void aTakeBackAndTheOperatorsWordNeverBothCount() {
        for (long oldWriterBack = 5000; oldWriterBack < 70_000; oldWriterBack += 5000) {
            world = World.atRest(true);
            protect(1000);
            order(world.west, Kind.SWITCHOVER, 30_000);
            runUntil(() -> world.west.link().phase() == Phase.PROMOTING);
            outage(world.west, oldWriterBack, ALONE);
            assertThat(world.promises.violation)
                    .as("back after %d", oldWriterBack)
                    .isNull();
        }
    }

    private void failOverAutomatically() {
        protect(1000);
        ask(world.east, new SetFailoverPolicy(null, Mode.ON, null, null));
    }

    private void outage(long standbyBack, Call<?> word) {
        outage(world.east, standbyBack, word);
    }

    /** All three sites lose each other. The operator repeats the word for as long as the other cluster is not promoted. */
    private void outage(SimCluster writer, long otherBack, Call<?> word) {
        SimCluster other = writer.peer();
        cutLine(600_000);
        world.network.cut(writer.id, World.FIRST_WITNESS, 600_000);
        world.network.cut(other.id, World.FIRST_WITNESS, otherBack);
        world.clock.runFor(4000);
        for (int tries = 0; tries < 30 && other.link().phase().mirrors(); tries++) {
            ask(writer, word);
        }
        world.clock.runFor(otherBack + 10_000);
        assertThat(List.of(writer, other))
                .anyMatch(cluster -> cluster.brokers.get(0).acceptsWrites());
    }

    private static SetFailoverPolicy degradeAfter(long millis) {
        return new SetFailoverPolicy(null, null, null, null, LinkMode.SYNC, millis);
    }
}

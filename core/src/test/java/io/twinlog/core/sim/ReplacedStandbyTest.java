package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Operator;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.FailoverPolicy.Mode;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection.Stage;
import io.twinlog.core.link.Serving;
import io.twinlog.core.report.FlipReport.Kind;
import io.twinlog.core.report.Problem;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stories of a standby that was replaced under its own ID and addresses, and then returns. */
class ReplacedStandbyTest extends SynchronousStories {
    private static final Operator.StartFlip REJOIN = new Operator.StartFlip(null, Kind.REJOIN, false, 0, false);

    @BeforeEach
    void synchronous() {
        protect(1000);
    }

    @Test
    void itCountsForNothingAndSaysSo() {
        replace(world.west);
        SimCluster old = returns();

        assertThat(codes(old)).contains("replaced");
        assertThat(old.link().state().promotable()).isFalse();
        assertThat(old.link().state().protection().stage()).isEqualTo(Stage.DEGRADED);
        assertThat(ask(old, FAILOVER)).asString().contains("cannot fail over safely");
        assertThat(ask(old, new Operator.DeleteLink(null, true))).asString().contains("taken this one's place");
        assertThat(world.west.link().state().promotable()).isTrue();
    }

    @Test
    void withoutTenuresItCounts() {
        world.protocol = ProtocolVersion.SIXTH;
        replace(world.west);
        returns();

        expectBroken(Promises.Invariant.REPLACED_COUNTS_FOR_NOTHING);
    }

    @Test
    void itGrantsNoLeaseWhereTheAddressesLeadToIt() {
        replace(world.west);
        world.namesakes.hasAddresses = true;
        world.witnesses.get(World.FIRST_WITNESS).restart(600_000);
        returns();

        assertThat(world.east.brokers).noneMatch(SimBroker::acceptsWrites);
    }

    @Test
    void anOldWriterIsDeposedAndCannotRejoin() {
        world.faults.kill(world.east);
        world.clock.runFor(3000);
        timeUntilOpen(Kind.FAILOVER);
        replace(world.east);
        SimCluster old = returns();

        assertThat(old.link().phase()).isEqualTo(Phase.DEPOSED);
        assertThat(ask(old, REJOIN)).asString().contains("taken this one's place");
    }

    @Test
    void aBackupFromBeforeTheReplacementIsTakenBackOnTheOperatorsWord() {
        Image backup = world.west.image;
        replace(world.west);
        world.forgetting.restore(world.west, backup);
        world.clock.runFor(15_000);

        assertThat(codes(world.west)).contains("replaced");
        assertThat(ask(world.east, replacement(false))).asString().contains("--vouch-peer-dead");
        assertThat(ask(world.east, replacement(true))).isInstanceOf(Operator.LinkInfo.class);
        awaitZeroLoss();
        assertThat(codes(world.west)).isEmpty();
    }

    @Test
    void suchABackupDoesNotStandInTheWayOfTheOperatorsWord() {
        Image backup = world.west.image;
        replace(world.west);
        awaitZeroLoss();
        assertThat(ask(world.west, FAILOVER.deposingLiveWriter(true))).isInstanceOf(Operator.Progress.class);
        runUntil(() -> world.east.link().phase() == Phase.DEPOSED);
        world.forgetting.restore(world.west, backup);
        world.clock.runFor(15_000);

        assertThat(ask(world.east, vouchedFailover())).isInstanceOf(Operator.Progress.class);
        runUntil(() -> world.east.brokers.stream().allMatch(SimBroker::acceptsWrites));
        assertThat(ask(world.east, replacement(true))).isInstanceOf(Operator.LinkInfo.class);
        runUntil(() -> isLevel(world.west));
    }

    @Test
    void aWriterFromBeforeTheReplacementLearnsOfIt() {
        Image backup = world.east.image;
        replace(world.west);
        long since = world.west.link().state().agreement().ownSince();
        world.forgetting.restore(world.east, backup);
        world.clock.runFor(15_000);
        assertThat(ask(world.west, vouchedFailover())).isInstanceOf(Operator.Progress.class);
        runUntil(() -> world.west.link().phase() == Phase.WRITING);
        ask(world.east, REJOIN);

        assertThat(world.east.link().state().agreement().peerSince())
                .isEqualTo(since)
                .isPositive();
    }

    @Test
    void itDoesNotSpeakAtTheWitnessForABackupOfTheWriter() {
        Image backup = world.east.image;
        replace(world.west);
        returns();
        cutLine(600_000);
        // Such a backup has not yet pinned the witness.
        Link unpinned = SimCluster.forced(backup.link(), Phase.WRITING, Arming.ANNOUNCING, null);
        world.forgetting.restore(world.east, new Image(0, List.of(unpinned), Map.of(), backup.live(), false));
        world.clock.runFor(60_000);

        assertThat(world.east.brokers).noneMatch(SimBroker::acceptsWrites);
    }

    @Test
    void aStandbyThatLacksAnotherLinkIsNotPromoted() {
        setPolicy(Mode.ON, 30_000, 4000);
        store(Serving.NEW.awaiting(Set.of(world.randomId()), false));

        assertThat(codes(world.west)).containsExactly("links-missing");
        assertThat(ask(world.west, new Operator.StartFlip(null, Kind.SWITCHOVER, false, 0, false)))
                .asString()
                .contains("--all-links");
        world.faults.kill(world.east);
        world.clock.runFor(40_000);
        assertThat(ask(world.west, FAILOVER)).asString().contains("'twinlog open'");
        assertThat(world.west.link().phase()).isEqualTo(Phase.FOLLOWING);

        store(Serving.OPEN);
        timeUntilOpen(Kind.FAILOVER);
    }

    private Operator.StartFlip vouchedFailover() {
        Operator.StartFlip failover = new Operator.StartFlip(null, Kind.FAILOVER, false, 0, true)
                .withId(world.randomId())
                .acceptingLoss(true);
        world.receipts.ordered(failover);
        return failover;
    }

    private void store(Serving serving) {
        Map<String, String> attachments = new HashMap<>(world.west.image.attachments());
        attachments.put(Serving.KEY, Json.write(serving));
        world.west.store(world.west.link(), attachments);
        world.clock.runFor(100);
    }

    private void replace(SimCluster standby) {
        world.forgetting.rebuild(standby, false);
        world.clock.runFor(15_000);
        assertThat(ask(standby.peer(), replacement(false))).isInstanceOf(Operator.LinkInfo.class);
        runUntil(() -> isLevel(standby));
    }

    private SimCluster returns() {
        world.namesakes.start();
        world.clock.runFor(15_000);
        return world.namesakes.old;
    }

    private static boolean isLevel(SimCluster standby) {
        return standby.link().state().promotable()
                && standby.link()
                        .state()
                        .ticket()
                        .equals(standby.peer().link().state().ticket())
                && standby.link().state().protection().stage() == Stage.LEVEL;
    }

    private static Operator.ReplaceStandby replacement(boolean vouched) {
        return new Operator.ReplaceStandby(null, null, List.of("peer"), null, vouched);
    }

    private List<String> codes(SimCluster cluster) {
        return ((Steps.ProtocolView) ask(cluster, new Steps.DescribeProtocol("main")))
                .problems().stream().map(Problem::code).toList();
    }
}

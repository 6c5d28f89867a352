package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Operator;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection.Stage;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Single stories of topics that are added to a synchronous link. */
class JoiningTest extends SynchronousStories {
    @Test
    void aFirstCopyLeavesTheRestArmedAndLevel() {
        addTopics(60_000);
        world.clock.runFor(20_000);
        assertThat(leftBehindBy(world.west, Kind.SWITCHOVER, true)).containsExactly("x");
        world.faults.kill(world.east);
        assertThat(failOver(FAILOVER).lossless()).isTrue();
        assertThat(world.west.link().spec().isJoining("x")).isTrue();

        assertThat(rejoinEast()).containsExactly("x");
        awaitZeroLoss();
        assertThat(world.east.link().spec().coversTopic("x")).isFalse();
    }

    @Test
    void aSwitchoverLeavesAFirstCopyBehindAndDisarmsNobody() {
        addTopics(120_000);
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> {
            assertThat(world.west.link().state().promotable()).isTrue();
            assertThat(stage(world.west)).isEqualTo(Stage.LEVEL);
            return world.east.link().phase() == Phase.FENCED;
        });
        runUntil(() -> world.west.link().phase() == Phase.WRITING);
        assertThat(world.west.link().spec().topics()).isEqualTo(SimOperator.topics(2));
    }

    /** A command sends its order again when the answer is slow. */
    @Test
    void eachRepeatOfAnOrderHearsWhatWasLeftBehind() {
        addTopics(120_000);
        var command = new Operator.StartFlip(null, Kind.SWITCHOVER, false, 30_000, false).withId(world.randomId());
        world.network.enter(world.west, command, (ok, no) -> {});
        world.clock.runFor(5000);

        for (int repeat = 0; repeat < 2; repeat++) {
            assertThat(((Operator.Progress) ask(world.west, command)).leftBehind())
                    .containsExactly("x");
        }
        runUntil(() -> world.west.link().phase() == Phase.WRITING);
    }

    @Test
    void aTopicThatTheStandbyHasIsCopiedOutsideThePromiseToo() {
        ask(world.east, selecting(2));
        protect(1000);
        world.steps.firstCopyUntil = Long.MAX_VALUE;
        world.steps.standbyHasAdded = true;
        ask(world.east, selecting(0));
        awaitZeroLoss();
        assertThat(world.west.link().spec().isJoining("x")).isTrue();
        assertThat(refusal(new Operator.StartFlip(null, Kind.SWITCHOVER, true, 30_000, false)))
                .contains("joining");
    }

    @Test
    void aRejoinThatKeepsAFirstCopyMirrorsTheWholeFromThePart() {
        addTopics(120_000);
        world.faults.kill(world.east);
        failOver(FAILOVER);
        world.steps.rewrite = (before, next) -> new Link(before.spec(), next.state());
        rejoinEast();
        expectBroken(Promises.Invariant.FIRST_COPY_DOES_NOT_FLIP);
    }

    @Test
    void aWithdrawalAfterTheJoinGivesATopicTwoWriters() {
        addTopics(5000);
        LinkSpec rest = world.east.link().spec().withdrawn().orElseThrow();
        runUntil(() -> !world.west.link().spec().hasJoining());
        world.steps.rewrite = (before, next) -> next.state().inOffice() ? new Link(rest, next.state()) : next;
        ask(world.east, selecting(2));
        expectBroken(Promises.Invariant.LEAVES_ONLY_IF_CLOSED_OR_DISARMED);
    }

    @Test
    void anAdditionThatTheStandbyNeverHeardOfStaysOnTheOldWriter() {
        ask(world.east, selecting(2));
        protect(FailoverPolicy.NEVER);
        world.network.enter(world.east, selecting(0), (ok, no) -> {});
        runUntil(() -> world.east.link().spec().hasJoining());
        world.faults.kill(world.east);
        assertThat(failOver(FAILOVER).lossless()).isTrue();
        assertThat(world.west.link().spec().coversTopic("x")).isFalse();

        assertThat(rejoinEast()).containsExactly("x");
        awaitZeroLoss();
    }

    private List<String> rejoinEast() {
        world.faults.revive(world.east);
        runUntil(() -> world.east.link().phase() == Phase.DEPOSED);
        world.clock.runFor(3000);
        return leftBehindBy(world.east, Kind.REJOIN, false);
    }

    private List<String> leftBehindBy(SimCluster cluster, Kind kind, boolean dryRun) {
        return ((Operator.Progress) ask(cluster, new Operator.StartFlip(null, kind, dryRun, 30_000, false)))
                .leftBehind();
    }

    @Test
    void topicsThatHaveJoinedAreInThePromise() {
        failOverAfterAJoin();
    }

    @Test
    void aJoinThatDoesNotLevelAgainTakesAnswersBack() {
        world.steps.joinKeepsLevel = true;
        failOverAfterAJoin();
        world.receipts.checkVerdicts();
        assertThat(world.promises.violation.invariant()).isEqualTo(Promises.Invariant.LOSSLESS_TAKES_NOTHING_BACK);
        world = World.atRest(true);
    }

    private void failOverAfterAJoin() {
        addTopics(20_000);
        runUntil(() -> {
            assertThat(world.east.brokers).noneMatch(broker -> broker.acceptsWrites() && broker.mayPass());
            return !world.west.link().spec().hasJoining();
        });
        awaitZeroLoss();
        world.faults.kill(world.east);
        assertThat(failOver(FAILOVER).lossless()).isTrue();
    }

    /** Returns once the standby copies them. It has been promotable and level throughout. */
    private void addTopics(long firstCopyMillis) {
        ask(world.east, selecting(2));
        protect(1000);
        world.steps.firstCopyUntil = world.clock.millis() + firstCopyMillis;
        world.network.enter(world.east, selecting(0), (ok, no) -> {});
        runUntil(() -> {
            assertThat(world.west.link().state().promotable()).isTrue();
            assertThat(stage(world.west)).isEqualTo(Stage.LEVEL);
            return world.west.link().spec().hasJoining();
        });
    }

    private static Operator.AlterLink selecting(int excluded) {
        return new Operator.AlterLink(
                null, SimOperator.topics(excluded), null, null, null, null, null, null, null, null);
    }
}

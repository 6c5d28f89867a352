package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** East hands a large link over, and raises its epochs only once west writes. */
class LateRaiseTest extends SynchronousStories {
    /** From the handover until after the rejoin. */
    static IntStream moments() {
        return IntStream.iterate(0, ms -> ms <= 900, ms -> ms + 40);
    }

    @Test
    void theRaiseFollowsTheOpening() {
        handOver();
        runUntil(() -> world.west.brokers.stream().anyMatch(SimBroker::acceptsWrites));
        assertThat(hasAsked(Store.RaiseSomeEpochs.class) || hasAsked(Store.RaiseEpochs.class))
                .isFalse();

        runUntil(() -> hasAsked(Store.RaiseSomeEpochs.class));
        awaitFollowing();
    }

    @Test
    void besideAnEarlierReleaseItComesFirst() {
        world.protocol = ProtocolVersion.SIXTH;
        handOver();
        runUntil(() -> hasAsked(Store.RaiseEpochs.class));
        assertThat(world.west.link().phase()).isNotEqualTo(Phase.WRITING);

        awaitFollowing();
        assertThat(hasAsked(Store.RaiseSomeEpochs.class)).isFalse();
    }

    @ParameterizedTest
    @MethodSource("moments")
    void theNextDriverFinishesIt(int ms) {
        handOver();
        world.clock.runFor(ms);
        world.east.brokers.get(0).killed = true;

        awaitFollowing();
    }

    @ParameterizedTest
    @MethodSource("moments")
    void soDoesTheNextController(int ms) {
        handOver();
        world.clock.runFor(ms);
        world.east.changeController(2000);

        awaitFollowing();
    }

    @ParameterizedTest
    @MethodSource("moments")
    void aFailoverRaisesWhatIsLeft(int ms) {
        handOver();
        world.clock.runFor(ms);

        failBack();
    }

    @Test
    void otherwiseItWouldLeadBelowItsOwnBatches() {
        world = World.atRest(true, Weakening.TAKE_BACK_TRUSTS_AN_EARLY_RAISE);
        handOver();

        failBack();
        expectBroken(Weakening.TAKE_BACK_TRUSTS_AN_EARLY_RAISE.breaks());
    }

    private void handOver() {
        world.large = true;
        protect(1000);
        order(world.west, Kind.SWITCHOVER, 30_000);
        runUntil(() -> world.east.link().state().turnsRound());
    }

    private void failBack() {
        world.faults.kill(world.west);
        world.clock.runFor(2000);
        order(world.east, Kind.FAILOVER, 0);
        runUntil(() -> world.east.brokers.stream().allMatch(SimBroker::acceptsWrites));
    }

    private void awaitFollowing() {
        runUntil(() -> world.east.link().phase() == Phase.FOLLOWING);
    }

    private boolean hasAsked(Class<?> call) {
        return world.promises.isDone(world.east, world.east.link(), call, 0);
    }
}

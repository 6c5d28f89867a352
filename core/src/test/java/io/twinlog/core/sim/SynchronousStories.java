package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.SetFailoverPolicy;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection.Stage;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** What the stories of a synchronous link that east writes share. */
abstract class SynchronousStories extends Stories {
    SynchronousStories() {
        world = World.atRest(true);
    }

    @AfterEach
    void noPromiseIsBroken() {
        world.receipts.checkVerdicts();
        assertThat(world.promises.violation).isNull();
    }

    void expectBroken(Promises.Invariant invariant) {
        assertThat(world.promises.violation.invariant()).isEqualTo(invariant);
        world = World.atRest(true);
    }

    void protect(long degradeAfterMs) {
        ask(world.west, new SetFailoverPolicy(null, null, null, null, LinkMode.SYNC, degradeAfterMs));
        awaitZeroLoss();
    }

    void awaitZeroLoss() {
        runUntil(() -> stage(world.east) != Stage.DEGRADED
                && stage(world.west) != Stage.DEGRADED
                && Stream.of(world.east, world.west)
                        .allMatch(cluster -> view(cluster).protection().equals("zero-loss")));
        world.clock.runFor(1000);
    }

    /** Returns the order as it was sealed, once west writes. */
    Order failOver(Operator.StartFlip command) {
        Operator.StartFlip flip = command.withId(world.randomId());
        world.receipts.ordered(flip);
        world.network.enter(world.west, flip, (ok, no) -> {});
        runUntil(() -> world.west.link().phase() == Phase.PROMOTING
                && world.west.link().state().order().id().equals(flip.id()));
        Order sealed = world.west.link().state().order();
        runUntil(() ->
                world.west.brokers.stream().filter(broker -> !broker.killed).allMatch(SimBroker::acceptsWrites));
        return sealed;
    }

    String refusal(Call<?> call) {
        return refusal(world.west, call);
    }

    String refusal(SimCluster cluster, Call<?> call) {
        Link before = cluster.link();
        Throwable failure = Futures.cause((Throwable) ask(cluster, call));
        assertThat(failure).isInstanceOf(Refusal.class);
        assertThat(cluster.link()).isEqualTo(before);
        return failure.getMessage();
    }

    void cutLine(long millis) {
        world.network.cut("east", "west", millis);
        world.network.cut("west", "east", millis);
    }

    Steps.ProtocolView view(SimCluster cluster) {
        return (Steps.ProtocolView) ask(cluster, new Steps.DescribeProtocol("main"));
    }

    static Stage stage(SimCluster cluster) {
        return cluster.link().state().protection().stage();
    }
}

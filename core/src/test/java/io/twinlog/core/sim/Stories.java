package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.SetFailoverPolicy;
import io.twinlog.core.link.FailoverPolicy.Mode;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** What single stories in the simulated world share. */
abstract class Stories {
    static final Operator.StartFlip FAILOVER = new Operator.StartFlip(null, Kind.FAILOVER, false, 0, false);

    World world = World.atRest();

    void setPolicy(Mode mode, long maxLossMs, long leaseMs) {
        world.network.enter(world.west, new SetFailoverPolicy(null, mode, maxLossMs, leaseMs), (ok, no) -> {});
        world.clock.runFor(5000);
    }

    long timeUntilOpen(Kind kind) {
        long start = world.clock.millis();
        order(world.west, kind, 30_000);
        runUntil(() -> world.west.brokers.stream().anyMatch(SimBroker::acceptsWrites));
        return world.clock.millis() - start;
    }

    void order(SimCluster cluster, Kind kind, long timeoutMs) {
        world.network.enter(cluster, new Operator.StartFlip(null, kind, false, timeoutMs, false), (answer, failure) -> {
            // As the command does.
            if (failure != null && Futures.cause(failure) instanceof NoAnswer) {
                world.clock.after(200, () -> order(cluster, kind, timeoutMs));
            }
        });
    }

    void runUntil(BooleanSupplier condition) {
        for (int millis = 0; millis < 60_000 && !condition.getAsBoolean(); millis++) {
            world.clock.runFor(1);
        }
        assertThat(condition.getAsBoolean()).isTrue();
    }

    /** The answer or the failure. */
    Object ask(SimCluster cluster, Call<?> call) {
        List<Object> outcome = new ArrayList<>();
        world.network.enter(cluster, call, (answer, failure) -> outcome.add(failure == null ? answer : failure));
        runUntil(() -> !outcome.isEmpty());
        return outcome.get(0);
    }

    /** As the command does. The list gets the report or the refusal. */
    List<Object> follow(SimCluster cluster, Kind kind, int generation) {
        List<Object> outcome = new ArrayList<>();
        follow(cluster, new Operator.FollowFlip(null, kind, generation), outcome);
        return outcome;
    }

    private void follow(SimCluster cluster, Operator.FollowFlip call, List<Object> outcome) {
        world.network.enter(cluster, call, (answer, failure) -> {
            boolean over = failure == null
                    ? ((Operator.Progress) answer).report() != null
                    : Futures.cause(failure) instanceof Refusal;
            if (over && outcome.isEmpty()) {
                outcome.add(failure == null ? answer : failure);
            }
        });
        world.clock.after(500, () -> {
            if (outcome.isEmpty()) {
                follow(cluster, call, outcome);
            }
        });
    }

    void raiseStamps() {
        for (int turn = 0; turn < 4; turn++) {
            world.stamps.turn(world.east);
            world.clock.runFor(1000);
        }
    }

    void changeGroups() {
        NameFilter groups = new NameFilter(List.of(".*"), List.of("scratch"));
        world.network.enter(
                world.east,
                new Operator.AlterLink(null, null, groups, null, null, null, null, null, null, null),
                (ok, no) -> {});
    }
}

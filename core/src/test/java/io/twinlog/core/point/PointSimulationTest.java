package io.twinlog.core.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.point.Simulation.Weather;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PointSimulationTest {
    /** Raise it for a longer search: {@code -Dseeds=10000}. */
    private static final int SEEDS = Integer.getInteger("seeds", 100);

    private static final int SEEDS_TO_FIND_A_FAULT = 2000;

    @ParameterizedTest
    @EnumSource
    void keepsEveryTransactionWholeThroughFaultsAndThenCatchesUp(Weather weather) {
        List<String> broken = LongStream.range(0, SEEDS)
                .parallel()
                .boxed()
                .flatMap(seed ->
                        Simulation.trial(seed, Weakening.NONE, weather)
                                .map(promise -> "seed " + seed + ": " + promise)
                                .stream())
                .toList();

        assertThat(broken).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(value = Weakening.class, mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void noticesWhenARuleIsWeakened(Weakening weakening) {
        List<Weather> weathers = weakening == Weakening.INPUT_BY_OFFSET || weakening == Weakening.FINDER_INPUT_BY_OFFSET
                ? List.of(Weather.LOSSY_INPUT)
                : List.of(Weather.STORMY, Weather.CHANGEABLE);
        boolean noticed = LongStream.range(0, SEEDS_TO_FIND_A_FAULT)
                .parallel()
                .anyMatch(seed -> weathers.stream()
                        .flatMap(weather -> Simulation.trial(seed, weakening, weather).stream())
                        .anyMatch(promise -> !promise.contains("never caught up")));

        assertThat(noticed).isTrue();
    }

    @Test
    void isNotHeldUpByAPartitionThatNoTransactionUses() {
        Simulation simulation = afterFirstPoint();

        simulation.writer.bystander.mirrorStopped = true;
        simulation.writer.bystander.leader = -1;

        assertThat(simulation.run(Duration.ofSeconds(25))).isEmpty();
        assertThat(simulation.standby.pointAge()).isLessThan(Duration.ofMillis(500));
    }

    @Test
    void waitsForTheInputThatTransactionsRead() {
        Simulation simulation = afterFirstPoint();

        simulation.writer.input.mirrorStopped = true;

        assertThat(simulation.run(Duration.ofSeconds(3))).isEmpty();
        assertThat(simulation.standby.pointAge()).isGreaterThan(Duration.ofSeconds(2));
    }

    enum Trouble {
        SHORT_OF_REPLICAS(log -> log.stuck = true),
        OFFLINE(log -> log.stuck = log.offline = true),
        SLOW_ON_THE_STANDBY(log -> log.mirrorStopped = true);

        final Consumer<SimLog> begin;

        Trouble(Consumer<SimLog> begin) {
            this.begin = begin;
        }
    }

    @ParameterizedTest
    @EnumSource
    void goesOnForOtherApplicationsWhileOnePartitionIsInTrouble(Trouble trouble) {
        Simulation simulation = afterFirstPoint();
        SimLog log = simulation.writer.outputsOf(0).get(0);
        simulation.runUntilACommitIsDecidedFor(log);

        trouble.begin.accept(log);
        assertThat(simulation.run(Duration.ofSeconds(6))).isEmpty();
        simulation.standby.changeDriver();
        assertThat(simulation.run(Duration.ofSeconds(6))).isEmpty();
        List<SimTransaction> others = simulation.writer.committed.stream()
                .filter(each -> SimWriter.application(each.producer) == 1)
                .toList();
        assertThat(simulation.run(Duration.ofMillis(500))).isEmpty();

        assertThat(simulation.survivors()).containsAll(others);
        assertThat(simulation.standby.progress().heldBack())
                .contains(log.id)
                .doesNotContainAnyElementsOf(simulation.writer.outputsOf(1).stream()
                        .map(each -> each.id)
                        .toList());
        assertThat(simulation.standby.progress().heldMs()).isLessThan(200);
        assertThat(simulation.standby.pointAge()).isGreaterThan(Duration.ofSeconds(5));

        log.stuck = log.offline = log.mirrorStopped = false;

        assertThat(simulation.run(Duration.ofSeconds(3))).isEmpty();
        assertThat(simulation.standby.pointAge()).isLessThan(Duration.ofMillis(600));
    }

    @Test
    void keepsAdvancingWhenEveryCommitIsSlow() {
        Simulation simulation = afterFirstPoint();
        simulation.writer.mingling = 1;

        simulation.writer.all.forEach(log -> log.writeMs = 1200);

        for (int seconds = 0; seconds < 60; seconds++) {
            assertThat(simulation.run(Duration.ofSeconds(1))).isEmpty();
            assertThat(simulation.standby.pointAge()).isLessThan(Duration.ofSeconds(12));
        }
    }

    @Test
    void findsAFirstPointThoughSomeLeaderIsAlwaysMissing() {
        Simulation simulation = new Simulation(1, Weakening.NONE);
        List<SimLog> idle = List.of(simulation.writer.bystander, simulation.writer.input);

        for (int turn = 0; turn < 4; turn++) {
            idle.get(turn % 2).offline = true;
            idle.get((turn + 1) % 2).offline = false;
            assertThat(simulation.run(Duration.ofSeconds(3))).isEmpty();
        }

        assertThat(simulation.survivors()).isNotEmpty();
    }

    @Test
    void findsAFirstPointWhileTheUsualCommitTakesSeconds() {
        Simulation simulation = new Simulation(1, Weakening.NONE);
        simulation.writer.mingling = 1;
        simulation.writer.addProducers(60);
        simulation.writer.all.forEach(log -> log.writeMs = 6000);
        simulation.standby.stop();
        simulation.clock.run(Duration.ofSeconds(60));

        simulation.standby.changeDriver();

        assertThat(simulation.run(Duration.ofSeconds(60))).isEmpty();
        assertThat(simulation.standby.pointAge()).isLessThan(Duration.ofSeconds(60));
    }

    @Test
    void holdsNobodyWhileTheStandbyFindsThePoints() {
        Simulation simulation = afterFirstPoint();
        simulation.writer.mingling = 1;
        int holds = simulation.writer.holds;

        assertThat(simulation.run(Duration.ofSeconds(25))).isEmpty();

        assertThat(simulation.writer.holds).isEqualTo(holds);
        assertThat(simulation.standby.pointAge()).isLessThan(Duration.ofMillis(500));
    }

    @Test
    void stopsHoldingSoonAfterEveryLeaderHasChanged() {
        Simulation simulation = afterFirstPoint();
        simulation.writer.all.forEach(log -> simulation.writer.elect(log, false));
        assertThat(simulation.run(Duration.ofSeconds(4))).isEmpty();
        int holds = simulation.writer.holds;

        assertThat(simulation.run(Duration.ofSeconds(15))).isEmpty();

        assertThat(simulation.writer.holds).isEqualTo(holds);
    }

    @Test
    void undoesAKnotOfCommitsWhoseMarkersCross() {
        Simulation simulation = afterFirstPoint();
        simulation.writer.mingling = 1;
        simulation.writer.addProducers(200);
        simulation.writer.outputs.forEach(log -> log.writeMs = 100);
        int holds = simulation.writer.holds;

        for (int turn = 0; turn < 20; turn++) {
            assertThat(simulation.run(Duration.ofMillis(300))).isEmpty();
            assertThat(simulation.standby.pointAge()).isLessThan(Duration.ofMillis(1500));
        }

        assertThat(simulation.writer.holds).isGreaterThan(holds);
    }

    @Test
    void holdsAndStoresNothingWhenIdle() {
        Simulation simulation = afterFirstPoint();
        simulation.writer.producing = false;
        simulation.run(PointFollower.SWEEP.plusSeconds(1));
        int holds = simulation.writer.holds;
        int commits = simulation.standby.commits;

        simulation.run(PointFollower.SWEEP.multipliedBy(3));

        assertThat(simulation.writer.holds).isEqualTo(holds);
        assertThat(simulation.standby.commits).isEqualTo(commits);
        assertThat(simulation.standby.pointAge()).isLessThan(Duration.ofMillis(500));
    }

    @Test
    void keepsTheStoredPiecesBounded() {
        Simulation simulation = afterFirstPoint();

        assertThat(simulation.run(Duration.ofSeconds(30))).isEmpty();

        assertThat(simulation.standby.commits).isGreaterThan(2 * StoredPoint.MAX_PIECES);
        assertThat(simulation.standby.attachments).hasSizeLessThan(StoredPoint.MAX_PIECES + 4);
    }

    private static Simulation afterFirstPoint() {
        Simulation simulation = new Simulation(1, Weakening.NONE);
        assertThat(simulation.run(Duration.ofSeconds(2))).isEmpty();
        assertThat(simulation.survivors()).isNotEmpty();
        return simulation;
    }
}

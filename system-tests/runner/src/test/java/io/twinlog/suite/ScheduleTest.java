package io.twinlog.suite;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    private static final long PLENTY_MIB = 1 << 20;

    @Test
    void theLongestStartFirstBesideAShareOfChecks() {
        List<Job> jobs = new ArrayList<>(many(Kind.UNIT, 20, 1));
        jobs.addAll(many(Kind.CLASS, 20, 2));

        List<Job> started = fill(new Schedule(jobs, 20, 20, PLENTY_MIB), 0);

        assertThat(started)
                .extracting(Job::name)
                .containsExactly(
                        "UNIT20", "UNIT19", "UNIT18", "UNIT17", "CLASS20", "CLASS19", "CLASS18", "CLASS17", "CLASS16",
                        "CLASS15", "CLASS14");
    }

    @Test
    void aJobLargerThanTheMachineRunsAlone() {
        Schedule schedule = new Schedule(many(Kind.CLASS, 2, 6), 2, 2, 100);

        assertThat(fill(schedule, 1)).hasSize(1);
        assertThat(fill(schedule, 1)).hasSize(1);
        assertThat(schedule.waiting()).isZero();
    }

    @Test
    void withAnEndTheOrderIsKeptAndWhatWouldBeLateIsLeftOut() {
        List<Job> jobs = Stream.of(10, 500, 50, 60)
                .map(seconds -> new Job("case" + seconds, Kind.CASE, Path.of(""), new Cost(seconds, 1, 1)))
                .toList();
        Schedule schedule = new Schedule(jobs, 32, 32, PLENTY_MIB, 600);

        assertThat(schedule.next(List.of(), 0, 0)).contains(jobs.get(0));
        assertThat(schedule.next(List.of(), 0, 10)).contains(jobs.get(2));
        assertThat(schedule.next(List.of(), 0, 550)).isEmpty();
        assertThat(schedule.leftOut()).containsExactly(jobs.get(1), jobs.get(3));
        assertThat(schedule.waiting()).isZero();
    }

    @Test
    void aTestThatCannotRunBesideTheChecksLetsOthersPass() {
        Job large = new Job("large", Kind.CLASS, Path.of(""), new Cost(100, 500, 1));
        List<Job> jobs = new ArrayList<>(List.of(large));
        jobs.addAll(many(Kind.UNIT, 1, 1));
        jobs.addAll(many(Kind.CASE, 1, 1));
        Schedule schedule = new Schedule(jobs, 6, 32, PLENTY_MIB);

        assertThat(fill(schedule, 0)).extracting(Job::name).containsExactly("UNIT1", "CASE1");
        assertThat(fill(schedule, 0)).containsExactly(large);
    }

    @Test
    void memoryLimitsAsCoresDo() {
        assertThat(fill(new Schedule(many(Kind.CASE, 20, 1), 32, 32, 4000), 0)).hasSize(3);
    }

    @Test
    void aBusyMachineGetsLessButNotNothing() {
        assertThat(fill(new Schedule(many(Kind.CASE, 40, 1), 32, 32, PLENTY_MIB), 0.5))
                .hasSize(30);
        assertThat(fill(new Schedule(many(Kind.CASE, 40, 1), 32, 32, PLENTY_MIB), 1))
                .hasSize(9);
    }

    @Test
    void aSmallShareOfABusyMachineIsNotCutAgain() {
        assertThat(fill(new Schedule(many(Kind.CASE, 40, 1), 9, 32, PLENTY_MIB), 1))
                .hasSize(8);
    }

    @Test
    void sandboxesDoNotStartAtOnce() {
        Schedule schedule = new Schedule(many(Kind.CASE, 2, 1), 32, 32, PLENTY_MIB);
        List<Job> running = List.of(schedule.next(List.of(), 0, 0).orElseThrow());

        assertThat(schedule.next(running, 0, 1)).isEmpty();
        assertThat(schedule.next(running, 0, 2)).isPresent();
    }

    private static List<Job> many(Kind kind, int count, int cores) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(i -> new Job(kind.name() + i, kind, Path.of(""), new Cost(i, (long) i * cores, 1000)))
                .toList();
    }

    /** All that start while none ends. */
    private static List<Job> fill(Schedule schedule, double load) {
        List<Job> running = new ArrayList<>();
        for (int second = 0; second < 1000; second++) {
            schedule.next(running, load, second).ifPresent(running::add);
        }
        return running;
    }
}

package io.twinlog.suite;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides which job starts next, and when: the longest first, once its cost fits beside those that run. The lint and
 * the unit tests have a share of their own, so that their failures show early. See journal/suite-time.md.
 */
final class Schedule {
    /** Costs are means, and the rest is for bursts. */
    private static final double CORES_GIVEN_OUT = 0.95;

    private static final double MEMORY_GIVEN_OUT = 0.75;
    private static final double SHARE_OF_CHECKS = 0.25;
    private static final double BUSY = 0.85;

    /** A machine that others keep busy still gets this much work. */
    private static final double LEAST_SHARE = 0.3;

    /** About what starting a sandbox takes. Starts are kept apart by that over the number of cores. */
    private static final double START_CPU_SECONDS = 64;

    /** How much longer than its stored time a job may take, and still end in time. */
    private static final double LEEWAY = 1.5;

    private final Deque<Job> checks = new ArrayDeque<>();
    private final Deque<Job> systemTests = new ArrayDeque<>();
    private final int cores;
    private final double coresWhenBusy;
    private final long memoryMib;
    private final double endAtSeconds;
    private final List<Job> leftOut = new ArrayList<>();
    private double nextSandboxAtSeconds;

    /** @param cores those of the machine's that this run plans for */
    Schedule(List<Job> jobs, int cores, int machineCores, long memoryMib) {
        this(
                jobs.stream()
                        .sorted(Comparator.comparingLong(job -> -job.cost().seconds()))
                        .toList(),
                cores,
                machineCores,
                memoryMib,
                Double.POSITIVE_INFINITY);
    }

    /** Keeps the jobs' order, and leaves out those that would not end in time. */
    Schedule(List<Job> jobs, int cores, int machineCores, long memoryMib, double endAtSeconds) {
        this.endAtSeconds = endAtSeconds;
        this.cores = cores;
        this.coresWhenBusy = Math.min(CORES_GIVEN_OUT * cores, LEAST_SHARE * machineCores);
        this.memoryMib = memoryMib;
        jobs.forEach(job -> lane(job).add(job));
    }

    List<Job> leftOut() {
        return leftOut;
    }

    int systemTestsWaiting() {
        return systemTests.size();
    }

    int waiting() {
        return checks.size() + systemTests.size();
    }

    /**
     * Takes the job that may start now, if there is one.
     *
     * @param load how much of the machine's CPU has lately been in use, from 0 to 1
     */
    Optional<Job> next(Collection<Job> running, double load, double nowSeconds) {
        for (Deque<Job> lane : List.of(checks, systemTests)) {
            while (!lane.isEmpty() && nowSeconds + LEEWAY * lane.peek().cost().seconds() > endAtSeconds) {
                leftOut.add(lane.remove());
            }
        }
        Job job = isTurnOfChecks(running) ? checks.peek() : nextSystemTest(running);
        if (job == null || !(running.isEmpty() || fits(job, running, load, nowSeconds))) {
            return Optional.empty();
        }
        if (job.kind().startsSandboxes()) {
            nextSandboxAtSeconds = nowSeconds + START_CPU_SECONDS / cores;
        }
        lane(job).remove(job);
        return Optional.of(job);
    }

    static double cores(Collection<Job> jobs) {
        return jobs.stream().mapToDouble(job -> job.cost().cores()).sum();
    }

    /** On few cores, one that is too large to run beside the checks would keep all the others waiting for their end. */
    private @Nullable Job nextSystemTest(Collection<Job> running) {
        double left = CORES_GIVEN_OUT * cores - coresOfChecks(running);
        return systemTests.stream()
                .filter(job -> coresOfChecks(running) == 0 || job.cost().cores() <= left)
                .findFirst()
                .orElse(null);
    }

    private double coresOfChecks(Collection<Job> running) {
        return cores(running.stream().filter(job -> lane(job) == checks).toList());
    }

    private boolean isTurnOfChecks(Collection<Job> running) {
        Job check = checks.peek();
        double taken = coresOfChecks(running);
        return check != null
                && (systemTests.isEmpty()
                        || taken == 0
                        || taken + check.cost().cores() <= SHARE_OF_CHECKS * CORES_GIVEN_OUT * cores);
    }

    private boolean fits(Job job, Collection<Job> running, double load, double nowSeconds) {
        long memoryTaken =
                running.stream().mapToLong(one -> one.cost().memoryMib()).sum();
        return cores(running) + job.cost().cores() <= (load < BUSY ? CORES_GIVEN_OUT * cores : coresWhenBusy)
                && memoryTaken + job.cost().memoryMib() <= MEMORY_GIVEN_OUT * memoryMib
                && (!job.kind().startsSandboxes() || nowSeconds >= nextSandboxAtSeconds);
    }

    private Deque<Job> lane(Job job) {
        return job.kind().startsSandboxes() ? systemTests : checks;
    }
}

package io.twinlog.agent.tiered;

import io.twinlog.core.call.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/**
 * Takes logs through the steps of their mending, and repeats each until it succeeds. Each step has threads of its own, since
 * a replica that waits for an earlier one holds up its partition, and with it the recovery point.
 *
 * @param <T> a log
 */
final class Mending<T> {
    static final Duration RETRY = Duration.ofMillis(500);
    private static final int THREADS_A_STEP = 8;

    enum Step {
        /** Appends wait for this. */
        PRODUCERS,
        /** Reads wait for this. */
        SEGMENTS,
        /** Nothing waits for this, and it takes longest. */
        DELETIONS
    }

    private record Task<T>(Step step, T log) {}

    private record Lane(Step step, int index) {}

    private final Supplier<Loop> newLoop;
    private final BiPredicate<Step, T> work;
    private final Set<Task<T>> due = ConcurrentHashMap.newKeySet();
    private final Map<Lane, Loop> loops = new ConcurrentHashMap<>();

    /** @param work blocks, and returns whether the step is done */
    Mending(Supplier<Loop> newLoop, BiPredicate<Step, T> work) {
        this.newLoop = newLoop;
        this.work = work;
    }

    void beginSoon(T log) {
        schedule(Duration.ZERO, new Task<>(Step.PRODUCERS, log));
    }

    /** Blocks for one attempt at the first step. */
    void begin(T log) {
        attempt(new Task<>(Step.PRODUCERS, log));
    }

    private void schedule(Duration delay, Task<T> task) {
        if (due.add(task)) {
            Lane lane = new Lane(task.step(), Math.floorMod(task.log().hashCode(), THREADS_A_STEP));
            loops.computeIfAbsent(lane, absent -> newLoop.get()).schedule(delay, () -> {
                due.remove(task);
                attempt(task);
            });
        }
    }

    private void attempt(Task<T> task) {
        if (!work.test(task.step(), task.log())) {
            schedule(RETRY, task);
        } else if (task.step() != Step.DELETIONS) {
            Step next = task.step() == Step.PRODUCERS ? Step.SEGMENTS : Step.DELETIONS;
            schedule(Duration.ZERO, new Task<>(next, task.log()));
        }
    }
}

package io.twinlog.agent.mirror;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A long run of the simulation, outside the test suite. It goes on after a failure, and counts. */
public final class SimSeries {
    private static final int REPORT_EVERY = 5000;

    private SimSeries() {}

    /** Takes the first seed, how many, the threads and optionally a weakening; or {@code shrink} and seeds. */
    public static void main(String[] arguments) throws Exception {
        if (arguments[0].equals("shrink")) {
            try (LogSimulation simulation = new LogSimulation(SimWeakening.NONE)) {
                for (String seed : List.of(arguments).subList(1, arguments.length)) {
                    System.out.println(
                            "Seed " + seed + "\n" + String.join("\n", simulation.shrink(Long.parseLong(seed))));
                }
            }
            System.exit(0);
        }
        long first = Long.parseLong(arguments[0]);
        long end = first + Long.parseLong(arguments[1]);
        int threads = Integer.parseInt(arguments[2]);
        SimWeakening weakening = arguments.length > 3 ? SimWeakening.valueOf(arguments[3]) : SimWeakening.NONE;
        AtomicLong next = new AtomicLong(first);
        AtomicLong ran = new AtomicLong();
        AtomicLong failed = new AtomicLong();
        long start = System.nanoTime();
        Runnable report = () -> System.out.printf(
                "%d ran from seed %d, %d failed, in %d s%n",
                ran.get(), first, failed.get(), TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - start));
        Callable<Void> worker = () -> {
            try (LogSimulation simulation = new LogSimulation(weakening)) {
                for (long seed = next.getAndIncrement(); seed < end; seed = next.getAndIncrement()) {
                    Optional<String> broken = simulation.run(seed);
                    if (broken.isPresent()) {
                        failed.incrementAndGet();
                        System.out.println("FAILED " + seed + " " + broken.get());
                        // One failure shows that a weakening is found.
                        next.accumulateAndGet(weakening == SimWeakening.NONE ? 0 : end, Math::max);
                    }
                    if (ran.incrementAndGet() % REPORT_EVERY == 0) {
                        report.run();
                    }
                }
                return null;
            }
        };
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        try {
            for (Future<Void> result : pool.invokeAll(Collections.nCopies(threads, worker))) {
                result.get();
            }
        } catch (ExecutionException e) {
            e.printStackTrace();
            failed.incrementAndGet();
        }
        report.run();
        // Kafka leaves threads running.
        System.exit(failed.get() == 0 ? 0 : 1);
    }
}

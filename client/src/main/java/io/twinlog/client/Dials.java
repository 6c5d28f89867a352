package io.twinlog.client;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Dials alternatives side by side, so that a silent one costs a short wait and not the whole timeout. */
final class Dials {
    private static final long STAGGER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final Executor THREADS = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "twinlog-dial");
        thread.setDaemon(true);
        return thread;
    });

    private Dials() {}

    /**
     * The result of the first dial to succeed. Candidates start in order: the next when one fails, and twice as many
     * after each wait with no outcome.
     *
     * @param dial is given the time left, and must keep to it
     * @param discard takes the results that come too late
     */
    static <C, T> T first(List<C> candidates, Duration timeout, BiFunction<C, Duration, T> dial, Consumer<T> discard) {
        if (candidates.size() == 1) {
            return dial.apply(candidates.get(0), timeout);
        }
        long deadline = System.nanoTime() + timeout.toNanos();
        long staggerNanos = Math.min(STAGGER_NANOS, timeout.toNanos() / 4);
        CompletableFuture<T> winner = new CompletableFuture<>();
        BlockingQueue<CompletableFuture<?>> ended = new LinkedBlockingQueue<>();
        Iterator<C> waiting = candidates.iterator();
        RuntimeException failure = new NoAnswer("none of the addresses answered in time");
        int running = 0;
        int wanted = 1;
        try {
            while (!winner.isDone()) {
                for (; running < wanted && waiting.hasNext() && deadline - System.nanoTime() > 0; running++) {
                    C candidate = waiting.next();
                    CompletableFuture<?> attempt = CompletableFuture.runAsync(
                            () -> {
                                T result = dial.apply(candidate, Duration.ofNanos(deadline - System.nanoTime()));
                                if (!winner.complete(result)) {
                                    discard.accept(result);
                                }
                            },
                            THREADS);
                    attempt.whenComplete((done, failed) -> ended.add(attempt));
                }
                // A slow name server keeps to no deadline.
                if (running == 0 || System.nanoTime() - deadline > staggerNanos) {
                    break;
                }
                CompletableFuture<?> attempt = ended.poll(staggerNanos, TimeUnit.NANOSECONDS);
                if (attempt == null) {
                    wanted = Math.min(candidates.size(), wanted * 2 + 1);
                } else {
                    running--;
                    failure = moreTelling(failure, attempt);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        if (winner.cancel(false)) {
            throw failure;
        }
        return winner.join();
    }

    /** Refused credentials or unusable settings say more than an address where nothing answers. */
    private static RuntimeException moreTelling(RuntimeException known, CompletableFuture<?> attempt) {
        Throwable cause = attempt.handle((done, failed) -> failed == null ? known : failed.getCause())
                .join();
        if (!(known instanceof NoAnswer)) {
            return known;
        }
        return cause instanceof RuntimeException unchecked ? unchecked : new Refusal(cause.toString());
    }
}

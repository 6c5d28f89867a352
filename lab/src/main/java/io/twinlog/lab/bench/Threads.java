package io.twinlog.lab.bench;

import io.twinlog.core.Futures;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaFuture;

/** Doing things at once, each on a thread of its own. */
final class Threads {
    private Threads() {}

    static <T> CompletableFuture<T> start(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, task -> new Thread(task, "bench").start());
    }

    /** Returns or fails only when all have ended. */
    static <T> void each(Collection<T> items, Consumer<T> work) {
        Futures.await(CompletableFuture.allOf(items.stream()
                .map(item -> start(() -> {
                    work.accept(item);
                    return item;
                }))
                .toArray(CompletableFuture[]::new)));
    }

    static <T> T await(KafkaFuture<T> future) {
        return Futures.await(future.toCompletionStage().toCompletableFuture());
    }

    static void sleep(Duration time) {
        sleepUntil(System.nanoTime() + time.toNanos());
    }

    static void sleepUntil(long dueNanos) {
        for (long left = dueNanos - System.nanoTime(); left > 0; left = dueNanos - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }
}

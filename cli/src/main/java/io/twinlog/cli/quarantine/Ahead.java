package io.twinlog.cli.quarantine;

import io.twinlog.core.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Makes calls for many items a few at a time, and takes their answers in order. */
final class Ahead {
    /** Half of what a broker allows one reader. */
    private static final int CALLS = 16;

    private Ahead() {}

    static <T, R> void each(List<T> items, Function<T, R> call, Consumer<R> take) {
        ExecutorService threads = Executors.newFixedThreadPool(CALLS);
        try {
            Deque<CompletableFuture<R>> underWay = new ArrayDeque<>();
            for (T item : items) {
                if (underWay.size() == CALLS) {
                    take.accept(Futures.await(underWay.remove()));
                }
                underWay.add(CompletableFuture.supplyAsync(() -> call.apply(item), threads));
            }
            underWay.forEach(answer -> take.accept(Futures.await(answer)));
        } finally {
            threads.shutdownNow();
        }
    }
}

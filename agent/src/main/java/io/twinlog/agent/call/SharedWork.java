package io.twinlog.agent.call;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Runs slow work one batch at a time. What threads bring while a batch is under way shares the next. */
public final class SharedWork<T> {
    private final Consumer<List<T>> work;
    private final ToIntFunction<T> size;
    private final int batchSize;
    private final Queue<Waiting<T>> waiting = new ArrayDeque<>();
    private boolean working;

    private record Waiting<T>(T item, CompletableFuture<T> done) {}

    public SharedWork(Consumer<List<T>> work) {
        this(work, item -> 0, 1);
    }

    /** @param batchSize at which a batch takes no more items */
    public SharedWork(Consumer<List<T>> work, ToIntFunction<T> size, int batchSize) {
        this.work = work;
        this.size = size;
        this.batchSize = batchSize;
    }

    /** Blocks until a batch with this item has been run, on one of its threads. If that fails, so do all who shared it. */
    public void run(T item) {
        Waiting<T> own = new Waiting<>(item, new CompletableFuture<>());
        synchronized (this) {
            waiting.add(own);
        }
        for (List<Waiting<T>> batch; !(batch = awaitTurn(own)).isEmpty(); ) {
            try {
                work.accept(batch.stream().map(Waiting::item).toList());
                batch.forEach(each -> each.done().complete(each.item()));
            } catch (RuntimeException | Error e) {
                batch.forEach(failed -> failed.done().completeExceptionally(e));
            }
            endTurn();
        }
        Futures.await(own.done());
    }

    /** What this thread is to run; nothing once its own item has been. */
    private synchronized List<Waiting<T>> awaitTurn(Waiting<T> own) {
        try {
            while (working && !own.done().isDone()) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new NoAnswer("the broker is stopping");
        }
        List<Waiting<T>> batch = new ArrayList<>();
        for (int taken = 0; !own.done().isDone() && !waiting.isEmpty() && taken < batchSize; working = true) {
            taken += size.applyAsInt(waiting.element().item());
            batch.add(waiting.remove());
        }
        return batch;
    }

    private synchronized void endTurn() {
        working = false;
        notifyAll();
    }
}

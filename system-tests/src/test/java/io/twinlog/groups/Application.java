package io.twinlog.groups;

import io.twinlog.core.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A client that runs on a thread of its own until it is closed. Closing throws what stopped it, if anything did. */
abstract class Application implements AutoCloseable {
    private volatile boolean closing;
    private CompletableFuture<Void> running = CompletableFuture.completedFuture(null);

    /** Works until {@link #isClosing}, and closes its clients. */
    abstract void work() throws InterruptedException;

    final void start() {
        running = CompletableFuture.runAsync(
                () -> {
                    try {
                        work();
                    } catch (InterruptedException e) {
                        throw new IllegalStateException(e);
                    }
                },
                task -> new Thread(task, getClass().getSimpleName()).start());
    }

    final boolean isClosing() {
        return closing;
    }

    final void checkAlive() {
        if (running.isDone()) {
            Futures.await(running);
        }
    }

    @Override
    public final void close() {
        closing = true;
        Futures.await(running.orTimeout(Clients.LIMIT.toSeconds(), TimeUnit.SECONDS));
    }
}

package io.twinlog.agent.records;

import io.twinlog.core.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Joins the small entries that threads append to one partition while an earlier append is on its way. */
final class SharedAppends {
    private static final int BATCH_BYTES = 1 << 20;

    private final ToLongFunction<List<LogCalls.Entry>> send;
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private boolean sending;

    private record Waiting(LogCalls.Entry entry, CompletableFuture<Long> offset) {}

    /** @param send blocks until the entries are replicated, and gives the first one's offset */
    SharedAppends(ToLongFunction<List<LogCalls.Entry>> send) {
        this.send = send;
    }

    /** Blocks until the entry is replicated, and returns its offset. If its batch fails, so do all who shared it. */
    long append(LogCalls.Entry entry) throws InterruptedException {
        Waiting own = new Waiting(entry, new CompletableFuture<>());
        synchronized (this) {
            waiting.add(own);
        }
        for (List<Waiting> batch; !(batch = awaitTurn(own)).isEmpty(); ) {
            try {
                long offset =
                        send.applyAsLong(batch.stream().map(Waiting::entry).toList());
                for (Waiting sent : batch) {
                    sent.offset().complete(offset++);
                }
            } catch (RuntimeException | Error e) {
                batch.forEach(failed -> failed.offset().completeExceptionally(e));
            }
            endTurn();
        }
        return Futures.await(own.offset());
    }

    /** What this thread is to send; nothing once its own entry has been. */
    private synchronized List<Waiting> awaitTurn(Waiting own) throws InterruptedException {
        while (sending && !own.offset().isDone()) {
            wait();
        }
        List<Waiting> batch = new ArrayList<>();
        for (int bytes = 0; !own.offset().isDone() && !waiting.isEmpty() && bytes < BATCH_BYTES; sending = true) {
            bytes += waiting.element().entry().bytes();
            batch.add(waiting.remove());
        }
        return batch;
    }

    private synchronized void endTurn() {
        sending = false;
        notifyAll();
    }
}

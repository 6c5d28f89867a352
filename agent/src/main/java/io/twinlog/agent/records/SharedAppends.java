package io.twinlog.agent.records;

import io.twinlog.agent.call.SharedWork;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/** Joins the small entries that threads append to one partition while an earlier append is on its way. */
final class SharedAppends {
    private static final int BATCH_BYTES = 1 << 20;

    private final ToLongFunction<List<LogCalls.Entry>> send;
    private final SharedWork<Waiting> batches =
            new SharedWork<>(this::send, waiting -> waiting.entry().bytes(), BATCH_BYTES);

    private record Waiting(LogCalls.Entry entry, AtomicLong offset) {}

    /** @param send blocks until the entries are replicated, and gives the first one's offset */
    SharedAppends(ToLongFunction<List<LogCalls.Entry>> send) {
        this.send = send;
    }

    /** Blocks until the entry is replicated, and returns its offset. If its batch fails, so do all who shared it. */
    long append(LogCalls.Entry entry) {
        Waiting own = new Waiting(entry, new AtomicLong());
        batches.run(own);
        return own.offset().get();
    }

    private void send(List<Waiting> batch) {
        long offset = send.applyAsLong(batch.stream().map(Waiting::entry).toList());
        for (Waiting sent : batch) {
            sent.offset().set(offset++);
        }
    }
}

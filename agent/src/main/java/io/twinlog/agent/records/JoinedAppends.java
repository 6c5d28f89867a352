package io.twinlog.agent.records;

import io.twinlog.agent.call.SharedWork;
import io.twinlog.agent.records.LogCalls.Entry;
import io.twinlog.core.NoAnswer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** At the leader of one of Twinlog's own partitions: all that the brokers send while one append is synced shares the next sync. */
final class JoinedAppends {
    private static final int BATCH_BYTES = 1 << 20;

    private final Supplier<Target> target;
    private final Function<MemoryRecords, CompletableFuture<Long>> write;
    private final AppendFence fence = new AppendFence();
    private final SharedWork<Waiting> batches = new SharedWork<>(this::append, Waiting::bytes, BATCH_BYTES);

    record Target(UnifiedLog log, int leaderEpoch) {}

    private record Waiting(List<Entry> entries, AppendFence.@Nullable Turn turn, CompletableFuture<Long> firstOffset) {
        int bytes() {
            return entries.stream().mapToInt(Entry::bytes).sum();
        }
    }

    /** @param write blocks until the records are in the local log, and gives the first one's offset once they are replicated */
    JoinedAppends(Supplier<Target> target, Function<MemoryRecords, CompletableFuture<Long>> write) {
        this.target = target;
        this.write = write;
    }

    /** Blocks until the entries are in the local log. Gives the first one's offset once they are replicated. */
    CompletableFuture<Long> append(List<Entry> entries, AppendFence.@Nullable Turn turn) {
        Waiting own = new Waiting(entries, turn, new CompletableFuture<>());
        batches.run(own);
        return own.firstOffset();
    }

    private void append(List<Waiting> batch) {
        Target local = target.get();
        CompletableFuture<Long> written = new CompletableFuture<>();
        List<Entry> entries = new ArrayList<>();
        for (Waiting sent : batch) {
            int place = entries.size();
            try {
                AppendFence.Turn turn = sent.turn();
                if (turn != null) {
                    fence.admit(turn, local.leaderEpoch());
                }
                entries.addAll(sent.entries());
                forward(written.thenApply(first -> first + place), sent.firstOffset());
            } catch (NoAnswer overtaken) {
                sent.firstOffset().completeExceptionally(overtaken);
            }
        }
        if (!entries.isEmpty()) {
            forward(write.apply(records(LateEntries.voided(entries, local::log))), written);
        }
    }

    private static void forward(CompletableFuture<Long> from, CompletableFuture<Long> to) {
        from.whenComplete((offset, failure) -> {
            if (failure == null) {
                to.complete(offset);
            } else {
                to.completeExceptionally(failure);
            }
        });
    }

    private static MemoryRecords records(List<Entry> entries) {
        return MemoryRecords.withRecords(
                Compression.NONE,
                entries.stream()
                        .map(entry ->
                                new SimpleRecord(System.currentTimeMillis(), Utils.utf8(entry.key()), entry.value()))
                        .toArray(SimpleRecord[]::new));
    }
}

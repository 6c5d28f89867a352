package io.twinlog.agent.replica;

import io.twinlog.core.Futures;
import io.twinlog.core.call.Done;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Stores entries for many threads, one batch at a time. All that gathers meanwhile for one owner is the next batch. */
final class SharedStores<O, K, V> {
    private record Batch<K, V>(Map<K, V> entries, CompletableFuture<Done> stored) {}

    private final BiConsumer<O, Map<K, V>> store;
    private final Map<O, Batch<K, V>> gathering = new HashMap<>();
    private final Object storing = new Object();

    SharedStores(BiConsumer<O, Map<K, V>> store) {
        this.store = store;
    }

    /** Blocks until the entries' batch is stored, and fails if that does. */
    void store(O owner, Map<K, V> entries) {
        Batch<K, V> batch;
        synchronized (gathering) {
            batch = gathering.computeIfAbsent(owner, absent -> new Batch<>(new HashMap<>(), new CompletableFuture<>()));
            batch.entries().putAll(entries);
        }
        synchronized (storing) {
            if (!batch.stored().isDone()) {
                synchronized (gathering) {
                    gathering.remove(owner);
                }
                try {
                    store.accept(owner, batch.entries());
                    batch.stored().complete(Done.DONE);
                } catch (RuntimeException | Error e) {
                    batch.stored().completeExceptionally(e);
                    throw e;
                }
            }
        }
        Futures.await(batch.stored());
    }
}

package io.twinlog.agent.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.NoAnswer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class SharedStoresTest {
    @Test
    void thoseThatWaitForOneStoreShareTheNextAndItsFailure() throws Exception {
        List<Set<Integer>> batches = new CopyOnWriteArrayList<>();
        CompletableFuture<Void> firstEnds = new CompletableFuture<>();
        SharedStores<String, Integer, String> stores = new SharedStores<>((owner, entries) -> {
            batches.add(Set.copyOf(entries.keySet()));
            firstEnds.join();
            if (entries.containsKey(2)) {
                throw new NoAnswer("no controller");
            }
        });
        Set<Integer> failed = ConcurrentHashMap.newKeySet();
        List<Thread> threads = new CopyOnWriteArrayList<>();
        for (int key : List.of(0, 1, 2, 3)) {
            Thread thread = new Thread(() -> {
                try {
                    stores.store(key == 3 ? "other" : "main", Map.of(key, ""));
                } catch (NoAnswer e) {
                    failed.add(key);
                }
            });
            threads.add(thread);
            thread.start();
            while (thread.getState() != (key == 0 ? Thread.State.WAITING : Thread.State.BLOCKED)) {
                Thread.sleep(1);
            }
        }
        firstEnds.complete(null);
        for (Thread thread : threads) {
            thread.join();
        }

        assertThat(batches).containsExactlyInAnyOrder(Set.of(0), Set.of(1, 2), Set.of(3));
        assertThat(failed).containsExactlyInAnyOrder(1, 2);
    }
}

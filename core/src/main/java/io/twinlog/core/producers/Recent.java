package io.twinlog.core.producers;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Remembers a bounded number of entries, and forgets the least recently used. Safe on any thread. */
public final class Recent<K, V> {
    private final int capacity;
    private final Map<K, V> entries = new LinkedHashMap<>(16, 0.75f, true);

    public Recent(int capacity) {
        this.capacity = capacity;
    }

    public synchronized @Nullable V get(K key) {
        return entries.get(key);
    }

    /** Returns the value that was there before. */
    public synchronized @Nullable V put(K key, V value) {
        V previous = entries.put(key, value);
        if (entries.size() > capacity) {
            entries.remove(entries.keySet().iterator().next());
        }
        return previous;
    }

    /** Returns the value that was there. */
    public synchronized @Nullable V remove(K key) {
        return entries.remove(key);
    }

    public synchronized Map<K, V> copy() {
        return Map.copyOf(entries);
    }
}

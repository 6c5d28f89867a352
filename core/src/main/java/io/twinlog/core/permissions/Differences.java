package io.twinlog.core.permissions;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds the few changes between two large maps that share their other values, so that only those are worked on. */
public final class Differences {
    private Differences() {}

    /** The keys that were added, removed or given another value. */
    @SuppressWarnings("ReferenceEquality")
    public static <K, V> Set<K> between(Map<K, V> before, Map<K, V> after) {
        Set<K> keys = new HashSet<>();
        if (before == after) {
            return keys;
        }
        int added = 0;
        for (Map.Entry<K, V> entry : after.entrySet()) {
            V earlier = before.get(entry.getKey());
            if (earlier != entry.getValue() && !entry.getValue().equals(earlier)) {
                keys.add(entry.getKey());
                added += earlier == null ? 1 : 0;
            }
        }
        if (before.size() + added > after.size()) {
            before.keySet().stream().filter(key -> !after.containsKey(key)).forEach(keys::add);
        }
        return keys;
    }
}

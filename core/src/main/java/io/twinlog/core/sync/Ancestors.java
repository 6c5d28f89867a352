package io.twinlog.core.sync;

import io.twinlog.core.link.StateCodec;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The topics whose remote segments a {@linkplain Successors successor} has taken over. A store files a segment under its
 * topic's name and ID, and cannot rename it.
 *
 * @param names by topic ID
 */
public record Ancestors(Map<UUID, String> names) {
    public static final Ancestors NONE = new Ancestors(Map.of());
    public static final String OWNER = StateCodec.CLUSTER;

    private static final String PREFIX = "ancestors.";

    public static String key(UUID heir) {
        return PREFIX + heir;
    }

    /** The topics that have such a note among these. */
    public static Stream<UUID> heirs(Set<String> keys) {
        return keys.stream()
                .filter(key -> key.startsWith(PREFIX))
                .map(key -> UUID.fromString(key.substring(PREFIX.length())));
    }

    public Ancestors and(UUID id, String name) {
        Map<UUID, String> all = new TreeMap<>(names);
        all.put(id, name);
        return new Ancestors(all);
    }
}

package io.twinlog.agent.controller;

import io.twinlog.core.link.StateCodec;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Digest;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The groups whose offsets a migration has copied, so that a new driver can tell them from this cluster's own. They are kept
 * in parts, so that a new group rewrites little.
 */
public record CopiedGroups(Set<Long> digests) {
    private static final String PREFIX = "copied-groups.";
    private static final int PARTS = 64;

    public static long digest(UUID migration, String group) {
        return Long.parseLong(Digest.of(migration + group).substring(0, 15), 16);
    }

    public static Set<Long> in(Map<String, String> state) {
        return keys().flatMap(key -> StateCodec.attachment(state, Migration.OWNER, key).stream())
                .flatMap(json -> Json.read(json, CopiedGroups.class).digests().stream())
                .collect(Collectors.toSet());
    }

    /** The settings that change when just these are stored. */
    static Map<String, String> only(Set<Long> digests, Map<String, String> state) {
        Map<String, String> values = new HashMap<>();
        keys().forEach(key -> values.put(key, ""));
        digests.stream()
                .collect(Collectors.groupingBy(
                        digest -> PREFIX + Math.floorMod(digest, PARTS), Collectors.toCollection(TreeSet::new)))
                .forEach((key, part) -> values.put(key, Json.write(new CopiedGroups(part))));
        return StateCodec.changes(state, Migration.OWNER, values);
    }

    private static Stream<String> keys() {
        return IntStream.range(0, PARTS).mapToObj(part -> PREFIX + part);
    }
}

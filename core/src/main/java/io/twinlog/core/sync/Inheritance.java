package io.twinlog.core.sync;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Which settings of a standby's copies only stand in for the writer's defaults. After a flip they must not cross back as
 * if someone had set them.
 *
 * @param defaults the writer's, as they were set on the copies
 * @param chosen for each of those, the topics that set the same value themselves
 */
public record Inheritance(Map<String, String> defaults, Map<String, Set<UUID>> chosen) {
    /** The name of the attachment. */
    public static final String KEY = "inherited";

    public static final Inheritance NONE = new Inheritance(Map.of(), Map.of());

    static Inheritance of(Map<String, String> defaults, List<TopicSpec> writers) {
        Map<String, Set<UUID>> chosen = new TreeMap<>();
        for (TopicSpec topic : writers) {
            defaults.forEach((key, value) -> {
                if (value.equals(topic.settings().get(key))) {
                    chosen.computeIfAbsent(key, absent -> new TreeSet<>()).add(topic.id());
                }
            });
        }
        return new Inheritance(defaults, chosen);
    }

    /** @param wasCopy whether a topic was here before this cluster became the writer */
    public Catalog mark(Catalog own, Predicate<UUID> wasCopy) {
        List<TopicSpec> topics = own.topics().stream()
                .map(topic -> wasCopy.test(topic.id()) ? topic.inheriting(keysOf(topic)) : topic)
                .toList();
        return new Catalog(topics, own.coordinatorLogs(), own.defaults(), own.brokers());
    }

    private Set<String> keysOf(TopicSpec topic) {
        return defaults.keySet().stream()
                .filter(key ->
                        Objects.equals(defaults.get(key), topic.settings().get(key)))
                .filter(key -> !chosen.getOrDefault(key, Set.of()).contains(topic.id()))
                .collect(Collectors.toSet());
    }
}

package io.twinlog.core.sync;

import io.twinlog.core.link.PartitionId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A topic as one cluster has it, or should.
 *
 * @param settings those set on the topic itself
 * @param leaders each partition's preferred leader, as its rank among the cluster's broker IDs; empty if any will do
 * @param inherited the settings that only stand in for an earlier writer's defaults
 */
public record TopicSpec(
        String name,
        UUID id,
        int partitions,
        int replicationFactor,
        Map<String, String> settings,
        List<Integer> leaders,
        Set<String> inherited) {
    public TopicSpec {
        inherited = Collections.unmodifiableSet(new TreeSet<>(Objects.requireNonNullElse(inherited, Set.of())));
        settings = Collections.unmodifiableMap(new TreeMap<>(settings));
        // Release 0.1.0 sends none.
        leaders = List.copyOf(Objects.requireNonNullElse(leaders, List.of()));
    }

    public TopicSpec(
            String name,
            UUID id,
            int partitions,
            int replicationFactor,
            Map<String, String> settings,
            List<Integer> leaders) {
        this(name, id, partitions, replicationFactor, settings, leaders, Set.of());
    }

    public TopicSpec(String name, UUID id, int partitions, int replicationFactor, Map<String, String> settings) {
        this(name, id, partitions, replicationFactor, settings, List.of());
    }

    TopicSpec inheriting(Set<String> keys) {
        return new TopicSpec(name, id, partitions, replicationFactor, settings, leaders, keys);
    }

    public static Set<PartitionId> partitionsOf(Collection<TopicSpec> topics) {
        return topics.stream()
                .flatMap(topic ->
                        IntStream.range(0, topic.partitions()).mapToObj(index -> new PartitionId(topic.id(), index)))
                .collect(Collectors.toSet());
    }
}

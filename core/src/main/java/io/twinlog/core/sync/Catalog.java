package io.twinlog.core.sync;

import io.twinlog.core.link.Shadow;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The topics that one cluster has for a link.
 *
 * @param coordinatorLogs Kafka's own topics that the standby shadows
 * @param defaults the value of each topic setting where a topic does not set it
 * @param brokers how many brokers are registered
 */
public record Catalog(
        List<TopicSpec> topics, List<TopicSpec> coordinatorLogs, Map<String, String> defaults, int brokers) {
    public Catalog {
        defaults = new TreeMap<>(defaults);
        // Kafka converts log.retention.hours=-1 like any other number of hours, and then refuses that on a topic.
        defaults.computeIfPresent("retention.ms", (key, value) -> value.trim().startsWith("-") ? "-1" : value);
    }

    public Optional<TopicSpec> source(Shadow shadow) {
        return coordinatorLogs.stream()
                .filter(log -> log.name().equals(shadow.sourceTopic()))
                .findFirst();
    }

    public Map<String, TopicSpec> byName() {
        return topics.stream().collect(Collectors.toMap(TopicSpec::name, topic -> topic));
    }
}

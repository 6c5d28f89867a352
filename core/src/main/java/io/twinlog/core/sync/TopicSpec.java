package io.twinlog.core.sync;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * A topic as one cluster has it, or should.
 *
 * @param settings those set on the topic itself
 */
public record TopicSpec(String name, UUID id, int partitions, int replicationFactor, Map<String, String> settings) {
    public TopicSpec {
        settings = Collections.unmodifiableMap(new TreeMap<>(settings));
    }
}

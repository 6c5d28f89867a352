package io.twinlog.core.report;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How fast a topic's logs have grown on this cluster in the last seconds: what is written on a writer, and copied on a standby. */
public record TopicTraffic(String topic, double bytesPerSecond, double recordsPerSecond) {
    /** One entry for each topic, by name. */
    public static List<TopicTraffic> sum(Stream<TopicTraffic> parts) {
        return List.copyOf(
                parts.collect(Collectors.toMap(TopicTraffic::topic, part -> part, TopicTraffic::plus, TreeMap::new))
                        .values());
    }

    private TopicTraffic plus(TopicTraffic other) {
        return new TopicTraffic(
                topic, bytesPerSecond + other.bytesPerSecond, recordsPerSecond + other.recordsPerSecond);
    }
}

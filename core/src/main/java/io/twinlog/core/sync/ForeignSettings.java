package io.twinlog.core.sync;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The settings of a copy whose source may run a much older Kafka.
 *
 * @param dropped the topic's own settings that this Kafka does not know, or that stay with the source
 */
public record ForeignSettings(Map<String, String> settings, Set<String> dropped) {
    /** Kafka 3.6 split it in two, which count only where they are not unlimited. */
    private static final String TIME_DIFFERENCE = "message.timestamp.difference.max.ms";

    private static final List<String> TIME_BOUNDS =
            List.of("message.timestamp.before.max.ms", "message.timestamp.after.max.ms");
    private static final String UNLIMITED = String.valueOf(Long.MAX_VALUE);
    private static final long LEAST_SEGMENT_BYTES = 1 << 20;

    /**
     * @param own those set on the source's topic
     * @param effective those, and the source's defaults for the rest
     * @param defaults this cluster's, for every setting that it knows
     */
    public static ForeignSettings of(
            Map<String, String> own, Map<String, String> effective, Map<String, String> defaults) {
        Map<String, String> theirs = new TreeMap<>(effective);
        for (String bound : TIME_BOUNDS) {
            if (theirs.getOrDefault(bound, UNLIMITED).equals(UNLIMITED)) {
                theirs.put(bound, effective.getOrDefault(TIME_DIFFERENCE, UNLIMITED));
            }
        }
        Map<String, String> settings = TopicSettings.inherited(catalog(theirs), catalog(defaults));
        Set<String> dropped = new TreeSet<>();
        own.forEach((key, value) -> {
            if (defaults.containsKey(key) && !TopicSettings.isLocal(key) && !key.matches("(remote|local)\\..*")) {
                settings.put(key, theirs.getOrDefault(key, value));
            } else if (!key.equals(TIME_DIFFERENCE)) {
                dropped.add(key);
            }
        });
        settings.computeIfPresent(
                "segment.bytes",
                (key, bytes) -> String.valueOf(Math.max(LEAST_SEGMENT_BYTES, Long.parseLong(bytes.trim()))));
        return new ForeignSettings(settings, dropped);
    }

    private static Catalog catalog(Map<String, String> defaults) {
        return new Catalog(List.of(), List.of(), defaults, 0);
    }
}

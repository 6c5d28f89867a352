package io.twinlog.core.sync;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Kafka cannot rename a topic, so one is deleted and its successor created in one step. A successor's ID follows from the
 * old one, which tells a broker whose files are whose, however long it was away.
 */
public final class Successors {
    /** The same topic can be set aside again, once a writer that was restored has brought it back. */
    private static final int CHOICES = 4;

    /** Between two restores there are two steps, but release 0.5.0 noted none. */
    private static final int MISSED_STEPS = 6;

    private static final int NAME_BASED = 3;

    private Successors() {}

    /** The name of the cluster's attachment which says that a restore gave a topic this ID. It stays for good. */
    public static String noteOfRestore(UUID topic) {
        return "restored." + topic;
    }

    /** Those that exist, of the first step that has any. The search begins anew from each restore on the way. */
    public static List<UUID> nearest(UUID topic, Predicate<UUID> exists, Set<String> notes) {
        List<UUID> step = List.of(topic);
        for (int steps = 0; steps < MISSED_STEPS; ) {
            step = step.stream().flatMap(id -> of(id).stream()).toList();
            if (step.stream().anyMatch(exists)) {
                return step.stream().filter(exists).toList();
            }
            List<UUID> restored = step.stream()
                    .filter(id -> notes.contains(noteOfRestore(id)))
                    .toList();
            step = restored.isEmpty() ? step : restored;
            steps = restored.isEmpty() ? steps + 1 : 0;
        }
        return List.of();
    }

    /** Kafka's own IDs are random, which their version shows. */
    public static boolean isSuccessor(UUID topic) {
        return topic.version() == NAME_BASED;
    }

    public static List<UUID> of(UUID topic) {
        return IntStream.range(0, CHOICES)
                .mapToObj(choice -> UUID.nameUUIDFromBytes((topic + "/" + choice).getBytes(StandardCharsets.UTF_8)))
                // Kafka prints an ID in base 64, and its tools would take a leading '-' for an option.
                .map(id -> new UUID(id.getMostSignificantBits() & Long.MAX_VALUE, id.getLeastSignificantBits()))
                .toList();
    }
}

package io.twinlog.core.sync;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Kafka cannot rename a topic, so one is deleted and its successor created in one step. A successor's ID follows from the
 * old one, which tells a broker whose files are whose, however long it was away.
 */
public final class Successors {
    /** The same topic can be set aside again, once a writer that was restored has brought it back. */
    private static final int CHOICES = 4;

    private Successors() {}

    public static List<UUID> of(UUID topic) {
        return IntStream.range(0, CHOICES)
                .mapToObj(choice -> UUID.nameUUIDFromBytes((topic + "/" + choice).getBytes(StandardCharsets.UTF_8)))
                // Kafka prints an ID in base 64, and its tools would take a leading '-' for an option.
                .map(id -> new UUID(id.getMostSignificantBits() & Long.MAX_VALUE, id.getLeastSignificantBits()))
                .toList();
    }
}

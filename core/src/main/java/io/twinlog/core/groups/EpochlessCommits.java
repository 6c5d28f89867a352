package io.twinlog.core.groups;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges commits that lie beyond a failover's cut and carry no leader epoch. Such an offset may count lost records or
 * new ones, so it is taken for stale until its client shows otherwise. A wrong "stale" can only cause a re-read.
 *
 * <p>Nothing here is durable: the next coordinator starts out suspicious again.
 */
public final class EpochlessCommits {
    /** Kafka's default {@code max.poll.interval.ms}: how long a client may work on its last poll before the failover. */
    public static final Duration WINDOW = Duration.ofMinutes(5);

    /** After that, how long a client must go on advancing to be taken for a reader of this cluster. */
    static final Duration READ_ON = Duration.ofSeconds(10);

    /** A transaction's offsets come from its producer, but its consumer fetched them. */
    public static final String ANY_CLIENT = "";

    private static final int MAX_ENTRIES = 200_000;

    /** @param slot null for all of the group's partitions */
    private record Reader(String group, @Nullable Slot slot, String client) {}

    private record Suspect(long offset, long sinceMillis) {}

    private final Set<Reader> trusted = new HashSet<>();
    private final Map<Reader, Suspect> suspects = new HashMap<>();

    /** The client took its position from this cluster. */
    public synchronized void fetched(String group, String client) {
        trust(new Reader(group, null, client));
        trust(new Reader(group, null, ANY_CLIENT));
    }

    /**
     * @param end where the records from before the failover end
     * @param stored the group's present offset, or -1
     * @param nowMillis the time since the failover
     */
    public synchronized boolean isStale(
            String group, Slot slot, String client, long offset, long end, long stored, long nowMillis) {
        Reader reader = new Reader(group, slot, client);
        boolean late = nowMillis >= WINDOW.toMillis();
        if (stored > end
                || (late && stored < 0)
                || trusted.contains(reader)
                || trusted.contains(new Reader(group, null, client))) {
            return false;
        }
        Suspect suspect = suspects.get(reader);
        if (suspect == null) {
            if (offset > end && suspects.size() < MAX_ENTRIES) {
                suspects.put(reader, new Suspect(offset, nowMillis));
            }
            return offset > end;
        }
        boolean rewound = offset < suspect.offset();
        boolean readOn = late && offset > suspect.offset() && nowMillis - suspect.sinceMillis() >= READ_ON.toMillis();
        if (rewound || readOn) {
            suspects.remove(reader);
            trust(reader);
            return false;
        }
        suspects.put(reader, new Suspect(offset, suspect.sinceMillis()));
        return true;
    }

    private void trust(Reader reader) {
        if (trusted.size() < MAX_ENTRIES) {
            trusted.add(reader);
        }
    }
}

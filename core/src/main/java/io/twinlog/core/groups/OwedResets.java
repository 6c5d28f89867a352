package io.twinlog.core.groups;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.producers.Recent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The members that a coordinator has just told "no offset" after a failover, as a partition's leader knows them. Each is
 * about to ask for one end of the log, and "latest" must then be where it stood, not where the log has got to since.
 *
 * <p>That question names no group, so it is matched by the asker's name, which others may share. A debt therefore ends
 * only when a connection that asked goes on to fetch, and a connection that is reading already is told the truth.
 * Safe on any thread.
 */
public final class OwedResets {
    /** For a client that fetches on another connection than it asked on. Until then it may repeat the question. */
    static final long AFTER_ANSWER_MS = 30_000;

    /** Kafka's default {@code max.poll.interval.ms}. */
    static final long UNASKED_MS = 300_000;

    private static final int MAX_REMEMBERED = 200_000;

    public record Client(String principal, String clientId) {}

    /**
     * An offset, or the end of that generation's records if it comes first. The time is as in a {@link Start}.
     *
     * @param ranThen whether the group is known to have run in that generation, and so may have begun anywhere in it
     */
    public record Place(int generation, long offset, long notedMs, Holder holder, boolean ranThen) {
        public Place(int generation, long offset, long notedMs, Holder holder) {
            this(generation, offset, notedMs, holder, false);
        }

        public Place(int generation, long offset, long notedMs) {
            this(generation, offset, notedMs, Holder.RETURNING);
        }

        /**
         * A member that commits does so within five minutes of a record. So one that left older records without a commit
         * never commits, and where it began says nothing of where it stood.
         *
         * @param lost the generation that the failover ended
         * @param longBefore where the partition ended five minutes before the loss, and when; null if that is not known
         */
        public Place narrowed(int lost, @Nullable Place longBefore) {
            boolean passed = longBefore != null && longBefore.offset > offset;
            if (holder == Holder.KEPT && (longBefore == null || passed)) {
                return new Place(lost, Start.UNKNOWN, 0);
            }
            if (holder == Holder.RETURNING || longBefore == null || offset == Start.UNKNOWN) {
                return this;
            }
            return passed ? longBefore : new Place(generation, offset, Math.max(notedMs, longBefore.notedMs));
        }
    }

    /** What has become of the member that began at a place. */
    public enum Holder {
        /** It may be back, however far behind it was. */
        RETURNING,
        /** It went with the last failover, and its group has no offset at all. */
        GONE,
        /** The last failover kept it, and it began over five minutes before the loss. */
        KEPT
    }

    private record Incurred(Client client, PartitionId partition, String assignment) {}

    private static final class Debt {
        final Place place;
        final Set<String> asking = new HashSet<>();
        final Set<String> reading = new HashSet<>();
        long untilMs;

        Debt(Place place, long untilMs) {
            this.place = place;
            this.untilMs = untilMs;
        }
    }

    private final Map<Client, Map<PartitionId, List<Debt>>> debts = new ConcurrentHashMap<>();
    private final Recent<Incurred, Boolean> incurred = new Recent<>(MAX_REMEMBERED);

    /** @param assignment tells this member's turn from any other. One that looks up its offset again is owed no more */
    public synchronized void owe(Client client, PartitionId partition, String assignment, Place place, long nowMs) {
        if (incurred.put(new Incurred(client, partition, assignment), true) == null) {
            debts.computeIfAbsent(client, same -> new HashMap<>())
                    .computeIfAbsent(partition, same -> new ArrayList<>())
                    .add(new Debt(place, nowMs + UNASKED_MS));
        }
    }

    /** Takes no lock, since every fetch asks. */
    public boolean isEmpty() {
        return debts.isEmpty();
    }

    public boolean owes(Client client) {
        return debts.containsKey(client);
    }

    /** What {@link #asked} would return, for a question that may yet be refused. */
    public synchronized List<Place> places(Client client, String connection, PartitionId partition) {
        return open(client, connection, partition).stream()
                .map(debt -> debt.place)
                .toList();
    }

    /** Notes a question for either end of the log, and returns the places of which "latest" is the lowest. */
    public synchronized List<Place> asked(Client client, String connection, PartitionId partition, long nowMs) {
        List<Debt> open = open(client, connection, partition);
        for (Debt debt : open) {
            debt.asking.add(connection);
        }
        // The others may be those of members that have yet to ask.
        open.stream().findFirst().ifPresent(debt -> debt.untilMs = Math.min(debt.untilMs, nowMs + AFTER_ANSWER_MS));
        return open.stream().map(debt -> debt.place).toList();
    }

    public synchronized void fetched(Client client, String connection, PartitionId partition) {
        List<Debt> open = of(client, partition);
        // The highest goes, so that whoever is left gets no more than it is owed.
        open.stream()
                .filter(debt -> debt.asking.contains(connection))
                .reduce((one, other) -> other.place.offset() > one.place.offset() ? other : one)
                .ifPresent(open::remove);
        for (Debt debt : open) {
            debt.asking.remove(connection);
            debt.reading.add(connection);
        }
    }

    public synchronized void expire(long nowMs) {
        for (Map<PartitionId, List<Debt>> byPartition : debts.values()) {
            byPartition.values().forEach(open -> open.removeIf(debt -> debt.untilMs <= nowMs));
            byPartition.values().removeIf(List::isEmpty);
        }
        debts.values().removeIf(Map::isEmpty);
    }

    private List<Debt> open(Client client, String connection, PartitionId partition) {
        return of(client, partition).stream()
                .filter(debt -> !debt.reading.contains(connection))
                .toList();
    }

    private List<Debt> of(Client client, PartitionId partition) {
        return debts.getOrDefault(client, Map.of()).getOrDefault(partition, List.of());
    }
}

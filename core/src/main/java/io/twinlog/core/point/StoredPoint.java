package io.twinlog.core.point;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.store.Json;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The usable recovery point of one link, as its attachments hold it.
 *
 * <p>Each attachment is a piece with a name of its own, and the point is the highest mark that any piece of the newest
 * generation gives each partition. Rounds are ordered in time, so that is the latest point that anyone stored, and
 * two drivers can write at once without either undoing the other.
 */
public final class StoredPoint {
    public static final String KEY_PREFIX = "point.";

    /** With this many pieces, the next one replaces them all. */
    static final int MAX_PIECES = 64;

    /** @param unprotected partitions that the point goes on without, until they get a mark */
    public record Piece(int generation, Marks marks, Set<PartitionId> unprotected) {}

    private record Contents(int generation, Map<PartitionId, Mark> marks, Set<PartitionId> unprotected) {
        Contents(int generation) {
            this(generation, new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet());
        }
    }

    private volatile Contents contents = new Contents(-1);
    private Set<String> keys = Set.of();

    /** Takes in the link's attachments, reading only the pieces that are new. */
    public synchronized void update(Set<String> attachments, Function<String, Piece> pieces) {
        Set<String> present =
                attachments.stream().filter(key -> key.startsWith(KEY_PREFIX)).collect(Collectors.toSet());
        // Starting afresh when all pieces were replaced drops the marks of deleted topics.
        Contents next = Collections.disjoint(keys, present) ? new Contents(-1) : contents;
        for (String key : present) {
            if (keys.contains(key)) {
                continue;
            }
            Piece piece = pieces.apply(key);
            if (piece.generation() > next.generation()) {
                next = new Contents(piece.generation());
            }
            if (piece.generation() == next.generation()) {
                join(next.marks(), piece.marks().byPartition());
                next.unprotected().addAll(piece.unprotected());
            }
        }
        contents = next;
        keys = present;
    }

    /** The generation whose writer took the point; -1 if there is none. */
    public int generation() {
        return contents.generation();
    }

    public @Nullable Mark mark(PartitionId partition) {
        return contents.marks().get(partition);
    }

    public Map<PartitionId, Mark> marks() {
        return Map.copyOf(contents.marks());
    }

    public boolean isUnprotected(PartitionId partition) {
        Contents now = contents;
        return now.unprotected().contains(partition) && !now.marks().containsKey(partition);
    }

    /** The change of attachments that stores a piece. */
    synchronized Map<String, String> store(Piece piece, String name, Predicate<PartitionId> exists) {
        Map<String, String> changes = new HashMap<>();
        Piece written = piece;
        if (piece.generation() > generation()) {
            keys.forEach(key -> changes.put(key, ""));
        } else if (piece.generation() == generation() && keys.size() >= MAX_PIECES) {
            keys.forEach(key -> changes.put(key, ""));
            Map<PartitionId, Mark> marks = new HashMap<>(contents.marks());
            join(marks, piece.marks().byPartition());
            marks.keySet().removeIf(exists.negate());
            Set<PartitionId> unprotected = new HashSet<>(contents.unprotected());
            unprotected.addAll(piece.unprotected());
            unprotected.removeIf(marks::containsKey);
            written = new Piece(piece.generation(), new Marks(marks), unprotected);
        }
        changes.put(KEY_PREFIX + name, Json.write(written));
        return changes;
    }

    static void join(Map<PartitionId, Mark> into, Map<PartitionId, Mark> marks) {
        marks.forEach((partition, mark) -> into.merge(partition, mark, Mark::max));
    }
}

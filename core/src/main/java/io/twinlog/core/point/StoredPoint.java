package io.twinlog.core.point;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The usable recovery point of one link, as its attachments hold it.
 *
 * <p>Each attachment is a piece with a name of its own, and the point is the highest mark that any piece of the newest
 * generation gives each partition. That keeps each commit that any piece keeps and no other, so two drivers can write
 * at once without either undoing the other.
 */
public final class StoredPoint {
    public static final String KEY_PREFIX = "point.";

    /** With this many pieces, the next one replaces them all. */
    static final int MAX_PIECES = 64;

    /** @param behind every {@link Lanes lane} that the piece's mark of its log does not hold for, with its own mark */
    public record Piece(int generation, Marks marks, Marks behind) {}

    private record Contents(int generation, Map<PartitionId, Mark> marks, Map<PartitionId, Mark> behind) {}

    private volatile Contents contents = new Contents(-1, Map.of(), Map.of());
    private Map<String, Piece> pieces = Map.of();

    /** Takes in the link's attachments, reading only the pieces that are new. */
    public synchronized void update(Set<String> attachments, Function<String, Piece> read) {
        Map<String, Piece> present = new HashMap<>();
        attachments.stream()
                .filter(key -> key.startsWith(KEY_PREFIX))
                .forEach(key -> present.put(key, pieces.containsKey(key) ? pieces.get(key) : read.apply(key)));
        if (present.keySet().equals(pieces.keySet())) {
            return;
        }
        int generation =
                present.values().stream().mapToInt(Piece::generation).max().orElse(-1);
        Map<PartitionId, Mark> behind = behind(ofGeneration(present.values(), generation));
        // Starting afresh when all pieces were replaced drops the marks of deleted topics.
        boolean afresh = generation != generation() || Collections.disjoint(pieces.keySet(), present.keySet());
        Contents next = new Contents(generation, afresh ? new ConcurrentHashMap<>() : contents.marks(), behind);
        if (!afresh) {
            contents = next;
        }
        present.forEach((key, piece) -> {
            if (piece.generation() == generation && (afresh || !pieces.containsKey(key))) {
                join(next.marks(), piece.marks().byPartition());
            }
        });
        contents = next;
        pieces = present;
    }

    /** The generation whose writer took the point; -1 if there is none. */
    public int generation() {
        return contents.generation();
    }

    public @Nullable Mark mark(PartitionId partition) {
        return contents.marks().get(partition);
    }

    /** How far one producer's commits are kept in a coordinator's log. */
    public Mark markOfLane(PartitionId log, long producerId) {
        // In this order, since a lane is listed before its log's mark moves.
        Mark mark = contents.marks().getOrDefault(log, Mark.START);
        return contents.behind().getOrDefault(Lanes.of(log, producerId), mark);
    }

    /** How far every producer's commits are kept in a coordinator's log. */
    public Mark markOfAllLanes(PartitionId log) {
        Mark mark = contents.marks().getOrDefault(log, Mark.START);
        for (Map.Entry<PartitionId, Mark> lane : contents.behind().entrySet()) {
            if (lane.getValue().isBefore(mark) && Lanes.logOf(lane.getKey()).equals(log)) {
                mark = lane.getValue();
            }
        }
        return mark;
    }

    synchronized Map<PartitionId, Mark> marks() {
        return Map.copyOf(contents.marks());
    }

    /** The change of attachments that stores a piece. */
    synchronized Map<String, String> store(Piece piece, String name, Predicate<PartitionId> exists) {
        Map<String, String> changes = new HashMap<>();
        Piece written = piece;
        if (piece.generation() > generation()) {
            pieces.keySet().forEach(key -> changes.put(key, ""));
        } else if (piece.generation() == generation() && pieces.size() >= MAX_PIECES) {
            pieces.keySet().forEach(key -> changes.put(key, ""));
            Map<PartitionId, Mark> marks = new HashMap<>(contents.marks());
            join(marks, piece.marks().byPartition());
            marks.keySet().removeIf(exists.negate());
            List<Piece> all = new ArrayList<>(ofGeneration(pieces.values(), generation()));
            all.add(piece);
            written = new Piece(piece.generation(), new Marks(marks), new Marks(behind(all)));
        }
        changes.put(KEY_PREFIX + name, Json.write(written));
        return changes;
    }

    static void join(Map<PartitionId, Mark> into, Map<PartitionId, Mark> marks) {
        marks.forEach((partition, mark) -> into.merge(partition, mark, Mark::max));
    }

    private static List<Piece> ofGeneration(Collection<Piece> pieces, int generation) {
        return pieces.stream().filter(piece -> piece.generation() == generation).toList();
    }

    /** Like a partition, a lane has the highest mark that any piece gives it. */
    private static Map<PartitionId, Mark> behind(List<Piece> pieces) {
        Set<PartitionId> lanes = new HashSet<>();
        pieces.forEach(piece -> lanes.addAll(piece.behind().byPartition().keySet()));
        Map<PartitionId, Mark> behind = new HashMap<>();
        for (PartitionId lane : lanes) {
            PartitionId log = Lanes.logOf(lane);
            Mark ofLog = Mark.START;
            Mark ofLane = Mark.START;
            for (Piece piece : pieces) {
                Mark given = piece.marks().byPartition().getOrDefault(log, Mark.START);
                ofLog = ofLog.max(given);
                ofLane = ofLane.max(piece.behind().byPartition().getOrDefault(lane, given));
            }
            if (ofLane.isBefore(ofLog)) {
                behind.put(lane, ofLane);
            }
        }
        return behind;
    }
}

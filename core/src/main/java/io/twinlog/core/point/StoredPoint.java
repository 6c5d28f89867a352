package io.twinlog.core.point;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.store.Json;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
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

    /** With this many pieces, the next one takes in the half that has the fewest marks still in force. */
    static final int MAX_PIECES = 64;

    /** @param behind every {@link Lanes lane} that the piece's mark of its log does not hold for, with its own mark */
    public record Piece(int generation, Marks marks, Marks behind) {}

    private record Contents(int generation, Map<PartitionId, Mark> marks, Map<PartitionId, Mark> behind) {}

    /** The coordinators' logs at one moment. */
    record LaneMarks(Map<PartitionId, Mark> logs, Map<PartitionId, Mark> behind) {
        /** Whether a producer's lane has moved beyond a mark. */
        boolean isPast(PartitionId log, long producerId, Mark mark) {
            return !mark.reaches(behind.getOrDefault(Lanes.of(log, producerId), logs.getOrDefault(log, Mark.START)));
        }
    }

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
        // Starting afresh when all pieces were replaced drops the marks of deleted topics.
        boolean afresh = generation != generation() || Collections.disjoint(pieces.keySet(), present.keySet());
        Contents next = afresh ? new Contents(generation, new ConcurrentHashMap<>(), Map.of()) : contents;
        for (Map.Entry<String, Piece> each : present.entrySet()) {
            Piece piece = each.getValue();
            if (piece.generation() == generation && (afresh || !pieces.containsKey(each.getKey()))) {
                next = new Contents(generation, next.marks(), behind(next, piece));
                contents = afresh ? contents : next;
                join(next.marks(), piece.marks().byPartition());
            }
        }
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

    synchronized LaneMarks laneMarks(Collection<PartitionId> logs) {
        Map<PartitionId, Mark> marks = new HashMap<>();
        logs.forEach(log -> marks.put(log, contents.marks().getOrDefault(log, Mark.START)));
        return new LaneMarks(marks, contents.behind());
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
            Map<PartitionId, Mark> marks = new HashMap<>(piece.marks().byPartition());
            for (String key : toMerge(exists)) {
                changes.put(key, "");
                join(marks, inForce(key));
            }
            // Which lanes are behind can be told only beside the marks of their logs.
            contents.marks().forEach((partition, mark) -> {
                if (Layout.isLog(partition)) {
                    marks.merge(partition, mark, Mark::max);
                }
            });
            marks.keySet().removeIf(exists.negate());
            written = new Piece(piece.generation(), new Marks(marks), new Marks(behind(contents, piece)));
        }
        changes.put(KEY_PREFIX + name, Json.write(written));
        return changes;
    }

    /** The change of attachments that drops the marks of all other partitions, but for the coordinators' logs. */
    public synchronized Map<String, String> retain(Set<PartitionId> partitions, String name) {
        Map<String, String> changes = new HashMap<>();
        Map<PartitionId, Mark> marks = new HashMap<>(contents.marks());
        if (marks.keySet().removeIf(partition -> !Layout.isLog(partition) && !partitions.contains(partition))) {
            pieces.keySet().forEach(key -> changes.put(key, ""));
            changes.put(
                    KEY_PREFIX + name,
                    Json.write(new Piece(generation(), new Marks(marks), new Marks(contents.behind()))));
        }
        return changes;
    }

    static void join(Map<PartitionId, Mark> into, Map<PartitionId, Mark> marks) {
        marks.forEach((partition, mark) -> into.merge(partition, mark, Mark::max));
    }

    /** Brokers forget a mark only when all pieces are replaced. Otherwise those of idle partitions stay where they are. */
    private Collection<String> toMerge(Predicate<PartitionId> exists) {
        if (!contents.marks().keySet().stream().allMatch(exists)) {
            return pieces.keySet();
        }
        Map<String, Integer> sizes = new TreeMap<>();
        pieces.keySet().forEach(key -> sizes.put(key, inForce(key).size()));
        return sizes.keySet().stream()
                .sorted(Comparator.comparing(sizes::get))
                .limit(pieces.size() - MAX_PIECES / 2)
                .toList();
    }

    private Map<PartitionId, Mark> inForce(String key) {
        Piece piece = Objects.requireNonNull(pieces.get(key));
        Map<PartitionId, Mark> marks = new HashMap<>(piece.marks().byPartition());
        marks.entrySet()
                .removeIf(each ->
                        piece.generation() != generation() || !each.getValue().equals(mark(each.getKey())));
        return marks;
    }

    /** Like a partition, a lane has the highest mark that any piece gives it. */
    private static Map<PartitionId, Mark> behind(Contents before, Piece piece) {
        Map<PartitionId, Mark> listed = piece.behind().byPartition();
        Set<PartitionId> lanes = new HashSet<>(before.behind().keySet());
        lanes.addAll(listed.keySet());
        Map<PartitionId, Mark> behind = new HashMap<>();
        for (PartitionId lane : lanes) {
            PartitionId log = Lanes.logOf(lane);
            Mark had = before.marks().getOrDefault(log, Mark.START);
            Mark given = piece.marks().byPartition().getOrDefault(log, Mark.START);
            Mark ofLane = before.behind().getOrDefault(lane, had).max(listed.getOrDefault(lane, given));
            if (ofLane.isBefore(had.max(given))) {
                behind.put(lane, ofLane);
            }
        }
        return behind;
    }
}

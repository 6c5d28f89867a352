package io.twinlog.core.point;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.point.PointCalls.Target;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The points that the standby has been given but has yet to replicate up to, oldest first. */
final class PendingPoints {
    /** Beyond this many, each new point is merged into the newest. */
    static final int MAX_POINTS = 32;

    /**
     * What has become usable.
     *
     * @param askedAtNanos the point holds every commit that had completed by then; null if only optional marks arrived
     */
    record Usable(Map<PartitionId, Mark> marks, @Nullable Long askedAtNanos) {}

    private static final class Point {
        final long firstAskedAtNanos;
        long askedAtNanos;
        final Map<PartitionId, Mark> marks = new HashMap<>();
        final Set<PartitionId> required = new HashSet<>();
        final Set<PartitionId> missing = new HashSet<>();
        final Map<PartitionId, Position> missingInputs = new HashMap<>();

        Point(long askedAtNanos) {
            this.firstAskedAtNanos = askedAtNanos;
        }

        Stream<PartitionId> awaited() {
            return Stream.concat(missing.stream().filter(required::contains), missingInputs.keySet().stream());
        }
    }

    private final Deque<Point> points = new ArrayDeque<>();
    /** Marks that did not hold up their point, and are stored whenever they arrive. */
    private final Map<PartitionId, Mark> late = new HashMap<>();

    private final Map<PartitionId, Mark> arrivedLate = new HashMap<>();

    void add(PointDelta delta, long askedAtNanos) {
        if (points.size() < MAX_POINTS) {
            points.addLast(new Point(askedAtNanos));
        }
        Point point = points.getLast();
        point.askedAtNanos = askedAtNanos;
        for (Marks marks : List.of(delta.required(), delta.optional())) {
            point.marks.putAll(marks.byPartition());
            point.missing.addAll(marks.byPartition().keySet());
        }
        point.required.addAll(delta.required().byPartition().keySet());
        delta.inputs()
                .byPartition()
                .forEach((partition, read) ->
                        point.missingInputs.merge(partition, read, (a, b) -> a.offset() >= b.offset() ? a : b));
        for (Point each : points) {
            each.marks.keySet().removeAll(delta.gone());
            each.missing.removeAll(delta.gone());
            each.missingInputs.keySet().removeAll(delta.gone());
        }
        late.keySet().removeAll(delta.gone());
    }

    /** What to look out for: of each partition, the oldest mark and input that are missing, and the newest mark. */
    Set<Target> targets() {
        Set<Target> targets = new LinkedHashSet<>();
        Map<PartitionId, Mark> newest = new HashMap<>();
        Set<PartitionId> read = new HashSet<>();
        late.forEach((partition, mark) -> targets.add(new Target(partition, mark.position())));
        for (Point point : points) {
            point.marks.forEach((partition, mark) -> {
                if (point.missing.contains(partition) && newest.put(partition, mark) == null) {
                    targets.add(new Target(partition, mark.position()));
                }
            });
            point.missingInputs.forEach((partition, position) -> {
                if (read.add(partition)) {
                    targets.add(new Target(partition, position));
                }
            });
        }
        newest.forEach((partition, mark) -> targets.add(new Target(partition, mark.position())));
        return targets;
    }

    /**
     * A mark that has arrived settles all that earlier points asked of its partition, even what never will arrive
     * because the writer lost it in an unclean election, or because a group committed an offset beyond the log.
     */
    void reached(Target target) {
        PartitionId partition = target.partition();
        boolean settled = false;
        for (Iterator<Point> newest = points.descendingIterator(); newest.hasNext(); ) {
            Point point = newest.next();
            Position input = point.missingInputs.get(partition);
            if (settled || (input != null && input.offset() <= target.position().offset())) {
                point.missingInputs.remove(partition);
            }
            settled |= isAt(point.marks.get(partition), target);
            if (settled) {
                point.missing.remove(partition);
            }
        }
        Mark mark = late.get(partition);
        if (mark != null && isAt(mark, target)) {
            arrivedLate.put(partition, late.remove(partition));
        }
    }

    /** Takes the points that have arrived everywhere but in the unprotected partitions. */
    Usable takeUsable(Predicate<PartitionId> unprotected) {
        Map<PartitionId, Mark> usable = new HashMap<>(arrivedLate);
        arrivedLate.clear();
        // A partition that gets a mark here is protected from then on.
        Predicate<PartitionId> excused = partition -> unprotected.test(partition) && !usable.containsKey(partition);
        Long askedAtNanos = null;
        while (!points.isEmpty() && points.getFirst().awaited().allMatch(excused)) {
            Point point = points.removeFirst();
            askedAtNanos = point.askedAtNanos;
            point.marks.forEach((partition, mark) -> {
                if (point.missing.contains(partition)) {
                    late.put(partition, mark);
                } else {
                    late.remove(partition);
                    usable.merge(partition, mark, Mark::max);
                }
            });
        }
        return new Usable(usable, askedAtNanos);
    }

    /** What the oldest point waits for, if the writer has gone on giving points for that long since. */
    Set<PartitionId> overdue(Duration wait) {
        if (points.isEmpty() || points.getLast().askedAtNanos - points.getFirst().firstAskedAtNanos < wait.toNanos()) {
            return Set.of();
        }
        return points.getFirst().awaited().collect(Collectors.toSet());
    }

    private static boolean isAt(@Nullable Mark mark, Target target) {
        return mark != null && mark.position().equals(target.position());
    }
}

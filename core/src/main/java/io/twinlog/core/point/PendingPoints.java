package io.twinlog.core.point;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.point.PointCalls.Target;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The points that the standby has been given but has yet to replicate up to, oldest first.
 *
 * <p>Normally a point becomes usable as a whole. If some of its bundles are stuck, or slow to arrive, the rest goes
 * ahead. Those bundles are then <em>deferred</em>, and so is each later one that shares a partition or a producer with
 * them, or read what they wrote. They follow in order, as they arrive.
 */
final class PendingPoints {
    /** Beyond this many, each new point is merged into the newest. The same goes for the rounds that are deferred. */
    static final int MAX_POINTS = 32;

    /** How long a point waits for all of its bundles. */
    static final Duration PATIENCE = Duration.ofSeconds(1);

    /** Each stored piece lists the lanes that are behind. With more than this, the whole point waits. */
    static final int MAX_LANES = 4096;

    /** @param askedAtNanos when the newest point that went ahead was asked for; null if none did */
    record Usable(Map<PartitionId, Mark> marks, @Nullable Long askedAtNanos) {}

    private static final class Point {
        final long firstAskedAtNanos;
        long askedAtNanos;
        /** The coordinators' logs, without which none of its bundles can be kept. */
        final List<PendingBundle> logs = new ArrayList<>();

        final List<PendingBundle> bundles = new ArrayList<>();

        Point(long askedAtNanos) {
            this.firstAskedAtNanos = askedAtNanos;
        }
    }

    private final Deque<List<PendingBundle>> deferred = new ArrayDeque<>();
    private final Deque<Point> points = new ArrayDeque<>();
    private final Map<PartitionId, Mark> logs;
    private long askedAtNanos;

    /** @param logs where in the coordinators' logs the first point starts from */
    PendingPoints(Map<PartitionId, Mark> logs, long nowNanos) {
        this.logs = new HashMap<>(logs);
        this.askedAtNanos = nowNanos;
    }

    /** The coordinators' logs in the newest point. */
    Map<PartitionId, Mark> logs() {
        return Map.copyOf(logs);
    }

    boolean isEmpty() {
        return points.isEmpty() && deferred.isEmpty();
    }

    void add(PointDelta delta, long nowAskedAtNanos) {
        long sinceNanos = askedAtNanos;
        askedAtNanos = nowAskedAtNanos;
        List<PendingBundle> fresh = delta.provesNothing() ? new ArrayList<>() : takeOpen();
        // A whole point that is still open takes in the rounds that follow, until one closes it.
        boolean joinsLast = delta.provesNothing() || fresh.stream().anyMatch(bundle -> bundle.whole);
        if (points.isEmpty() || (points.size() < MAX_POINTS && !joinsLast)) {
            points.addLast(new Point(askedAtNanos));
        }
        Point point = points.getLast();
        point.askedAtNanos = askedAtNanos;
        Map<PartitionId, Mark> required = delta.required().byPartition();
        delta.optional()
                .byPartition()
                .forEach((partition, mark) -> fresh.add(PendingBundle.optional(partition, mark, sinceNanos)));
        for (Bundle bundle : delta.bundles()) {
            PendingBundle pending = PendingBundle.of(bundle, required, logs, sinceNanos);
            pending.whole = delta.whole();
            fresh.add(pending);
        }
        if (!delta.whole()) {
            append(
                    point.logs,
                    required.entrySet().stream()
                            .filter(mark -> Layout.isLog(mark.getKey())
                                    && !mark.getValue().equals(logs.get(mark.getKey())))
                            .map(mark -> PendingBundle.optional(mark.getKey(), mark.getValue(), sinceNanos))
                            .toList());
        }
        append(point.bundles, fresh);
        Stream.of(delta.optional().byPartition(), required)
                .flatMap(marks -> marks.entrySet().stream())
                .filter(mark -> Layout.isLog(mark.getKey()))
                .forEach(mark -> logs.put(mark.getKey(), mark.getValue()));
        if (!delta.gone().isEmpty()) {
            all().forEach(bundle -> bundle.forget(delta.gone()));
        }
    }

    /**
     * What to look out for: of each partition the oldest input that is missing, and its first, second, fourth and so on
     * and newest missing mark. The oldest mark may never come, and under load the newest is always out of reach.
     */
    Set<Target> targets() {
        Set<Target> targets = new LinkedHashSet<>();
        Map<PartitionId, Target> newest = new HashMap<>();
        Map<PartitionId, Integer> counts = new HashMap<>();
        Set<PartitionId> read = new HashSet<>();
        for (PendingBundle bundle : all()) {
            for (PartitionId partition : bundle.missing) {
                Target target = new Target(
                        partition,
                        Objects.requireNonNull(bundle.marks.get(partition)).position());
                newest.put(partition, target);
                if (Integer.bitCount(counts.merge(partition, 1, Integer::sum)) == 1) {
                    targets.add(target);
                }
            }
            bundle.missingInputs.forEach((partition, position) -> {
                if (read.add(partition)) {
                    targets.add(new Target(partition, position));
                }
            });
        }
        targets.addAll(newest.values());
        return targets;
    }

    /**
     * A mark that has arrived settles all that earlier bundles asked of its partition, even what never will arrive
     * because the writer lost it in an unclean election, or because a group committed an offset beyond the log.
     */
    void reached(Set<Target> targets) {
        Map<PartitionId, Position> copies = new HashMap<>();
        targets.forEach(target -> copies.merge(target.partition(), target.position(), Bundle::further));
        Map<PartitionId, Mark> settled = new HashMap<>();
        Map<PartitionId, Long> settledBy = new HashMap<>();
        List<PendingBundle> newestFirst = all();
        Collections.reverse(newestFirst);
        for (PendingBundle bundle : newestFirst) {
            bundle.missingInputs
                    .entrySet()
                    .removeIf(input -> bundle.wasReadBefore(input.getKey(), settledBy.get(input.getKey()))
                            || (copies.containsKey(input.getKey())
                                    && Bundle.holds(copies.get(input.getKey()), input.getValue())));
            bundle.missing.removeIf(partition -> {
                Mark mark = Objects.requireNonNull(bundle.marks.get(partition));
                if (targets.contains(new Target(partition, mark.position()))) {
                    settled.merge(partition, mark, Mark::max);
                    settledBy.merge(partition, Objects.requireNonNull(bundle.markedIn.get(partition)), Math::max);
                }
                // A point that has taken in later rounds lists a log twice, and not in their order.
                Mark arrived = settled.get(partition);
                return arrived != null && !(Layout.isLog(partition) && arrived.isBefore(mark));
            });
        }
    }

    /** Takes all that can be kept now. */
    Usable takeUsable() {
        Map<PartitionId, Mark> usable = new HashMap<>();
        Set<PartitionId> blocked = new HashSet<>();
        deferred.forEach(round -> take(round, blocked, usable));
        deferred.removeIf(List::isEmpty);
        Long at = null;
        while (!points.isEmpty() && mayGoAhead(points.getFirst(), blocked)) {
            Point point = points.removeFirst();
            at = point.askedAtNanos;
            point.logs.forEach(log -> StoredPoint.join(usable, log.marks));
            take(point.bundles, blocked, usable);
            if (deferred.size() >= MAX_POINTS) {
                append(deferred.getLast(), point.bundles);
            } else if (!point.bundles.isEmpty()) {
                deferred.addLast(point.bundles);
            }
        }
        return new Usable(usable, at);
    }

    /** The lanes that stop short of their log's usable mark, and where. */
    Map<PartitionId, Mark> behind(Map<PartitionId, Mark> usable) {
        Map<PartitionId, Mark> lanes = new HashMap<>();
        all().forEach(bundle -> bundle.lanes.forEach(lanes::putIfAbsent));
        lanes.entrySet()
                .removeIf(
                        lane -> !lane.getValue().isBefore(usable.getOrDefault(Lanes.logOf(lane.getKey()), Mark.START)));
        return lanes;
    }

    /** A time by which each commit that has been left behind had yet to complete; null if none has been. */
    @Nullable
    Long leftBehindSinceNanos() {
        return all().stream()
                .filter(bundle -> bundle.hasCommits)
                .map(bundle -> bundle.sinceNanos)
                .min((one, other) -> Long.signum(one - other))
                .orElse(null);
    }

    /** The partitions whose commits wait for others, while the rest of the point moves on. */
    Set<PartitionId> heldBack() {
        return all().stream()
                .filter(this::isOverdue)
                .flatMap(bundle -> bundle.members.stream())
                .filter(member -> !Lanes.isLane(member) && !Layout.isLog(member))
                .collect(Collectors.toSet());
    }

    /** What the standby has yet to replicate, unless the writer gave it only just now. */
    Set<PartitionId> missing(boolean overdueOnly) {
        Stream<PendingBundle> lateLogs = points.stream()
                .filter(point -> !overdueOnly || isOverdue(point))
                .flatMap(point -> point.logs.stream());
        return Stream.concat(lateLogs, all().stream().filter(bundle -> !overdueOnly || isOverdue(bundle)))
                .flatMap(bundle -> Stream.concat(bundle.missing.stream(), bundle.missingInputs.keySet().stream()))
                .collect(Collectors.toSet());
    }

    /** Where commits have been stuck on the writer for a while, or its leaders have given no mark. */
    Set<PartitionId> unmarked() {
        return all().stream()
                .filter(this::isOverdue)
                .flatMap(bundle -> bundle.unmarked.stream())
                .collect(Collectors.toSet());
    }

    /** Open bundles move on to each new round, which says afresh which commits are stuck. */
    private List<PendingBundle> takeOpen() {
        List<PendingBundle> open = new ArrayList<>();
        for (List<PendingBundle> round : rounds()) {
            round.removeIf(bundle -> bundle.isOpen() && open.add(bundle));
        }
        open.forEach(bundle -> bundle.stuck = false);
        return open;
    }

    private boolean mayGoAhead(Point point, Set<PartitionId> blocked) {
        if (!point.logs.stream().allMatch(PendingBundle::hasArrived)) {
            return false;
        }
        long lanes = blocked.stream().filter(Lanes::isLane).count();
        for (PendingBundle bundle : point.bundles) {
            if (bundle.hasCommits && !isReady(bundle, blocked)) {
                lanes += bundle.lanes.keySet().stream()
                        .filter(lane -> !blocked.contains(lane))
                        .count();
                boolean hopeless = bundle.isOpen() || isBlocked(bundle, blocked) || isOverdue(point);
                if (bundle.whole || !hopeless || lanes > MAX_LANES) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Bundles of one round never overlap, so those that stay block only later rounds. */
    private static void take(List<PendingBundle> round, Set<PartitionId> blocked, Map<PartitionId, Mark> usable) {
        round.removeIf(bundle -> {
            boolean ready = isReady(bundle, blocked);
            if (ready) {
                StoredPoint.join(usable, bundle.marks);
            }
            return ready;
        });
        round.stream().filter(bundle -> bundle.hasCommits).forEach(bundle -> blocked.addAll(bundle.members));
    }

    private static boolean isReady(PendingBundle bundle, Set<PartitionId> blocked) {
        return !bundle.isOpen() && bundle.hasArrived() && !isBlocked(bundle, blocked);
    }

    private static boolean isBlocked(PendingBundle bundle, Set<PartitionId> blocked) {
        return !blocked.isEmpty()
                && (bundle.whole
                        || Stream.concat(bundle.members.stream(), bundle.reads.stream())
                                .anyMatch(blocked::contains));
    }

    private static void append(List<PendingBundle> round, List<PendingBundle> later) {
        if (!later.isEmpty()) {
            round.addAll(later);
            List<PendingBundle> merged = PendingBundle.merge(round);
            round.clear();
            round.addAll(merged);
        }
    }

    /** By the clock of the points that are given, so that nothing is put off merely because the writer has gone. */
    private boolean isOverdue(Point point) {
        return askedAtNanos - point.firstAskedAtNanos >= PATIENCE.toNanos();
    }

    private boolean isOverdue(PendingBundle bundle) {
        return bundle.hasCommits && askedAtNanos - bundle.sinceNanos >= PATIENCE.toNanos();
    }

    private List<List<PendingBundle>> rounds() {
        List<List<PendingBundle>> rounds = new ArrayList<>(deferred);
        points.forEach(point -> Collections.addAll(rounds, point.logs, point.bundles));
        return rounds;
    }

    private List<PendingBundle> all() {
        return rounds().stream().flatMap(List::stream).collect(Collectors.toCollection(ArrayList::new));
    }
}

package io.twinlog.core.point;

import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.PointCalls.Led;
import io.twinlog.core.point.PointCalls.ReadStretches;
import io.twinlog.core.point.Selection.Place;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the stored point on from what the standby has mirrored, with no help from the writer and no hold. Each pass
 * reads which commits have completed, then their markers and inputs, and stores the {@link Selection}. Runs on the loop.
 */
final class PointFinder {
    static final Duration BUSY_INTERVAL = Duration.ofMillis(100);

    /** A pass goes on without a leader that takes longer, and leaves it out until its call has ended. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final Duration CALL_LIMIT = Duration.ofSeconds(4);
    private static final int SLICES = 10;

    /** So many partitions may be marked out of turn in one pass. */
    private static final int MOST_HURRIED = 200;

    /** While one partition lags, each pass reads again all that waits for it. Passes then grow rarer. */
    private static final Duration PAUSE_PER_ENTRY = Duration.ofNanos(50_000);

    private final Standby standby;
    private final PointAge pointAge;
    private final Clearances clearances = new Clearances();
    private final InputEpochs inputEpochs;
    private final Set<Integer> asking = new HashSet<>();
    /** Partitions that the sweep could not read on in. */
    private final Set<PartitionId> unswept = new HashSet<>();

    private Set<PartitionId> hurried = Set.of();
    private long logsHurriedUntilNanos;
    private Set<PartitionId> barred = Set.of();
    private Set<PartitionId> lastInputs = Set.of();
    private Map<Place, Long> leftOutSince = Map.of();
    private Duration knot = Duration.ZERO;
    private Map<String, Long> stagesMs = Map.of();
    private @Nullable String lastError;
    private long slicedAtNanos;
    private int slice;
    private Duration interval = PointFollower.INTERVAL;

    PointFinder(Standby standby, PointAge pointAge) {
        this.pointAge = pointAge;
        this.standby = standby;
        this.inputEpochs = new InputEpochs(standby.loop()::nanos);
        this.slicedAtNanos = standby.loop().nanos();
        this.logsHurriedUntilNanos = slicedAtNanos;
    }

    Clearances clearances() {
        return clearances;
    }

    InputEpochs inputEpochs() {
        return inputEpochs;
    }

    void hurry(Set<PartitionId> partitions) {
        hurried = partitions.stream().limit(MOST_HURRIED).collect(Collectors.toSet());
    }

    void hurryLogs(Duration time) {
        logsHurriedUntilNanos = standby.loop().nanos() + time.toNanos();
    }

    private boolean hurriesLogs() {
        return logsHurriedUntilNanos - standby.loop().nanos() > 0;
    }

    /** Where commits or log starts wait for a round. */
    Set<PartitionId> barred() {
        return barred;
    }

    /** All that a round should mark for the finder. */
    Set<PartitionId> unreadable() {
        Set<PartitionId> all = new HashSet<>(standby.layout().all());
        all.removeIf(clearances::has);
        all.addAll(unswept);
        all.addAll(barred);
        return all;
    }

    Set<PartitionId> unswept() {
        return unswept;
    }

    /**
     * How much longer whole commits have been left out than anything that they wait for. It grows without end where
     * markers cross so often that each commit follows a newer one, which only a hold can undo.
     */
    Duration knot() {
        return knot;
    }

    Map<String, Long> stagesMs() {
        return stagesMs;
    }

    @Nullable
    String lastError() {
        return lastError;
    }

    /** Makes passes until {@link Standby#link()} is null. */
    void run() {
        Link link = standby.link();
        if (link == null) {
            return;
        }
        long start = standby.loop().nanos();
        CompletableFuture<?> done = CompletableFuture.completedFuture(link).thenCompose(this::pass);
        done.whenCompleteAsync(
                (any, failure) -> {
                    lastError = failure == null ? null : "the point cannot be stored: " + Futures.message(failure);
                    standby.loop().schedule(interval.minusNanos(standby.loop().nanos() - start), this::run);
                },
                standby.loop());
    }

    private CompletableFuture<Void> pass(Link link) {
        StoredPoint point = standby.stored();
        if (point.generation() != link.generation() || link.spec().paused()) {
            return CompletableFuture.completedFuture(null);
        }
        clearances.update(point);
        return clearances.isEmpty() ? CompletableFuture.completedFuture(null) : new Pass(link, point).run();
    }

    /** A tenth of the partitions each second, so that marking them all makes no spike, and those that failed. */
    private List<PartitionId> nextSlice(Layout layout) {
        long now = standby.loop().nanos();
        long gap = PointFollower.SWEEP.toNanos() / SLICES;
        if (now - slicedAtNanos < gap) {
            return List.of();
        }
        slicedAtNanos = Math.max(slicedAtNanos + gap - now, -gap) + now;
        slice = (slice + 1) % SLICES;
        clearances.retain(layout);
        unswept.removeIf(partition -> layout.leader(partition) == null);
        return layout.all().stream()
                .filter(partition -> unswept.contains(partition)
                        || Math.floorMod(partition.topic().hashCode() + partition.index(), SLICES) == slice)
                .toList();
    }

    /** @param partial whether a leader did not answer. What it holds would otherwise seem new in the next pass. */
    private void measureKnot(Selection selection, boolean partial) {
        if (partial) {
            knot = Duration.ZERO;
            return;
        }
        long now = standby.loop().nanos();
        Map<Place, Long> since = new HashMap<>();
        long[] longest = new long[2];
        for (int incomplete = 0; incomplete < 2; incomplete++) {
            for (Place place : selection.leftOut(incomplete == 1)) {
                long seen = leftOutSince.getOrDefault(place, now);
                since.put(place, seen);
                longest[incomplete] = Math.max(longest[incomplete], now - seen);
            }
        }
        leftOutSince = since;
        knot = Duration.ofNanos(Math.max(0, longest[0] - longest[1]));
    }

    private final class Pass {
        private final Link link;
        private final StoredPoint point;
        private final Layout layout = standby.layout();
        private final PointKeeper.@Nullable Freshness fresh = pointAge.freshness();
        private final Stages stages = new Stages(standby.loop()::nanos);
        private final Map<PartitionId, Stretch> stretches = new HashMap<>();
        private final Set<PartitionId> asked = new HashSet<>();
        private final Set<PartitionId> unreadable = new HashSet<>();
        private List<PartitionId> swept = List.of();
        private StoredPoint.LaneMarks lanes;
        private int entries;

        Pass(Link link, StoredPoint point) {
            this.link = link;
            this.point = point;
            this.lanes = point.laneMarks(List.of());
        }

        CompletableFuture<Void> run() {
            return stages.time("commits", read(layout.logs(Shadow.TRANSACTIONS)))
                    .thenCompose(read -> stages.time("markers", readMarkers()))
                    .thenCompose(read -> stages.time("inputs", readInputs()))
                    .thenCompose(read -> stages.time("store", select()))
                    .thenRun(() -> stagesMs = stages.millis());
        }

        /** The count is right only if the lanes and the partitions' marks are of one point. */
        private CompletableFuture<Void> readMarkers() {
            swept = nextSlice(layout);
            synchronized (point) {
                lanes = point.laneMarks(Stream.of(Shadow.values())
                        .flatMap(shadow -> layout.logs(shadow).stream())
                        .toList());
                dropKept();
                Set<PartitionId> wanted = Selection.named(layout, stretches.values());
                wanted.addAll(wanted.isEmpty() ? Set.of() : lastInputs);
                wanted.addAll(swept);
                wanted.addAll(hurried);
                wanted.addAll(hurriesLogs() ? layout.logs(Shadow.OFFSETS) : List.of());
                return read(wanted);
            }
        }

        /** No commit of this pass wrote a partition that is first read now, so a later mark serves as well. */
        private CompletableFuture<Void> readInputs() {
            dropKept();
            Set<PartitionId> inputs = Selection.named(
                    layout,
                    stretches.values().stream()
                            .filter(stretch -> Layout.isLog(stretch.partition(), Shadow.OFFSETS))
                            .toList());
            lastInputs = inputs;
            return read(inputs);
        }

        private void dropKept() {
            stretches.replaceAll((partition, stretch) -> !Layout.isLog(partition)
                    ? stretch
                    : new Stretch(
                            partition,
                            stretch.entries().stream()
                                    .filter(entry -> !lanes.isPast(partition, entry.producerId(), entry.before()))
                                    .toList(),
                            stretch.end(),
                            stretch.clearedEpoch(),
                            stretch.barred()));
        }

        private CompletableFuture<Void> read(Collection<PartitionId> partitions) {
            Map<Integer, List<Led>> brokers = new TreeMap<>();
            for (PartitionId partition : partitions) {
                Layout.Leader leader = layout.leader(partition);
                if (!asked.add(partition) || leader == null || leader.broker() < 0) {
                    continue;
                }
                Led led = clearances.toRead(
                        partition, Layout.isLog(partition) ? point.markOfAllLanes(partition) : point.mark(partition));
                if (led == null) {
                    unreadable.add(partition);
                } else if (!asking.contains(leader.broker())) {
                    brokers.computeIfAbsent(leader.broker(), broker -> new ArrayList<>())
                            .add(led);
                }
            }
            CompletableFuture<Void> answered = new CompletableFuture<>();
            List<CompletableFuture<?>> calls = new ArrayList<>();
            brokers.forEach((broker, mine) -> calls.add(ask(broker, mine, answered)));
            CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).thenRun(() -> answered.complete(null));
            if (!answered.isDone()) {
                standby.loop().schedule(PATIENCE, () -> answered.complete(null));
            }
            return answered;
        }

        private CompletableFuture<?> ask(int broker, List<Led> partitions, CompletableFuture<Void> over) {
            asking.add(broker);
            return standby.network()
                    .call(new Address.Broker(broker), new ReadStretches(link.name(), partitions), CALL_LIMIT)
                    .handleAsync(
                            (answer, failure) -> {
                                asking.remove(broker);
                                if (failure == null && !over.isDone()) {
                                    answer.stretches().forEach(this::add);
                                }
                                return answer;
                            },
                            standby.loop());
        }

        private void add(Stretch stretch) {
            stretches.put(stretch.partition(), stretch);
            entries += stretch.entries().size();
            if (stretch.barred()) {
                unreadable.add(stretch.partition());
            }
        }

        private CompletableFuture<Void> select() {
            inputEpochs.nextPass();
            Selection selection = new Selection(layout, stretches, inputEpochs);
            Map<PartitionId, Mark> marks = selection.marks();
            Map<PartitionId, Mark> behind = selection.behind();
            measureKnot(selection, !asking.isEmpty());
            noteUnreadable(selection);
            boolean keepsAny = selection.keepsAny();
            interval = keepsAny || !leftOutSince.isEmpty()
                    ? Collections.max(List.of(BUSY_INTERVAL, PAUSE_PER_ENTRY.multipliedBy(entries)))
                    : PointFollower.INTERVAL;
            marks.entrySet().removeIf(each -> !moves(each, keepsAny));
            behind.keySet().removeIf(lane -> !marks.containsKey(Lanes.logOf(lane)));
            if (marks.isEmpty() || behind.size() > PendingPoints.MAX_LANES) {
                return CompletableFuture.completedFuture(null);
            }
            Map<String, String> changes = point.store(
                    new StoredPoint.Piece(link.generation(), new Marks(marks), new Marks(behind)),
                    standby.newName(),
                    partition -> layout.leader(partition) != null);
            // Conditional on the link's version, so that no point is stored after a failover has begun.
            return standby.network()
                    .call(Address.CONTROLLER, new Store.CommitLink(link.at(), link, changes), PointKeeper.STORE_LIMIT)
                    .thenAcceptAsync(committed -> {}, standby.loop());
        }

        /** A lane moves only in a piece that has the mark of its log. */
        private boolean moves(Map.Entry<PartitionId, Mark> next, boolean keepsAny) {
            Mark stored = Layout.isLog(next.getKey()) && (keepsAny || swept.contains(next.getKey()))
                    ? point.markOfAllLanes(next.getKey())
                    : point.mark(next.getKey());
            return stored == null || !stored.reaches(next.getValue());
        }

        private void noteUnreadable(Selection selection) {
            Set<PartitionId> now = new HashSet<>(unreadable);
            now.removeIf(partition -> !selection.awaited().contains(partition)
                    && !hurried.contains(partition)
                    && !(hurriesLogs() && Layout.isLog(partition))
                    && !Layout.isLog(partition, Shadow.TRANSACTIONS));
            now.addAll(selection.doubtful());
            // A marker that was here before a time by which every commit is kept can be of none.
            selection.leftOut(true).stream()
                    .filter(marker -> !Layout.isLog(marker.partition())
                            && fresh != null
                            && fresh.allNanos() - leftOutSince.getOrDefault(marker, fresh.allNanos()) > 0)
                    .forEach(marker -> now.add(marker.partition()));
            barred = now;
            unswept.removeAll(stretches.keySet());
            unswept.addAll(unreadable);
        }
    }
}

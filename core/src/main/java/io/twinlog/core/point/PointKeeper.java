package io.twinlog.core.point;

import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.point.PointCalls.AwaitMarks;
import io.twinlog.core.point.PointCalls.Reached;
import io.twinlog.core.point.PointCalls.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Watches the standby replicate up to the points that it is given, and stores what becomes usable. */
final class PointKeeper {
    private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

    /** Storing twice does no harm, so a lost call is not waited out for long. The limit grows while calls fail. */
    static final Duration STORE_LIMIT = Duration.ofSeconds(2);

    private static final int MOST_STORE_LIMITS = 5;
    private static final Duration FIRST_RETRY = Duration.ofMillis(5);
    private static final Duration LAST_RETRY = Duration.ofMillis(160);

    /**
     * Times by which commits had to complete to be kept.
     *
     * @param allNanos every commit
     * @param restNanos every commit that is not held back
     */
    record Freshness(long allNanos, long restNanos) {}

    private final Standby standby;
    private final Runnable onStored;
    private final PendingPoints pending;
    /** Every mark that is stored or about to be. The metadata that this broker has applied may be behind. */
    private final Map<PartitionId, Mark> usable = new HashMap<>();

    private final Map<PartitionId, Mark> unsaved = new HashMap<>();
    private final Set<Integer> asking = new HashSet<>();
    private Map<PartitionId, Mark> behind = Map.of();
    private boolean hasPoint;
    private boolean dirty;
    private boolean saving;
    private boolean scheduled;
    private boolean closed;
    private int storeLimits = 1;
    private Duration retry = FIRST_RETRY;
    private @Nullable Long aheadAtNanos;
    private @Nullable Freshness stored;
    private @Nullable String lastError;

    /**
     * @param resume whether the points build on the one that is stored
     * @param sinceNanos the commits that it lacks completed after this time
     */
    PointKeeper(Standby standby, boolean resume, long sinceNanos, Runnable onStored) {
        this.standby = standby;
        this.onStored = onStored;
        this.hasPoint = resume;
        StoredPoint point = standby.stored();
        if (resume) {
            // Commits that an earlier driver had deferred are found again by going back in the logs.
            synchronized (point) {
                point.marks()
                        .forEach((partition, mark) -> usable.put(
                                partition, Layout.isLog(partition) ? point.markOfAllLanes(partition) : mark));
            }
        }
        this.pending = new PendingPoints(logs(usable), sinceNanos);
    }

    void add(PointDelta delta, long askedAtNanos) {
        pending.add(delta, askedAtNanos);
        retry = FIRST_RETRY;
        advance();
        watch();
    }

    /** Stores a first, whole point that the standby is known to have replicated. */
    void addReached(Map<PartitionId, Mark> marks, long askedAtNanos) {
        unsaved.putAll(marks);
        aheadAtNanos = askedAtNanos;
        dirty = true;
        save();
    }

    PendingPoints pending() {
        return pending;
    }

    /** Whether all that it was given is stored. */
    boolean isDone() {
        return pending.isEmpty() && !dirty && !saving;
    }

    boolean hasMark(PartitionId partition) {
        return usable.containsKey(partition);
    }

    /** Null if this keeper has stored no point. */
    @Nullable
    Freshness stored() {
        return stored;
    }

    @Nullable
    String lastError() {
        return lastError;
    }

    void close() {
        closed = true;
    }

    /** Each leader is asked by itself, so that a silent one delays only what it leads. */
    private void watch() {
        Link link = standby.link();
        if (link == null || closed) {
            return;
        }
        Layout layout = standby.layout();
        Map<Integer, List<Target>> brokers = new TreeMap<>();
        for (Target target : pending.targets()) {
            Layout.Leader leader = layout.leader(target.partition());
            if (leader == null || leader.broker() < 0) {
                later();
            } else if (!asking.contains(leader.broker())) {
                brokers.computeIfAbsent(leader.broker(), broker -> new ArrayList<>())
                        .add(target);
            }
        }
        brokers.forEach((broker, targets) -> {
            asking.add(broker);
            standby.network()
                    .call(new Address.Broker(broker), new AwaitMarks(link.name(), targets), CALL_LIMIT)
                    .whenCompleteAsync((reached, failure) -> answered(broker, targets, reached), standby.loop());
        });
    }

    private void answered(int broker, List<Target> targets, @Nullable Reached reached) {
        asking.remove(broker);
        if (reached != null && !reached.targets().isEmpty()) {
            pending.reached(reached.targets().stream().map(targets::get).collect(Collectors.toSet()));
            advance();
        }
        later();
    }

    private void later() {
        if (scheduled) {
            return;
        }
        scheduled = true;
        standby.loop().schedule(retry, () -> {
            scheduled = false;
            retry = retry.compareTo(LAST_RETRY) < 0 ? retry.multipliedBy(2) : LAST_RETRY;
            watch();
        });
    }

    private void advance() {
        PendingPoints.Usable next = pending.takeUsable();
        next.marks().forEach((partition, mark) -> {
            Mark before = usable.get(partition);
            if (before == null || before.isBefore(mark)) {
                usable.put(partition, mark);
                unsaved.put(partition, mark);
                dirty = true;
            }
        });
        Map<PartitionId, Mark> nowBehind = pending.behind(usable);
        if (!nowBehind.equals(behind)) {
            // A lane that is no longer listed takes the mark that the same piece gives its log.
            unsaved.putAll(logs(usable));
            behind = nowBehind;
            dirty = true;
        }
        if (next.askedAtNanos() != null) {
            aheadAtNanos = next.askedAtNanos();
            dirty |= !hasPoint;
            hasPoint = true;
        }
        save();
    }

    /** Conditional on the link's version, so that no point is stored after a failover has begun. */
    private void save() {
        Link link = standby.link();
        if (saving || link == null || closed) {
            return;
        }
        Freshness freshness = freshness();
        if (!dirty) {
            markStored(freshness);
            return;
        }
        Map<PartitionId, Mark> marks = new HashMap<>(unsaved);
        Layout layout = standby.layout();
        Map<String, String> changes = standby.stored()
                .store(
                        new StoredPoint.Piece(link.generation(), new Marks(marks), new Marks(behind)),
                        standby.newName(),
                        partition -> layout.leader(partition) != null);
        saving = true;
        dirty = false;
        standby.network()
                .call(
                        Address.CONTROLLER,
                        new Store.CommitLink(link.at(), link, changes),
                        STORE_LIMIT.multipliedBy(storeLimits))
                .whenCompleteAsync(
                        (committed, failure) -> {
                            lastError =
                                    failure == null ? null : "the point cannot be stored: " + Futures.message(failure);
                            saved(failure == null && committed.applied(), marks, freshness);
                        },
                        standby.loop());
    }

    private void saved(boolean applied, Map<PartitionId, Mark> marks, @Nullable Freshness freshness) {
        if (applied) {
            // What changed meanwhile may need the same marks of the logs again.
            marks.forEach((partition, mark) -> {
                if (!dirty || !Layout.isLog(partition)) {
                    unsaved.remove(partition, mark);
                }
            });
            markStored(freshness);
        }
        dirty |= !applied;
        storeLimits = applied ? 1 : Math.min(storeLimits + 1, MOST_STORE_LIMITS);
        standby.loop().schedule(applied ? Duration.ZERO : FIRST_RETRY.multipliedBy(4), () -> {
            saving = false;
            save();
        });
    }

    private @Nullable Freshness freshness() {
        Long ahead = aheadAtNanos;
        Long left = pending.leftBehindSinceNanos();
        return ahead == null ? null : new Freshness(left != null && left - ahead < 0 ? left : ahead, ahead);
    }

    private void markStored(@Nullable Freshness freshness) {
        if (freshness != null) {
            stored = freshness;
            onStored.run();
        }
    }

    private static Map<PartitionId, Mark> logs(Map<PartitionId, Mark> marks) {
        Map<PartitionId, Mark> logs = new HashMap<>(marks);
        logs.keySet().removeIf(partition -> !Layout.isLog(partition));
        return logs;
    }
}

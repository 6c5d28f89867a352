package io.twinlog.core.point;

import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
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
import org.jspecify.annotations.Nullable;

/** Watches the standby replicate up to the points that it is given, and stores those that become usable. */
final class PointKeeper {
    private static final Duration CALL_LIMIT = Duration.ofSeconds(2);
    private static final Duration FIRST_RETRY = Duration.ofMillis(5);
    private static final Duration LAST_RETRY = Duration.ofMillis(160);

    /** How long a partition that was never in a point may hold up the others. Longer than a broker's session. */
    static final Duration JOINING_GRACE = Duration.ofSeconds(15);

    private final Standby standby;
    private final Runnable onStored;
    private final PendingPoints pending = new PendingPoints();
    /** Every mark that is stored or about to be. The metadata that this broker has applied may be behind. */
    private final Map<PartitionId, Mark> usable;

    private final Set<PartitionId> unprotected = new HashSet<>();
    private final Map<PartitionId, Mark> unsaved = new HashMap<>();
    private final Set<Integer> asking = new HashSet<>();
    private boolean hasPoint;
    private boolean dirty;
    private boolean saving;
    private boolean scheduled;
    private boolean closed;
    private Duration retry = FIRST_RETRY;
    private @Nullable Long usableAtNanos;
    private @Nullable Long storedAtNanos;
    private @Nullable String lastError;

    /** @param resume whether the points build on the one that is stored */
    PointKeeper(Standby standby, boolean resume, Runnable onStored) {
        this.standby = standby;
        this.onStored = onStored;
        this.hasPoint = resume;
        this.usable = new HashMap<>(resume ? standby.stored().marks() : Map.of());
        if (resume) {
            standby.layout().all().stream()
                    .filter(standby.stored()::isUnprotected)
                    .forEach(unprotected::add);
        }
    }

    void add(PointDelta delta, long askedAtNanos) {
        pending.add(delta, askedAtNanos);
        for (PartitionId partition : pending.overdue(JOINING_GRACE)) {
            if (hasPoint && !Layout.isLog(partition) && !usable.containsKey(partition)) {
                dirty |= unprotected.add(partition);
            }
        }
        retry = FIRST_RETRY;
        advance();
        watch();
    }

    Set<PartitionId> overdue(Duration wait) {
        return pending.overdue(wait);
    }

    boolean hasMark(PartitionId partition) {
        return usable.containsKey(partition);
    }

    /** The stored point holds every commit that had completed by then; null if this keeper has stored none. */
    @Nullable
    Long storedAtNanos() {
        return storedAtNanos;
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
            reached.targets().forEach(index -> pending.reached(targets.get(index)));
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
        PendingPoints.Usable next = pending.takeUsable(unprotected::contains);
        next.marks().forEach((partition, mark) -> {
            Mark before = usable.get(partition);
            if (before == null || !before.max(mark).equals(before)) {
                usable.put(partition, mark);
                unsaved.put(partition, mark);
                unprotected.remove(partition);
                dirty = true;
            }
        });
        if (next.askedAtNanos() != null) {
            usableAtNanos = next.askedAtNanos();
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
        Long at = usableAtNanos;
        if (!dirty) {
            stored(at);
            return;
        }
        Map<PartitionId, Mark> marks = Map.copyOf(unsaved);
        Layout layout = standby.layout();
        Map<String, String> changes = standby.stored()
                .store(
                        new StoredPoint.Piece(link.generation(), new Marks(marks), Set.copyOf(unprotected)),
                        standby.newName(),
                        partition -> layout.leader(partition) != null);
        saving = true;
        dirty = false;
        standby.network()
                .call(Address.CONTROLLER, new Store.CommitLink(link.at(), link, changes), CALL_LIMIT)
                .whenCompleteAsync(
                        (committed, failure) -> {
                            lastError =
                                    failure == null ? null : "the point cannot be stored: " + Futures.message(failure);
                            saved(failure == null && committed.applied(), marks, at);
                        },
                        standby.loop());
    }

    private void saved(boolean applied, Map<PartitionId, Mark> marks, @Nullable Long at) {
        if (applied) {
            marks.forEach(unsaved::remove);
            stored(at);
        }
        dirty |= !applied;
        standby.loop().schedule(applied ? Duration.ZERO : FIRST_RETRY.multipliedBy(4), () -> {
            saving = false;
            save();
        });
    }

    private void stored(@Nullable Long at) {
        if (at != null) {
            storedAtNanos = at;
            onStored.run();
        }
    }
}

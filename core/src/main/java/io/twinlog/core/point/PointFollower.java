package io.twinlog.core.point;

import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Positions;
import io.twinlog.core.point.PointCalls.TakePoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The standby's driver's part in one generation of one link: asks for points, and keeps them. Runs on the loop. */
public final class PointFollower {
    static final Duration INTERVAL = Duration.ofMillis(200);

    /** How often partitions that have no mark, or hold up the point, are marked afresh. */
    static final Duration REFRESH = Duration.ofSeconds(1);

    /** How often every partition is marked, which bounds what a restarted replica must read to find its markers. */
    static final Duration SWEEP = Duration.ofSeconds(10);

    /** A round is given twice what the last one took, within these. */
    private static final Duration LEAST_ROUND_LIMIT = Duration.ofSeconds(3);

    private static final Duration MOST_ROUND_LIMIT = Duration.ofSeconds(40);
    private static final Duration MOST_REST = Duration.ofSeconds(8);

    private static final Duration MOST_RETRY = Duration.ofSeconds(2);
    private static final Duration FIRST_POINT_RETRY = Duration.ofMillis(50);
    private static final Duration ADOPTION_LIMIT = Duration.ofSeconds(3);

    /** Commits run free for this many times as long as they were held, up to the longest rest. */
    private static final int FREE_PER_HELD = 4;

    /**
     * @param age of the oldest commit that a failover would not keep, at most; null if that is not known
     * @param restAge the same, leaving out the partitions that are held back
     * @param stagesMs how long each step of the last point took
     * @param obstacles what has held up commits for a while, in words
     * @param heldBack the partitions of those commits
     */
    public record Progress(
            @Nullable Duration age,
            @Nullable Duration restAge,
            long heldMs,
            Map<String, Long> stagesMs,
            List<String> obstacles,
            Set<PartitionId> heldBack,
            @Nullable String lastError) {}

    private final Standby standby;
    private final PointKeeper keeper;
    private final CompletableFuture<Done> firstPoint = new CompletableFuture<>();
    private boolean hasBase;
    private long refreshedAtNanos;
    private long sweptAtNanos;
    private Duration lastRound = Duration.ZERO;
    private long heldMs;
    private Map<String, Long> stagesMs = Map.of();
    private @Nullable String lastError;

    public PointFollower(Standby standby, int generation) {
        this.standby = standby;
        boolean resume = standby.stored().generation() == generation;
        this.keeper = new PointKeeper(standby, resume, () -> firstPoint.complete(Done.DONE));
        this.refreshedAtNanos = standby.loop().nanos();
        this.sweptAtNanos = refreshedAtNanos;
        if (resume) {
            hasBase = true;
            firstPoint.complete(Done.DONE);
        }
    }

    /** Asks for points until {@link Standby#link()} is null. */
    public void start() {
        ask();
    }

    /** Completes once a point of this generation is stored, and fails if a topic has yet to join it. */
    public CompletableFuture<Done> firstPoint() {
        return firstPoint.thenApply(stored -> {
            Set<PartitionId> unmarked = unmarked();
            if (!unmarked.isEmpty()) {
                throw new NoAnswer(describe(unmarked) + " must catch up to join the recovery point");
            }
            return stored;
        });
    }

    /** Completes once the standby has replicated up to a switchover's final point, and stored it. */
    public CompletableFuture<Done> adopt(Positions point) {
        Map<PartitionId, Mark> marks = new HashMap<>();
        boolean resume = firstPoint.isDone();
        point.byPartition().forEach((partition, at) -> {
            Mark before = resume ? standby.stored().mark(partition) : null;
            long stable = before == null ? 0 : Math.min(before.stableOffset(), at.offset());
            marks.put(partition, new Mark(at.offset(), at.leaderEpoch(), stable));
        });
        CompletableFuture<Done> adopted = new CompletableFuture<>();
        // A keeper of its own, since a repeated call may be older than the points that are pending.
        PointKeeper finalKeeper = new PointKeeper(standby, false, () -> adopted.complete(Done.DONE));
        finalKeeper.add(PointDelta.whole(new Marks(marks)), standby.loop().nanos());
        standby.loop().schedule(ADOPTION_LIMIT, () -> {
            finalKeeper.close();
            adopted.completeExceptionally(new NoAnswer("the standby has yet to replicate "
                    + describe(finalKeeper.pending().missing(false))));
        });
        return adopted;
    }

    public Progress progress() {
        PointKeeper.Freshness stored = keeper.stored();
        long now = standby.loop().nanos();
        return new Progress(
                stored == null ? null : Duration.ofNanos(now - stored.allNanos()),
                stored == null ? null : Duration.ofNanos(now - stored.restNanos()),
                heldMs,
                stagesMs,
                obstacles(),
                keeper.pending().heldBack(),
                lastError == null ? keeper.lastError() : lastError);
    }

    private List<String> obstacles() {
        Set<PartitionId> missing = keeper.pending().missing(true);
        Set<PartitionId> unmarked = keeper.pending().unmarked();
        return Stream.of(
                        missing.isEmpty() ? null : "the standby has yet to replicate " + describe(missing),
                        unmarked.isEmpty() ? null : "commits to " + describe(unmarked) + " are stuck on the writer",
                        lastError,
                        keeper.lastError())
                .filter(Objects::nonNull)
                .toList();
    }

    /** Names a few of the partitions. */
    public String describe(Set<PartitionId> partitions) {
        Layout layout = standby.layout();
        String some =
                partitions.stream().sorted().limit(3).map(layout::describe).collect(Collectors.joining(", "));
        return partitions.size() > 3 ? some + " and " + (partitions.size() - 3) + " more" : some;
    }

    private void ask() {
        Link link = standby.link();
        if (link == null) {
            return;
        }
        if (link.spec().paused()) {
            standby.loop().schedule(INTERVAL, this::ask);
            return;
        }
        long now = standby.loop().nanos();
        boolean sweep = now - sweptAtNanos >= SWEEP.toNanos();
        boolean refresh = hasBase && now - refreshedAtNanos >= REFRESH.toNanos();
        TakePoint call = new TakePoint(
                link.name(),
                link.spec().id(),
                link.generation(),
                hasBase ? new Marks(keeper.pending().logs()) : null,
                refresh ? stale() : Set.of(),
                sweep);
        standby.network()
                .call(
                        Address.peer(link.spec()),
                        call,
                        between(LEAST_ROUND_LIMIT, lastRound.multipliedBy(2), MOST_ROUND_LIMIT))
                .whenCompleteAsync(
                        (delta, failure) -> {
                            lastError = failure == null ? null : Futures.message(failure);
                            lastRound = Duration.ofNanos(standby.loop().nanos() - now);
                            if (failure == null) {
                                sweptAtNanos = sweep ? now : sweptAtNanos;
                                refreshedAtNanos = refresh ? now : refreshedAtNanos;
                                take(delta, now);
                            } else {
                                // It may have held commits for as long as it took.
                                standby.loop()
                                        .schedule(
                                                between(hasBase ? INTERVAL : FIRST_POINT_RETRY, lastRound, MOST_RETRY),
                                                this::ask);
                            }
                        },
                        standby.loop());
    }

    private void take(PointDelta delta, long askedAtNanos) {
        // One long hold is a hiccup, after which the next point is all the more urgent.
        long steadyHeldMs = Math.min(heldMs, delta.heldMs());
        heldMs = delta.heldMs();
        stagesMs = Objects.requireNonNullElse(delta.stagesMs(), Map.of());
        long dueNanos = askedAtNanos + INTERVAL.toNanos() - standby.loop().nanos();
        long restNanos = Math.min(MOST_REST.toNanos(), TimeUnit.MILLISECONDS.toNanos(FREE_PER_HELD * steadyHeldMs));
        standby.loop().schedule(Duration.ofNanos(Math.max(dueNanos, restNanos)), this::ask);
        hasBase = true;
        keeper.add(delta, askedAtNanos);
    }

    private static Duration between(Duration least, Duration wanted, Duration most) {
        return wanted.compareTo(least) < 0 ? least : wanted.compareTo(most) > 0 ? most : wanted;
    }

    private Set<PartitionId> stale() {
        Set<PartitionId> stale = new HashSet<>(keeper.pending().missing(true));
        stale.addAll(keeper.pending().unmarked());
        if (firstPoint.isDone()) {
            stale.addAll(unmarked());
        }
        return stale;
    }

    private Set<PartitionId> unmarked() {
        return standby.layout().all().stream()
                .filter(partition -> !keeper.hasMark(partition))
                .collect(Collectors.toSet());
    }
}

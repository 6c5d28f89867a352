package io.twinlog.core.point;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.PointCalls.TakePoint;
import io.twinlog.core.point.RoundSchedule.Cause;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The standby's driver's part in one generation of one link: has the {@link PointFinder} move the point on, and asks the
 * writer for a round whenever that cannot. Runs on the loop.
 */
public final class PointFollower {
    static final Duration INTERVAL = Duration.ofMillis(200);

    /** How often partitions that have no mark, or hold up the point, are marked afresh. */
    static final Duration REFRESH = Duration.ofSeconds(1);

    /** How often every partition is marked, which bounds what a restarted replica must read to find its markers. */
    static final Duration SWEEP = Duration.ofSeconds(10);

    /** A round is given twice what the last one took, within these. */
    private static final Duration LEAST_ROUND_LIMIT = Duration.ofSeconds(3);

    private static final Duration MOST_ROUND_LIMIT = Duration.ofSeconds(40);
    private static final Duration LOOK_AGAIN = Duration.ofMillis(25);

    /** For more partitions than this, marking all is cheaper than naming them. */
    private static final int MOST_NAMED = 1000;

    private static final Duration MOST_RETRY = Duration.ofSeconds(2);
    private static final Duration FIRST_POINT_RETRY = Duration.ofMillis(50);
    private static final Duration ADOPTION_LIMIT = Duration.ofSeconds(3);

    /**
     * @param age of the oldest commit that a failover would not keep, at most; null if that is not known
     * @param restAge the same, leaving out the partitions that are held back
     * @param stagesMs how long each step of the last point took
     * @param round why the last round was asked for, if it was recent
     * @param obstacles what has held up commits for a while, in words
     * @param heldBack the partitions of those commits
     */
    public record Progress(
            @Nullable Duration age,
            @Nullable Duration restAge,
            long heldMs,
            Map<String, Long> stagesMs,
            String round,
            List<String> obstacles,
            Set<PartitionId> heldBack,
            @Nullable String lastError) {}

    private final Standby standby;
    private final PointFinder finder;
    private final PointAge pointAge;
    private final RoundSchedule schedule;
    private final CompletableFuture<Done> firstPoint = new CompletableFuture<>();
    /** Whether the standby was whole before, and rejoins only because the link's topics have changed. */
    private final boolean widened;

    private PointKeeper keeper;
    private boolean hasBase;

    private long startedAtNanos;
    private long refreshedAtNanos;
    private long sweptAtNanos;
    private Duration lastRound = Duration.ZERO;
    private Map<String, Long> stagesMs = Map.of();
    private Cause cause = Cause.START;
    private @Nullable String lastError;

    public PointFollower(Standby standby, int generation) {
        this(standby, generation, false);
    }

    /** @param afresh whether the first point must be a whole one, although one is stored */
    public PointFollower(Standby standby, int generation, boolean afresh) {
        this.standby = standby;
        long now = standby.loop().nanos();
        boolean resume = !afresh && standby.stored().generation() == generation;
        Link link = standby.link();
        this.widened = resume && link != null && link.state().order() == null;
        this.pointAge = new PointAge(standby);
        this.finder = new PointFinder(standby, pointAge);
        this.schedule = new RoundSchedule(standby, finder, pointAge);
        this.keeper = new PointKeeper(standby, resume, now, () -> firstPoint.complete(Done.DONE));
        this.refreshedAtNanos = now - REFRESH.toNanos();
        this.sweptAtNanos = now;
        if (resume) {
            hasBase = true;
            firstPoint.complete(Done.DONE);
        }
    }

    /** Follows the points until {@link Standby#link()} is null. */
    public void start() {
        start(Duration.ZERO);
    }

    /** @param rest before the first round, which holds the writer's commits until the slowest has landed */
    public void start(Duration rest) {
        startedAtNanos = standby.loop().nanos();
        if (rest.isZero()) {
            ask();
        } else {
            standby.loop().schedule(rest, this::ask);
        }
        finder.run();
    }

    /** Takes in where a beat found the writer's transaction logs; null if it did not. Without beats, rounds tell the age. */
    public void measure(long askedAtNanos, PointCalls.@Nullable LogEnds ends) {
        pointAge.add(askedAtNanos, ends);
    }

    /** Takes in the epoch of each partition's last record on the writer, as a complete beat found it. */
    public void noteEpochs(long askedAtNanos, Map<PartitionId, Integer> lastEpochs) {
        finder.inputEpochs().add(askedAtNanos, lastEpochs);
    }

    /** Has the next passes mark these partitions out of turn, in place of those named before. */
    public void markSoon(Set<PartitionId> partitions) {
        finder.hurry(partitions);
    }

    /** For a while, has each pass mark the offsets' logs too, which plain commits do not move otherwise. */
    public void markLogsSoon() {
        finder.hurryLogs(ADOPTION_LIMIT);
    }

    /** The time before which the stored point keeps every acknowledged commit; null if that is not known. */
    public @Nullable Long keptUntilNanos() {
        PointKeeper.Freshness known = freshness();
        return known == null ? null : known.allNanos();
    }

    /** Once there is a first point: whether the stored one keeps each commit that was decided before the start. */
    public boolean keepsEarlierDecisions() {
        return pointAge.keepsDecidedBefore(startedAtNanos);
    }

    /** Completes once a point of this generation is stored, and fails if a topic has yet to join it. Topics that
     * were added to a whole standby join later, so that they hold up no other. */
    public CompletableFuture<Done> firstPoint() {
        return firstPoint.thenApply(stored -> {
            Set<PartitionId> unmarked = unmarked();
            // After an accepted restore, a shadow without a mark may still hold the history that was given up.
            unmarked.removeIf(partition -> widened && !Layout.isLog(partition));
            if (!unmarked.isEmpty()) {
                throw new NoAnswer(describe(unmarked) + " must catch up to join the recovery point");
            }
            return stored;
        });
    }

    /** Completes once the standby has replicated up to a switchover's final point, and stored it.
     *
     * @param reached whether the first is known
     */
    public CompletableFuture<Done> adopt(Positions point, boolean reached) {
        Map<PartitionId, Mark> marks = new HashMap<>();
        boolean resume = firstPoint.isDone();
        point.byPartition().forEach((partition, at) -> {
            Mark before = resume ? standby.stored().mark(partition) : null;
            long stable = before == null ? 0 : Math.min(before.stableOffset(), at.offset());
            marks.put(partition, new Mark(at.offset(), at.leaderEpoch(), stable));
        });
        CompletableFuture<Done> adopted = new CompletableFuture<>();
        // A keeper of its own, since a repeated call may be older than the points that are pending.
        PointKeeper finalKeeper =
                new PointKeeper(standby, false, standby.loop().nanos(), () -> adopted.complete(Done.DONE));
        if (reached) {
            finalKeeper.addReached(marks, standby.loop().nanos());
        } else {
            finalKeeper.add(PointDelta.whole(new Marks(marks)), standby.loop().nanos());
        }
        standby.loop().schedule(ADOPTION_LIMIT, () -> {
            finalKeeper.close();
            adopted.completeExceptionally(new NoAnswer(
                    reached
                            ? "the standby has yet to store the final point"
                            : "the standby has yet to replicate "
                                    + describe(finalKeeper.pending().missing(false))));
        });
        return adopted;
    }

    public Progress progress() {
        PointKeeper.Freshness stored = freshness();
        long now = standby.loop().nanos();
        Map<String, Long> stages = new LinkedHashMap<>(finder.stagesMs());
        // What an old round left behind, the finder has since kept.
        boolean recent = schedule.sinceRound().compareTo(SWEEP) < 0;
        boolean behind = stored == null || now - stored.allNanos() > REFRESH.toNanos();
        stages.putAll(recent ? stagesMs : Map.of());
        return new Progress(
                stored == null ? null : Duration.ofNanos(now - stored.allNanos()),
                stored == null ? null : Duration.ofNanos(now - stored.restNanos()),
                recent ? schedule.heldMs() : 0,
                stages,
                recent ? cause.name().toLowerCase(Locale.ROOT) : "none",
                behind ? obstacles() : List.of(),
                behind ? keeper.pending().heldBack() : Set.of(),
                error());
    }

    private PointKeeper.@Nullable Freshness freshness() {
        PointKeeper.Freshness ofRounds = keeper.stored();
        if (ofRounds != null) {
            pointAge.note(ofRounds);
        }
        return pointAge.freshness();
    }

    private @Nullable String error() {
        return Stream.of(lastError, keeper.lastError(), finder.lastError())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private List<String> obstacles() {
        Set<PartitionId> missing = keeper.pending().missing(true);
        Set<PartitionId> unmarked = keeper.pending().unmarked();
        return Stream.of(
                        missing.isEmpty() ? null : "the standby has yet to replicate " + describe(missing),
                        unmarked.isEmpty() ? null : "commits to " + describe(unmarked) + " are stuck on the writer",
                        error())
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
        long now = standby.loop().nanos();
        freshness();
        boolean refresh = hasBase && now - refreshedAtNanos >= REFRESH.toNanos();
        Cause need = finder.clearances().isEmpty() ? Cause.START : schedule.need();
        if (link.spec().paused() || schedule.isResting() || need == null) {
            lastError = need == null ? null : lastError;
            standby.loop().schedule(LOOK_AGAIN, this::ask);
            return;
        }
        cause = need;
        rebase(link);
        TakePoint call = request(link, refresh);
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
                                take(call, refresh, delta, now);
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

    private TakePoint request(Link link, boolean refresh) {
        Set<PartitionId> also = refresh ? stale() : new HashSet<>();
        boolean sweep = false;
        if (firstPoint.isDone()) {
            Set<PartitionId> unread = refresh ? finder.unreadable() : finder.barred();
            // A new coordinator voids every clearance. Only partitions that are named can be found to be gone.
            sweep = refresh
                    && (unread.stream().anyMatch(partition -> Layout.isLog(partition, Shadow.TRANSACTIONS))
                            || (unread.size() > MOST_NAMED && sweptAtNanos != refreshedAtNanos));
            also.addAll(sweep ? Set.of() : unread);
        }
        return new TakePoint(
                link.name(),
                link.spec().id(),
                link.generation(),
                hasBase ? new Marks(keeper.pending().logs()) : null,
                also,
                sweep);
    }

    /** The finder has moved the point since the last round, so the next builds on what is stored. */
    private void rebase(Link link) {
        Duration pause = schedule.sinceRound();
        if (firstPoint.isDone()
                && standby.stored().generation() == link.generation()
                && pause.compareTo(keeper.isDone() ? REFRESH : SWEEP) > 0) {
            PointKeeper.Freshness known = freshness();
            keeper.close();
            keeper = new PointKeeper(
                    standby, true, known == null ? standby.loop().nanos() : known.allNanos(), () -> {});
        }
    }

    private void take(TakePoint call, boolean refresh, PointDelta delta, long askedAtNanos) {
        sweptAtNanos = call.sweep() ? askedAtNanos : sweptAtNanos;
        refreshedAtNanos = refresh ? askedAtNanos : refreshedAtNanos;
        if (refresh && !call.sweep()) {
            schedule.setGone(delta.gone());
        }
        schedule.taken(delta.heldMs());
        standby.loop().schedule(INTERVAL.minusNanos(standby.loop().nanos() - askedAtNanos), this::ask);
        if (!delta.provesNothing()) {
            stagesMs = Objects.requireNonNullElse(delta.stagesMs(), Map.of());
        }
        hasBase = true;
        finder.clearances().add(delta);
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

package io.twinlog.core.beat;

import io.twinlog.core.Futures;
import io.twinlog.core.beat.BeatCalls.Beat;
import io.twinlog.core.beat.BeatCalls.Report;
import io.twinlog.core.beat.BeatCalls.ReportCopied;
import io.twinlog.core.beat.BeatCalls.Safe;
import io.twinlog.core.beat.BeatCalls.Source;
import io.twinlog.core.beat.BeatCalls.TakeBeat;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.Bases;
import io.twinlog.core.point.Layout;
import io.twinlog.core.point.Marks;
import io.twinlog.core.point.PointCalls.LogEnds;
import io.twinlog.core.point.Standby;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Successors;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The standby's driver's end of the stream of positions, for one generation of one link. It asks the writer for one beat
 * after another, and its own brokers for what they hold, and tells them what is safe. Runs on the loop.
 */
public final class BeatFollower {
    private static final Duration BUSY_BEAT = Duration.ofMillis(100);
    private static final Duration IDLE_BEAT = Duration.ofMillis(200);
    private static final Duration BUSY_ASK = Duration.ofMillis(50);
    private static final Duration IDLE_ASK = Duration.ofSeconds(1);

    /** Where thousands of partitions change each time, calls grow rarer, and the driver's share of a core stays small. */
    private static final long PAUSE_NANOS_PER_ROW = 10_000;

    private static final Duration CALL_LIMIT = Duration.ofSeconds(3);

    /** Brokers hear of safe offsets at once. Storing them serves only a restart, and the log starts that wait for it. */
    private static final Duration STORE_EVERY = Duration.ofSeconds(2);

    private static final Duration STORE_FOR_STARTS = Duration.ofMillis(250);

    /** What the stream needs beyond {@link Standby}. */
    public interface Surroundings {
        Set<Integer> liveBrokers();

        /** Names the last accepted restore of the writer; 0 if there was none. */
        long restore();

        /** Tells the recovery point where the transaction logs ended; null if that is not known. */
        void transactionLogs(long askedAtNanos, @Nullable LogEnds ends);

        /** Tells it the epoch of each partition's last record, where that is known. The map changes only with the next call. */
        void lastEpochs(long askedAtNanos, Map<PartitionId, Integer> epochs);

        /** The loop's time before which the recovery point keeps every acknowledged commit; null if not known. */
        @Nullable
        Long commitsKeptUntilNanos();

        /** Asks the recovery point to mark these partitions without waiting for their turn. */
        void markSoon(Set<PartitionId> partitions);

        /** These copies delete records although a failover may lose what was acknowledged before the deletion. */
        void deletedEarly(Set<PartitionId> partitions);
    }

    /** Each is 0 for a copy that reaches the end of the latest beat. */
    public record Lag(long records, long arrivedMs, long replicatedMs, long keptMs) {}

    /**
     * @param beatAgeMs of the latest complete beat; null if there was none
     * @param offsetsAgeMs a failover keeps the offset commits that are older; null if not known
     */
    public record Progress(
            @Nullable Long beatAgeMs,
            @Nullable Long offsetsAgeMs,

            @Nullable String lastError) {}

    private final Standby standby;
    private final Surroundings around;
    private final Source source;
    private final long startNanos;

    /** The stream ends with the order. */
    private final boolean ordered;

    private final Causes causes;
    private final Received received = new Received();
    private final Map<PartitionId, Extent> transactionLogs = new HashMap<>();
    private final Map<PartitionId, Integer> lastEpochs = new HashMap<>();
    private final Map<Integer, Long> numbers = new HashMap<>();
    private final Set<Integer> asking = new HashSet<>();
    private final Set<Integer> nearlyFull = new HashSet<>();
    private final CompletableFuture<Done> established = new CompletableFuture<>();

    private @Nullable EndsToReach ends;
    private long endsVersion;
    private long copiedRows;
    private long askedNanos;
    private boolean askScheduled;
    private boolean untold;
    private @Nullable String lastError;

    private @Nullable Map<PartitionId, Mark> stored;
    private long storedUntilNanos = Track.UNDATED;
    private long storedAtNanos = -STORE_EVERY.toNanos();
    private boolean storing;

    private @Nullable MarkedOffsets marking;
    private @Nullable MarkedOffsets marked;
    private long markingAtNanos = -STORE_EVERY.toNanos();
    private boolean storingMarked;

    public BeatFollower(Standby standby, Surroundings around, Link link) {
        this.standby = standby;
        this.around = around;
        source = new Source(link.name(), link.spec().id(), link.generation());
        startNanos = standby.loop().nanos();
        ordered = link.state().inOrder();
        causes = new Causes(link.generation(), partition -> mark(partition) != null);
    }

    /** Asks for beats until {@link Standby#link()} is null. */
    public void run() {
        Link link = standby.link();
        if (link == null) {
            return;
        }
        if (link.spec().paused()) {
            standby.loop().schedule(IDLE_BEAT, this::run);
            return;
        }
        long asked = now();
        standby.network()
                .call(Address.peer(link.spec()), new TakeBeat(source, received.numbers()), CALL_LIMIT)
                .whenCompleteAsync(
                        (beat, failure) -> {
                            long rows = failure == null ? rows(beat) : 0;
                            Duration pause = rows > 0 || !causes.isAtRest() ? paced(BUSY_BEAT, rows) : IDLE_BEAT;
                            standby.loop().schedule(pause.minusNanos(now() - asked), this::run);
                            lastError = failure == null ? null : Futures.message(failure);
                            around.transactionLogs(startNanos + asked, failure == null ? take(beat, asked) : null);
                            advance();
                        },
                        standby.loop());
    }

    /** Completes once safe offsets are stored, or a cluster proves too old to have the stream. */
    public CompletableFuture<Done> established() {
        return established.copy();
    }

    /** The loop's time of {@link KeptUntil}; null if this driver does not know it. */
    public @Nullable Long keptUntilNanos() {
        long until = causes.keptUntil(commitsUntil());
        return until < 0 ? null : startNanos + until;
    }

    /** See {@link LevelStarts.ReachEnds}. It gives the writer's starts. */
    public CompletableFuture<Positions> reachEnds(long linkVersion) {
        if (ends == null || endsVersion != linkVersion) {
            ends = new EndsToReach(now());
            endsVersion = linkVersion;
        }
        return ends.reached.copy();
    }

    /** The copies for which that waits. */
    public Set<PartitionId> shortOfEnds() {
        return ends == null ? Set.of() : ends.behind();
    }

    /** See {@link KeptUntil#startsAgeMs}. */
    public long startsAgeMs() {
        return millisSince(causes.owed.takenUntil().orElse(Track.LEVEL), now());
    }

    /** Whether some copy lacks records that {@link #keptUntilNanos} has counted. */
    public boolean hasShrunk() {
        return causes.tracks.all().values().stream().anyMatch(Track::hasShrunk);
    }

    /** Whether the copy of a restored topic lacks records that may be far older than {@link #keptUntilNanos}. */
    public boolean lacksRestoredRecords() {
        return causes.tracks.all().entrySet().stream()
                .anyMatch(each -> Successors.isSuccessor(each.getKey().topic())
                        && !Layout.isLog(each.getKey())
                        && each.getValue().lacksFirstEnd());
    }

    /** A backlog that was there from the start counts as no older than the stream. */
    public Map<PartitionId, Lag> lags() {
        Map<PartitionId, Lag> lags = new HashMap<>();
        long now = now();
        causes.tracks
                .all()
                .forEach((partition, track) -> lags.put(
                        partition,
                        new Lag(
                                track.lacked(),
                                millisSince(track.until(Stage.ARRIVED), now),
                                millisSince(track.until(Stage.REPLICATED), now),
                                millisSince(track.until(Stage.KEPT), now))));
        return lags;
    }

    public Backlog backlog() {
        long now = now();
        long until = causes.tracks.until(Stage.REPLICATED, (partition, track) -> true);
        Map<PartitionId, Position> written = new HashMap<>();
        Map<PartitionId, Position> copied = new HashMap<>();
        causes.tracks.all().forEach((partition, track) -> {
            if (track.written().isKnown() && track.copy().isKnown()) {
                written.put(partition, new Position(track.written().replicated(), -1));
                copied.put(partition, new Position(track.written().replicated() - track.lacked(), -1));
            }
        });
        return new Backlog(until < 0 ? null : millisSince(until, now), new Positions(written), new Positions(copied));
    }

    public Progress progress() {
        long beat = causes.tracks.latestNanos();
        long offsets = causes.offsets.safeUntil(beat);
        return new Progress(
                beat < 0 ? null : millisSince(beat, now()),
                offsets < 0 ? null : millisSince(offsets, now()),
                lastError);
    }

    /** The partitions that have held offsets and log starts up for this long. */
    public Set<PartitionId> holdingUp(Duration time) {
        return causes.tracks.behindSince(causes.tracks.latestNanos() - time.toNanos(), causes::holdsUp);
    }

    private @Nullable LogEnds take(Beat beat, long asked) {
        beat.reports().forEach((broker, report) -> received.add(broker, report.changes()));
        if (!beat.isComplete()) {
            lastError = beat.silent().isEmpty()
                    ? "the writer's brokers disagree on who leads"
                    : "the writer's brokers " + beat.silent() + " do not report";
            return null;
        }
        Set<PartitionId> gone = new HashSet<>();
        Map<PartitionId, Extent> changed = received.take(beat.reports().keySet(), gone);
        causes.written(changed, gone, asked, now());
        changed.forEach((partition, extent) -> {
            if (Layout.isLog(partition, Shadow.TRANSACTIONS)) {
                transactionLogs.put(partition, extent);
            }
            lastEpochs.compute(partition, (same, before) -> extent.isKnown() ? extent.leaderEpoch() : null);
        });
        gone.forEach(lastEpochs::remove);
        around.lastEpochs(startNanos + asked, lastEpochs);
        Map<PartitionId, Mark> marks = new HashMap<>();
        transactionLogs.forEach((log, extent) -> marks.put(log, extent.mark()));
        long commitMs = beat.reports().values().stream()
                .mapToLong(Report::commitMs)
                .max()
                .orElse(0);
        return transactionLogs.values().stream().allMatch(Extent::isKnown)
                ? new LogEnds(new Marks(marks), commitMs)
                : null;
    }

    private void advance() {
        Link link = standby.link();
        if (link == null || causes.tracks.latestNanos() < 0) {
            return;
        }
        lookAtEnds(link);
        long until = causes.protectedUntil(commitsUntil());
        untold |= causes.offsets.release(until);
        store(link, until);
        storeMarked(link, until);
        // A deletion waits for the offset commits before it too, as Streams purges what it has committed.
        long committedUntil = Math.min(storedUntilNanos, marked == null ? Track.UNDATED : marked.untilNanos);
        Set<PartitionId> early = causes.releaseStarts(Math.min(until, committedUntil), !nearlyFull.isEmpty(), now());
        if (!early.isEmpty()) {
            around.deletedEarly(early);
        }
        boolean busy = untold
                || ends != null
                || !causes.isAtRest()
                || !causes.starts.safe().isEmpty();
        long due = askedNanos + (busy ? paced(BUSY_ASK, copiedRows) : IDLE_ASK).toNanos() - now();
        if (!askScheduled && (busy || due <= 0)) {
            askScheduled = true;
            standby.loop().schedule(Duration.ofNanos(Math.max(0, due)), this::askCopies);
        }
    }

    private void lookAtEnds(Link link) {
        if (link.state().version() > endsVersion) {
            ends = null;
        }
        if (ends != null) {
            Layout layout = standby.layout();
            ends.look(causes.tracks, partition -> leaderIn(layout, partition));
        }
    }

    private static int leaderIn(Layout layout, PartitionId partition) {
        Layout.Leader leader = layout.leader(partition);
        return leader == null ? -1 : leader.broker();
    }

    /** Each broker is asked by itself, so that a silent one delays only what it leads. */
    private void askCopies() {
        askScheduled = false;
        if (standby.link() == null) {
            return;
        }
        askedNanos = now();
        copiedRows = 0;
        untold = false;
        Layout layout = standby.layout();
        Map<Integer, Map<PartitionId, Position>> starts = new HashMap<>();
        causes.starts.safe().forEach((partition, start) -> {
            starts.computeIfAbsent(leaderIn(layout, partition), broker -> new HashMap<>())
                    .put(partition, new Position(start, -1));
        });
        long kept = causes.keptUntil(commitsUntil());
        Long keptAgeMs = kept < 0 ? null : millisSince(kept, now());
        Marks offsets = new Marks(causes.offsets.safe());
        nearlyFull.retainAll(around.liveBrokers());
        for (int broker : around.liveBrokers()) {
            if (asking.add(broker)) {
                ask(
                        broker,
                        new Safe(
                                offsets,
                                new Positions(starts.getOrDefault(broker, Map.of())),
                                keptAgeMs,
                                around.restore()));
            }
        }
        // Calls that are all still out would otherwise leave it to the next beat.
        advanceSoon();
    }

    private void ask(int broker, Safe safe) {
        long asked = now();
        Long after = ends != null && ends.lacksReport(broker) ? null : numbers.get(broker);
        standby.network()
                .call(new Address.Broker(broker), new ReportCopied(source, after, safe), CALL_LIMIT)
                .whenCompleteAsync(
                        (report, failure) -> {
                            asking.remove(broker);
                            nearlyFull.remove(broker);
                            if (failure == null) {
                                takeCopies(broker, report.changes(), asked);
                                if (report.nearlyFull()) {
                                    nearlyFull.add(broker);
                                }
                            }
                            if (asking.isEmpty()) {
                                advance();
                            }
                        },
                        standby.loop());
    }

    private void advanceSoon() {
        standby.loop().schedule(BUSY_ASK, () -> {
            if (!asking.isEmpty()) {
                advance();
            }
        });
    }

    private void takeCopies(int broker, BeatCalls.Changes changes, long asked) {
        if (ends != null) {
            ends.copied(broker, changes, asked);
        }
        numbers.put(broker, changes.number());
        copiedRows += changes.changed().byPartition().size();
        changes.gone().forEach(causes.tracks::unreported);
        changes.changed().byPartition().forEach((partition, copy) -> causes.copied(partition, copy, now()));
    }

    private void store(Link link, long keptUntil) {
        Map<PartitionId, Mark> safe = causes.offsets.safe();
        long until = causes.offsets.safeUntil(causes.tracks.latestNanos());
        if (safe.equals(stored)) {
            storedUntilNanos = until;
            return;
        }
        Duration every = causes.starts.isEmpty() && stored != null ? STORE_EVERY : STORE_FOR_STARTS;
        if (storing || keptUntil < 0 || until < 0 || now() - storedAtNanos < every.toNanos()) {
            return;
        }
        storing = true;
        storedAtNanos = now();
        commit(link, SafeOffsets.KEY, safe).thenAccept(applied -> {
            storing = false;
            if (applied) {
                established.complete(Done.DONE);
                stored = safe;
                storedUntilNanos = until;
            }
        });
    }

    /** They follow the point's own sweep, unless a log start waits for them. */
    private void storeMarked(Link link, long keptUntil) {
        if (marking == null
                && keptUntil >= 0
                && causes.offsets.safeUntil(causes.tracks.latestNanos()) >= 0
                && (marked == null || !causes.starts.isEmpty() || !marked.offsets.equals(causes.offsets.safe()))
                && now() - markingAtNanos >= (causes.starts.isEmpty() ? STORE_EVERY : STORE_FOR_STARTS).toNanos()) {
            markingAtNanos = now();
            marking = new MarkedOffsets(causes, this::mark);
        }
        MarkedOffsets next = marking;
        if (next == null || storingMarked) {
            return;
        }
        Set<PartitionId> unmarked = next.unmarked();
        around.markSoon(causes.starts.isEmpty() ? Set.of() : unmarked);
        if (!unmarked.isEmpty()) {
            return;
        }
        marking = null;
        if (marked != null && marked.offsets.equals(next.offsets)) {
            marked = next;
            return;
        }
        storingMarked = true;
        commit(link, SafeOffsets.MARKED_KEY, next.offsets).thenAccept(applied -> {
            storingMarked = false;
            marked = applied ? next : marked;
        });
    }

    /** Completes on the loop. */
    private CompletableFuture<Boolean> commit(Link link, String key, Map<PartitionId, Mark> offsets) {
        String json = Json.write(new SafeOffsets(source.generation(), new Marks(offsets)));
        return standby.network()
                .call(Address.CONTROLLER, new Store.CommitLink(link.at(), link, Map.of(key, json)), CALL_LIMIT)
                .handleAsync((committed, failure) -> failure == null && committed.applied(), standby.loop());
    }

    private @Nullable Mark mark(PartitionId partition) {
        return ordered ? Bases.EVERYTHING : standby.stored().mark(partition);
    }

    /** In order, a commit is kept as soon as its decision is, which its shadow's track shows. */
    private long commitsUntil() {
        if (ordered) {
            return Track.LEVEL;
        }
        Long nanos = around.commitsKeptUntilNanos();
        return nanos == null ? Track.UNDATED : nanos - startNanos;
    }

    private long now() {
        return standby.loop().nanos() - startNanos;
    }

    private static long rows(Beat beat) {
        return beat.reports().values().stream()
                .mapToLong(report -> report.changes().changed().byPartition().size())
                .sum();
    }

    private static Duration paced(Duration least, long rows) {
        return Duration.ofNanos(Math.max(least.toNanos(), rows * PAUSE_NANOS_PER_ROW));
    }

    private static long millisSince(long nanos, long now) {
        return nanos == Track.LEVEL ? 0 : TimeUnit.NANOSECONDS.toMillis(now - Math.max(0, nanos)) + 1;
    }
}

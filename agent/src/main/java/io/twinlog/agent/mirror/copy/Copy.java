package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.broker.Effects;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.CleaningHold;
import io.twinlog.core.mirror.Detour;
import io.twinlog.core.mirror.Growth;
import io.twinlog.core.mirror.LagClock;
import io.twinlog.core.mirror.SourceCompaction;
import io.twinlog.core.mirror.StaleShadows;
import io.twinlog.core.receipts.Crossed;
import io.twinlog.core.report.PartitionLag;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The mirroring of one partition under one local leader. {@code Aligner} gives it a {@link Tap}, which a {@link Feed} serves. */
public final class Copy {
    /** The writer's cleaner waits this long at least for a silent standby. The internal topics grow fast, and wait no longer. */
    public static final long MIN_HOLD_MS = Long.getLong("twinlog.cleaning.hold.ms", TimeUnit.HOURS.toMillis(1));

    private static final long FIRST_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long LAST_RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A new leader on a synchronous writer answers nobody until its copy has found it. */
    private static final long LAST_AWAITED_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final long FAULT_RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final AtomicInteger SERIALS = new AtomicInteger();

    public enum State {
        /** For its next alignment. */
        WAITING,
        ALIGNING,
        FETCHING,
        /** It has dropped records that were read, and waits for the new local epoch by which readers notice. */
        TRUNCATED
    }

    public final Leader leader;
    public final @Nullable Shadow shadow;
    public final SourceCompaction compaction = new SourceCompaction();
    public final CleaningHold hold = new CleaningHold(Duration.ofMillis(MIN_HOLD_MS));

    /** Deals the copies out among feeds. */
    final int serial = SERIALS.getAndIncrement();

    final Detour detour = new Detour();
    final Crossed crossed = new Crossed(System.nanoTime());

    private final LinkMirror owner;
    private volatile State state = State.WAITING;
    private volatile @Nullable Attempt attempt;
    private volatile @Nullable Tap tap;
    private volatile @Nullable Trouble trouble;
    private volatile long sourceEnd;
    private volatile long sourceStart;
    private volatile @Nullable Long levelSinceNanos;
    private volatile LagClock lagClock = new LagClock(0, System.nanoTime());

    private volatile Growth growth = new Growth(0);

    private volatile long retryAtNanos = System.nanoTime();
    private long retryNanos;

    /** Of the records that came last; a guess until some have. */
    private volatile long bytesAnOffset = 1 << 10;

    private volatile boolean oversized;
    private volatile boolean doubted;
    private volatile boolean stranded;
    private volatile boolean described;
    /** Whether its last tap ended with no sign that the logs differ, and they have not been compared since. */
    private volatile boolean cutOff;
    /** This cluster's stamp when the source last looked restored; see {@link Restores}. */
    private volatile long suspectedAt = -1;

    /** Why a partition is not being mirrored. */
    public record Trouble(Kind kind, String detail) {
        public enum Kind {
            /** Ends by itself once the other side is well. */
            SOURCE,
            /** Needs an operator. */
            FAULT,
            /** Needs an operator to choose between the two copies. */
            RESTORED
        }

        public static Trouble source(String detail) {
            return new Trouble(Kind.SOURCE, detail);
        }

        public static Trouble fault(String detail) {
            return new Trouble(Kind.FAULT, detail);
        }
    }

    Copy(LinkMirror owner, Leader leader, @Nullable Shadow shadow) {
        this.owner = owner;
        this.leader = leader;
        this.shadow = shadow;
    }

    public String sourceTopic() {
        return shadow == null ? leader.name().topic() : shadow.sourceTopic();
    }

    /** The partition's name on both clusters. */
    public PartitionId sharedId() {
        return shadow == null
                ? leader.id()
                : new PartitionId(shadow.pointId(), leader.id().index());
    }

    /** See {@link StaleShadows}. It has given no receipt, so it may lose anything. */
    public boolean isStale(LocalCluster cluster, Link link) {
        return shadow != null
                && StaleShadows.include(cluster, link, shadow, leader.id().index());
    }

    public boolean isCompacted() {
        return shadow != null || leader.log().config().compact;
    }

    /** Once the writer may have stopped waiting and compacted again, a gap need not be one that the alignment saw. */
    public boolean mayMeetNewGaps() {
        return isCompacted() && hold.hasLapsed(System.nanoTime());
    }

    public State state() {
        return state;
    }

    public @Nullable Tap tap() {
        return tap;
    }

    public @Nullable Trouble trouble() {
        return trouble;
    }

    /** Read under the partition's lock, so a cut, which takes that lock later, comes after every append. */
    public boolean mayChange() {
        return owner.mirrors(this);
    }

    /** Whether it stands still until its base is stored. An added topic gets none, and waits for all the others'. */
    public boolean awaitsBase() {
        LinkView view = leader.broker().view();
        Link link = Logs.linkOf(view, leader.name().topic());
        return link != null && view.awaitsBase(link, sharedId());
    }

    /** Whether no alignment or tap of it has ended yet. */
    synchronized boolean isUntried() {
        return retryNanos == 0;
    }

    /** Claims it for an alignment, if one is due. */
    synchronized Optional<Attempt> claim(long nowNanos) {
        if (state != State.WAITING || nowNanos - retryAtNanos < 0) {
            return Optional.empty();
        }
        Attempt claimed = new Attempt();
        attempt = claimed;
        state = State.ALIGNING;
        return Optional.of(claimed);
    }

    /** One alignment's hold on the copy. It ends once, so nothing that it does afterwards reaches the next alignment. */
    public final class Attempt {
        private Attempt() {}

        public Copy copy() {
            return Copy.this;
        }

        public boolean isUnderWay() {
            return attempt == this;
        }

        /** Returns whether the copy took the tap. */
        public boolean attach(Tap aligned) {
            return endWith(() -> fetchThrough(aligned));
        }

        public void truncated() {
            endWith(() -> state = State.TRUNCATED);
        }

        /** For one that may empty the log only once the source's start is safe. */
        public void strand() {
            endWith(() -> {
                stranded = true;
                retry(null);
            });
        }

        /** For one that led to nothing. */
        public void postpone(@Nullable Trouble why) {
            endWith(() -> retry(why));
        }

        private boolean endWith(Runnable outcome) {
            synchronized (Copy.this) {
                boolean underWay = isUnderWay();
                if (underWay) {
                    outcome.run();
                    attempt = null;
                }
                return underWay;
            }
        }
    }

    private void fetchThrough(Tap aligned) {
        stranded = false;
        doubted = shadow == null && aligned.source().inDoubt();
        compaction.aligned();
        state = State.FETCHING;
        long now = System.nanoTime();
        lagClock = new LagClock(leader.log().logEndOffset(), now);
        growth = new Growth(aligned.source().highWatermark());
        heard(aligned.source().log().lineage().start(), aligned.source().highWatermark());
        // Last, or a refill could be found whole before the source's end is known.
        tap = aligned;
    }

    /** Whether the source waits to hear that the local followers hold a prefix of its log too. */
    public boolean isDoubted() {
        return doubted;
    }

    public synchronized void assured(Tap through) {
        doubted &= tap != through;
    }

    /** The log is still a prefix of the same leader's, so the other feed goes on from its end without an alignment. */
    synchronized void move(Tap from, Feed to) {
        if (tap == from) {
            Tap moved = from.through(to);
            tap = moved;
            to.add(List.of(moved));
        }
    }

    public boolean isStranded() {
        return stranded;
    }

    /** Whether an in-sync replica has shown, since the alignment, that it starts above what the source needs. */
    public boolean lacksHead(Tap through) {
        // The source's start is read last, since the replicas' follow it.
        return leader.highestStart() > Math.max(sourceStart, through.source().neededFrom());
    }

    /** Ends a tap, unless it has ended already. No append of it is under way afterwards. */
    synchronized void release(Tap ended, @Nullable Trouble why) {
        if (tap == ended) {
            tap = null;
            cutOff = why != null && why.kind() == Trouble.Kind.SOURCE;
            retry(why);
        }
    }

    private void retry(@Nullable Trouble why) {
        trouble = why;
        levelSinceNanos = null;
        state = State.WAITING;
        owner.unsettle();
        retryAtNanos =
                System.nanoTime() + (why != null && why.kind() != Trouble.Kind.SOURCE ? FAULT_RETRY_NANOS : retryNanos);
        long longestNanos = owner.isAwaited() ? LAST_AWAITED_RETRY_NANOS : LAST_RETRY_NANOS;
        retryNanos = Math.max(FIRST_RETRY_NANOS, Math.min(retryNanos * 2, longestNanos));
    }

    /** The source answered, and its records were appended. */
    synchronized void succeeded() {
        trouble = null;
        retryNanos = 0;
    }

    synchronized void heard(long start, long highWatermark) {
        lagClock.heard(leader.log().logEndOffset(), highWatermark, System.nanoTime());
        sourceStart = start;
        sourceEnd = highWatermark;
        if (isBehind()) {
            levelSinceNanos = null;
        } else if (levelSinceNanos == null) {
            levelSinceNanos = System.nanoTime();
        }
    }

    /** Whether it has been fetched, and has had all that its source told of, ever since a time. */
    public boolean isLevelSince(long nanos) {
        Long since = levelSinceNanos;
        return since != null && nanos - since > 0;
    }

    /** Empty unless the source is answering. */
    public OptionalLong heardStart() {
        Tap current = tap;
        return current != null && current.isLive() && current.feed().isAnswering()
                ? OptionalLong.of(
                        Math.max(sourceStart, current.source().log().lineage().start()))
                : OptionalLong.empty();
    }

    public long sourceEnd() {
        return sourceEnd;
    }

    public boolean isBehind() {
        var log = leader.partition().log();
        return log.isDefined() && log.get().logEndOffset() < sourceEnd;
    }

    /** Returns the bytes that count against the throttle. */
    long gotRecords(int bytes, long offsets) {
        bytesAnOffset = Math.max(1, bytes / Math.max(1, offsets));
        oversized = false;
        crossed.add(bytes, System.nanoTime());
        return growth.charge(bytes, offsets, sourceEnd);
    }

    /** What one answer should bring of it, since several are under way before a throttle can stop a backlog. */
    long throttledBytes() {
        long limit = owner.throttle().limit();
        return limit > 0 && isBehind() ? limit / 8 + growth.free() * bytesAnOffset : Long.MAX_VALUE;
    }

    /** The source withholds the next batch, which would hold up the other partitions of its connection. */
    void awaitsOversized() {
        oversized = true;
        owner.unsettle();
    }

    boolean isOversized() {
        return oversized && isBehind();
    }

    /** An estimate. */
    double backlogBytes() {
        return (double) Math.max(0, sourceEnd - end()) * bytesAnOffset;
    }

    long end() {
        var log = leader.partition().log();
        return log.isDefined() ? log.get().logEndOffset() : 0;
    }

    long lagNanos(long nowNanos) {
        var log = leader.partition().log();
        return log.isDefined() ? lagClock.lagNanos(log.get().logEndOffset(), nowNanos) : 0;
    }

    /** How old its newest records were on arriving, or its backlog is. Empty unless the writer answers and is well, and nothing throttles it. */
    public Optional<Duration> trails(long nowNanos) {
        Tap current = tap;
        return current == null
                        || !(current.feed().isAnswering() || current.feed().isReceiving())
                        || current.feed().parked() > 0
                        || current.feed().sourceIsStrained()
                ? Optional.empty()
                : Optional.of(
                        Duration.ofNanos(lagNanos(nowNanos) + current.feed().delayNanos()));
    }

    /** The log start follows the source's as fast as the local followers copy, and as a failover keeps what came before. */
    void followStart() {
        if (state == State.FETCHING) {
            followStart(this::mayChange);
        }
    }

    /** The deletions that were still waiting cross too. A switchover's old writer may have ended the tap by raising its epochs. */
    void followStartAtPromotion(boolean handedOver) {
        if (state == State.FETCHING || (handedOver && cutOff)) {
            followStart(() -> true);
        }
    }

    /** The source has described its log anew, so nothing that the last tap heard counts. */
    public void described() {
        cutOff = false;
        described = true;
    }

    /** Whether this leader has ever compared it. */
    public boolean wasDescribed() {
        return described;
    }

    private void followStart(BooleanSupplier allowed) {
        if (leader.leads() && sourceStart > leader.log().logStartOffset() && !awaitsChoice()) {
            long start = Math.min(sourceStart, startLimit());
            leader.shared(allowed, () -> leader.raiseStart(start));
        }
    }

    /** A restored writer expires records by its backup's settings, and the operator may yet choose this copy. */
    public void holdStart(Link link) {
        suspectedAt = leader.broker().service(Restores.class).knownStamp(link);
    }

    /** The stamp rises again only once the restore is accepted. */
    private boolean awaitsChoice() {
        if (suspectedAt < 0) {
            return false;
        }
        LinkView view = leader.broker().view();
        Link link = Logs.linkOf(view, leader.name().topic());
        return link == null || Restores.stamp(view, link) <= suspectedAt;
    }

    public long startLimit() {
        Link link = Logs.linkOf(leader.broker().view(), leader.name().topic());
        if (link != null && link.spec().isJoining(leader.name().topic())) {
            // No beat speaks of it, so nothing would ever release its start.
            return Long.MAX_VALUE;
        }
        return link == null ? 0 : leader.broker().service(Effects.class).startLimit(link, sharedId());
    }

    /** In records, as the last answer showed it. The stream of positions gives the times, and may know of more. */
    public PartitionLag lag() {
        Tap current = tap;
        TopicPartition name = leader.name();
        if (current == null || !(current.feed().isAnswering() || current.feed().isReceiving()) || !leader.leads()) {
            return new PartitionLag(name.topic(), name.partition(), null, null);
        }
        return new PartitionLag(
                name.topic(),
                name.partition(),
                Math.max(0, sourceEnd - leader.log().highWatermark()),
                null);
    }

    public Sources.Route routeIn(Sources sources) {
        return sources.route(
                sourceTopic(), leader.id().index(), shadow == null ? leader.id().topic() : null);
    }
}

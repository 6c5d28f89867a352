package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Protections.Holding;
import io.twinlog.agent.log.LocalMarks;
import io.twinlog.core.link.Link;
import io.twinlog.core.receipts.Lateness;
import io.twinlog.core.receipts.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.jspecify.annotations.Nullable;

/** What one link's standby holds of one log, in one generation and one leader epoch of this broker, and who waits for more. */
final class Ledger {
    private static final long MOVING_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Outlasts the pauses of a full line, and an election on the standby. */
    private static final long RETAINING_NANOS = TimeUnit.SECONDS.toNanos(30);

    final Partition partition;
    final LogBytes bytes;
    final SlowMarkers markers = new SlowMarkers();

    private final Link first;
    private final int leaderEpoch;
    private final Lateness lateness;
    private final Progress progress;
    private final List<Waiter> waiters = new ArrayList<>();
    private volatile long receipt = Lateness.NO_RECEIPT;
    private volatile Progress.@Nullable Sender sender;
    private volatile long passable = Long.MAX_VALUE;
    private volatile boolean lagsBehind;
    private volatile long pacedNanos = System.nanoTime() - RETAINING_NANOS;
    private final AtomicBoolean handedOver = new AtomicBoolean();
    private final AtomicBoolean queued = new AtomicBoolean();
    private volatile long queuedNanos;
    private Progress.@Nullable Sender observedSender;
    private boolean abandoned;
    private boolean inVain;
    private boolean disarmed;

    private record Waiter(long end, CompletableFuture<Void> crossed) {}

    Ledger(Link link, Partition partition, int leaderEpoch, Progress progress, long nowNanos) {
        this.progress = progress;
        this.first = link;
        this.partition = partition;
        this.leaderEpoch = leaderEpoch;
        bytes = new LogBytes(partition);
        queuedNanos = nowNanos - MOVING_NANOS;
        lateness = new Lateness(partition.leaderEpochStartOffsetOpt().contains(0L), nowNanos);
    }

    String linkName() {
        return first.name();
    }

    int leaderEpoch() {
        return leaderEpoch;
    }

    boolean serves(@Nullable Link link) {
        return link != null
                && link.state().inOffice()
                && link.generation() == first.generation()
                && link.spec().id().equals(first.spec().id())
                && !link.spec().isJoining(partition.topic())
                && partition.isLeader()
                && partition.getLeaderEpoch() == leaderEpoch
                && partition.log().isDefined();
    }

    long receipt() {
        return receipt;
    }

    /** The offsets that wait for this cluster's own followers. */
    long unreplicated() {
        var log = partition.log();
        return log.isDefined() ? log.get().logEndOffset() - LocalMarks.of(log.get()) : 0;
    }

    /** Those that then wait for the standby. */
    long uncopied() {
        var log = partition.log();
        return log.isDefined()
                ? LocalMarks.of(log.get())
                        - (receipt == Lateness.NO_RECEIPT ? log.get().highWatermark() : receipt)
                : 0;
    }

    /** A new leader on the standby may know less than its predecessor did, but holds as much. */
    synchronized void receive(long end, Progress.Sender from, long nowNanos) {
        if (end > receipt || !from.equals(sender)) {
            progress.moved(sender, from, nowNanos);
        }
        sender = from;
        receipt = Math.max(receipt, end);
    }

    /** Its copy's leader says that the copy lacks only what a full line is still bringing. */
    void waitsForLine(Progress.Sender from, long nowNanos) {
        var log = partition.log();
        if (from.equals(sender) && log.isDefined() && LocalMarks.of(log.get()) > receipt) {
            progress.moved(from, from, nowNanos);
            queued.set(true);
            queuedNanos = nowNanos;
        }
    }

    boolean isQueued(long nowNanos) {
        return nowNanos - queuedNanos < MOVING_NANOS;
    }

    /** The end of the records that clients may be told of. */
    long allowed(Holding holding) {
        return switch (holding) {
            case NOTHING -> Long.MAX_VALUE;
            case UNLESS_LATE -> Math.max(receipt, passable);
            case EVERYTHING -> Math.max(receipt, 0);
        };
    }

    /** It ends only at a later {@link #release}. */
    synchronized CompletableFuture<Void> await(long end) {
        if (abandoned) {
            return CompletableFuture.failedFuture(notLeader(partition.topicPartition()));
        }
        Waiter waiter = new Waiter(end, new CompletableFuture<>());
        waiters.add(waiter);
        return waiter.crossed();
    }

    /** 0 if nobody waits. */
    synchronized long awaited() {
        long awaited = 0;
        for (Waiter waiter : waiters) {
            awaited = Math.max(awaited, waiter.end());
        }
        return awaited;
    }

    synchronized long waiting() {
        return waiters.size();
    }

    /** Call it under no lock. */
    void release(long allowed) {
        take(allowed).forEach(waiter -> waiter.crossed().complete(null));
    }

    void abandon() {
        synchronized (this) {
            abandoned = true;
        }
        take(Long.MAX_VALUE)
                .forEach(waiter -> waiter.crossed().completeExceptionally(notLeader(partition.topicPartition())));
    }

    /** Also drops those who have given up. */
    private synchronized List<Waiter> take(long end) {
        if (waiters.isEmpty()) {
            return List.of();
        }
        List<Waiter> due = new ArrayList<>();
        waiters.removeIf(waiter -> waiter.crossed().isDone() || (waiter.end() <= end && due.add(waiter)));
        return due;
    }

    /** One thread calls it. Returns whether the log is overdue. */
    boolean observe(long awaited, Holding holding, Duration patience, long nowNanos) {
        if (handedOver.getAndSet(false)) {
            lateness.copyHandedOver(nowNanos);
        }
        if (queued.getAndSet(false)) {
            lateness.waitsForLine(nowNanos);
        }
        Progress.Sender leader = sender;
        if (observedSender != null && !observedSender.equals(leader)) {
            lateness.copyTakenOver();
        }
        observedSender = leader;
        lateness.othersMoved(progress.movedNanos(leader));
        lateness.observe(awaited, receipt, holding == Holding.UNLESS_LATE, patience, nowNanos);
        passable = disarmed ? Long.MAX_VALUE : lateness.passable();
        lagsBehind = lateness.lagsBehind();
        return lateness.isOverdue();
    }

    /** For the same thread. */
    boolean isStuck() {
        return lateness.overdue()
                .filter(overdue -> overdue.limit() == Lateness.Limit.STUCK)
                .isPresent();
    }

    /** Who sent the last receipt. */
    Optional<Progress.Sender> sender() {
        return Optional.ofNullable(sender);
    }

    /** For the thread that observes, once it has found the log overdue. */
    String whyOverdue(long nowNanos) {
        Lateness.Overdue overdue = lateness.overdue().orElseThrow();
        Progress.Sender last = sender;
        String owed = last == null ? "its first receipt from the standby" : "the standby's broker at " + last.address();
        String limit =
                switch (overdue.limit()) {
                    case NO_PROGRESS -> "which made no progress for";
                    case STUCK -> "whose copy stood still for";
                };
        String heard = last == null ? "" : " (last heard %d ms ago)".formatted(last.silentMillis(nowNanos));
        return "%s waited %d ms for %s, %s %d ms%s"
                .formatted(
                        partition.topicPartition(),
                        overdue.waited().toMillis(),
                        owed,
                        limit,
                        overdue.allowed().toMillis(),
                        heard);
    }

    /** For the same thread, before it observes. */
    void closed(long nowNanos) {
        lateness.closed(nowNanos);
    }

    /** Likewise. A disarmed link cannot return by itself, so nothing is gained by keeping its standby close. */
    void disarmed(boolean now) {
        disarmed = now;
    }

    /** Likewise. */
    void measured(boolean close) {
        lateness.measured(close);
    }

    void pacesWrites() {
        pacedNanos = System.nanoTime();
    }

    /** What must not expire yet. While writes are paced by a copy that moves, its backlog only shrinks, and so fills no disk. */
    long retainedFrom() {
        return receipt != Lateness.NO_RECEIPT && System.nanoTime() - pacedNanos < RETAINING_NANOS
                ? receipt
                : Long.MAX_VALUE;
    }

    /** For the same thread. */
    boolean isBeingCopied(long nowNanos) {
        return receipt != Lateness.NO_RECEIPT
                && !lateness.isOverdue()
                && nowNanos - progress.movedNanos(sender) < MOVING_NANOS;
    }

    /** For the same thread, before it observes. */
    void standbyMakesLogs(long nowNanos) {
        lateness.standbyMakesLogs(nowNanos);
    }

    /** For the same thread. */
    boolean beginsToWaitInVain(boolean now) {
        boolean begins = now && !inVain;
        inVain = now;
        return begins;
    }

    void copyHandedOver() {
        handedOver.set(true);
    }

    boolean lagsBehind() {
        return lagsBehind;
    }

    static NotLeaderOrFollowerException notLeader(TopicPartition name) {
        return new NotLeaderOrFollowerException("This broker no longer leads " + name + " as its link's writer.");
    }
}

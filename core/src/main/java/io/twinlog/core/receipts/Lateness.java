package io.twinlog.core.receipts;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Times one leader's wait for the receipts of one log, from frequent looks at both. A log that has been overdue is late
 * until it has kept up for a while, by a stricter measure, so that a lag near the limit does not make the link flap.
 */
public final class Lateness {
    public static final long NO_RECEIPT = -1;

    /** For the first receipt: the standby must find a new leader and align with it, or first create a new partition. */
    private static final long NEW_LEADER_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long NEW_PARTITION_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** After a start or a doubt the standby has every copy to align at once, with a broker that is still cold. */
    private static final long REOPENING_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** While the link is degraded, the records of a log that is not late wait for two of these at most. */
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Beside others that move, one copy may stand still for so many times the patience, or the time below. */
    private static final int LONGEST_WAIT = 4;

    /** Among thousands of busy logs one waits 3 to 5 s now and then, most of all after a flip. */
    private static final long LEAST_LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int SAMPLES_A_PATIENCE = 8;

    /** The records below an end have waited since about then. */
    private record Sample(long end, long nanos) {}

    /** The limit that an overdue log has passed. */
    public enum Limit {
        /** Neither this receipt nor any other from its copy's leader has moved for the patience. See {@link Hearing}. */
        NO_PROGRESS,
        /** This copy has stood still for several times as long, which degrades the link by itself. */
        STUCK
    }

    /** @param waited by the oldest record */
    public record Overdue(Limit limit, Duration allowed, Duration waited) {}

    private final boolean newPartition;

    private final Deque<Sample> waiting = new ArrayDeque<>();
    private long receipt = NO_RECEIPT;
    private long graceEndNanos;
    private long excusedReceipt = NO_RECEIPT;
    private long movedNanos;
    private long copyMovedNanos;
    private long handoverEndNanos;
    private long laggedNanos;
    private long steppedNanos;
    private long stepEnd;
    private long passable;
    private @Nullable Overdue overdue;
    private boolean lags;
    private boolean late;
    private boolean takenOver;
    private boolean close;
    private boolean far;

    public Lateness(boolean newPartition, long nowNanos) {
        this.newPartition = newPartition;
        graceEndNanos = nowNanos + (newPartition ? NEW_PARTITION_NANOS : NEW_LEADER_NANOS);
        steppedNanos = nowNanos;
        handoverEndNanos = nowNanos;
    }

    /** The standby cannot fetch the log now, so its time for a first receipt has yet to begin. */
    public void closed(long nowNanos) {
        graceEndNanos = nowNanos + REOPENING_NANOS;
    }

    /** The standby is making many logs. A new partition's may be one, also on a follower of a copy that is aligned. */
    public void standbyMakesLogs(long nowNanos) {
        if (newPartition) {
            graceEndNanos = nowNanos + NEW_PARTITION_NANOS;
            excusedReceipt = 0;
        }
    }

    /** The copy has a new leader by a clean election, who gets as long as one here. No copy stands still longer for that. */
    public void copyHandedOver(long nowNanos) {
        handoverEndNanos = nowNanos + NEW_LEADER_NANOS;
    }

    /** The copy has a new leader, who need not make up for the last one's lateness. */
    public void copyTakenOver() {
        takenOver = true;
    }

    /** Bytes are arriving on the copy's connection, so it is slow and not lost. */
    public void waitsForLine(long nowNanos) {
        copyMovedNanos = nowNanos;
    }

    /**
     * For the next look: whether {@link Pushback} finds its backlog small. The time waited cannot tell, since a full line is
     * slow with a small one, and a large one may have come in a moment.
     */
    public void measured(boolean isClose) {
        close = isClose;
        far = !isClose;
    }

    /** The last {@link Progress} of the copy's leader. */
    public void othersMoved(long nanos) {
        movedNanos = nanos - movedNanos > 0 ? nanos : movedNanos;
    }

    /**
     * @param awaited the end of the records that need a receipt; 0 if none does
     * @param received the latest receipt, or {@link #NO_RECEIPT}
     * @param degraded whether records may pass their receipt now
     * @param patience how long the copy's leader may make no progress while records wait
     */
    public void observe(long awaited, long received, boolean degraded, Duration patience, long nowNanos) {
        long limit = patience.toNanos();
        sample(awaited, received, limit, nowNanos);
        if (nowNanos - steppedNanos >= STEP_NANOS) {
            passable = Math.max(passable, stepEnd);
            stepEnd = awaited;
            steppedNanos = nowNanos;
        }
        long waited = waiting.isEmpty() ? 0 : nowNanos - waiting.getFirst().nanos();
        boolean excused = receipt <= excusedReceipt && graceEndNanos - nowNanos > 0;
        long still = Math.min(waited, nowNanos - movedNanos);
        boolean stalled = still > limit && nowNanos - handoverEndNanos >= 0;
        overdue = excused ? null : judge(stalled, waited, patience, nowNanos);
        // Its first receipt may be far behind, and holding it again would then only stall it.
        boolean unknown = degraded && receipt == NO_RECEIPT && !waiting.isEmpty() && !newPartition;
        // At any moment some log of a large cluster is slow, so only one that has been late must do better than that.
        long bearable = late ? limit : longestWait(limit) / LONGEST_WAIT;
        boolean flows = close && nowNanos - copyMovedNanos <= bearable;
        lags = unknown || far || (!excused && (still > limit / 2 || (waited > bearable && !flows)));
        close = false;
        far = false;
        laggedNanos = lags ? nowNanos : laggedNanos;
        late = overdue != null || unknown || (late && (takenOver ? lags : nowNanos - laggedNanos < RECOVERY_NANOS));
        takenOver &= late;
    }

    private @Nullable Overdue judge(boolean stalled, long waitedNanos, Duration patience, long nowNanos) {
        long longest = longestWait(patience.toNanos());
        if (Math.min(waitedNanos, nowNanos - copyMovedNanos) > longest) {
            return new Overdue(Limit.STUCK, Duration.ofNanos(longest), Duration.ofNanos(waitedNanos));
        }
        return stalled ? new Overdue(Limit.NO_PROGRESS, patience, Duration.ofNanos(waitedNanos)) : null;
    }

    private static long longestWait(long limit) {
        return Math.max(LONGEST_WAIT * limit, LEAST_LONGEST_WAIT_NANOS);
    }

    private void sample(long awaited, long received, long limit, long nowNanos) {
        if (awaited <= Math.max(0, received) || (receipt == NO_RECEIPT && received != NO_RECEIPT)) {
            waiting.clear();
        }
        if (received != receipt || waiting.isEmpty()) {
            movedNanos = nowNanos;
            copyMovedNanos = nowNanos;
        }
        receipt = received;
        while (!waiting.isEmpty() && waiting.getFirst().end() <= received) {
            waiting.removeFirst();
        }
        Sample last = waiting.peekLast();
        if (awaited <= Math.max(Math.max(0, received), last == null ? 0 : last.end())) {
            return;
        }
        boolean joins = last != null && nowNanos - last.nanos() < limit / SAMPLES_A_PATIENCE;
        waiting.add(new Sample(awaited, joins ? waiting.removeLast().nanos() : nowNanos));
        // With so many, the next oldest is beyond every limit too.
        if (waiting.size() > (longestWait(limit) / limit + 2) * SAMPLES_A_PATIENCE) {
            waiting.removeFirst();
        }
    }

    /** Whether records have waited beyond a {@link Limit}. */
    public boolean isOverdue() {
        return overdue != null;
    }

    public Optional<Overdue> overdue() {
        return Optional.ofNullable(overdue);
    }

    /** Whether it is too early to hold this log again, if the link is degraded. */
    public boolean lagsBehind() {
        return late || lags;
    }

    /** How far records may pass their receipt while the link is degraded. */
    public long passable() {
        return late || receipt == NO_RECEIPT ? Long.MAX_VALUE : passable;
    }
}

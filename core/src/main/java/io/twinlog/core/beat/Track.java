package io.twinlog.core.beat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/** One partition: where it ended on the writer and when, and how much of that its copy has. Times are the stream's. */
final class Track {
    /** Before the stream began. */
    static final long UNDATED = -1;

    /** Of a copy that reaches the end of the latest beat. */
    static final long LEVEL = Long.MAX_VALUE;

    /** Ends lie at least this part of the lag apart, so a long backlog costs few, and seems older by that part at most. */
    static final int PARTS_OF_LAG = 8;

    /** @param untilNanos all that was acknowledged before this time lies below the offset */
    private record End(long offset, int leaderEpoch, long untilNanos) {}

    private final Deque<End> earlier = new ArrayDeque<>(2);
    private final long absentNanos;
    private final long firstSeenNanos;
    private Extent written = Extent.UNKNOWN;
    private Extent copy;
    private long keptUntilNanos;

    /** The most that a failover would have kept, since the copy was last level. */
    private long mostKept;

    /** @param absentNanos when the writer was last known not to have it */
    Track(Extent copy, long absentNanos, long nowNanos) {
        this.copy = copy;
        this.absentNanos = absentNanos;
        keptUntilNanos = absentNanos;
        firstSeenNanos = nowNanos;
    }

    /** @param previousNanos when the beat before was asked for */
    void written(Extent next, long previousNanos) {
        if (isLevel(Stage.KEPT)) {
            keptUntilNanos = previousNanos;
        } else if (written.isKnown()
                && (earlier.isEmpty()
                        || previousNanos - earlier.getLast().untilNanos()
                                >= (previousNanos - earlier.getFirst().untilNanos()) / PARTS_OF_LAG)) {
            earlier.add(new End(written.replicated(), written.epochToReach(), previousNanos));
        }
        written = next;
        dropKept();
    }

    void copied(Extent next, long latestNanos) {
        keptUntilNanos = isLevel(Stage.KEPT) ? latestNanos : keptUntilNanos;
        copy = next;
        mostKept = isLevel(Stage.KEPT) ? next.kept() : Math.max(mostKept, next.kept());
        dropKept();
    }

    /** The time before which all that was acknowledged has come this far. */
    long until(Stage stage) {
        if (isLevel(stage)) {
            return LEVEL;
        }
        // The newest first: after an unclean election an earlier end may never be reached.
        for (Iterator<End> ends = earlier.descendingIterator(); stage != Stage.KEPT && ends.hasNext(); ) {
            End end = ends.next();
            if (copy.reaches(stage, end.offset(), end.leaderEpoch())) {
                return end.untilNanos();
            }
        }
        return keptUntilNanos;
    }

    /** The offsets that the copy's replicas lack; 0 unless both ends are known. */
    long lacked() {
        return written.isKnown() && copy.isKnown() && !isLevel(Stage.REPLICATED)
                ? Math.max(0, written.replicated() - copy.replicated())
                : 0;
    }

    /** Whether the copy has lost records that it had, as when it is copied again. */
    boolean hasShrunk() {
        return copy.isKnown() && copy.arrived() < mostKept && !isLevel(Stage.KEPT);
    }

    /** Whether a failover would lose some of what the partition held when the stream first showed it. */
    boolean lacksFirstEnd() {
        return until(Stage.KEPT) == absentNanos;
    }

    Extent written() {
        return written;
    }

    Extent copy() {
        return copy;
    }

    long firstSeenNanos() {
        return firstSeenNanos;
    }

    /** Whether the copy can go on, or be matched with a recovery point, only by dropping all that it holds. */
    boolean isOvertaken() {
        return written.start() > copy.arrived()
                || (written.start() == written.replicated()
                        && written.start() > copy.start()
                        && written.leaderEpoch() != copy.leaderEpoch());
    }

    private void dropKept() {
        if (isLevel(Stage.KEPT)) {
            earlier.clear();
        }
        for (End end : earlier) {
            if (copy.reaches(Stage.KEPT, end.offset(), end.leaderEpoch())) {
                keptUntilNanos = end.untilNanos();
            }
        }
        while (!earlier.isEmpty() && earlier.getFirst().untilNanos() <= keptUntilNanos) {
            earlier.removeFirst();
        }
    }

    private boolean isLevel(Stage stage) {
        return written.isKnown() && copy.reaches(stage, written.replicated(), written.epochToReach());
    }
}

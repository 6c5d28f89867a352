package io.twinlog.core.point;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Map;
import java.util.stream.Collectors;

/** The latest commit markers of one replica, so that finding the first uncovered one needs no read. */
public final class CommitTrail {
    private static final int MAX_COMMITS = 256;

    private record Commit(long firstOffset, long markerOffset) {}

    /**
     * What a failover would keep of a log.
     *
     * @param cutOffset the first uncovered commit marker
     * @param stableOffset where the first transaction begins that the cut would abort
     */
    public record Kept(long cutOffset, long stableOffset) {
        public static final Kept ALL = new Kept(Long.MAX_VALUE, Long.MAX_VALUE);
    }

    private final Deque<Commit> commits = new ArrayDeque<>();
    private long knownFrom = Long.MAX_VALUE;

    /** Markers below this offset have to be read from the log. */
    public synchronized long knownFrom() {
        return knownFrom;
    }

    /** Takes the log end, which must be read after the trail began to be told of markers. */
    public synchronized void startAt(long offset) {
        knownFrom = offset;
    }

    /** A marker that is told again, as when the producers' state is rebuilt, is ignored. */
    public synchronized void committed(long firstOffset, long markerOffset) {
        if (!commits.isEmpty() && markerOffset <= commits.getLast().markerOffset()) {
            return;
        }
        commits.addLast(new Commit(firstOffset, markerOffset));
        if (commits.size() > MAX_COMMITS) {
            knownFrom = Math.max(knownFrom, commits.removeFirst().markerOffset() + 1);
        }
    }

    public synchronized void truncatedTo(long endOffset) {
        commits.removeIf(commit -> commit.markerOffset() >= endOffset);
        knownFrom = Math.min(knownFrom, endOffset);
    }

    /** Where each transaction began, by the offset of its marker, from the given offset on. */
    synchronized Map<Long, Long> firstOffsets(long from) {
        return commits.stream()
                .filter(commit -> commit.markerOffset() >= from)
                .collect(Collectors.toMap(Commit::markerOffset, Commit::firstOffset));
    }

    /** Judges by the known markers alone, of which those from the given offset on are uncovered. */
    public synchronized Kept kept(long uncoveredFrom) {
        Kept kept = Kept.ALL;
        for (Iterator<Commit> newest = commits.descendingIterator(); newest.hasNext(); ) {
            Commit commit = newest.next();
            if (commit.markerOffset() < uncoveredFrom) {
                break;
            }
            kept = new Kept(commit.markerOffset(), Math.min(kept.stableOffset(), commit.firstOffset()));
        }
        return kept;
    }
}

package io.twinlog.core.waits;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Times some of the appends of one log's leader, until its followers have them and then until their receipt. A new timing
 * starts whether or not the last has ended, or a stall would count only once.
 */
public final class Stopwatch {
    static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    static final int MOST_OPEN = 64;

    public interface Followers {
        /** A replica outside the ISR holds up no write. */
        Set<Integer> inSync();

        long end(int follower);
    }

    private record Appended(long end, long nanos, Set<Integer> awaited) {}

    private record Replicated(long end, long nanos) {}

    private final LinkWaits waits;
    private final Followers followers;
    private final Deque<Appended> appended = new ArrayDeque<>(2);
    private final Deque<Replicated> replicated = new ArrayDeque<>(2);
    private long lastEnd;
    private long nextNanos;

    public Stopwatch(LinkWaits waits, Followers followers, long end, long nowNanos) {
        this.waits = waits;
        this.followers = followers;
        lastEnd = end;
        nextNanos = nowNanos;
    }

    /**
     * Call it after each append, and whenever a follower has got further.
     *
     * @param mark what all in-sync replicas hold, or less
     */
    public synchronized void look(long end, long mark, boolean awaitsReceipts, long nowNanos) {
        if (end < lastEnd) {
            appended.clear();
            replicated.clear();
        } else if (end > lastEnd && nowNanos - nextNanos >= 0 && appended.size() < MOST_OPEN) {
            nextNanos = nowNanos + GAP_NANOS;
            appended.add(new Appended(end, nowNanos, new HashSet<>(followers.inSync())));
        }
        lastEnd = end;
        for (Appended open : appended) {
            // One that the mark has passed by has left the ISR, and took at least this long.
            open.awaited()
                    .removeIf(
                            id -> (open.end() <= mark || open.end() <= followers.end(id)) && took(open, id, nowNanos));
        }
        while (!appended.isEmpty() && appended.getFirst().end() <= mark) {
            Appended done = appended.removeFirst();
            waits.record(Stage.REPLICATION, nowNanos - done.nanos());
            if (awaitsReceipts && replicated.size() < MOST_OPEN) {
                replicated.add(new Replicated(done.end(), nowNanos));
            }
        }
    }

    private boolean took(Appended open, int follower, long nowNanos) {
        waits.record(Stage.FOLLOWER, follower, nowNanos - open.nanos());
        return true;
    }

    public synchronized void received(long end, @Nullable Integer from, long nowNanos) {
        while (!replicated.isEmpty() && replicated.getFirst().end() <= end) {
            waits.record(
                    Stage.RECEIPT, from, nowNanos - replicated.removeFirst().nanos());
        }
    }
}

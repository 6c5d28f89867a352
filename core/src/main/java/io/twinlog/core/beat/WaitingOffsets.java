package io.twinlog.core.beat;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** The ends of the writer's offsets logs, each waiting until a failover keeps all that was acknowledged before it. */
final class WaitingOffsets {
    /**
     * @param sinceNanos no commit that only these ends cover was acknowledged before this time
     * @param seenNanos all that they cover was sent before this time
     */
    private record Ends(Map<PartitionId, Mark> marks, long sinceNanos, long seenNanos) {}

    private final Deque<Ends> waiting = new ArrayDeque<>();
    private Map<PartitionId, Mark> safe = Map.of();

    void add(Map<PartitionId, Mark> changed, long sinceNanos, long seenNanos) {
        if (changed.isEmpty()) {
            return;
        }
        Ends last = waiting.peekLast();
        if (last != null
                && last.seenNanos() - last.sinceNanos()
                        < (last.seenNanos() - waiting.getFirst().seenNanos()) / Track.PARTS_OF_LAG) {
            waiting.removeLast();
            waiting.add(new Ends(joined(last.marks(), changed), last.sinceNanos(), seenNanos));
        } else {
            waiting.add(new Ends(changed, sinceNanos, seenNanos));
        }
    }

    /** Returns whether any became safe. */
    boolean release(long keptUntilNanos) {
        int before = waiting.size();
        while (!waiting.isEmpty() && waiting.getFirst().seenNanos() <= keptUntilNanos) {
            safe = joined(safe, waiting.removeFirst().marks());
        }
        return waiting.size() < before;
    }

    Map<PartitionId, Mark> safe() {
        return safe;
    }

    /** The time before which every acknowledged commit is safe. */
    long safeUntil(long latestBeatNanos) {
        return waiting.isEmpty() ? latestBeatNanos : waiting.getFirst().sinceNanos();
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    private static Map<PartitionId, Mark> joined(Map<PartitionId, Mark> earlier, Map<PartitionId, Mark> later) {
        Map<PartitionId, Mark> marks = new HashMap<>(earlier);
        marks.putAll(later);
        return marks;
    }
}

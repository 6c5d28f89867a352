package io.twinlog.core.groups;

import java.util.ArrayList;
import java.util.List;

/**
 * Tells Java's {@code by_duration} from a search for a fixed time, which sends the same request. Both are refused once. The
 * first then counts back anew, while the second repeats its timestamp. For one connection and partition.
 */
public final class AskedTimes {
    /** A question may wait that long for its turn. One that misses is only refused again. */
    private static final long SLACK_MS = 2000;

    private static final int MAX_REFUSED = 8;

    public enum Kind {
        UNKNOWN,
        FIXED,
        MOVING
    }

    private record Question(long timestamp, long atMs) {
        boolean movesTo(Question next) {
            long moved = next.timestamp - timestamp;
            return moved > 0 && Math.abs(moved - (next.atMs - atMs)) <= SLACK_MS;
        }
    }

    private final List<Question> refused = new ArrayList<>();

    /** The caller refuses an unknown one, with an error that is retried. */
    public synchronized Kind asked(long timestamp, long nowMs) {
        Question question = new Question(timestamp, nowMs);
        if (refused.removeIf(earlier -> earlier.timestamp == timestamp)) {
            return Kind.FIXED;
        }
        if (refused.removeIf(earlier -> earlier.movesTo(question))) {
            return Kind.MOVING;
        }
        if (refused.size() == MAX_REFUSED) {
            refused.remove(0);
        }
        refused.add(question);
        return Kind.UNKNOWN;
    }
}

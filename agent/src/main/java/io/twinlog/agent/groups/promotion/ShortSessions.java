package io.twinlog.agent.groups.promotion;

import io.twinlog.core.producers.Recent;
import java.util.function.LongSupplier;

/** Times the sessions that a newcomer leaves a group's {@link UnheardMembers}. */
final class ShortSessions {
    private static final int MAX_GROUPS = 200_000;
    /** From the promotion. A member's first heartbeat goes to the old writer, so it needs longer than any other. */
    private static final int CROSSING_MS = 7000;

    private static final int QUICK_BEAT_MS = 1000;

    private final LongSupplier clockMs;
    private final Recent<String, Long> deadlinesMs = new Recent<>(MAX_GROUPS);

    ShortSessions(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    /** Begins them unless they are running, since further newcomers must not prolong them. */
    int leftMs(String group, long sincePromotionMs) {
        long now = clockMs.getAsLong();
        Long deadline = deadlinesMs.get(group);
        if (deadline == null || deadline <= now) {
            deadline = now + Math.max(Regrouping.SHORT_SESSION_MS, CROSSING_MS - sincePromotionMs);
            deadlinesMs.put(group, deadline);
        }
        return (int) (deadline - now);
    }

    /** Under the newer protocols a member gets a dead one's partitions only at its next heartbeat. */
    int intervalMs(String group, int usualMs) {
        Long deadline = deadlinesMs.get(group);
        return deadline != null && clockMs.getAsLong() < deadline + QUICK_BEAT_MS
                ? Math.min(usualMs, QUICK_BEAT_MS)
                : usualMs;
    }
}

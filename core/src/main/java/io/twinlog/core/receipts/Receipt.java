package io.twinlog.core.receipts;

import java.util.Map;

/**
 * What a failover would keep of one of the writer's logs. It stays true, since the standby gives up nothing below it.
 * Each offset is the first that is left out.
 *
 * @param replicated the standby's high watermark
 * @param kept of a topic, its records; of a coordinator's log, the commits in it
 * @param stable of a topic, where the first transaction begins that a failover would abort
 * @param behind in a transaction log, the producers whose commits are kept less far, by ID
 */
public record Receipt(long replicated, long kept, long stable, Map<Long, Long> behind) {
    public static final Receipt NONE = new Receipt(0, 0, 0, Map.of());

    public boolean keepsCommit(long producerId, long endOffset) {
        return endOffset <= behind.getOrDefault(producerId, kept);
    }

    /** Whether it falls short of what is replicated, and so may rise with no new record. */
    public boolean isHeldBack() {
        return stable < replicated || kept < replicated || !behind.isEmpty();
    }

    /** What both say together. A new leader on the standby may know less than its predecessor did. */
    public Receipt with(Receipt later) {
        return new Receipt(
                Math.max(replicated, later.replicated),
                Math.max(kept, later.kept),
                Math.max(stable, later.stable),
                later.kept >= kept ? later.behind : behind);
    }
}

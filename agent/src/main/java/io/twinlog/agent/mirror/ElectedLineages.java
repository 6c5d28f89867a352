package io.twinlog.agent.mirror;

import io.twinlog.core.mirror.Alignment;
import io.twinlog.core.mirror.Lineage;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * On the writer: each log's epochs as they were when this broker began to lead it. Kafka erases the epochs of records that it
 * deletes, and with them the sign that an election had discarded what a copy still holds there.
 */
final class ElectedLineages {
    private final Map<UnifiedLog, Elected> byLog = Collections.synchronizedMap(new WeakHashMap<>());

    private record Elected(int leaderEpoch, Lineage lineage) {}

    void elected(UnifiedLog log, int leaderEpoch) {
        byLog.put(log, new Elected(leaderEpoch, Logs.lineage(log)));
    }

    /** For a log that has become a copy, and so changes without an election. */
    void forget(UnifiedLog log) {
        byLog.remove(log);
    }

    /** Where a copy parts from a log, if that lies among its deleted records; NO_CONFLICT otherwise. */
    long deletedConflict(UnifiedLog log, Lineage copy) {
        Elected elected = byLog.get(log);
        if (elected == null || copy.position(copy.end()).leaderEpoch() >= elected.leaderEpoch()) {
            return Alignment.Log.NO_CONFLICT;
        }
        long shared = copy.sharedEnd(elected.lineage());
        return shared < Math.min(copy.end(), log.logStartOffset()) ? shared : Alignment.Log.NO_CONFLICT;
    }
}

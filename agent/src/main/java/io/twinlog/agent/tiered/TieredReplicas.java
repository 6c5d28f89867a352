package io.twinlog.agent.tiered;

import io.twinlog.agent.broker.Private;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.RemoteTier;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import kafka.cluster.Partition;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Keeps a tiered replica's two starts true. Kafka takes neither to go back, nor a truncation to pass the local one. */
public final class TieredReplicas {
    private static final Field LOCAL_START = Private.field(UnifiedLog.class, "localLogStartOffset");
    private static final Field UPLOADED = Private.field(UnifiedLog.class, "highestOffsetInRemoteStorage");

    private TieredReplicas() {}

    /**
     * For a replica that is elected with records to drop. Kafka would start it where it then ends, and the other cluster would
     * take that for a deletion. It loses its producers' state. Returns whether the log has been truncated.
     */
    public static boolean truncateBelowDisk(Partition partition, long offset) {
        UnifiedLog log = partition.log().getOrElse(() -> null);
        if (log == null || !RemoteTier.isOnlyRemote(log, offset) || offset == log.logStartOffset()) {
            return false;
        }
        List<EpochEntry> epochs = log.leaderEpochCache().epochEntries().stream()
                .filter(era -> era.startOffset() < offset)
                .toList();
        partition.truncateFullyAndStartAt(offset, false, Optional.of(log.logStartOffset()));
        log.leaderEpochCache().assign(epochs);
        return true;
    }

    public static void afterTruncation(UnifiedLog log) {
        synchronized (Internals.lock(log)) {
            long first = Math.max(log.logStartOffset(), log.logSegments().get(0).baseOffset());
            Private.run(() -> {
                LOCAL_START.setLong(log, first);
                return log;
            });
            setLastUploaded(log, Math.min(log.highestOffsetInRemoteStorage(), log.logEndOffset() - 1));
        }
    }

    /** Kafka only ever raises it. */
    static void setLastUploaded(UnifiedLog log, long offset) {
        Private.run(() -> {
            UPLOADED.setLong(log, offset);
            return log;
        });
    }
}

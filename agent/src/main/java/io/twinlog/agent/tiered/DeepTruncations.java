package io.twinlog.agent.tiered;

import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.TierInternals;
import io.twinlog.agent.log.UnknownProducers;
import java.io.IOException;
import java.util.Optional;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.LoggerFactory;

/** Kafka turns a truncation below the first local segment into an empty log that starts there, and so loses all that is remote. */
final class DeepTruncations {
    private DeepTruncations() {}

    /** Truncates such a log, keeping its start and epochs, and returns whether it was one. It needs no store. */
    static boolean truncate(UnifiedLog log, long offset) throws IOException {
        synchronized (Internals.lock(log)) {
            long firstBase = TierInternals.firstBase(log);
            if (offset >= firstBase || offset <= log.logStartOffset()) {
                return false;
            }
            if (log.isFuture()) {
                log.truncateFullyAndStartAt(log.logStartOffset(), Optional.empty());
                return true;
            }
            LoggerFactory.getLogger(DeepTruncations.class)
                    .info("Truncating {} to {}, below its local start {}", log.topicPartition(), offset, firstBase);
            UnknownProducers.add(log);
            LocalLog local = TierInternals.localLog(log);
            // The first segment goes last, so that a crash leaves no gap between the tiers.
            local.truncateTo(firstBase);
            local.truncateFullyAndStartAt(offset);
            log.leaderEpochCache().truncateFromEndAsyncFlush(offset);
            log.producerStateManager().truncateFullyAndStartAt(offset);
            log.updateLocalLogStartOffset(offset);
            log.updateHighWatermark(offset);
            return true;
        }
    }

    /**
     * A new follower empties its log before it reads its epochs from the store. If that fails, it could go on without them,
     * and as a leader would delete the remote segments. So it begins again.
     */
    static void restartIfWithoutEpochs(UnifiedLog log) {
        if (UnknownProducers.include(log) && log.latestEpoch().isEmpty()) {
            log.truncateFullyAndStartAt(log.logStartOffset(), Optional.empty());
        }
    }
}

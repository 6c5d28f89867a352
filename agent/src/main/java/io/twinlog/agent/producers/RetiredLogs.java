package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Notices when a coordinator's log has lost a {@link Retirement}, to a loss of power or an unclean election. The old entries
 * would pass for IDs in use here, and a promotion would keep them in place of the writer's.
 */
final class RetiredLogs {
    private static final String KEY_PREFIX = "retired.";

    /**
     * Where one partition's log ended once it was retired.
     *
     * @param band the one in which this cluster would write the link next
     */
    record End(int band, int leaderEpoch, long offset) {}

    private RetiredLogs() {}

    static void note(Broker broker, Link link, Shard shard) {
        UnifiedLog log = log(broker, shard.index)
                .orElseThrow(() -> new NoAnswer("transaction coordinator " + shard.index + " has moved"));
        long end = log.highWatermark();
        // An empty log has nothing to lose, but a note of what it has lost already would stand for ever.
        if (end > 0 || isLost(broker, link, shard.index)) {
            int epoch = log.leaderEpochCache().epochForOffset(end - 1).orElse(-1);
            Handover.store(
                    broker, link, KEY_PREFIX + shard.index, new End(link.state().localBand(), epoch, end));
        }
    }

    /** For a partition that this broker leads. */
    static boolean isLost(Broker broker, Link link, int partition) {
        return broker.attachment(link.name(), KEY_PREFIX + partition, End.class)
                .filter(end -> end.band() == link.state().localBand())
                .flatMap(end -> log(broker, partition).map(log -> !holds(log, end)))
                .orElse(false);
    }

    private static boolean holds(UnifiedLog log, End end) {
        return log.logEndOffset() >= end.offset()
                && log.leaderEpochCache().epochForOffset(end.offset() - 1).orElse(-1) == end.leaderEpoch();
    }

    private static Optional<UnifiedLog> log(Broker broker, int partition) {
        var log = broker.server()
                .replicaManager()
                .localLog(new TopicPartition(Topic.TRANSACTION_STATE_TOPIC_NAME, partition));
        return log.isDefined() ? Optional.of(log.get()) : Optional.empty();
    }
}

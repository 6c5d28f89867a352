package io.twinlog.agent.mirror.replicas;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.CleanerReach;
import io.twinlog.agent.log.InheritedGaps;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.Moves;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.log.UndoneCommits;
import io.twinlog.core.link.Link;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import kafka.cluster.Partition;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.LogStartOffsetIncrementReason;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Makes every truncation of a linked log safe and cheap, on leaders and followers alike. */
public final class Truncations {
    private Truncations() {}

    /**
     * Truncates without rewriting the directory's recovery checkpoint, if this log's entry there stays true.
     *
     * @return whether it did
     */
    public static boolean truncateUnflushed(Partition partition, long offset) {
        Lock lock = Internals.lock(partition).readLock();
        lock.lock();
        try {
            var log = partition.log();
            boolean unflushed = log.isDefined()
                    && offset >= log.get().recoveryPoint()
                    && offset >= log.get().activeSegment().baseOffset();
            if (unflushed) {
                log.get().truncateTo(offset);
            }
            return unflushed;
        } finally {
            lock.unlock();
        }
    }

    /**
     * Kafka rebuilds no producer state for a log that has none at its end. But producers expire, as before a late rejoin, and
     * a transaction that the truncation opens again would then be aborted without an entry in the index of aborts.
     */
    public static void rebuildProducersAfter(UnifiedLog log, long offset) {
        synchronized (Internals.lock(log)) {
            if (offset < log.logEndOffset() && log.producerStateManager().isEmpty()) {
                log.producerStateManager().updateMapEndOffset(0);
            }
        }
    }

    /** @param lastEpoch the log's latest epoch before the truncation */
    public static void after(UnifiedLog log, Optional<Integer> lastEpoch, boolean droppedRecords) {
        // Recovery adds missing epochs to the file, but would not remove this one.
        if (!log.latestEpoch().equals(lastEpoch)) {
            Internals.writeEpochs(log);
        }
        // A fetch answer on its way refers to places in the file, so new batches must never be written to those.
        if (droppedRecords) {
            try {
                log.roll();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /**
     * Empties a follower that ends where its leader starts. The leader cannot tell whether those records were its own, and
     * Kafka would only hide them behind a log start, which a crash can lose. One that has simply kept up until all was
     * deleted keeps its producers' sequence numbers, and on a standby loses only its segments.
     */
    public static void dropBelowLeadersStart(Broker broker, TopicPartition name, long leadersStart) {
        ReplicaManager replicas = broker.server().replicaManager();
        UnifiedLog log = replicas.localLogOrException(name);
        long end = log.logEndOffset();
        if (end > leadersStart || (log.size() == 0 && log.logStartOffset() >= end)) {
            return;
        }
        // A truncation leaves the active segment empty.
        if (!Logs.isInSync(broker, name) || log.activeSegment().size() == 0) {
            Partition partition = replicas.getPartitionOrException(name);
            partition.truncateFullyAndStartAt(end, false, Optional.empty());
            Moves.restart(replicas, partition);
        } else if (end == leadersStart && Logs.isCopy(broker.view(), name.topic())) {
            try {
                log.updateHighWatermark(end);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            log.maybeIncrementLogStartOffset(end, LogStartOffsetIncrementReason.LeaderOffsetIncremented);
            Logs.deleteSegmentsIfEmpty(log);
        }
    }

    /** Where a follower must truncate to. If it was compacted with what it now drops, it starts again. */
    public static long followerOffset(Broker broker, UnifiedLog log, long offset) {
        // So does one that would keep no segment on its disk, since only the store has its producers' state there.
        if (RemoteTier.isOnlyRemote(log, offset)) {
            return log.logStartOffset();
        }
        boolean spoilt = (offset < log.activeSegment().baseOffset()
                        || (log.config().compact && offset < log.logEndOffset()))
                && UndoneCommits.spoil(
                        log, broker.service(CleanerReach.class).now(broker).applyAsLong(log), offset);
        return spoilt || dropsInherited(broker, log, offset) ? Math.min(offset, log.logStartOffset()) : offset;
    }

    /**
     * The bound may be too high, and an electable replica must not be emptied for nothing. Only the writer's unclean election
     * or a rejoin can spoil one, and only on a standby. No compaction relies on what a cut drops.
     */
    private static boolean dropsInherited(Broker broker, UnifiedLog log, long offset) {
        String topic = log.topicPartition().topic();
        Link link = Logs.linkOf(broker.view(), topic);
        boolean mirrored = link != null && link.phase().mirrors() && !link.releases(topic);
        return offset < log.logEndOffset()
                && broker.service(InheritedGaps.class).below(log) > offset
                && (mirrored || !Logs.mayBeElected(broker, log.topicPartition()));
    }
}

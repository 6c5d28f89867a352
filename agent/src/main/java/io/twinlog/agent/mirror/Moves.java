package io.twinlog.agent.mirror;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import kafka.cluster.Partition;
import kafka.server.AbstractFetcherThread;
import kafka.server.ReplicaManager;

/**
 * Keeps a truncation apart from Kafka's move of the same replica to another log directory. The mover takes its own lock
 * before the partition's, and swaps the logs as soon as their ends are equal, whatever they hold.
 */
final class Moves {
    private Moves() {}

    /** For a follower that starts again. The move would keep its old copy as far as the new one has got. */
    static void restart(ReplicaManager replicas, Partition partition) {
        whileStill(replicas, partition, () -> {
            partition.truncateFullyAndStartAt(partition.localLogOrException().logStartOffset(), true, Optional.empty());
            return true;
        });
    }

    /** Runs work that locks the partition, may truncate both logs, and returns whether it did anything. */
    static boolean whileStill(ReplicaManager replicas, Partition partition, BooleanSupplier work) {
        AbstractFetcherThread mover = partition.futureLog().isEmpty()
                ? null
                : replicas.replicaAlterLogDirsManager()
                        .getFetcher(partition.topicPartition())
                        .getOrElse(() -> null);
        if (mover == null) {
            return work.getAsBoolean();
        }
        boolean changed = true;
        mover.partitionMapLock().lock();
        try {
            changed = work.getAsBoolean();
            return changed;
        } finally {
            try {
                var future = partition.futureLog();
                if (changed && future.isDefined()) {
                    // It then drops what it had read, and finds its place again.
                    mover.markPartitionsForTruncation(
                            partition.topicPartition(), future.get().logEndOffset());
                }
            } finally {
                mover.partitionMapLock().unlock();
            }
        }
    }
}

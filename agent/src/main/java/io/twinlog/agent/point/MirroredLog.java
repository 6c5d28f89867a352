package io.twinlog.agent.point;

import io.twinlog.agent.log.RemoteTier;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.CommitTrail;
import io.twinlog.core.point.CompletedCommits;
import io.twinlog.core.point.Layout;
import io.twinlog.core.point.StretchReader;
import io.twinlog.core.point.StretchReader.Batch;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** A partition that this broker leads on the standby, as the finder of points reads it. */
record MirroredLog(PartitionId partition, UnifiedLog log, CommitTrail trail) implements StretchReader.Log {
    @Override
    public boolean hasReplicated(Position position) {
        return Logs.hasReplicated(log, position);
    }

    @Override
    public long highWatermark() {
        return log.highWatermark();
    }

    /** Not the last stable offset, which is lowered to hold readers. */
    @Override
    public long openFrom() {
        long replicated = log.highWatermark();
        return Math.min(replicated, log.firstUnstableOffset().orElse(replicated));
    }

    @Override
    public int epochAt(long offset) {
        return log.leaderEpochCache().epochForOffset(offset).orElse(-1);
    }

    @Override
    public void read(long from, long to, Predicate<Batch> visitor) {
        // The points of all partitions would wait for the store. A whole point passes such a stretch.
        if (RemoteTier.isOnlyRemote(log, Math.max(from, log.logStartOffset()))) {
            return;
        }
        boolean offsets = Layout.isLog(partition, Shadow.OFFSETS);
        Logs.find(
                log,
                from,
                to,
                batch -> !visitor.test(new Batch(
                        batch.baseOffset(),
                        batch.nextOffset(),
                        batch.partitionLeaderEpoch(),
                        batch.producerId(),
                        batch.producerEpoch(),
                        Logs.mayCommit(batch),
                        offsets ? OffsetRecords.inputs(partition.index(), batch) : List.of())));
    }

    @Override
    public CompletedCommits.Log commits() {
        return new CommitRecords(log);
    }
}

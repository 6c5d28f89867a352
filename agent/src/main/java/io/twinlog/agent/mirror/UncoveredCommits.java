package io.twinlog.agent.mirror;

import io.twinlog.agent.records.Batches;
import io.twinlog.core.link.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Turns the commits beyond the recovery point in a deleted topic's copy into aborts, since other partitions may lack their
 * records. No writer has that tail any more, so it is written again and keeps every record at its offset.
 */
final class UncoveredCommits {
    /** Kafka removes a file with this ending when it loads a log. */
    private static final String DRAFT = "twinlog-tail.deleted";

    private UncoveredCommits() {}

    /** Runs under the leader's exclusive lock, and may be repeated. */
    static void abort(Leader leader, Position mark) {
        UnifiedLog log = leader.log();
        long from = Math.min(mark.offset(), Logs.lineage(log).endOf(mark.leaderEpoch()));
        Path draft = log.dir().toPath().resolve(DRAFT);
        try {
            Files.deleteIfExists(draft);
            try (FileRecords tail = FileRecords.open(draft.toFile())) {
                copyFromFirstCommit(leader, Math.max(from, log.logStartOffset()), tail);
                if (tail.sizeInBytes() > 0) {
                    replaceTail(leader, tail);
                }
            } finally {
                Files.deleteIfExists(draft);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void copyFromFirstCommit(Leader leader, long from, FileRecords tail) throws IOException {
        for (LogSegment segment : leader.log().logSegments(from, Long.MAX_VALUE)) {
            FileRecords.LogOffsetPosition start = segment.translateOffset(from);
            for (RecordBatch batch : segment.log().batchesFrom(start == null ? segment.size() : start.position)) {
                boolean commits = Batches.isCommit(batch);
                if (commits || tail.sizeInBytes() > 0) {
                    MemoryRecords copy = commits ? asAbort(batch) : Logs.inMemory(batch);
                    // By this followers notice that their tail differs.
                    copy.batches().forEach(each -> each.setPartitionLeaderEpoch(leader.localEpoch()));
                    tail.append(copy);
                }
            }
        }
    }

    private static MemoryRecords asAbort(RecordBatch commit) {
        int coordinatorEpoch =
                EndTransactionMarker.deserialize(commit.iterator().next()).coordinatorEpoch();
        return MemoryRecords.withEndTransactionMarker(
                commit.baseOffset(),
                commit.maxTimestamp(),
                commit.partitionLeaderEpoch(),
                commit.producerId(),
                commit.producerEpoch(),
                new EndTransactionMarker(ControlRecordType.ABORT, coordinatorEpoch));
    }

    /** The hooks of a truncation pass over a log that no link covers. */
    private static void replaceTail(Leader leader, FileRecords tail) throws IOException {
        long cut = tail.batches().iterator().next().baseOffset();
        Truncations.rebuildProducersAfter(leader.log(), cut);
        leader.truncate(cut);
        leader.log().roll();
        for (RecordBatch batch : tail.batches()) {
            leader.append(Logs.inMemory(batch), leader.localEpoch());
        }
    }
}

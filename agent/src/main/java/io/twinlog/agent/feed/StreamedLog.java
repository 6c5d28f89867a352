package io.twinlog.agent.feed;

import io.twinlog.agent.log.LocalMarks;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.log.SmallReads;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import kafka.cluster.Partition;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.server.partition.PartitionListener;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** On the writer: how far a stream has got in one partition, and what it was last told of it. */
final class StreamedLog implements PartitionListener, RemoteReads.Reader {
    /** Time enough for the standby to move the partition. If it does not, the batch goes after all. */
    private static final long WITHHOLD_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final ReplicaManager replicas;
    private final TopicIdPartition name;
    private final int leaderEpoch;
    private final int mostBytes;
    private final Consumer<StreamedLog> onStir;
    private final RemoteReads remoteReads;
    private final Object stream;
    private final AtomicBoolean stirred = new AtomicBoolean();
    private final Runnable onLocalMark = this::stir;

    private @Nullable Partition partition;
    private long offset;
    private int lastEpoch;
    private long toldStart = -1;
    private long toldEnd = -1;
    private long markBeforeRead = -1;
    private @Nullable Long withheldNanos;
    private boolean remote;
    private int roomBytes;
    private boolean closed;

    /** @param onStir runs under the log's or the partition's lock, and not again before {@link #settle} */
    StreamedLog(
            ReplicaManager replicas,
            TopicIdPartition name,
            FetchRequestData.FetchPartition wanted,
            Consumer<StreamedLog> onStir,
            RemoteReads remoteReads,
            Object stream) {
        this.remoteReads = remoteReads;
        this.stream = stream;
        this.replicas = replicas;
        this.name = name;
        this.onStir = onStir;
        leaderEpoch = wanted.currentLeaderEpoch();
        mostBytes = wanted.partitionMaxBytes();
        offset = wanted.fetchOffset();
        lastEpoch = wanted.lastFetchedEpoch();
    }

    @Override
    public TopicIdPartition name() {
        return name;
    }

    @Override
    public Object stream() {
        return stream;
    }

    @Override
    public void onHighWatermarkUpdated(TopicPartition same, long highWatermark) {
        stir();
    }

    @Override
    public void onBecomingFollower(TopicPartition same) {
        stir();
    }

    @Override
    public void stir() {
        if (!stirred.getAndSet(true)) {
            onStir.accept(this);
        }
    }

    void settle() {
        stirred.set(false);
    }

    /** Whether a read would say something new, if only that this broker no longer leads as the stream expects. */
    boolean hasNews() {
        UnifiedLog log = led();
        return !closed
                && (log == null || isBehind() || LocalMarks.of(log) != toldEnd || log.logStartOffset() != toldStart);
    }

    boolean isBehind() {
        return offset < toldEnd && !(remote && remoteReads.isAwaitedBy(this));
    }

    private @Nullable UnifiedLog led() {
        if (partition == null) {
            return null;
        }
        var log = partition.log();
        return log.isDefined() && partition.isLeader() && partition.getLeaderEpoch() == leaderEpoch ? log.get() : null;
    }

    /** Where to read. Whatever that read misses stirs it. */
    FetchRequest.PartitionData position(int roomBytes) {
        if (partition == null) {
            var online = replicas.onlinePartition(name.topicPartition());
            partition = online.isDefined() && online.get().maybeAddListener(this) ? online.get() : null;
            if (partition != null) {
                LocalMarks.listen(name.topicPartition(), onLocalMark);
            }
        }
        UnifiedLog log = led();
        markBeforeRead = log == null ? -1 : LocalMarks.of(log);
        this.roomBytes = roomBytes;
        boolean wasRemote = remote;
        remote = log != null && RemoteTier.isOnlyRemote(log, offset);
        if (remote) {
            remoteReads.ask(this, offset);
        } else if (wasRemote) {
            remoteReads.forget(this);
        }
        // With no room, Kafka checks the epochs and leaves the store alone.
        return new FetchRequest.PartitionData(
                name.topicId(),
                offset,
                Streams.STREAMED,
                remote ? 0 : Math.min(mostBytes, roomBytes),
                Optional.of(leaderEpoch),
                lastEpoch < 0 ? Optional.empty() : Optional.of(lastEpoch));
    }

    /** Whether the next read must go beyond the high watermark, which waits for this very stream. */
    boolean isAwaited() {
        UnifiedLog log = led();
        return log != null && markBeforeRead > log.highWatermark();
    }

    /**
     * Trims an answer to its whole batches below the local mark, and goes on after them.
     *
     * @param largestBytes more would hold up the other partitions of the connection, and is withheld for a while
     * @return whether any records are left in it
     */
    boolean pass(FetchResponseData.PartitionData answer, long largestBytes) {
        toldStart = answer.logStartOffset();
        toldEnd = Math.max(markBeforeRead, answer.highWatermark());
        answer.setHighWatermark(toldEnd);
        Records records = remote ? remoteReads.take(this, offset, roomBytes) : FetchResponse.recordsOrFail(answer);
        RecordBatch last = null;
        int bytes = 0;
        try {
            for (RecordBatch batch : SmallReads.batches(records)) {
                // No batch straddles the mark. One that seems to is damaged, and the reader must find that.
                if (batch.baseOffset() >= toldEnd && (last == null ? offset : last.nextOffset()) >= toldEnd) {
                    break;
                }
                last = batch;
                bytes += batch.sizeInBytes();
            }
        } catch (KafkaException e) {
            // The bytes are corrupt or were truncated meanwhile. The reader finds that too, and starts again.
            return false;
        }
        if (last == null || withholds(answer, bytes, largestBytes)) {
            answer.setRecords(MemoryRecords.EMPTY);
            return false;
        }
        answer.setRecords(records.slice(0, bytes));
        offset = last.nextOffset();
        lastEpoch = last.partitionLeaderEpoch();
        withheldNanos = null;
        return true;
    }

    private boolean withholds(FetchResponseData.PartitionData answer, int bytes, long largestBytes) {
        if (bytes <= largestBytes) {
            return false;
        }
        withheldNanos = withheldNanos == null ? System.nanoTime() : withheldNanos;
        boolean waits = System.nanoTime() - withheldNanos < WITHHOLD_NANOS;
        if (waits) {
            StreamField.WITHHELD.put(answer, bytes);
        }
        return waits;
    }

    void close() {
        closed = true;
        if (remote) {
            remoteReads.forget(this);
        }
        if (partition != null) {
            partition.removeListener(this);
            LocalMarks.unlisten(name.topicPartition(), onLocalMark);
        }
    }
}

package io.twinlog.agent.feed;

import io.twinlog.agent.records.SmallReads;
import io.twinlog.core.link.Position;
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
final class StreamedLog implements PartitionListener {
    /** Time enough for the standby to move the partition. If it does not, the batch goes after all. */
    private static final long WITHHOLD_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final ReplicaManager replicas;
    private final TopicIdPartition name;
    private final int leaderEpoch;
    private final int mostBytes;
    private final Consumer<StreamedLog> onStir;
    private final AtomicBoolean stirred = new AtomicBoolean();

    private @Nullable Partition partition;
    private long offset;
    private int lastEpoch;
    private long toldStart = -1;
    private long toldEnd = -1;
    private @Nullable Long withheldNanos;
    private boolean closed;

    /** @param onStir runs under the log's lock, and not again before {@link #settle} */
    StreamedLog(
            ReplicaManager replicas,
            TopicIdPartition name,
            FetchRequestData.FetchPartition wanted,
            Consumer<StreamedLog> onStir) {
        this.replicas = replicas;
        this.name = name;
        this.onStir = onStir;
        leaderEpoch = wanted.currentLeaderEpoch();
        mostBytes = wanted.partitionMaxBytes();
        offset = wanted.fetchOffset();
        lastEpoch = wanted.lastFetchedEpoch();
    }

    TopicIdPartition name() {
        return name;
    }

    @Override
    public void onHighWatermarkUpdated(TopicPartition same, long highWatermark) {
        stir();
    }

    @Override
    public void onBecomingFollower(TopicPartition same) {
        stir();
    }

    private void stir() {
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
                && (log == null || isBehind() || log.highWatermark() != toldEnd || log.logStartOffset() != toldStart);
    }

    boolean isBehind() {
        return offset < toldEnd;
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
        }
        return new FetchRequest.PartitionData(
                name.topicId(),
                offset,
                FetchStream.STREAMED,
                Math.min(mostBytes, roomBytes),
                Optional.of(leaderEpoch),
                lastEpoch < 0 ? Optional.empty() : Optional.of(lastEpoch));
    }

    /** Takes a batch out of an answer if it would hold up the other partitions of the connection. */
    void withhold(FetchResponseData.PartitionData answer, long largestBytes) {
        int bytes = FetchResponse.recordsSize(answer);
        if (bytes > largestBytes) {
            withheldNanos = withheldNanos == null ? System.nanoTime() : withheldNanos;
            if (System.nanoTime() - withheldNanos < WITHHOLD_NANOS) {
                StreamField.WITHHELD.put(answer.setRecords(MemoryRecords.EMPTY), bytes);
            }
        }
    }

    /** Goes on after the whole batches of an answer, and returns whether it has any. */
    boolean pass(FetchResponseData.PartitionData answer) {
        Position next = after(FetchResponse.recordsOrFail(answer));
        if (next != null) {
            offset = next.offset();
            lastEpoch = next.leaderEpoch();
            withheldNanos = null;
        }
        // Kafka notes the high watermark before it reads up to the latest, and the standby takes nothing beyond it.
        if (offset > answer.highWatermark() && next != null) {
            UnifiedLog log = led();
            if (log != null && log.highWatermark() >= offset && led() != null) {
                answer.setHighWatermark(offset);
            }
        }
        toldStart = answer.logStartOffset();
        toldEnd = answer.highWatermark();
        return next != null;
    }

    private static @Nullable Position after(Records records) {
        RecordBatch last = null;
        try {
            for (RecordBatch batch : SmallReads.batches(records)) {
                last = batch;
            }
            return last == null ? null : new Position(last.nextOffset(), last.partitionLeaderEpoch());
        } catch (KafkaException e) {
            // The bytes are corrupt or were truncated meanwhile. The reader finds that too, and starts again.
            return null;
        }
    }

    void close() {
        closed = true;
        if (partition != null) {
            partition.removeListener(this);
        }
    }
}

package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;

/** Follows a partition of a shadow, or of another of Twinlog's topics, wherever its leader is. For one thread. */
public final class LogTail {
    private final Broker broker;
    private final String topic;
    private final int partition;
    private long offset;
    private int lastEpoch = -1;

    /**
     * @param restarted whether what was read so far is void, since the log was truncated; reading starts over
     * @param batches the next batches, transaction markers included, all below the high watermark
     * @param nextOffset the first offset not yet read
     */
    public record Chunk(boolean restarted, List<MutableRecordBatch> batches, long nextOffset, long highWatermark) {
        /** Whether nothing replicated was left to read. */
        public boolean atEnd() {
            return !restarted && nextOffset >= highWatermark;
        }
    }

    public LogTail(Broker broker, String topic, int partition) {
        this.broker = broker;
        this.topic = topic;
        this.partition = partition;
    }

    /** Blocks until there are new batches, or for the wait. After a {@link NoAnswer} it may be called again. */
    public Chunk next(Duration wait) {
        LogCalls.LogBytes read = broker.network()
                .await(
                        LogCalls.leaderOf(broker, topic, partition),
                        new LogCalls.ReadLog(topic, partition, offset, lastEpoch, wait.toMillis(), false),
                        wait.plusSeconds(5));
        if (read.lost()) {
            offset = 0;
            lastEpoch = -1;
            return new Chunk(true, List.of(), 0, read.highWatermark());
        }
        offset = Math.max(offset, read.logStart());
        List<MutableRecordBatch> batches = new ArrayList<>();
        for (MutableRecordBatch batch :
                MemoryRecords.readableRecords(ByteBuffer.wrap(read.batches())).batches()) {
            batch.ensureValid();
            batches.add(batch);
        }
        if (!batches.isEmpty()) {
            offset = batches.get(batches.size() - 1).nextOffset();
            lastEpoch = batches.get(batches.size() - 1).partitionLeaderEpoch();
        }
        return new Chunk(false, batches, offset, read.highWatermark());
    }
}

package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Internal;
import io.twinlog.core.sync.ProducerIdRanges;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.BatchMetadata;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Both clusters may have issued a producer ID before they were linked, to producers that were idle then. Kafka knows a
 * retry by its sequence numbers alone, so for such an ID the records are compared too.
 */
public final class FalseRetries {
    /** Kafka looks for a repeat on the same thread, but by then the log is not at hand. */
    private static final ThreadLocal<WeakReference<UnifiedLog>> APPENDING = new ThreadLocal<>();

    private FalseRetries() {}

    /** Runs under the log's lock. A client answers the refusal by starting a new epoch, in which its batch is stored. */
    public static void refuse(UnifiedLog log, MemoryRecords records) throws IOException {
        APPENDING.set(new WeakReference<>(log));
        // A client sends one batch for each partition.
        RecordBatch batch = records.firstBatch();
        Broker broker = Broker.running();
        if (batch == null
                || broker == null
                || !ProducerIdRanges.isShared(batch.producerId())
                || !mayHoldCopies(broker.view(), log.topicPartition())) {
            return;
        }
        BatchMetadata stored = log.producerStateManager()
                .lastEntry(batch.producerId())
                .filter(producer -> producer.producerEpoch() == batch.producerEpoch())
                .flatMap(producer -> producer.batchMetadata().stream()
                        .filter(last ->
                                last.firstSeq() == batch.baseSequence() && last.lastSeq() == batch.lastSequence())
                        .findFirst())
                .orElse(null);
        if (stored != null && !isSame(log, stored, batch)) {
            throw new OutOfOrderSequenceException("Another producer has written to " + log.topicPartition()
                    + " with the ID " + batch.producerId() + ", which both clusters issued before they were linked;"
                    + " restart either producer.");
        }
    }

    /** Another cluster's producers stay in a log that has left its link or was migrated, and so do its raised epochs. */
    private static boolean mayHoldCopies(LinkView view, TopicPartition partition) {
        TopicImage topic = view.image().topics().getTopic(partition.topic());
        PartitionRegistration led = topic == null ? null : topic.partitions().get(partition.partition());
        return view.linkOfTopic(partition.topic()) != null
                || (led != null && EpochBands.bandOf(led.leaderEpoch) > 0 && !Internal.isInternal(partition.topic()));
    }

    /** The log to which this thread is appending a client's batch. */
    public static UnifiedLog appendedLog() {
        return Objects.requireNonNull(APPENDING.get().get());
    }

    /** Whether a batch repeats a stored one that has the same sequence numbers. */
    public static boolean isSame(UnifiedLog log, BatchMetadata stored, RecordBatch sent) throws IOException {
        var read = log.read(Math.max(stored.lastOffset(), RemoteTier.localStart(log)), 1, FetchIsolation.LOG_END, true)
                .records
                .batches()
                .iterator();
        RecordBatch kept = read.hasNext() ? read.next() : null;
        if (kept == null || kept.lastOffset() != stored.lastOffset() || Objects.equals(kept.countOrNull(), 0)) {
            // Kafka remembers a producer for longer than its records. Compaction leaves its last batch empty,
            // with the time of whichever record it took last.
            return !hasOwnTime(sent)
                    || Utils.toList(sent).stream().anyMatch(record -> record.timestamp() == stored.timestamp());
        }
        return hasSameRecords(kept, sent);
    }

    private static boolean hasOwnTime(RecordBatch sent) {
        return sent.timestampType() == TimestampType.CREATE_TIME;
    }

    private static boolean hasSameRecords(RecordBatch kept, RecordBatch sent) {
        Iterator<Record> sentRecords = sent.iterator();
        for (Record record : kept) {
            Record again = sentRecords.next();
            // Compaction may have removed some.
            while (again.sequence() != record.sequence()) {
                again = sentRecords.next();
            }
            if ((hasOwnTime(sent) && record.timestamp() != again.timestamp())
                    || !Objects.equals(record.key(), again.key())
                    || !Objects.equals(record.value(), again.value())
                    || !Arrays.equals(record.headers(), again.headers())) {
                return false;
            }
        }
        return true;
    }
}

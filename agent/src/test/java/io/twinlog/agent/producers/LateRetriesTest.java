package io.twinlog.agent.producers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.agent.WithLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.storage.internals.log.BatchMetadata;
import org.junit.jupiter.api.Test;

class LateRetriesTest extends WithLog {
    private static final long PRODUCER = 5;
    private static final short EPOCH = 0;

    private final LateRetries retries = new LateRetries(Runnable::run);

    @Test
    void aBatchIsFoundAboveTheHighWatermarkAndFarBelowItsProducersLast() throws IOException {
        for (int sequence = 0; sequence < 1500; sequence++) {
            append(plain(sequence, "first"));
        }

        assertThat(log.highWatermark()).isZero();
        assertThat(find(retries, plain(7, "first"))).contains(7L);
        assertThat(find(retries, plain(7, "other"))).isEmpty();
    }

    @Test
    void theProducerIsToldToRetryWhileTheSearchRuns() throws IOException {
        List<Runnable> searches = new ArrayList<>();
        LateRetries slow = new LateRetries(searches::add);
        append(plain(0, "first"));
        append(plain(1, "first"));

        assertThatThrownBy(() -> find(slow, plain(0, "first"))).isInstanceOf(NotLeaderOrFollowerException.class);
        searches.forEach(Runnable::run);

        assertThat(find(slow, plain(0, "first"))).contains(0L);
    }

    @Test
    void aBatchOfATransactionThatHasEndedIsNoRepeat() throws IOException {
        append(transactional(0));
        append(transactional(1));
        assertThat(find(retries, transactional(0))).contains(0L);

        append(MemoryRecords.withEndTransactionMarker(
                PRODUCER, EPOCH, new EndTransactionMarker(ControlRecordType.ABORT, 0)));
        assertThat(find(retries, transactional(0))).isEmpty();
        append(transactional(2));
        append(transactional(3));

        assertThat(find(retries, transactional(0))).isEmpty();
        assertThat(find(retries, transactional(2))).contains(3L);
    }

    private Optional<Long> find(LateRetries in, MemoryRecords sent) throws IOException {
        return in.find(log, log.producerStateManager().lastEntry(PRODUCER).orElseThrow(), sent.firstBatch())
                .map(BatchMetadata::firstOffset);
    }

    private void append(MemoryRecords records) {
        var batch = records.batches().iterator().next();
        batch.setLastOffset(log.logEndOffset());
        batch.setPartitionLeaderEpoch(0);
        log.appendAsFollower(records, 0);
    }

    private static MemoryRecords plain(int sequence, String value) {
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE, PRODUCER, EPOCH, sequence, new SimpleRecord(100, null, value.getBytes(UTF_8)));
    }

    private static MemoryRecords transactional(int sequence) {
        return MemoryRecords.withTransactionalRecords(
                Compression.NONE, PRODUCER, EPOCH, sequence, new SimpleRecord(100, null, new byte[1]));
    }
}

package io.twinlog.agent.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.TestLogs;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log holds a transaction's record, a plain record, and the transaction's abort marker. */
class CutAbortsTest {
    private static final SimpleRecord RECORD = new SimpleRecord(new byte[1]);
    private static final long MARKER = 2;

    private final KafkaScheduler scheduler = new KafkaScheduler(1);
    private final CutAborts aborts = new CutAborts();
    private UnifiedLog log;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        scheduler.startup();
        log = TestLogs.create(folder, scheduler);
        log.appendAsFollower(
                MemoryRecords.withTransactionalRecords(0, Compression.NONE, 7, (short) 0, 0, 0, RECORD), 0);
        log.appendAsFollower(MemoryRecords.withRecords(1, Compression.NONE, 0, RECORD), 0);
        var abort = new EndTransactionMarker(ControlRecordType.ABORT, 0);
        log.appendAsFollower(MemoryRecords.withEndTransactionMarker(MARKER, 0, 0, 7, (short) 0, abort), 0);
        log.updateHighWatermark(MARKER + 1);
    }

    @AfterEach
    void close() throws InterruptedException {
        scheduler.shutdown();
        log.close();
    }

    @Test
    void theTransactionIsUnstableAgainAlthoughTheHighWatermarkLagged() throws IOException {
        // As after a crash, which leaves an older high watermark on disk.
        log.updateHighWatermark(1);
        assertThat(readCommitted().abortedTransactions)
                .hasValueSatisfying(known -> assertThat(known).hasSize(1));
        aborts.truncationBegins(log);
        log.truncateTo(MARKER);
        assertThat(readCommitted().records.sizeInBytes()).as("Kafka alone").isPositive();
        assertThat(readCommitted().abortedTransactions)
                .hasValueSatisfying(known -> assertThat(known).isEmpty());

        aborts.truncationEnds(log, true);

        assertThat(readCommitted().records.sizeInBytes()).isZero();
    }

    @Test
    void onlyAReadThatOverlapsATruncationIsDropped() throws IOException {
        FetchDataInfo read = readCommitted();
        long before = aborts.readBegins();
        assertThat(aborts.readEnds(log, before, read)).isSameAs(read);

        aborts.truncationBegins(log);
        long during = aborts.readBegins();
        assertThat(aborts.readEnds(log, during, read).records.sizeInBytes()).isZero();
        aborts.truncationEnds(log, true);

        assertThat(aborts.readEnds(log, before, read).records.sizeInBytes()).isZero();
        assertThat(aborts.readEnds(log, during, read).records.sizeInBytes()).isZero();
        assertThat(aborts.readEnds(log, aborts.readBegins(), read)).isSameAs(read);
    }

    private FetchDataInfo readCommitted() throws IOException {
        return log.read(0, 1 << 20, FetchIsolation.TXN_COMMITTED, true);
    }
}

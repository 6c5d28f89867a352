package io.twinlog.agent.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.TestLogs;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsyncedTailTest {
    private final KafkaScheduler scheduler = new KafkaScheduler(1);
    private final LogDirFailureChannel failures = new LogDirFailureChannel(1);
    private UnifiedLog log;
    private UnsyncedTail tail;

    @BeforeEach
    void appendTwo(@TempDir Path folder) throws IOException {
        scheduler.startup();
        log = TestLogs.create(folder, scheduler);
        tail = new UnsyncedTail(log, failures);
        append();
        append();
    }

    @AfterEach
    void close() throws InterruptedException {
        scheduler.shutdown();
        log.closeQuietly();
    }

    @Test
    void aSyncMovesKafkasPointOnlyOnceItIsCredited() {
        tail.sync();
        assertThat(tail.needsSync()).isFalse();
        assertThat(log.recoveryPoint()).isZero();

        tail.credit();
        assertThat(log.recoveryPoint()).isEqualTo(2);
    }

    @Test
    void aSyncFromBeforeACutDoesNotCountForWhatReplacesTheEnd() throws IOException {
        tail.sync();
        var before = log.logEndOffsetMetadata();
        log.truncateTo(1);
        append();

        tail.credit();

        assertThat(log.logEndOffsetMetadata()).isEqualTo(before);
        assertThat(log.recoveryPoint()).isZero();
        assertThat(tail.needsSync()).isTrue();
    }

    @Test
    void forcedRecordsAreNoLongerCountedButTheirIndexesStillNeedASync() throws IOException {
        long two = tail.bytes();
        tail.force();
        append();
        assertThat(tail.bytes()).isPositive().isEqualTo(two / 2);

        tail.force();
        tail.credit();
        assertThat(log.recoveryPoint()).isZero();
    }

    @Test
    void aSegmentThatWasClosedMeanwhileFailsNoDisk() throws IOException {
        log.activeSegment().log().channel().close();

        tail.force();
        tail.sync();

        assertThat(failures.hasOfflineLogDir(log.parentDir())).isFalse();
        assertThat(tail.needsSync()).isTrue();
    }

    private void append() throws IOException {
        log.appendAsLeader(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, new byte[100])), 0);
    }
}

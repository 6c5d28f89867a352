package io.twinlog.agent.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.TestLogs;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuickSyncTest {
    /** Never started, so that Kafka syncs nothing after a roll. */
    private final KafkaScheduler scheduler = new KafkaScheduler(1);

    private final LogDirFailureChannel failures = new LogDirFailureChannel(1);
    private UnifiedLog log;
    private LogSegment first;

    @BeforeEach
    void appendOne(@TempDir Path folder) throws IOException {
        log = TestLogs.create(folder, scheduler);
        first = log.activeSegment();
        append(100);
    }

    @AfterEach
    void close() {
        log.closeQuietly();
    }

    @Test
    void aNewSegmentNeedsItsFolderAndThenOnlyItsRecords() throws IOException {
        assertThat(sync()).contains(first.log().file(), log.dir());
        append(100);
        assertThat(sync()).containsExactly(first.log().file());
    }

    @Test
    void indexesAreSyncedOnceTheyHaveGrown() throws IOException {
        append(5_000);
        sync();
        append(100);
        assertThat(sync()).containsExactly(first.log().file(), first.offsetIndexFile(), first.timeIndexFile());
        append(100);
        assertThat(sync()).containsExactly(first.log().file());
    }

    @Test
    void theIndexOfAbortsIsSyncedIfThereIsOne() throws IOException {
        Files.createFile(first.txnIndex().file().toPath());
        assertThat(sync()).contains(first.txnIndex().file());
    }

    @Test
    void aRolledSegmentIsSyncedWhole() throws IOException {
        sync();
        append(100);
        LogSegment second = log.roll();
        append(100);
        assertThat(sync())
                .contains(
                        first.log().file(),
                        first.offsetIndexFile(),
                        first.timeIndexFile(),
                        second.log().file(),
                        log.dir());
    }

    @Test
    void whatIsAppendedMeanwhileDoesNotCount() throws IOException {
        QuickSync sync = new QuickSync(log, failures);
        sync.parts().forEach(QuickSync.Part::run);
        append(100);
        sync.finish();
        assertThat(log.recoveryPoint()).isEqualTo(1);
    }

    private List<File> sync() {
        QuickSync sync = new QuickSync(log, failures);
        sync.parts().forEach(QuickSync.Part::run);
        sync.finish();
        assertThat(log.recoveryPoint()).isEqualTo(log.logEndOffset());
        return sync.parts().stream().map(QuickSync.Part::file).toList();
    }

    private void append(int bytes) throws IOException {
        log.appendAsLeader(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, new byte[bytes])), 0);
    }
}

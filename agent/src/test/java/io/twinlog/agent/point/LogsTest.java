package io.twinlog.agent.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.WithLog;
import java.util.Collections;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogsTest extends WithLog {
    private static final SimpleRecord RECORD = new SimpleRecord(new byte[1]);

    @ParameterizedTest
    @ValueSource(ints = {0, 62, 63, 64, 1_000, 1_100_000})
    void theCutIsAtTheFirstMarkerThatCommitsRecordsHoweverFarBackTheyLie(int plainRecords) {
        write(1);
        long first = commit(1);
        write(2);
        int perBatch = plainRecords > 1_000 ? 1_000 : 1;
        SimpleRecord[] batch = Collections.nCopies(perBatch, RECORD).toArray(SimpleRecord[]::new);
        for (int i = 0; i < plainRecords; i += perBatch) {
            log.appendAsFollower(MemoryRecords.withRecords(log.logEndOffset(), Compression.NONE, 0, batch), 0);
        }
        long repeat = commit(1);
        commit(3);
        long second = commit(2);
        commit(2);
        long end = log.logEndOffset();

        assertThat(Logs.firstCommit(log, 0, end)).isEqualTo(first);
        assertThat(Logs.firstCommit(log, repeat, end)).isEqualTo(second);
        assertThat(Logs.firstCommit(log, second + 1, end)).isEqualTo(end);
    }

    private void write(long producer) {
        long offset = log.logEndOffset();
        log.appendAsFollower(
                MemoryRecords.withTransactionalRecords(offset, Compression.NONE, producer, (short) 0, 0, 0, RECORD), 0);
    }

    private long commit(long producer) {
        long offset = log.logEndOffset();
        var marker = new EndTransactionMarker(ControlRecordType.COMMIT, 0);
        log.appendAsFollower(MemoryRecords.withEndTransactionMarker(offset, 0, 0, producer, (short) 0, marker), 0);
        return offset;
    }
}

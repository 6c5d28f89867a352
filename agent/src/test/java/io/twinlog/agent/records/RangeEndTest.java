package io.twinlog.agent.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.WithLog;
import java.io.IOException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.storage.internals.log.LogStartOffsetIncrementReason;
import org.junit.jupiter.api.Test;

class RangeEndTest extends WithLog {
    @Test
    void aTruncationShowsEvenAfterTheLogHasGrownAgain() throws IOException {
        append(3, 1);
        RangeEnd end = RangeEnd.of(log, 3);

        log.truncateTo(1);
        assertThat(end.standsIn(log)).isFalse();
        append(5, 2);
        assertThat(end.standsIn(log)).isFalse();
    }

    @Test
    void laterRecordsAndRetentionLeaveItStanding() throws IOException {
        append(3, 1);
        RangeEnd end = RangeEnd.of(log, 3);

        append(2, 2);
        assertThat(end.standsIn(log)).isTrue();
        log.updateHighWatermark(5);
        log.maybeIncrementLogStartOffset(4, LogStartOffsetIncrementReason.ClientRecordDeletion);
        assertThat(end.standsIn(log)).isTrue();
    }

    @Test
    void otherRecordsAtTheSameOffsetsAndEpochHaveAnotherFingerprint() throws IOException {
        append(3, 1);
        String first = RangeEnd.of(log, 3).fingerprint(log);
        append(1, 1);
        assertThat(RangeEnd.of(log, 3).fingerprint(log)).isEqualTo(first);

        log.truncateTo(2);
        log.appendAsFollower(MemoryRecords.withRecords(2L, Compression.NONE, 1, new SimpleRecord(new byte[] {1})), 1);

        assertThat(RangeEnd.of(log, 3).fingerprint(log)).isNotEqualTo(first);
    }

    private void append(int records, int epoch) {
        for (int i = 0; i < records; i++) {
            log.appendAsFollower(
                    MemoryRecords.withRecords(
                            log.logEndOffset(), Compression.NONE, epoch, new SimpleRecord(new byte[1])),
                    epoch);
        }
    }
}

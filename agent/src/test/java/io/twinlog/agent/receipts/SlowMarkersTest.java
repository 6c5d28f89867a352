package io.twinlog.agent.receipts;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.WithLog;
import io.twinlog.agent.receipts.SlowMarkers.Marker;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.server.LogAppendResult;
import org.apache.kafka.server.LogAppendResult.LogAppendSummary;
import org.apache.kafka.storage.internals.log.LogAppendInfo;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowMarkersTest extends WithLog {
    private static final long PRODUCER = 7;
    private static final LogAppendResult PLACE = new LogAppendResult(
            LogAppendSummary.fromAppendInfo(LogAppendInfo.UNKNOWN_LOG_APPEND_INFO), Optional.empty(), false);
    private static final Marker COMMIT = marker(1, ControlRecordType.COMMIT, 4);

    private final SlowMarkers markers = new SlowMarkers();

    private static Marker marker(int epoch, ControlRecordType result, int coordinatorEpoch) {
        return Marker.of(MemoryRecords.withEndTransactionMarker(
                PRODUCER, (short) epoch, new EndTransactionMarker(result, coordinatorEpoch)));
    }

    @BeforeEach
    void timeOut() {
        markers.appended(COMMIT, PLACE);
        markers.answered(COMMIT, Errors.REQUEST_TIMED_OUT);
    }

    @Test
    void onlyTheSameMarkerIsARepeat() {
        assertThat(markers.placeOf(marker(1, ControlRecordType.COMMIT, 4), log)).isSameAs(PLACE);
        assertThat(markers.placeOf(marker(2, ControlRecordType.COMMIT, 4), log)).isNull();
        assertThat(markers.placeOf(marker(1, ControlRecordType.ABORT, 4), log)).isNull();
        assertThat(markers.placeOf(marker(1, ControlRecordType.COMMIT, 5), log)).isNull();
    }

    @Test
    void aLateTimeoutDoesNotTakeTheNextTransactionsMarkerForARepeat() {
        markers.answered(COMMIT, Errors.NONE);
        markers.answered(COMMIT, Errors.REQUEST_TIMED_OUT);

        assertThat(markers.placeOf(COMMIT, log)).isNull();
    }

    @Test
    void aMarkerThatHasRecordsToEndIsAppended() {
        log.appendAsFollower(
                MemoryRecords.withTransactionalRecords(
                        0, Compression.NONE, PRODUCER, (short) 1, 0, 0, new SimpleRecord(new byte[1])),
                0);

        assertThat(markers.placeOf(COMMIT, log)).isNull();
    }
}

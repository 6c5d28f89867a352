package io.twinlog.cli.quarantine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Quarantined.Partial;
import io.twinlog.core.call.Quarantined.Producer;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.call.Quarantined.Transactions;
import io.twinlog.core.report.Suffix;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostTransactionsTest {
    private static final long PRODUCER = 7;
    private static final long CUT = 10;
    private static final Transactions NO_PARTS = new Transactions("key", List.of(), 0, Set.of(), Set.of(), Set.of());

    @ParameterizedTest
    @ValueSource(ints = {1, 11, 12, 13, 70, 10_000})
    void aRangeReadsTheSameWhereverItsPiecesEnd(int pieceBytes) {
        List<String> read = new ArrayList<>();

        range("a", pieceBytes, data(4, 0), commit(10, 1), data(11, 1), abort(12, 2), data(13, 2))
                .forEach(record -> read.add(record.offset() + " " + record.transaction() + " " + record.beforeCut()));

        assertThat(read).containsExactly("4 committed true", "11 aborted false", "13 open false");
    }

    @Test
    void theOlderProtocolsTransactionsGoTogetherAndTheNewersApart() {
        assertThat(committed(
                        range("a", 100, data(4, 0), commit(10, 0), data(11, 0), commit(12, 0), data(13, 0)),
                        range("b", 100, data(10, 0), abort(11, 0), data(12, 0), commit(13, 0))))
                .containsExactly(Map.of("a", 2L, "b", 1L));
        assertThat(committed(
                        range("a", 100, data(4, 0), commit(10, 1), data(11, 1), commit(12, 2)),
                        range("b", 100, data(10, 1), commit(11, 2))))
                .containsExactly(Map.of("a", 1L), Map.of("a", 1L, "b", 1L));
    }

    @Test
    void aCommitThatLeftNoMarkerInAnyPartitionIsOfTheNewerProtocol() {
        var decided = new Transactions("key", List.of(), 0, Set.of(PRODUCER), Set.of(PRODUCER), Set.of());
        LostTransactions survey = new LostTransactions();

        survey.read(range("a", 2, decided, 100, data(4, 0)));
        survey.read(range("b", 2, decided, 100, data(10, 0)));

        assertThat(survey.with(Set.of(LostRecord.COMMITTED))).singleElement().matches(unit -> unit.ownEpoch);
    }

    @Test
    void anOlderProtocolsPartWithoutAMarkerIsApartFromItsCommitsOnlyIfNoMarkerCanBeLost() {
        LostTransactions survey = new LostTransactions();
        survey.read(range("a", 100, data(10, 0), commit(11, 0)));
        survey.read(range("b", 100, data(10, 0)));

        assertThat(survey.with(Set.of(LostRecord.COMMITTED, LostRecord.OPEN)))
                .hasSize(2)
                .allMatch(unit -> survey.tear(unit, false).isPresent())
                .noneMatch(unit -> survey.tear(unit, true).isPresent());
    }

    @Test
    void aMissingPartIsBlamedOnALostEndOnlyIfALogHadLostOne() {
        LostTransactions survey = new LostTransactions();
        survey.read(range("a", 100, data(10, 0), commit(11, 1)));
        var unit = survey.with(Set.of(LostRecord.COMMITTED)).get(0);
        var noted = new Producer("teller", PRODUCER, -1, 1, 0, false, Map.of("a-0", 1, "b-0", 1), null);

        assertThat(survey.lostTail(unit, noted, true, Set.of()).orElseThrow()).contains("lost the end of b-0");
        assertThat(List.of(
                        survey.lostTail(unit, noted, false, Set.of()),
                        survey.lostTail(unit, noted, true, Set.of("b-0"))))
                .allMatch(reason -> reason.orElseThrow().endsWith("b-0, as after a deletion"));
    }

    @Test
    void aLaterMarkerProvesNothingWhereRecordsWereDeleted() {
        LostTransactions survey = new LostTransactions();
        survey.read(range("a", 100, data(10, 0), commit(11, 1), data(12, 1), commit(13, 2)));
        survey.read(range("b", 100, data(12, 1), commit(13, 2)));
        var first = survey.with(Set.of(LostRecord.COMMITTED)).get(0);
        var noted = new Producer("teller", PRODUCER, -1, 2, 1, false, Map.of("a-0", 2, "b-0", 2), null);

        assertThat(survey.lostTail(first, noted, false, Set.of("c-0"))).isEmpty();
        assertThat(survey.lostTail(first, noted, false, Set.of("b-0"))).isPresent();
    }

    @Test
    void aDeletionSparesTheTransactionsAfterTheFirstMarkerThatItLeft() {
        LostTransactions survey = new LostTransactions();
        survey.read(range("a", 100, data(10, 0), commit(11, 1), data(12, 1), commit(13, 2)));
        survey.read(range("b", 100, commit(11, 1), data(12, 2), commit(13, 3)));
        var noted = new Producer("teller", PRODUCER, -1, 3, 2, false, Map.of("a-0", 2, "b-0", 3), null);

        assertThat(survey.with(Set.of(LostRecord.COMMITTED)))
                .map(unit -> survey.lostTail(unit, noted, false, Set.of("b-0")).isEmpty())
                .containsExactly(false, true, true);
    }

    @Test
    void aDeletionStopsTheOlderProtocolsTransactionsUnlessTheirPartitionsAreKnownToBeOthers() {
        LostTransactions survey = new LostTransactions();
        survey.read(range("a", 100, data(10, 0), commit(11, 0)));
        var unit = survey.with(Set.of(LostRecord.COMMITTED)).get(0);
        var noted = new Producer("teller", PRODUCER, -1, 0, -1, true, Map.of("a-0", -1, "b-0", -1), null);

        assertThat(survey.lostTail(unit, noted, false, Set.of("c-0"))).isEmpty();
        assertThat(survey.lostTail(unit, noted, false, Set.of("b-0"))).isPresent();
        assertThat(survey.lostTail(unit, null, false, Set.of("c-0"))).isPresent();
        assertThat(survey.lostTail(unit, null, false, Set.of())).isEmpty();
    }

    @Test
    void aListThatDoesNotReachBackToATransactionClearsItOfNoLoss() {
        LostTransactions survey = new LostTransactions();
        survey.read(range("a", 100, data(10, 0), commit(11, 1), data(12, 1), commit(13, 2)));
        var units = survey.with(Set.of(LostRecord.COMMITTED));
        var noted = new Producer("teller", PRODUCER, -1, 2, 1, false, Map.of("a-0", 2), new Partial(1, Map.of()));

        assertThat(survey.lostTail(units.get(0), noted, false, Set.of("b-0"))).isPresent();
        assertThat(survey.lostTail(units.get(0), noted, true, Set.of())).isPresent();
        assertThat(survey.lostTail(units.get(0), noted, false, Set.of())).isEmpty();
        assertThat(survey.lostTail(units.get(1), noted, true, Set.of("b-0"))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theOlderProtocolsListMustHaveMoreCommitsThanWereLost(int listed) {
        LostTransactions survey = new LostTransactions();
        survey.read(range("a", 100, data(10, 0), commit(11, 0), data(12, 0), commit(13, 0)));
        var unit = survey.with(Set.of(LostRecord.COMMITTED)).get(0);
        var partial = new Partial(1, Map.of("a-0", listed));
        var noted = new Producer("teller", PRODUCER, -1, 0, -1, true, Map.of("a-0", -1), partial);

        assertThat(survey.lostTail(unit, noted, false, Set.of("b-0")).isEmpty()).isEqualTo(listed > 2);
    }

    @Test
    void theListOfAProducersNextIdClearsItOfNoLoss() {
        LostTransactions survey = new LostTransactions();
        survey.read(range("a", 100, data(10, 32766), commit(11, 32767)));
        var unit = survey.with(Set.of(LostRecord.COMMITTED)).get(0);
        var next = new Producer("teller", PRODUCER + 1, PRODUCER, 0, -1, false, Map.of(), null);

        assertThat(survey.lostTail(unit, next, false, Set.of("b-0"))).isPresent();
    }

    /** The coordinator lost the commit with its power, and has since timed the transaction out. */
    @Test
    void aTimeoutDoesNotHideThatTheCoordinatorLostACommit() {
        LostTransactions survey = new LostTransactions();
        survey.read(range("a", 100, data(10, 1), commit(11, 2)));
        var unit = survey.with(Set.of(LostRecord.COMMITTED)).get(0);
        var noted = new Producer("teller", PRODUCER, -1, 2, -1, false, Map.of("a-0", 1, "b-0", 1), null);

        assertThat(survey.lostTail(unit, noted, true, Set.of())).isPresent();
    }

    @Test
    void aMarkerOfAnotherLossProvesNothing() {
        LostTransactions survey = new LostTransactions();
        survey.read(range("a", 100, data(10, 0), commit(11, 1)));
        survey.read(range("b", 4, NO_PARTS, 100, data(10, 8), commit(11, 9)));
        survey.read(range("b", 2, null, 100, data(10, 5), commit(11, 6)));
        var unit = survey.with(Set.of(LostRecord.COMMITTED)).get(0);
        var noted = new Producer("teller", PRODUCER, -1, 1, 0, false, Map.of("a-0", 1, "b-0", 1), null);

        assertThat(survey.lostTail(unit, noted, true, Set.of()).orElseThrow()).contains("lost the end of b-0");
    }

    private static List<Map<String, Long>> committed(RangeReader... ranges) {
        LostTransactions survey = new LostTransactions();
        Stream.of(ranges).forEach(survey::read);
        return survey.with(Set.of(LostRecord.COMMITTED)).stream()
                .map(unit -> unit.records)
                .toList();
    }

    private static RangeReader range(String topic, int pieceBytes, MemoryRecords... batches) {
        return range(topic, 2, NO_PARTS, pieceBytes, batches);
    }

    private static RangeReader range(
            String topic, int generation, Transactions parts, int pieceBytes, MemoryRecords... batches) {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        Stream.of(batches).forEach(batch -> all.writeBytes(Utils.toArray(batch.buffer())));
        byte[] bytes = all.toByteArray();
        List<Long> starts = LongStream.iterate(0, at -> at < bytes.length, at -> at + pieceBytes)
                .boxed()
                .toList();
        Saved saved = new Saved(
                topic,
                "main",
                generation,
                0,
                new UUID(1, 1),
                new Suffix(topic, 0, CUT, 14),
                0,
                bytes.length,
                0,
                starts,
                null,
                parts);
        return new RangeReader(
                saved,
                at -> Arrays.copyOfRange(bytes, (int) at, (int) Math.min(bytes.length, at + pieceBytes)),
                Map.of());
    }

    private static MemoryRecords data(long offset, int epoch) {
        return MemoryRecords.withTransactionalRecords(
                offset, Compression.NONE, PRODUCER, (short) epoch, 0, 0, new SimpleRecord("v".getBytes(UTF_8)));
    }

    private static MemoryRecords commit(long offset, int epoch) {
        return marker(offset, epoch, ControlRecordType.COMMIT);
    }

    private static MemoryRecords abort(long offset, int epoch) {
        return marker(offset, epoch, ControlRecordType.ABORT);
    }

    private static MemoryRecords marker(long offset, int epoch, ControlRecordType type) {
        return MemoryRecords.withEndTransactionMarker(
                offset, 0, 0, PRODUCER, (short) epoch, new EndTransactionMarker(type, 0));
    }
}

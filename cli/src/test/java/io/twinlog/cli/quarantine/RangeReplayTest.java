package io.twinlog.cli.quarantine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cli.quarantine.RangeReplay.Fate;
import io.twinlog.core.call.Quarantined.Replay;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeReplayTest {
    private static final long TIME = 1_001;
    private static final long NOBODY = RecordBatch.NO_PRODUCER_ID;

    @Test
    void aCopyCountsWhicheverRangeItCameFromButOnlyOnceCommitted() {
        ModelLog log = new ModelLog(false);
        Stream.of("a", "b", "c").forEach(value -> log.send(NOBODY, 0, 0, TIME, value));
        ModelLog.Range suffix = log.failOver(0);
        log.replay(suffix.twin(2), true);
        log.replay(suffix, false);

        assertThat(log.fates(suffix)).containsExactly(Fate.REPLAYED, Fate.REPLAYED, Fate.GONE);
    }

    @Test
    void theWritersLogIsNeededOnlyUntilNoCountCanChange() {
        ModelLog log = new ModelLog(false);
        log.begin(TIME, "open");
        log.send(NOBODY, 0, 0, TIME, "a");
        ModelLog.Range suffix = log.failOver(0);
        assertThat(log.judge(suffix).awaitsRecords()).isTrue();

        log.replay(suffix, true);
        assertThat(log.judge(suffix).awaitsRecords()).isFalse();
    }

    @Test
    void otherRecordsThatOnceHadTheSameOffsetsAreNoCopies() {
        ModelLog log = new ModelLog(false);
        log.send(NOBODY, 0, 0, TIME, "a");
        ModelLog.Range earlier = log.failOver(0);
        log.send(NOBODY, 0, 0, TIME + 1, "a");
        ModelLog.Range later = log.failOver(0);
        log.replay(earlier, true);

        assertThat(log.fates(later)).containsExactly(Fate.GONE);
    }

    @Test
    void aRecordThatAnElectionLostAndItsRetryThatAFailoverLostAreWrittenOnce() {
        for (boolean retryFirst : List.of(false, true)) {
            ModelLog log = new ModelLog(false);
            log.send(7, 0, 0, TIME, "a");
            ModelLog.Range first = log.electUncleanly(0);
            log.send(7, 0, 0, TIME, "a");
            ModelLog.Range retry = log.failOver(0);
            log.replay(retryFirst ? retry : first, true);
            log.replay(retryFirst ? first : retry, true);

            assertThat(log.committed()).containsExactly("a");
        }
    }

    @Test
    void aTransactionThatTwoLeadersSavedIsWrittenOnce() {
        ModelLog log = new ModelLog(false);
        Stream.of("a", "b").forEach(value -> log.commit(TIME, value));
        ModelLog.Range suffix = log.failOver(0);
        List<RangeReader> saves = List.of(suffix.twin(2).reader(), suffix.reader());
        LostTransactions survey = new LostTransactions();
        saves.forEach(survey::read);

        var items = Replayer.items(
                survey.with(Set.of(LostRecord.COMMITTED)),
                saves.stream().map(RangeReplay::new).toList());

        assertThat(items.stream()
                        .flatMap(List::stream)
                        .map(item -> new String(item.record().value(), UTF_8)))
                .containsExactly("a", "b");
    }

    @Test
    void aRetryIsFoundBehindRecordsFromTheFutureAndCountsOnce() {
        ModelLog log = new ModelLog(false);
        Stream.of("a", "a", "b").forEach(value -> log.send(NOBODY, 0, 0, TIME, value));
        ModelLog.Range suffix = log.failOver(0);
        IntStream.range(0, 2000).forEach(i -> log.send(NOBODY, 0, 0, Long.MAX_VALUE, "x"));
        log.send(NOBODY, 0, 0, TIME, "a");
        log.send(NOBODY, 0, 0, TIME + 1, "b");

        assertThat(log.fates(suffix)).containsExactly(Fate.RESENT, Fate.GONE, Fate.GONE);
    }

    @Test
    void withinOneEpochOfAProducerTheSequenceDecides() {
        for (boolean appendTime : List.of(false, true)) {
            ModelLog log = new ModelLog(appendTime);
            log.send(7, 0, 0, TIME, "fare");
            log.send(7, 0, 1, TIME, "fare");
            ModelLog.Range suffix = log.failOver(0);
            log.send(7, 0, 1, TIME, "fare");
            log.send(7, 0, 2, TIME, "fare");
            assertThat(log.fates(suffix)).containsExactly(Fate.GONE, Fate.RESENT);

            log.send(7, 1, 0, TIME, "fare");
            assertThat(log.fates(suffix)).containsExactly(appendTime ? Fate.DOUBTFUL : Fate.RESENT, Fate.RESENT);
        }
    }

    @Test
    void anEqualPaymentOfTheSameBookingDayMayBeAnother() {
        long day = 86_400_000;
        ModelLog log = new ModelLog(false);
        log.send(7, 0, 0, day, "fare");
        log.send(8, 0, 0, day, "toll");
        ModelLog.Range suffix = log.failOver(0);
        log.send(9, 0, 0, day, "fare");
        log.send(8, 0, 0, day, "toll");

        assertThat(log.fates(suffix)).containsExactly(Fate.DOUBTFUL, Fate.RESENT);
    }

    @Test
    void aCompressedCopyGoesWithoutTheHeadersThatItsTopicCouldNotDecompress() {
        ModelLog log = new ModelLog(false);
        log.send(NOBODY, 0, 0, TIME, "a");
        ModelLog.Range suffix = log.failOver(0);

        assertThat(log.copies(suffix, 100, true).get(0).headers()).isEmpty();
        assertThat(log.copies(suffix, 100, false).get(0).headers()).hasSize(2);
    }

    @Test
    void aCopyByRelease030IsKnownByItsMark() {
        for (boolean appendTime : List.of(false, true)) {
            ModelLog log = new ModelLog(appendTime);
            Stream.of("a", "b").forEach(value -> log.send(NOBODY, 0, 0, TIME, value));
            ModelLog.Range suffix = log.failOver(0);
            ModelLog.Range twin = suffix.twin(1);
            log.commit(TIME, "a", new RecordHeader(Copies.MARK, (twin.saved().id() + "#0").getBytes(UTF_8)));

            assertThat(log.fates(twin)).containsExactly(Fate.REPLAYED);
            assertThat(log.fates(suffix)).containsExactly(appendTime ? Fate.DOUBTFUL : Fate.REPLAYED, Fate.GONE);

            ModelLog.Range lostCopy = log.failOver(0);
            log.replay(lostCopy, true);
            assertThat(log.fates(twin)).containsExactly(Fate.REPLAYED);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void theWritersMarkerDecidesWhetherWhatHadCrossedIsGone(int between) {
        for (boolean committed : List.of(true, false)) {
            ModelLog old = new ModelLog(false);
            old.begin(TIME, "crossed");
            old.send(NOBODY, 0, 0, TIME, "lost");
            old.endTransaction(true);
            ModelLog.Range suffix = old.failOver(0).withPartsBefore(1);
            ModelLog writer = new ModelLog(false);
            writer.begin(TIME, "crossed");
            // As where the writer had lost the marker, and its producer's next transaction takes the part in.
            IntStream.range(0, between).forEach(each -> writer.send(NOBODY, 0, 0, TIME, "beyond the cut"));
            writer.endTransaction(committed);
            writer.commit(TIME, "later");

            assertThat(writer.fates(suffix)).containsExactly(committed ? Fate.KEPT : Fate.GONE, Fate.GONE);
        }
    }

    @Test
    void headersThatAnApplicationForwardedNameNothing() {
        ModelLog log = new ModelLog(false);
        log.send(NOBODY, 0, 0, TIME, "a");
        ModelLog.Range suffix = log.failOver(0);
        Header[] headers = log.copies(suffix).get(0).headers().toArray();
        log.commit(TIME, "made from a", headers);

        assertThat(log.fates(suffix)).containsExactly(Fate.GONE);
    }

    @Test
    void aNoteSettlesOnlyWhatTheLogCannot() {
        ModelLog log = new ModelLog(false);
        Stream.of("a", "b").forEach(value -> log.send(NOBODY, 0, 0, TIME, value));
        ModelLog.Range noted = log.failOver(0).with(new Replay(List.of(0L, 1L), null));
        log.send(NOBODY, 0, 0, TIME, "later");
        assertThat(log.fates(noted)).containsExactly(Fate.GONE, Fate.GONE);

        log.deleteAll();
        assertThat(log.fates(noted)).containsExactly(Fate.REPLAYED, Fate.DOUBTFUL);
    }

    @Test
    void whatWasReplayedFromTheOtherClustersCopyIsLeftOutAndNoted() {
        ModelLog log = new ModelLog(false);
        Stream.of("a", "b", "c", "d").forEach(value -> log.send(NOBODY, 0, 0, TIME, value));
        ModelLog.Range suffix = log.failOver(0);
        log.replay(suffix.twin(2), true);
        assertThat(log.done(suffix)).containsExactly(0L, 2L);

        log.replay(suffix, true);

        assertThat(log.committed()).containsExactly("a", "b", "c", "d");
        assertThat(log.done(suffix)).containsExactly(0L, 4L);
    }

    @Test
    void anotherRangesNoteCountsOnlyForTheSameRecords() {
        ModelLog log = new ModelLog(false);
        Replay firstTwo = new Replay(List.of(0L, 2L), null);
        Stream.of("b", "a").forEach(value -> log.send(NOBODY, 0, 0, TIME, value));
        ModelLog.Range earlier = log.failOver(0);
        Stream.of("a", "b", "c", "d").forEach(value -> log.send(NOBODY, 0, 0, TIME, value));
        ModelLog.Range suffix = log.failOver(0);
        log.send(NOBODY, 0, 0, TIME, "later");
        log.deleteAll();

        assertThat(log.fates(suffix, suffix.twin(3).with(firstTwo)))
                .containsExactly(Fate.REPLAYED, Fate.REPLAYED, Fate.DOUBTFUL, Fate.DOUBTFUL);
        assertThat(log.fates(suffix, earlier.with(firstTwo))).containsOnly(Fate.DOUBTFUL);
    }

    @Test
    void compactionLeavesDoubtAboutTheKeysThatItMayHaveTaken() {
        ModelLog log = new ModelLog(false);
        Stream.of("a=1", "b=1").forEach(value -> log.send(NOBODY, 0, 0, TIME, value));
        ModelLog.Range suffix = log.failOver(0);
        Stream.of("a=1", "a=2").forEach(value -> log.send(NOBODY, 0, 0, TIME, value));
        log.compactAway(0);

        assertThat(log.fates(suffix)).containsExactly(Fate.DOUBTFUL, Fate.GONE);
    }

    @Test
    void anOvertakenReplayErasesNoProgressButALaterGenerationDoes() {
        Replay stored = new Replay(List.of(0L, 100L), null, 5L, 2, null);

        assertThat(new Replay(List.of(100L, 101L), 200L, 200L, 2, null).over(stored))
                .isEqualTo(new Replay(List.of(0L, 101L), 200L, 5L, 2, null));
        assertThat(new Replay(List.of(), 7L, 7L, 3, null).over(stored).done()).isEmpty();
    }

    /** Payments, retries, failovers and whole, interrupted and repeated replays, in any order and without any note. */
    @Test
    void eachPaymentEndsOnTheWriterOnceOrIsNamedAsDoubtful() {
        for (int seed = 0; seed < 1000; seed++) {
            Random random = new Random(seed);
            ModelLog log = new ModelLog(seed % 2 == 0);
            List<ModelLog.Range> quarantines = new ArrayList<>();
            int payments = 0;
            for (int step = 0; step < 30; step++) {
                switch (random.nextInt(4)) {
                    case 0 -> {
                        log.send(7, 0, payments, TIME + payments, "p" + payments);
                        payments++;
                    }
                    case 1 -> {
                        boolean inFlight = log.endsWith("p" + (payments - 1)) && random.nextBoolean();
                        ModelLog.Range lost = log.failOver(log.someCut(random));
                        quarantines.addAll(List.of(lost, lost.twin(random.nextInt(lost.size() + 1))));
                        if (inFlight && lost.size() > 0) {
                            log.send(7, random.nextInt(2), payments - 1, TIME + payments - 1, "p" + (payments - 1));
                        }
                    }
                    default ->
                        quarantines.stream()
                                .skip(random.nextInt(quarantines.size() + 1))
                                .findFirst()
                                .ifPresent(range -> log.replay(range, random.nextInt(4) > 0));
                }
            }
            Collections.shuffle(quarantines, random);
            quarantines.forEach(range -> log.replay(range, true));

            Set<String> accounted = new HashSet<>(log.committed());
            quarantines.forEach(range -> accounted.addAll(log.doubtful(range)));
            assertThat(log.committed()).as("seed %d", seed).doesNotHaveDuplicates();
            assertThat(accounted).as("seed %d", seed).hasSize(payments);
        }
    }
}

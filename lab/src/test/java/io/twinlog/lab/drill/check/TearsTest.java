package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.CREDITS;
import static io.twinlog.lab.drill.check.Story.CUT;
import static io.twinlog.lab.drill.check.Story.DEBITS;
import static io.twinlog.lab.drill.check.Story.GROUP;
import static io.twinlog.lab.drill.check.Story.INPUT;
import static io.twinlog.lab.drill.check.Story.OUTPUT;
import static io.twinlog.lab.drill.check.Story.PLAIN;
import static io.twinlog.lab.drill.check.Story.PRODUCER;
import static io.twinlog.lab.drill.check.Story.TRANSACTOR;
import static io.twinlog.lab.drill.check.Story.read;
import static io.twinlog.lab.drill.check.Story.us;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Made;
import io.twinlog.lab.drill.record.Event.OutOfRange;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Event.Stopped;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Suffix;
import io.twinlog.lab.drill.record.Timeline.Tear;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each allowance for an unclean election, with a case on either side of its edge. West elects at second 85. */
class TearsTest {
    private final Story story = new Story();

    private void tear(int partition, long start, long end, Long... transactions) {
        story.faults.clear();
        story.faults.add(new Fault(
                "unclean", us(80), us(90), us(85), Map.of(partition, new Tear(start, end, Set.of(transactions)))));
    }

    @Test
    void aLossIsExcusedOnlyInItsPartitionItsOffsetsAndItsTime() throws IOException {
        story.send(PLAIN, PRODUCER, 0, 5, 82);
        tear(PLAIN, 5, 6);
        story.assertPasses();
        tear(INPUT, 5, 6);
        story.assertBroken(Rule.ACKNOWLEDGED_RECORD_KEPT, "is gone");
        tear(PLAIN, 6, 9);
        story.assertBroken(Rule.ACKNOWLEDGED_RECORD_KEPT, "is gone");
        tear(PLAIN, 5, 6);
        story.assertBroken(
                Rule.ACKNOWLEDGED_RECORD_KEPT,
                Client.describe(story.send(PLAIN, PRODUCER, 0, 5, 79).id()));
        story.assertBroken(
                Rule.ACKNOWLEDGED_RECORD_KEPT,
                Client.describe(story.send(PLAIN, PRODUCER, 0, 5, 86).id()));
    }

    @Test
    void withoutTheDisksOnlyTheTimeLimitsALoss() throws IOException {
        story.faults.add(new Fault("unclean", us(80), us(90), us(85)));
        story.send(PLAIN, PRODUCER, 0, 5, 82);
        story.assertPasses();
        story.send(PLAIN, PRODUCER, 0, 5, 79);
        story.assertBroken(Rule.ACKNOWLEDGED_RECORD_KEPT, "is gone");
    }

    @Test
    void onlyAnAttemptFromBeforeTheElectionMayComeBack() throws IOException {
        tear(PLAIN, 5, 9);
        story.store(new Sent(PLAIN, story.send(PLAIN, PRODUCER, 0, 7, 81).id(), 0, 1, true, 5, us(81), us(81)));
        story.assertPasses();
        story.store(new Sent(PLAIN, story.send(PLAIN, PRODUCER, 0, 8, 86).id(), 0, 1, true, 6, us(86), us(86)));
        story.assertBroken(Rule.ACKNOWLEDGED_RECORD_KEPT, "at offset 6 instead");
    }

    @Test
    void aGroupMayPassOnlyOverOffsetsThatItHadReadInTheDiscardedHistory() throws IOException {
        IntStream.range(5, 8).forEach(offset -> story.store(story.send(PLAIN, PRODUCER, 0, offset, 86)));
        tear(PLAIN, 5, 6);
        story.forgetReads(PLAIN, 5, GROUP::equals);
        story.assertBroken(Rule.NO_RECORD_SKIPPED, "from offset 5");
        story.readInOrder(read(GROUP, story.send(PLAIN, PRODUCER, 0, 5, 82), 82.1));
        story.assertPasses();
        story.forgetReads(PLAIN, 6, GROUP::equals);
        story.assertBroken(Rule.NO_RECORD_SKIPPED, "from offset 6");
    }

    @Test
    void aGroupMayGoBackOnlyToTheTear() throws IOException {
        tear(PLAIN, 5, 7);
        story.events.add(new Committed(PLAIN, GROUP, 7, us(82), us(82)));
        story.store(story.send(PLAIN, PRODUCER, 0, 5, 86));
        story.events.add(new Read(PLAIN, GROUP, 5, 100, story.stored(PLAIN, 5).id(), 0, 0, us(88)));
        story.assertPasses();
        story.events.add(read(GROUP, story.stored(PLAIN, 2), 89));
        story.assertBroken(Rule.NO_REREAD_BELOW_COMMIT, "commit of 7");
    }

    @Test
    void onlyAnOffsetWithinTheTearMayBeOutOfRange() throws IOException {
        story.events.add(new OutOfRange(PLAIN, GROUP, 7, -1, us(87)));
        tear(PLAIN, 5, 7);
        story.assertPasses();
        tear(PLAIN, 5, 6);
        story.assertBroken(Rule.NO_FATAL_ERROR, "offset 7 is outside");
    }

    @Test
    void aLateAnswerThatAnOffsetIsOutOfRangeNeedsProofThatTheLogWasShort() throws IOException {
        tear(PLAIN, 5, 7);
        story.events.add(new OutOfRange(PLAIN, GROUP, 7, -1, us(101)));
        story.assertBroken(Rule.NO_FATAL_ERROR, "offset 7 is outside");
        story.store(story.send(PLAIN, PRODUCER, 0, 5, 102));
        story.assertPasses();
        story.events.add(new OutOfRange(PLAIN, GROUP, 6, -1, us(104)));
        story.assertBroken(Rule.NO_FATAL_ERROR, "offset 6 is outside");
    }

    @Test
    void aGroupMayStartOverOnlyAfterItsOffsetWasOutOfRange() throws IOException {
        tear(PLAIN, 5, 9);
        story.events.add(new Committed(PLAIN, GROUP, 7, us(82), us(82)));
        story.events.add(read(GROUP, story.stored(PLAIN, 0), 88));
        story.assertBroken(Rule.NO_REREAD_BELOW_COMMIT, "commit of 7");
        story.events.add(new OutOfRange(PLAIN, GROUP, 8, -1, us(87)));
        story.assertPasses();
    }

    @Test
    void aTransactionIsTornOnlyWhereItLostARecordOrAMarker() throws IOException {
        long transaction = TRANSACTOR.id(9);
        story.store(story.send(DEBITS, TRANSACTOR, transaction, 5, 82));
        story.store(story.send(CREDITS, TRANSACTOR, transaction, 5, 82));
        story.events.add(new Ended(transaction, 2, Outcome.COMMITTED, us(82), us(82), us(82)));
        story.forgetReads(CREDITS, 5, reader -> reader.role() != Role.SCANNER);
        tear(CREDITS, 6, 7, transaction);
        story.assertPasses();
        tear(CREDITS, 6, 7);
        story.assertBroken(Rule.TRANSACTION_WHOLE, "transactor-0#9");
        tear(DEBITS, 6, 7, transaction);
        story.assertBroken(Rule.TRANSACTION_OUTCOME_KEPT, "transactor-0#9");
    }

    @Test
    void anInputMayLackOnlyAResultThatWasDiscarded() throws IOException {
        Client pipeline = new Client(Role.PIPELINE, 0);
        long transaction = pipeline.id(9);
        Sent input = story.send(INPUT, PRODUCER, 0, 5, 52);
        story.store(input);
        story.events.add(new Made(PLAIN, story.stored(PLAIN, 4).id(), input.id()));
        tear(OUTPUT, 10, 12, transaction);
        story.assertBroken(Rule.PIPELINE_EXACTLY_ONCE, "has 0 results");

        story.send(OUTPUT, pipeline, transaction, 10, 82);
        story.events.add(new Made(OUTPUT, transaction, input.id()));
        story.events.add(new Ended(transaction, 1, Outcome.COMMITTED, us(82), us(82), us(82)));
        story.assertPasses();
    }

    @Test
    void theStandbyMustSaveWhatItDropsToFollow() throws IOException {
        tear(PLAIN, 5, 6);
        Sent discarded = story.send(PLAIN, PRODUCER, 0, 5, 82);
        story.events.add(read(Role.WATCHER.at(Site.EAST), discarded, 82.1));
        story.assertBroken(Rule.SUFFIX_QUARANTINED, "an unclean election discarded");
        story.events.add(read(Role.QUARANTINE.at(Site.EAST), discarded, 99));
        story.assertPasses();
    }

    @Test
    void anElectionThatTheStandbyNeverHeardOfMustBeInTheRejoinsReport() throws IOException {
        story.faults.add(new Fault("unclean", us(37), us(39), us(38.5), Map.of(PLAIN, new Tear(2, 3, Set.of()))));
        Sent unheard = story.send(PLAIN, PRODUCER, 0, 2, 38.8);
        story.events.add(read(Role.QUARANTINE.at(Site.EAST), unheard, 66));
        story.assertBroken(Rule.SUFFIX_REPORTED, Client.describe(unheard.id()));
        story.suffixes.put(PLAIN, new Suffix(2, CUT + 1));
        story.assertPasses();
        story.suffixes.put(PLAIN, new Suffix(1, CUT + 1));
        story.assertBroken(Rule.SUFFIX_REPORTED, "start=1");
    }

    @Test
    void aFailoverMayDropPlainRecordsOnlyOfADiscardedHistory() throws IOException {
        story.dropped.put(PLAIN, new Suffix(CUT, CUT + 1));
        story.faults.add(
                new Fault("unclean", us(37), us(39), us(38.5), Map.of(PLAIN, new Tear(CUT, CUT + 1, Set.of()))));
        story.assertPasses();
        story.faults.clear();
        story.assertBroken(Rule.PLAIN_RECORDS_KEPT, "dropped");
    }

    @Test
    void aCutNeedNotSaveANewHistoryOnlyIfItsCopyEndedWithinTheOldOne() throws IOException {
        story.faults.add(new Fault("unclean", us(39.1), us(39.5), us(39.3), Map.of(DEBITS, new Tear(4, 6, Set.of()))));
        Sent shared = story.events.stream()
                .filter(event -> event instanceof Sent sent && sent.partition() == DEBITS && sent.sentUs() == us(39))
                .map(Sent.class::cast)
                .findFirst()
                .orElseThrow();
        Sent unheard = story.send(DEBITS, PRODUCER, 0, 4, 39.4);
        story.events.add(read(Role.QUARANTINE.at(Site.WEST), shared, 66));
        story.events.add(read(Role.QUARANTINE.at(Site.EAST), unheard, 66));
        story.suffixes.put(DEBITS, new Suffix(CUT, 5));
        story.dropped.put(DEBITS, new Suffix(CUT, 6));
        story.assertPasses();
        story.dropped.put(DEBITS, new Suffix(CUT, 7));
        story.assertBroken(Rule.SUFFIX_QUARANTINED, "not in the export of west");
    }

    @Test
    void onlyATransactionThatLostItsMarkerMayHang() throws IOException {
        long transaction = TRANSACTOR.id(9);
        story.store(story.send(DEBITS, TRANSACTOR, transaction, 5, 79));
        story.events.add(new Ended(transaction, 1, Outcome.ABORTED, us(79), us(81), us(81)));
        story.forgetReads(DEBITS, 5, reader -> reader.role() != Role.SCANNER);
        Arrays.stream(Site.values())
                .forEach(site -> story.events.add(new Stopped(DEBITS, Role.COMMITTED_SCANNER.at(site), 5, 6)));
        tear(DEBITS, 6, 7, transaction);
        story.assertPasses();
        tear(DEBITS, 6, 7);
        story.assertBroken(Rule.NO_HANGING_TRANSACTION, "no further than offset 5");
    }

    @Test
    void theStandbyMayServeADiscardedHistoryUntilElectionsBackToBackAreOver() throws IOException {
        story.faults.add(new Fault("unclean", us(70), us(75), us(72), Map.of(PLAIN, new Tear(5, 6, Set.of()))));
        Sent discarded = story.send(PLAIN, PRODUCER, 0, 5, 71);
        story.events.add(read(Role.WATCHER.at(Site.EAST), discarded, 91));
        story.events.add(read(Role.QUARANTINE.at(Site.EAST), discarded, 99));
        story.faults.add(new Fault("later", us(80), us(90), us(85), Map.of()));
        story.assertBroken(Rule.READ_RECORD_KEPT, "watcher-east");
        story.faults.add(new Fault("at once", us(75), us(90), us(85), Map.of()));
        story.assertPasses();
    }

    @Test
    void aCutMustEndEvenATransactionThatLostItsMarker() throws IOException {
        story.faults.add(new Fault(
                "unclean", us(30), us(39), us(38.5), Map.of(DEBITS, new Tear(2, 3, Set.of(Story.OPEN)))));
        story.events.add(new Stopped(DEBITS, Role.COMMITTED_SCANNER.at(Site.WEST), 2, 5));
        story.assertBroken(Rule.NO_HANGING_TRANSACTION, "no further than offset 2");
    }

    @Test
    void anOffsetThatTheElectedLeaderAcknowledgedMustBeTrue() throws IOException {
        tear(PLAIN, 5, 9);
        Sent retried = new Sent(PLAIN, PRODUCER.id(99), 0, 1, true, 7, us(81), us(86));
        story.events.add(retried);
        story.store(new Sent(PLAIN, retried.id(), 0, 1, true, 5, us(81), us(81)));
        story.assertBroken(Rule.ACKNOWLEDGED_RECORD_KEPT, "at offset 5 instead");
    }

    @Test
    void theProducersNextCommitMustEndAHang() throws IOException {
        long torn = TRANSACTOR.id(9);
        long next = TRANSACTOR.id(10);
        story.store(story.send(DEBITS, TRANSACTOR, torn, 5, 79));
        story.store(story.send(DEBITS, TRANSACTOR, next, 6, 91));
        story.events.add(new Ended(torn, 1, Outcome.ABORTED, us(79), us(81), us(81)));
        story.events.add(new Ended(next, 1, Outcome.UNKNOWN, us(91), us(92), us(92)));
        IntStream.of(5, 6)
                .forEach(offset -> story.forgetReads(DEBITS, offset, reader -> reader.role() != Role.SCANNER));
        Arrays.stream(Site.values())
                .forEach(site -> story.events.add(new Stopped(DEBITS, Role.COMMITTED_SCANNER.at(site), 5, 8)));
        tear(DEBITS, 6, 7, torn);
        story.assertPasses();
        story.retell(new Ended(next, 1, Outcome.COMMITTED, us(91), us(92), us(92)));
        story.assertBroken(Rule.NO_HANGING_TRANSACTION, "no further than offset 5");
    }
}

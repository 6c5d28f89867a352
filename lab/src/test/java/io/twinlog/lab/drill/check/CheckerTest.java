package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.CREDITS;
import static io.twinlog.lab.drill.check.Story.CUT;
import static io.twinlog.lab.drill.check.Story.DEBITS;
import static io.twinlog.lab.drill.check.Story.DIRECT;
import static io.twinlog.lab.drill.check.Story.GROUP;
import static io.twinlog.lab.drill.check.Story.INPUT;
import static io.twinlog.lab.drill.check.Story.OUTPUT;
import static io.twinlog.lab.drill.check.Story.PLAIN;
import static io.twinlog.lab.drill.check.Story.PRODUCER;
import static io.twinlog.lab.drill.check.Story.read;
import static io.twinlog.lab.drill.check.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.ExportedAsCommitted;
import io.twinlog.lab.drill.record.Event.Failed;
import io.twinlog.lab.drill.record.Event.Made;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Event.Stopped;
import io.twinlog.lab.drill.record.Event.Unanswered;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Suffix;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test plants one wrong in an honest story and requires that the checker names it. */
class CheckerTest {
    private final Story story = new Story();

    @Test
    void passesAnHonestFailoverAndTimesIt() throws IOException {
        Verdict verdict = story.check();

        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.figures()).containsEntry("failover_s", 11.0).containsEntry("rejoin_s", 5.0);
        assertThat(verdict.flips().get(0).recordsLost()).isEqualTo(6);
        assertThat(verdict.flips().get(0).lastRead().seconds()).isEqualTo(6.51);
        assertThat(verdict.flips().get(0).writeGapS()).isEqualTo(6.51);
    }

    @Test
    void leavesTheStandbysAbsenceOutOfTheLag() throws IOException {
        story.events.add(read(Role.WATCHER.at(Site.WEST), story.stored(PLAIN, 1), 20.11));
        Sent whileAway = story.send(PLAIN, PRODUCER, 0, 5, 52);
        story.store(whileAway);
        story.events.add(new Read(PLAIN, Role.WATCHER.at(Site.EAST), 5, 100, whileAway.id(), 0, 0, us(58)));

        assertThat(story.check().figures()).containsEntry("lag_ms", 100L);
    }

    @Test
    void p1CatchesARecordLostBelowTheCut() throws IOException {
        story.forgetReads(PLAIN, 1, reader -> true);
        assertBroken(
                Rule.ACKNOWLEDGED_RECORD_KEPT,
                Client.describe(story.stored(PLAIN, 1).id()));
    }

    @Test
    void p1CatchesALossAtASwitchover() throws IOException {
        story.step = Step.SWITCHOVER;
        assertBroken(
                Rule.ACKNOWLEDGED_RECORD_KEPT, Client.describe(story.lost(PLAIN).id()));
    }

    @Test
    void p1CatchesAStandbyThatDiffers() throws IOException {
        story.forgetReads(PLAIN, 2, Role.SCANNER.at(Site.EAST)::equals);
        assertBroken(Rule.COPIES_EQUAL, "at offset 2");
    }

    @Test
    void p1CatchesAStandbyReaderThatSawPastTheCut() throws IOException {
        story.events.add(read(Role.WATCHER.at(Site.WEST), story.lost(PLAIN), 39.5));
        assertBroken(Rule.READ_RECORD_KEPT, "watcher-west");
    }

    @Test
    void p1CatchesAWronglyReportedCut() throws IOException {
        story.cuts.put(PLAIN, CUT + 1);
        assertBroken(Rule.CUT_REPORTED_EXACTLY, "the cut at 4");
    }

    @Test
    void p1CatchesChangedBytes() throws IOException {
        story.events.add(new Read(PLAIN, Role.SCANNER.at(Site.WEST), 5, 100, 0, 0, 0, us(90)));
        assertBroken(Rule.ONLY_SENT_RECORDS_STORED, "stranger");
    }

    @Test
    void p2CatchesAnOldWriterThatStillAcknowledges() throws IOException {
        story.send(DIRECT, Role.DIRECT_PRODUCER.at(Site.EAST), 0, 4, 55);
        assertBroken(Rule.ONE_WRITER, "accepted by east");
    }

    @Test
    void p2CatchesAnOverlapWithinTheFlip() throws IOException {
        story.send(DIRECT, Role.DIRECT_PRODUCER.at(Site.WEST), 0, 9, 43);
        story.send(DIRECT, Role.DIRECT_PRODUCER.at(Site.EAST), 0, 4, 43.1);
        assertBroken(Rule.ONE_WRITER, "accepted by east");
    }

    @Test
    void p3CatchesASkippedRecord() throws IOException {
        story.forgetReads(PLAIN, CUT, GROUP::equals);
        assertBroken(Rule.NO_RECORD_SKIPPED, "from offset 3");
    }

    @Test
    void p3CatchesAGroupThatGoesBackBelowItsCommit() throws IOException {
        story.events.add(read(GROUP, story.stored(PLAIN, 1), 50));
        assertBroken(Rule.NO_REREAD_BELOW_COMMIT, "commit of 2");
    }

    @Test
    void p3AllowsGoingBackOverACommitThatHadNoTimeToCross() throws IOException {
        story.events.add(new Committed(PLAIN, GROUP, 3, us(39), us(39)));
        story.events.add(read(GROUP, story.stored(PLAIN, 2), 50));
        assertThat(story.check().violations()).isEmpty();
    }

    @Test
    void p3AllowsResumingExactlyAtACommitThatTimedOut() throws IOException {
        story.events.add(new Unanswered(PLAIN, GROUP, 1, us(20)));
        story.events.add(read(GROUP, story.stored(PLAIN, 1), 50));
        story.assertPasses();
        story.step = Step.SWITCHOVER;
        assertBroken(Rule.NO_REREAD_BELOW_COMMIT, "commit of 2");

        story.step = Step.FAILOVER;
        story.events.add(read(GROUP, story.stored(PLAIN, 0), 51));
        assertBroken(Rule.NO_REREAD_BELOW_COMMIT, "commit of 2");
    }

    @Test
    void p4CatchesADuplicate() throws IOException {
        Sent original = story.stored(PLAIN, 2);
        story.store(new Sent(PLAIN, original.id(), 0, 1, true, 5, us(50), us(50)));
        assertBroken(Rule.NO_DUPLICATE, "offsets 2 and 5");
    }

    @Test
    void p4CatchesANewRecordTakenForADuplicate() throws IOException {
        story.send(PLAIN, PRODUCER, 0, 1, 50);
        assertBroken(Rule.NO_FALSE_DUPLICATE, "acknowledged at offset 1");
    }

    @Test
    void p4CatchesReordering() throws IOException {
        Sent first = story.send(PLAIN, PRODUCER, 0, 6, 50);
        story.store(story.send(PLAIN, PRODUCER, 0, 5, 50));
        story.store(first);
        assertBroken(Rule.PRODUCER_ORDER_KEPT, Client.describe(first.id()));
    }

    @Test
    void treatsATimeoutAsUnknown() throws IOException {
        Sent stored = new Sent(PLAIN, PRODUCER.id(1_000), 0, 1, false, -1, us(50), us(80));
        story.events.add(stored);
        story.store(new Sent(PLAIN, stored.id(), 0, 1, true, 5, us(50), us(50)));
        story.events.add(new Sent(PLAIN, PRODUCER.id(1_001), 0, 1, false, -1, us(50), us(80)));
        story.events.add(new Ended(Story.TRANSACTOR.id(9), 2, Outcome.UNKNOWN, us(50), us(51), us(80)));
        assertThat(story.check().violations()).isEmpty();
    }

    @Test
    void p5CatchesADebitWithoutItsCredit() throws IOException {
        story.forgetReads(CREDITS, 1, reader -> reader.role() != Role.SCANNER);
        assertBroken(Rule.TRANSACTION_WHOLE, "visible at [drill-ledger-3-0@1] and aborted at [drill-ledger-4-0@1]");
    }

    @Test
    void p5CatchesACommitThatWasRefusedAndHappened() throws IOException {
        story.events.replaceAll(event -> event instanceof Ended end && end.transaction() == Story.KEPT
                ? new Ended(Story.KEPT, 2, Outcome.REFUSED, us(20), us(21), us(21))
                : event);
        assertBroken(Rule.TRANSACTION_OUTCOME_KEPT, "transactor-0#1");
    }

    @Test
    void p5CatchesAStandbyReaderThatSawAnAbortedTransaction() throws IOException {
        story.events.add(read(Role.COMMITTED_WATCHER.at(Site.WEST), story.stored(DEBITS, 2), 39));
        assertBroken(Rule.ABORTED_RECORD_NEVER_READ, "committed-watcher-west");
    }

    @Test
    void p5CatchesAHangingTransaction() throws IOException {
        story.events.add(new Stopped(DEBITS, Role.COMMITTED_SCANNER.at(Site.WEST), 2, 5));
        assertBroken(Rule.NO_HANGING_TRANSACTION, "no further than offset 2");
    }

    @Test
    void p5CatchesAnAbortThatWasNotReported() throws IOException {
        story.aborted.remove(CREDITS);
        assertBroken(Rule.ABORT_REPORTED, "does not list it");
    }

    @Test
    void p5CatchesAReportedAbortThatDidNotHappen() throws IOException {
        story.aborted.put(CREDITS, Set.of(1L, 2L));
        assertBroken(Rule.ABORT_REPORTED, "from offset 1 as aborted");
    }

    @Test
    void p5CatchesAnInputProcessedTwice() throws IOException {
        story.store(
                story.send(OUTPUT, PRODUCER, 0, 10, 55), story.stored(INPUT, 2).id());
        assertBroken(Rule.PIPELINE_EXACTLY_ONCE, "has 2 results");
    }

    @Test
    void p5CatchesAResultWhoseInputWasLost() throws IOException {
        story.store(story.send(OUTPUT, PRODUCER, 0, 10, 55), story.lost(INPUT).id());
        assertBroken(Rule.PIPELINE_EXACTLY_ONCE, "but its input");
    }

    @Test
    void p3CatchesAnInputWhosePlainResultWasLostAndNotMadeAgain() throws IOException {
        long input = story.stored(INPUT, 2).id();
        story.events.removeIf(event -> event instanceof Made made && made.source() == input);
        assertBroken(Rule.PIPELINE_AT_LEAST_ONCE, "was never processed");
        story.events.add(new Made(PLAIN, story.lost(PLAIN).id(), input));
        assertBroken(Rule.PIPELINE_AT_LEAST_ONCE, "not processed again");
        story.events.add(new Made(PLAIN, story.stored(PLAIN, 4).id(), input));
        story.assertPasses();
    }

    @Test
    void p6CatchesASuffixThatWasNotReported() throws IOException {
        story.suffixes.remove(PLAIN);
        assertBroken(Rule.SUFFIX_REPORTED, Client.describe(story.lost(PLAIN).id()));
    }

    @Test
    void p6ExcusesOnlyWhatALossOfPowerTookFromTheDisks() throws IOException {
        story.suffixes.remove(PLAIN);
        story.forgetReads(PLAIN, CUT, reader -> reader.role() == Role.QUARANTINE);
        story.faults.add(new Fault("cut the power", us(39.9), us(40), 0, null, Map.of(PLAIN, CUT + 1L)));
        assertBroken(Rule.SUFFIX_REPORTED, Client.describe(story.lost(PLAIN).id()));
        story.faults.add(new Fault("cut the power", us(39.9), us(40), 0, null, Map.of(PLAIN, (long) CUT)));
        story.assertPasses();
    }

    @Test
    void p6CatchesALostRecordThatIsNotInQuarantine() throws IOException {
        story.forgetReads(PLAIN, CUT, reader -> reader.role() == Role.QUARANTINE);
        assertBroken(Rule.SUFFIX_QUARANTINED, "not in the export of east");
    }

    @Test
    void p6CatchesANewWriterThatDroppedARecordWithoutSavingIt() throws IOException {
        story.dropped.put(PLAIN, new Suffix(CUT, CUT + 1));
        assertBroken(Rule.SUFFIX_QUARANTINED, "not in the export of west");
    }

    @Test
    void p6CatchesASurvivorInQuarantine() throws IOException {
        story.events.add(read(Role.QUARANTINE.at(Site.EAST), story.stored(PLAIN, 2), 66));
        assertBroken(Rule.SUFFIX_QUARANTINED, "never truncated");
    }

    @Test
    void p6CatchesAnAbortedTransactionExportedAsCommitted() throws IOException {
        story.events.add(new Ended(Story.TRANSACTOR.id(9), 1, Outcome.ABORTED, us(39), us(39), us(39)));
        story.events.add(new ExportedAsCommitted(Story.TRANSACTOR.id(9)));
        assertBroken(Rule.SUFFIX_QUARANTINED, "the export calls transaction transactor-0#9");
    }

    @Test
    void p6CatchesASuffixThatReappears() throws IOException {
        story.store(new Sent(PLAIN, story.lost(PLAIN).id(), 0, 1, true, 5, us(70), us(70)));
        assertBroken(Rule.SUFFIX_STAYS_GONE, "at offset 5 instead");
    }

    @Test
    void p6CatchesASuffixThatIsServedAfterTheRejoin() throws IOException {
        story.events.add(read(Role.WATCHER.at(Site.EAST), story.lost(PLAIN), 90));
        assertBroken(Rule.SUFFIX_STAYS_GONE, "watcher-east");
    }

    @Test
    void p1CatchesAFailoverThatDropsPlainRecords() throws IOException {
        story.dropped.put(PLAIN, new Suffix(CUT, CUT + 1));
        assertBroken(Rule.PLAIN_RECORDS_KEPT, "no transaction writes here");
    }

    @Test
    void p2CatchesAnIsolatedWriterThatOutlastsItsLease() throws IOException {
        story.step = Step.FAILOVER_ISOLATED;
        story.send(DIRECT, Role.DIRECT_PRODUCER.at(Site.EAST), 0, 4, 44.5);
        assertBroken(Rule.LEASE_ENDS, "over 4 s");
    }

    @Test
    void p3CatchesAMemberThatLosesItsPlaceAtASwitchover() throws IOException {
        story.events.add(read(new Client(Role.GROUP, 0), story.stored(DEBITS, 1), 50));
        story.assertPasses();
        story.step = Step.SWITCHOVER;
        assertBroken(Rule.MEMBERS_KEEP_PLACE, "group-0");
    }

    @Test
    void p3CatchesOffsetsThatNeverCrossed() {
        assertThat(OffsetsCheck.judge(Map.of("a", 1L), Map.of("a", 1L)).violations())
                .isEmpty();
        assertThat(OffsetsCheck.judge(Map.of("a", 1L), Map.of("a", 2L, "b", 1L)).violations())
                .extracting(Violation::count)
                .containsExactly(2L);
    }

    @Test
    void p5CatchesATransactionThatASwitchoverEnds() throws IOException {
        story.step = Step.SWITCHOVER;
        assertBroken(Rule.OPEN_TRANSACTION_GOES_ON, "aborted those from");
        story.aborted.clear();
        assertBroken(Rule.OPEN_TRANSACTION_GOES_ON, "transactor-0#2");
    }

    @Test
    void p5CatchesASendThatASwitchoverFails() throws IOException {
        story.step = Step.SWITCHOVER;
        story.aborted.clear();
        story.retell(new Ended(Story.OPEN, 3, Outcome.ABORTED, us(38), us(41), us(46)));
        assertThat(story.check().violations())
                .noneMatch(violation -> violation.rule().equals(Rule.OPEN_TRANSACTION_GOES_ON.toString()));

        story.events.add(new Sent(DEBITS, Story.TRANSACTOR.id(99), Story.OPEN, 1, false, -1, us(40.5), us(41)));
        assertBroken(Rule.OPEN_TRANSACTION_GOES_ON, "transactor-0#2");
    }

    @ParameterizedTest
    @CsvSource({
        "1, UNKNOWN, FAILOVER, 39, 1, 0",
        "1, UNKNOWN, FAILOVER, 39, 2, 1",
        "2, UNKNOWN, FAILOVER, 39, 1, 1",
        "1, ABORTED, FAILOVER, 39, 1, 1",
        "1, UNKNOWN, SWITCHOVER, 39, 1, 1",
        "1, UNKNOWN, FAILOVER, 45.5, 1, 1"
    })
    void onlyAFirstProtocolsCommitAcrossAFailoverExcusesOneFence(
            int transactor, Outcome outcome, Step step, double began, int fences, long unexcused) throws IOException {
        Client client = new Client(Role.TRANSACTOR, transactor);
        story.step = step;
        story.events.add(new Ended(client.id(1), 0, outcome, us(began), us(began), us(46)));
        for (int fence = 0; fence < fences; fence++) {
            story.events.add(
                    new Failed(client, "org.apache.kafka.common.errors.ProducerFencedException", us(47 + fence)));
        }

        assertThat(story.check().violations().stream()
                        .filter(violation -> violation.rule().equals(Rule.NO_FATAL_ERROR.toString()))
                        .mapToLong(Violation::count)
                        .sum())
                .isEqualTo(unexcused);
    }

    @Test
    void p5CatchesATransactionThatCommitsAcrossTheCut() throws IOException {
        story.retell(new Ended(Story.KEPT, 2, Outcome.COMMITTED, us(20), us(46), us(46)));
        assertBroken(Rule.OPEN_TRANSACTION_ABORTED, "transactor-0#1");
    }

    @Test
    void p6CatchesAnUndoneCommitThatTheRejoinDoesNotList() throws IOException {
        story.retell(new Ended(Story.OPEN, 2, Outcome.COMMITTED, us(38), us(39), us(39)));
        story.events.add(read(Role.COMMITTED_WATCHER.at(Site.EAST), story.stored(DEBITS, 2), 39));
        assertBroken(Rule.UNDONE_COMMIT_REPORTED, "from offset 2");
        story.undone.put(DEBITS, Set.of(2L));
        story.assertPasses();
    }

    @Test
    void failsWithoutBlamingAPromiseIfTheFinalReadingIsMissing() throws IOException {
        story.events.removeIf(event -> event instanceof Stopped
                || (event instanceof Read read && read.reader().role() == Role.SCANNER));
        assertThat(story.check().violations()).extracting(Violation::rule).containsExactly("steps-done");
    }

    @Test
    void catchesAFatalClientError() throws IOException {
        story.events.add(new Failed(PRODUCER, "fenced", us(46)));
        assertBroken(Rule.NO_FATAL_ERROR, "producer-0");
    }

    @Test
    void catchesAGroupThatNeverResumes() throws IOException {
        story.events.removeIf(
                event -> event instanceof Read read && read.reader().equals(GROUP) && read.atUs() > us(40));
        assertBroken(Rule.CLIENTS_RESUME, "group-2 read nothing new");
    }

    @Test
    void catchesALoadThatWasNotCarried() throws IOException {
        story.events.replaceAll(event -> event instanceof Sent s
                ? new Sent(s.partition(), s.id(), s.transaction(), 1, true, s.offset(), s.sentUs(), s.doneUs())
                : event);
        assertBroken(Rule.RATE_DELIVERED, "of 5.00 MB/s");
    }

    private void assertBroken(Rule rule, String naming) throws IOException {
        story.assertBroken(rule, naming);
    }

    @Test
    void p6CatchesAServedRecordThatWasLostUnacknowledgedAndUnsaved() throws IOException {
        Sent unanswered = new Sent(PLAIN, PRODUCER.id(99), 0, 1, false, -1, us(39.5), us(70));
        Read served = new Read(PLAIN, Role.WATCHER.at(Site.EAST), CUT + 1, 0, unanswered.id(), 0, 0, us(39.6));
        story.events.addAll(List.of(unanswered, served));
        assertBroken(Rule.SUFFIX_REPORTED, "producer-0#99");
        story.suffixes.put(PLAIN, new Suffix(CUT, CUT + 2));
        assertBroken(Rule.SUFFIX_QUARANTINED, "producer-0#99");
        story.events.add(new Read(PLAIN, Role.QUARANTINE.at(Site.EAST), CUT + 1, -1, unanswered.id(), 0, 0, us(66)));
        story.assertPasses();
    }

    @Test
    void catchesAFailoverThatLosesAnOldRecordAlthoughItReportsIt() throws IOException {
        Sent old = story.send(PLAIN, PRODUCER, 0, CUT + 1, 24);
        story.suffixes.put(PLAIN, new Suffix(CUT, CUT + 2));
        story.events.add(read(Role.QUARANTINE.at(Site.EAST), old, 66));
        assertBroken(Rule.LOSS_BOUNDED, Client.describe(old.id()));
        story.faults.add(new Fault("cut the line", us(38), us(40), 0));
        story.assertPasses();
    }

    /** Elections last from second 100 to 132 and on to 178. The transaction begins at 107, so it is due at 167. */
    @Nested
    class ATransactionThatTimesOutInTwoElections {
        private static final String FENCED = "org.apache.kafka.common.errors.ProducerFencedException";
        private static final String STARTED = "[KafkaRaftServer nodeId=103] Kafka Server started";
        private static final String ROLLBACK =
                "Completed rollback of ongoing transaction for transactionalId drill-transactor-0 due to timeout";

        private final long transaction = Story.TRANSACTOR.id(9);

        @TempDir
        Path dir;

        @BeforeEach
        void plant() throws IOException {
            story.endUs = us(300);
            story.faults.addAll(List.of(election(100, 117, 132), election(132.1, 153, 178)));
            story.events.add(new Ended(transaction, 2, Outcome.UNKNOWN, us(107), us(108), us(177)));
            story.events.add(new Failed(Story.TRANSACTOR, FENCED, us(177.2)));
            story.logs.add(log("103", line(173, STARTED) + line(176, ROLLBACK)));
        }

        @Test
        void isCountedAndExcused() throws IOException {
            story.assertPasses();
            assertThat(story.check().figures()).containsEntry("producers_timed_out", 1);
        }

        @ParameterizedTest
        @CsvSource({
            "170.1, 176, true",
            // Its coordinator was back in time, or would have been without the agent.
            "169.9, 176, false",
            // The rollback came before the start, or belongs to a later transaction.
            "173, 172, false",
            "173, 177.1, false"
        })
        void onlyIfItsCoordinatorWasStillDown(double started, double rolledBack, boolean excused) throws IOException {
            log("103", line(started, STARTED) + line(rolledBack, ROLLBACK));
            assertExcused(excused);
        }

        @Test
        void notByAnotherBrokersStartOrAnotherProducersRollback() throws IOException {
            log("103", line(173, STARTED) + line(176, ROLLBACK.replace("-0", "-01")));
            assertExcused(false);
            story.logs.add(log("102", line(149, STARTED) + line(176, ROLLBACK)));
            assertExcused(false);
        }

        @ParameterizedTest
        @CsvSource({
            "106.9, 117, 132, 132.9, 166.9, 178, true",
            // It began before the first, or after that had elected.
            "107.1, 117, 132, 132.1, 153, 178, false",
            "100, 106.9, 132, 132.1, 153, 178, false",
            // It had time between them.
            "100, 117, 132, 133.1, 153, 178, false",
            // It was due before the second had elected, or the broker started after that was over.
            "100, 117, 132, 132.1, 167.1, 178, false",
            "100, 117, 132, 132.1, 153, 172.9, false",
            // One alone outlasted the timeout.
            "100, 117, 132, 132.1, 153, 192, true",
            "100, 117, 132, 132.1, 153, 192.2, false",
            "71.9, 117, 132, 132.1, 153, 178, false"
        })
        void onlyIfTheyFilledItsTime(
                double start, double elected, double end, double again, double reelected, double over, boolean excused)
                throws IOException {
            story.faults.clear();
            story.faults.addAll(List.of(election(start, elected, end), election(again, reelected, over)));
            assertExcused(excused);
        }

        @Test
        void notInAnyOtherFault() throws IOException {
            story.faults.add(new Fault("pause witness", us(140), us(141), 0));
            assertExcused(false);
            story.faults.set(2, election(176, 177, 190));
            assertExcused(false);
            story.faults.remove(2);
            story.faults.set(1, new Fault("restart east", us(132.1), us(178), 0));
            assertExcused(false);
            story.faults.set(1, new Fault("an election noted by hand", us(132.1), us(178), us(153)));
            assertExcused(false);
            story.faults.remove(1);
            assertExcused(false);
        }

        /** The same story, beginning on either side of the end of the rejoin, or of the flip. */
        @ParameterizedTest
        @CsvSource({"64, FAILOVER, false", "66, FAILOVER, true", "44, SWITCHOVER, false", "46, SWITCHOVER, true"})
        void notInAFlipOrARejoin(double began, Step step, boolean excused) throws IOException {
            story.step = step;
            story.faults.clear();
            story.faults.add(election(began - 7, began + 10, began + 25));
            story.faults.add(election(began + 25, began + 46, began + 71));
            story.retell(new Ended(transaction, 2, Outcome.UNKNOWN, us(began), us(began + 1), us(began + 70)));
            log("103", line(began + 66, STARTED) + line(began + 69, ROLLBACK));
            assertExcused(excused);
        }

        @Test
        void notForAnotherErrorOrASecondOne() throws IOException {
            story.events.add(new Failed(Story.TRANSACTOR, FENCED, us(179)));
            assertExcused(false);
            story.events.removeIf(Failed.class::isInstance);
            story.events.add(new Failed(Story.TRANSACTOR, "InvalidPidMappingException", us(177.2)));
            assertExcused(false);
        }

        @Test
        void notOnceItsProducerHasGoneOn() throws IOException {
            story.retell(new Ended(transaction, 2, Outcome.REFUSED, us(107), us(108), us(177)));
            assertExcused(false);
            story.retell(new Ended(transaction, 2, Outcome.UNKNOWN, us(107), us(108), us(177)));
            story.events.add(new Ended(transaction + 1, 0, Outcome.UNKNOWN, us(177), us(177), us(177.1)));
            assertExcused(false);
        }

        @Test
        void mustStillBeWholeAndAborted() throws IOException {
            story.store(story.send(DEBITS, Story.TRANSACTOR, transaction, 5, 107));
            assertBroken(Rule.TRANSACTION_WHOLE, "transactor-0#9");
            story.store(story.send(CREDITS, Story.TRANSACTOR, transaction, 5, 107));
            assertExcused(false);
        }

        private void assertExcused(boolean excused) throws IOException {
            assertThat(story.check().violations())
                    .filteredOn(violation -> violation.rule().equals(Rule.NO_FATAL_ERROR.toString()))
                    .hasSize(excused ? 0 : 1);
        }

        private Path log(String broker, String text) throws IOException {
            return Files.writeString(dir.resolve(broker), text);
        }

        private static Fault election(double start, double elected, double end) {
            return new Fault("an unclean election on west", us(start), us(end), us(elected), Map.of());
        }

        private static String line(double second, String text) {
            var time = Instant.ofEpochMilli(us(second) / 1_000).atZone(ZoneId.systemDefault());
            return "[" + LogLines.TIME_FORMAT.format(time) + "] INFO " + text + "\n";
        }
    }
}

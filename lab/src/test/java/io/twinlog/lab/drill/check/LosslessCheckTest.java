package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.CUT;
import static io.twinlog.lab.drill.check.Story.DEBITS;
import static io.twinlog.lab.drill.check.Story.DIRECT;
import static io.twinlog.lab.drill.check.Story.GROUP;
import static io.twinlog.lab.drill.check.Story.OPEN;
import static io.twinlog.lab.drill.check.Story.PLAIN;
import static io.twinlog.lab.drill.check.Story.TRANSACTOR;
import static io.twinlog.lab.drill.check.Story.read;
import static io.twinlog.lab.drill.check.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Event.Accounted;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Failed;
import io.twinlog.lab.drill.record.Event.Fetched;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Event.Unanswered;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Flip;
import io.twinlog.lab.drill.record.Timeline.Tear;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test plants what a lossy failover may do in a story whose failover is lossless. */
class LosslessCheckTest {
    private static final Client BOOKMARKER = new Client(Role.BOOKMARKER, 0);

    private final Story story = new Story();
    private final List<Sent> suffix =
            IntStream.rangeClosed(0, PLAIN).mapToObj(story::lost).toList();

    /** The suffix stays in quarantine, but nobody was told of it. */
    @BeforeEach
    void holdTheSuffixBack() {
        story.lossless = true;
        story.events.replaceAll(event -> event instanceof Sent s && suffix.contains(s)
                ? new Sent(s.partition(), s.id(), 0, s.bytes(), false, -1, s.sentUs(), s.doneUs())
                : event);
        story.events.removeIf(
                event -> event instanceof Read read && read.reader().role() == Role.WATCHER);
    }

    private void assertOnlyLossyFailoversMay(Rule rule, String naming) throws IOException {
        story.assertBroken(rule, naming);
        story.lossless = false;
        assertThat(story.check().violations())
                .noneMatch(violation -> violation.rule().equals(rule.toString()));
    }

    @Test
    void passesAnHonestOneThatAbortsAnOpenTransaction() throws IOException {
        story.changeProfile("mode = sync");
        story.events.add(new Accounted(0, us(66), 0, ""));
        story.assertPasses();
        assertThat(story.check().figures()).containsEntry("lossless_failovers", 1L);
    }

    @Test
    void catchesAnAcknowledgedRecord() throws IOException {
        story.events.add(suffix.get(DIRECT));
        assertOnlyLossyFailoversMay(
                Rule.LOSSLESS_RECORD_KEPT, Client.describe(suffix.get(DIRECT).id()));
    }

    @Test
    void catchesAnOpenTransactionsAcknowledgedRecord() throws IOException {
        Sent sent = story.send(DEBITS, TRANSACTOR, OPEN, CUT + 7, 39);
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_RECORD_KEPT, Client.describe(sent.id()));
    }

    @Test
    void doesNotBlameItForWhatALaterLossyFailoverTook() throws IOException {
        story.send(PLAIN, Story.PRODUCER, 0, 5, 44.5);
        story.assertBroken(Rule.LOSSLESS_RECORD_KEPT, "offset 5");
        story.laterFlips.add(new Flip(Step.FAILOVER, Site.EAST, us(80), us(85), Map.of(PLAIN, 5L), Map.of(), Map.of()));
        assertThat(story.check().violations())
                .noneMatch(violation -> violation.promise().equals("P7"));
    }

    @Test
    void catchesARecordThatAGroupRead() throws IOException {
        story.readInOrder(read(GROUP, suffix.get(PLAIN), 39.5));
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_READ_KEPT, "group-2 read");
    }

    @Test
    void catchesASuffixThatTheOldWriterServesBeforeItsRejoin() throws IOException {
        story.events.add(read(Role.WATCHER.at(Site.EAST), suffix.get(PLAIN), 58));
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_READ_KEPT, "watcher-east read");
    }

    @Test
    void catchesATransactionThatWasReadAsCommitted() throws IOException {
        story.events.add(read(Role.COMMITTED_WATCHER.at(Site.EAST), story.stored(DEBITS, 2), 39));
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_READ_KEPT, "which is aborted");
    }

    @Test
    void catchesAnAcknowledgedTransaction() throws IOException {
        story.retell(new Ended(OPEN, 2, Outcome.COMMITTED, us(38), us(39), us(39)));
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_COMMIT_KEPT, "transactor-0#2");
    }

    @Test
    void catchesAGroupThatResumesBelowItsLastCommit() throws IOException {
        story.events.add(new Committed(PLAIN, GROUP, 3, us(39), us(39)));
        story.readInOrder(read(GROUP, story.stored(PLAIN, 2), 46));
        assertOnlyLossyFailoversMay(Rule.NO_REREAD_BELOW_COMMIT, "its commit of 3");
    }

    @Test
    void catchesAnAcknowledgedOffset() throws IOException {
        story.events.add(new Committed(DIRECT, BOOKMARKER, 8, us(39), us(39.1)));
        story.events.add(new Fetched(DIRECT, BOOKMARKER, 7, us(39.05), us(39.2)));
        story.assertPasses();
        story.events.add(new Fetched(DIRECT, BOOKMARKER, 7, us(39.3), us(46)));
        assertThat(story.check().figures()).containsEntry("offsets_lost", 1L);
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_OFFSET_KEPT, "8 had been acknowledged");
    }

    @Test
    void catchesAnAcknowledgedChange() throws IOException {
        Client changer = new Client(Role.CHANGER, 0);
        story.events.add(new Committed(DIRECT, changer, 8, us(39), us(39.1)));
        story.events.add(new Fetched(DIRECT, changer, 7, us(61), us(61)));
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_CHANGE_KEPT, "8 had been acknowledged");
    }

    @Test
    void catchesAnOffsetThatWasOnlyShown() throws IOException {
        story.events.add(new Unanswered(DIRECT, BOOKMARKER, 7, us(38)));
        story.events.add(new Fetched(DIRECT, BOOKMARKER, 8, us(39), us(39.1)));
        story.events.add(new Fetched(DIRECT, BOOKMARKER, 7, us(46), us(46)));
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_OFFSET_KEPT, "8 had been shown");
    }

    @Test
    void letsOnlyAnUnansweredCommitOvertakeTheNext() throws IOException {
        story.events.add(new Committed(DIRECT, BOOKMARKER, 8, us(70), us(70.1)));
        story.events.add(new Fetched(DIRECT, BOOKMARKER, 7, us(71), us(71)));
        story.assertBroken(Rule.LOSSLESS_OFFSET_KEPT, "its commit 7");
        story.events.add(new Unanswered(DIRECT, BOOKMARKER, 7, us(69)));
        story.assertPasses();
    }

    @Test
    void catchesAMemberThatIsSentBack() throws IOException {
        Client member = new Client(Role.GROUP, 1);
        story.events.add(new Read(PLAIN, member, 4, 100, story.stored(PLAIN, 4).id(), 0, 0, us(50)));
        IntStream.range(0, 100).forEach(s -> story.events.add(new Committed(PLAIN, member, 0, us(s), us(s))));
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_PLACE_KEPT, "group-1");
    }

    @Test
    void catchesAFencedProducer() throws IOException {
        Client old = new Client(Role.TRANSACTOR, 1);
        story.events.add(new Ended(old.id(1), 0, Outcome.UNKNOWN, us(38), us(39), us(46)));
        story.events.add(new Failed(old, "org.apache.kafka.common.errors.ProducerFencedException", us(46)));
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_PRODUCER_KEPT, "ProducerFenced");
        story.assertPasses();
    }

    @Test
    void catchesALightGroupsRefusedCommit() throws IOException {
        story.events.add(new Failed(new Client(Role.LIGHT_GROUP, 0), "UnknownMemberIdException", us(46)));
        assertOnlyLossyFailoversMay(Rule.NO_FATAL_ERROR, "UnknownMemberId");
    }

    @Test
    void catchesAnIdleProducerThatMustAbort() throws IOException {
        Client idle = new Client(Role.TRANSACTOR, 2);
        story.events.add(new Ended(idle.id(1), 0, Outcome.COMMITTED, us(30), us(31), us(31)));
        story.events.add(new Ended(idle.id(2), 0, Outcome.REFUSED, us(50), us(51), us(51)));
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_PRODUCER_KEPT, "transactor-2#2");
    }

    @Test
    void letsAProducerAbortOnlyForTheGapThatAnUncleanElectionLeftInItsSequence() throws IOException {
        Client old = new Client(Role.TRANSACTOR, 1);
        story.faults.add(new Fault(
                "unclean", us(21), us(25), us(24), Map.of(DEBITS, new Tear(2, 3, Set.of(old.id(1))))));
        story.send(DEBITS, old, old.id(1), 2, 22);
        story.events.add(new Ended(old.id(2), 0, Outcome.COMMITTED, us(30), us(31), us(31)));
        story.events.add(
                new Ended(old.id(3), 0, Outcome.REFUSED, us(50), us(51), us(51), "errors.OutOfOrderSequenceException"));
        story.events.add(new Sent(Story.CREDITS, old.id(998), old.id(3), 1, false, -1, us(50), us(51)));
        story.assertBroken(Rule.LOSSLESS_PRODUCER_KEPT, "transactor-1#3");
        story.events.add(new Sent(DEBITS, old.id(999), old.id(3), 1, false, -1, us(50), us(51)));
        story.assertPasses();
        story.retell(
                new Ended(old.id(3), 0, Outcome.REFUSED, us(50), us(51), us(51), "errors.UnknownProducerIdException"));
        story.assertBroken(Rule.LOSSLESS_PRODUCER_KEPT, "transactor-1#3");
    }

    @Test
    void catchesBooksThatNameTheSuffix() throws IOException {
        story.events.add(read(new Client(Role.LOST, 0), suffix.get(PLAIN), 66));
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_NOTHING_LOST, "lost names");
    }

    @Test
    void catchesBooksThatAreIncomplete() throws IOException {
        story.events.add(new Accounted(0, us(66), 0, "a loss of power"));
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_NOTHING_LOST, "incomplete");
    }

    @Test
    void catchesAReplayOfTheSuffix() throws IOException {
        story.events.add(read(Role.REPLAY_SCANNER.at(Site.WEST), suffix.get(PLAIN), 101));
        assertOnlyLossyFailoversMay(Rule.LOSSLESS_NOTHING_LOST, "the replay wrote");
    }

    @Test
    void aSynchronousLinkLosesNothingUnasked() throws IOException {
        story.changeProfile("mode = sync");
        story.lossless = false;
        story.step = Step.FAILOVER_LAGGING;
        story.assertBroken(Rule.LOSS_NEEDS_CONSENT, "failover-lagging");
        story.lossAccepted = true;
        story.assertPasses();
        story.step = Step.FAILOVER;
        story.assertBroken(Rule.FAILOVER_LOSSLESS, "no failover");
    }
}

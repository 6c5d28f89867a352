package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.CUT;
import static io.twinlog.lab.drill.check.Story.DEBITS;
import static io.twinlog.lab.drill.check.Story.PLAIN;
import static io.twinlog.lab.drill.check.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Event.Accounted;
import io.twinlog.lab.drill.record.Event.Deletable;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.LeftOut;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Replayed;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Event.Started;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The story's lost records are listed at second 66, and replayed at the end. */
class BooksCheckTest {
    private static final Client LOST = new Client(Role.LOST, 0);

    private final Story story = new Story();

    BooksCheckTest() {
        story.events.addAll(List.of(new Accounted(0, us(66), us(38.5), ""), new Replayed(true)));
        for (int partition = 0; partition <= PLAIN; partition++) {
            story.events.add(Story.read(LOST, story.lost(partition), 66));
            replay(story.lost(partition), 20);
        }
    }

    private void replay(Sent sent, long offset) {
        for (Site site : Site.values()) {
            story.events.add(
                    new Read(sent.partition(), Role.REPLAY_SCANNER.at(site), offset, 100, sent.id(), 0, 0, us(110)));
        }
    }

    private void answer(double keptUntil, String unknown) {
        story.events.replaceAll(
                event -> event instanceof Accounted ? new Accounted(0, us(66), us(keptUntil), unknown) : event);
    }

    @Test
    void lostNamesWhatIsGoneAndNothingElse() throws IOException {
        story.assertPasses();
        story.events.add(Story.read(LOST, story.stored(PLAIN, 1), 66));
        story.assertBroken(Rule.LOSS_ACCOUNTED, "which the writer has");
        story.forgetReads(PLAIN, CUT, LOST::equals);
        story.assertBroken(Rule.LOSS_ACCOUNTED, "says that it is complete");
    }

    @Test
    void lostNamesACommitThatTheCutUndid() throws IOException {
        story.retell(new Ended(Story.OPEN, 2, Outcome.COMMITTED, us(38), us(39), us(39)));
        story.assertBroken(Rule.LOSS_ACCOUNTED, "transactor-0");
    }

    @Test
    void aCommitThatWasAcknowledgedDuringAFailoverIsNotOwedByTheNextToo() throws IOException {
        story.retell(new Ended(Story.OPEN, 2, Outcome.COMMITTED, us(38), us(41), us(41)));
        story.laterFlips.add(new Flip(Step.FAILOVER, Site.EAST, us(80), us(85), story.cuts, Map.of(), Map.of()));
        story.events.add(new Accounted(1, us(95), us(79), ""));

        assertThat(story.check().violations())
                .filteredOn(violation -> violation.rule().equals(Rule.LOSS_ACCOUNTED.toString()))
                .flatExtracting(violation -> violation.examples())
                .filteredOn(example -> example.contains("transactor-0"))
                .hasSize(2)
                .allMatch(example -> example.contains("failover to west"));
    }

    @Test
    void anIncompleteAccountNeedsACauseAndTheWindowCoversTheLoss() throws IOException {
        answer(39.5, "[doubtful]");
        story.assertBroken(Rule.LOSS_ACCOUNTED, "nothing to explain it");
        story.assertBroken(Rule.LOSS_ACCOUNTED, "window begins later");
    }

    @Test
    void deletionsExplainDoubtsButNoLossOfPowerAndNoTransactionThatIsLeftOut() throws IOException {
        story.changeProfile("deletions = true");
        IntStream.range(0, story.layout.shortLived().size())
                .forEach(index ->
                        story.events.addAll(List.of(new Deletable(index, 1, true, 1), new Started(index, 1, 2, 3))));
        answer(38.5, "[doubtful]");
        story.assertPasses();
        answer(38.5, "[as in a power failure]");
        story.events.add(new LeftOut("drill-transactor-0"));
        story.assertBroken(Rule.LOSS_ACCOUNTED, "nothing to explain it");
        story.assertBroken(Rule.REPLAYED_ONCE, "drill-transactor-0");
    }

    @Test
    void aReplayWritesEachOnce() throws IOException {
        replay(story.lost(PLAIN), 21);
        story.assertBroken(Rule.REPLAYED_ONCE, "a second time");
        replay(story.stored(PLAIN, 1), 22);
        story.assertBroken(Rule.REPLAYED_ONCE, "which the writer has");
        story.forgetReads(DEBITS, 20, reader -> true);
        story.assertBroken(Rule.REPLAYED_ONCE, "did not put it back");
    }

    @Test
    void aLossOfPowerExcusesOnlyWhatTheElectedReplicaLostAndNoCompleteAccount() throws IOException {
        story.step = Step.FAILOVER_POWER_LOSS;
        story.faults.add(new Fault("cut the power of east", us(39.5), us(39.6), 0, null, Map.of(PLAIN, 1L)));
        story.faults.add(new Fault("east is back", us(58), us(59), 0, null, Map.of(PLAIN, CUT)));
        story.forgetReads(PLAIN, CUT, reader -> reader.equals(LOST) || reader.role() == Role.QUARANTINE);
        story.assertBroken(Rule.LOSS_ACCOUNTED, "says that it is complete");
        answer(38.5, "[it may have lost the end of its logs]");
        story.assertPasses();

        story.faults.set(1, new Fault("east is back", us(58), us(59), 0, null, Map.of(PLAIN, CUT + 1)));
        story.assertBroken(Rule.SUFFIX_QUARANTINED, "is not in the export");
        story.assertBroken(Rule.LOSS_ACCOUNTED, "leaves it out");
    }

    @Test
    void aRecordFromBeforeTheCutMustBeAnAbortedOne() throws IOException {
        Client export = Role.EXPORTED_BEFORE_CUT.at(Site.EAST);
        story.events.add(Story.read(export, story.stored(DEBITS, 2), 66));
        story.assertPasses();
        story.events.add(Story.read(export, story.stored(DEBITS, 1), 66));
        story.assertBroken(Rule.SUFFIX_QUARANTINED, "no aborted record");
    }
}

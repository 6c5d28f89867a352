package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.CREDITS;
import static io.twinlog.lab.drill.check.Story.DIRECT;
import static io.twinlog.lab.drill.check.Story.GROUP;
import static io.twinlog.lab.drill.check.Story.OPEN;
import static io.twinlog.lab.drill.check.Story.OUTPUT;
import static io.twinlog.lab.drill.check.Story.PLAIN;
import static io.twinlog.lab.drill.check.Story.read;
import static io.twinlog.lab.drill.check.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plants one wrong at a time in a lossless failover, where east held back its last record of each zero-loss topic. */
class LosslessCheckTest {
    private final Story story = new Story();
    private final Map<Integer, Sent> heldBack = new HashMap<>();

    @BeforeEach
    void holdBack() {
        story.set("zero_loss = block");
        story.lossless = true;
        for (int partition : List.of(DIRECT, OUTPUT, CREDITS)) {
            Sent lost = story.lost(partition);
            heldBack.put(partition, lost);
            replace(lost, new Sent(partition, lost.id(), 0, lost.bytes(), false, -1, lost.sentUs(), us(42)));
            story.events.removeIf(event -> event instanceof Read read
                    && read.id() == lost.id()
                    && read.reader().role() == Role.WATCHER);
        }
    }

    @Test
    void passesAlthoughTheOtherTopicsLoseRecords() throws IOException {
        Verdict verdict = story.check();

        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.flips().get(0).recordsLost()).isEqualTo(3);
        assertThat(verdict.figures()).containsEntry("lossless_failovers", 1L);
    }

    @Test
    void catchesAnAcknowledgedRecordThatIsGoneOnlyIfTheReportSaysLossless() throws IOException {
        Sent lost = heldBack.get(CREDITS);
        replace(lost, lost);
        story.assertBroken(Rule.LOSSLESS_RECORD_KEPT, Client.describe(lost.id()));

        story.set("zero_loss = degrade");
        story.lossless = false;
        story.assertPasses();
    }

    @Test
    void catchesARecordThatWasReadAndIsGone() throws IOException {
        story.readInOrder(read(Role.WATCHER.at(Site.EAST), heldBack.get(DIRECT), 39.5));
        story.assertBroken(Rule.LOSSLESS_READ_KEPT, "watcher-east");
    }

    @Test
    void catchesATransactionThatWasReadAsCommittedAndIsAborted() throws IOException {
        story.readInOrder(read(Role.COMMITTED_WATCHER.at(Site.EAST), story.stored(CREDITS, 2), 39.5));
        story.assertBroken(Rule.LOSSLESS_READ_KEPT, "committed-watcher-east");
    }

    @Test
    void catchesTheLostCommitOfATransactionThatAlsoWroteAnotherTopic() throws IOException {
        story.retell(new Ended(OPEN, 2, Outcome.COMMITTED, us(38), us(39), us(39.1)));
        story.assertBroken(Rule.LOSSLESS_COMMIT_KEPT, Client.describe(OPEN));
    }

    @Test
    void catchesAHeldOffsetCommitThatIsUndone() throws IOException {
        story.events.add(new Committed(PLAIN, GROUP, 3, us(39), us(39)));
        story.events.add(read(GROUP, story.stored(PLAIN, 2), 50));
        story.assertBroken(Rule.NO_REREAD_BELOW_COMMIT, "commit of 3");
    }

    @Test
    void catchesABlockingLinkWhoseFailoverIsNotLossless() throws IOException {
        story.lossless = false;
        story.assertBroken(Rule.FAILOVER_LOSSLESS, "the failover to west");
    }

    private void replace(Sent old, Sent next) {
        story.events.replaceAll(event -> event instanceof Sent sent && sent.id() == old.id() ? next : event);
    }
}

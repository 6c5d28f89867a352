package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.CUT;
import static io.twinlog.lab.drill.check.Story.DEBITS;
import static io.twinlog.lab.drill.check.Story.PLAIN;
import static io.twinlog.lab.drill.check.Story.read;
import static io.twinlog.lab.drill.check.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.OutOfRange;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Where nothing is left to scan, and what the watchers saw stands for the final logs. */
class ShortRetentionTest {
    private final Story story = new Story();

    @Test
    void tellsRetentionThatOvertookTheReadersFromALoss() throws IOException {
        story.forgetReads(PLAIN, 1, reader -> true);
        story.shortenRetention();
        story.delayReads(Role.WATCHER.at(Site.WEST), 2, 82);
        story.assertBroken(Rule.ACKNOWLEDGED_RECORD_KEPT, "is gone");

        story.events.add(new OutOfRange(PLAIN, Role.WATCHER.at(Site.WEST), 1, 2, us(81)));
        assertThat(story.check().violations()).extracting(Violation::rule).containsExactly("read-before-expiry");
        story.assertBroken(Rule.READ_BEFORE_EXPIRY, "1 expired before any reader saw them");
    }

    @Test
    void aLostRegionsWatcherMissesWhatExpiredFromTheCutOn() throws IOException {
        story.forgetReads(PLAIN, CUT, Role.SCANNER.at(Site.EAST)::equals);
        story.forgetReads(PLAIN, 4, Role.SCANNER.at(Site.EAST)::equals);
        story.shortenRetention();
        story.events.add(new OutOfRange(PLAIN, Role.WATCHER.at(Site.EAST), 4, 5, us(108)));
        assertThat(story.check().violations()).extracting(Violation::rule).containsExactly("read-before-expiry");
    }

    @Test
    void retentionMayTakeWhatAWatcherHasReadBefore() throws IOException {
        story.shortenRetention();
        Client watcher = Role.WATCHER.at(Site.WEST);
        story.events.add(read(watcher, story.stored(PLAIN, 0), 80));
        story.events.add(new OutOfRange(PLAIN, watcher, 1, 4, us(81)));
        story.events.add(new Read(PLAIN, watcher, 4, 100, story.stored(PLAIN, 4).id(), 0, 0, us(82)));
        story.assertPasses();
    }

    @Test
    void p1CatchesALogStartThatMovedBeforeItsTime() throws IOException {
        story.forgetReads(PLAIN, 1, reader -> true);
        story.shortenRetention();
        story.delayReads(Role.WATCHER.at(Site.WEST), 2, 82);
        story.events.add(new OutOfRange(PLAIN, Role.WATCHER.at(Site.WEST), 1, 2, us(79)));
        story.assertBroken(Rule.ACKNOWLEDGED_RECORD_KEPT, "deleted before its time");
    }

    @Test
    void withShortRetentionAllowsOnlyTheLostRegionToHaveSeenAnUndoneCommit() throws IOException {
        story.events.replaceAll(event -> event instanceof Ended end && end.transaction() == Story.OPEN
                ? new Ended(Story.OPEN, 2, Outcome.COMMITTED, us(38), us(39), us(39))
                : event);
        story.events.add(read(Role.COMMITTED_WATCHER.at(Site.EAST), story.stored(DEBITS, 2), 39));
        story.undone.put(DEBITS, Set.of(2L));
        story.shortenRetention();
        assertThat(story.check().violations()).isEmpty();

        story.events.add(read(Role.COMMITTED_WATCHER.at(Site.WEST), story.stored(DEBITS, 2), 39));
        story.shortenRetention();
        story.assertBroken(Rule.TRANSACTION_WHOLE, "transactor-0#2");
    }

    @Test
    void withShortRetentionForgetsALostRecordWhoseOffsetNowHoldsAMarker() throws IOException {
        Sent newer = story.stored(PLAIN, CUT);
        story.events.removeIf(event -> event.equals(newer) || (event instanceof Read read && read.id() == newer.id()));
        story.shortenRetention();
        story.assertPasses();

        story.events.add(read(Role.WATCHER.at(Site.EAST), story.lost(PLAIN), 90));
        story.assertBroken(Rule.COPIES_EQUAL, "at offset 3");
    }
}

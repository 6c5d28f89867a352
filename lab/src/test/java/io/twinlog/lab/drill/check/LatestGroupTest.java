package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.CUT;
import static io.twinlog.lab.drill.check.Story.PLAIN;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Refreshed;
import io.twinlog.lab.drill.record.Event.Sent;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatestGroupTest {
    private static final Client LATEST = new Client(Role.LATEST_GROUP, 0);

    private final Story story = new Story();

    /** The group reads what the story's first one does, but for the first record, which is from before the drill. */
    LatestGroupTest() {
        story.changeProfile("latest_groups = true");
        story.events.add(new Refreshed(LATEST, Story.us(15)));
        story.events.replaceAll(event -> event instanceof Sent sent && sent.offset() == 0
                ? new Sent(sent.partition(), sent.id(), 0, sent.bytes(), true, 0, 0, sent.doneUs())
                : event);
        for (Event event : List.copyOf(story.events)) {
            if (event instanceof Read r
                    && r.reader().role() == Role.GROUP
                    && r.reader().index() < 2
                    && r.offset() > 0) {
                story.events.add(new Read(
                        r.partition(),
                        new Client(Role.LATEST_GROUP, r.reader().index()),
                        r.offset(),
                        r.leaderEpoch(),
                        r.id(),
                        r.transaction(),
                        0,
                        r.atUs()));
            }
        }
    }

    @Test
    void itSkipsNothingOnceItHasBegun() throws IOException {
        story.assertPasses();
        story.forgetReads(PLAIN, CUT, LATEST::equals);
        story.assertBroken(Rule.NO_RECORD_SKIPPED, "latest-group-0");
    }

    @Test
    void itGetsNothingFromBeforeItBegan() throws IOException {
        story.events.add(Story.read(LATEST, story.stored(PLAIN, 0), 50));
        story.assertBroken(Rule.NO_REREAD_BELOW_COMMIT, "before it began");
    }
}

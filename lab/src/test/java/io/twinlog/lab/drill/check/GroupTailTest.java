package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.GROUP;
import static io.twinlog.lab.drill.check.Story.PLAIN;
import static io.twinlog.lab.drill.check.Story.PRODUCER;
import static io.twinlog.lab.drill.check.Story.us;

import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Tear;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The last record that a group could read is at offset 5, which an election at second 85 used twice. */
class GroupTailTest {
    private final Story story = new Story();

    GroupTailTest() {
        story.faults.add(new Fault("unclean", us(80), us(90), us(85), Map.of(PLAIN, new Tear(5, 6, Set.of()))));
        storeUnread(5);
    }

    private void storeUnread(long offset) {
        story.store(story.send(PLAIN, PRODUCER, 0, offset, 86));
        story.forgetReads(PLAIN, offset, GROUP::equals);
    }

    private void commit(long offset, double second) {
        story.events.add(new Committed(PLAIN, GROUP, offset, us(second), us(second)));
    }

    private void readDiscarded() {
        story.readInOrder(Story.read(GROUP, story.send(PLAIN, PRODUCER, 0, 5, 82), 82.1));
    }

    @Test
    void aCommitExcusesNoGroupThatHadNotReadThatFar() throws IOException {
        commit(6, 87);
        story.assertBroken(Rule.CLIENTS_RESUME, "never read offset 5");
    }

    @Test
    void onlyACommitSinceTheElectionShowsThatTheGroupWentOn() throws IOException {
        readDiscarded();
        story.assertBroken(Rule.CLIENTS_RESUME, "never read offset 5");
        commit(6, 82);
        story.assertBroken(Rule.CLIENTS_RESUME, "never read offset 5");
        commit(6, 87);
        story.assertPasses();
        commit(5, 88);
        story.assertBroken(Rule.CLIENTS_RESUME, "never read offset 5");
    }

    @Test
    void aCommitExcusesNothingBeyondTheTear() throws IOException {
        storeUnread(6);
        readDiscarded();
        commit(7, 87);
        story.assertBroken(Rule.CLIENTS_RESUME, "never read offset 6");
    }
}

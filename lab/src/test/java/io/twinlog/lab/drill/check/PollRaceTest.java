package io.twinlog.lab.drill.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.record.Event.Failed;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollRaceTest {
    private static final Client MEMBER = new Client(Role.GROUP, 1);
    private static final String RACE =
            "java.lang.IllegalStateException: Cannot set a new position without a valid current position,"
                    + " in position < position < fetchRecords < collectFetch < collectFetch < pollForFetches";

    private final Story story = new Story();

    @Test
    void oneDuringAFlipIsExcusedAndReportedButNotASecond() throws IOException {
        story.events.add(new Failed(MEMBER, RACE, Story.us(42)));
        story.assertPasses();
        assertThat(story.check().figures()).containsEntry("polls_that_raced", 1);

        story.events.add(new Failed(new Client(Role.GROUP, 4), RACE, Story.us(43)));
        story.assertBroken(Rule.NO_FATAL_ERROR, "Cannot set a new position");
    }

    @ParameterizedTest
    @CsvSource({"GROUP, 0, 42", "GROUP, 2, 42", "PIPELINE, 1, 42", "GROUP, 1, 39", "GROUP, 1, 56"})
    void noneIsOnAnotherProtocolOrAwayFromAnElection(Role role, int index, double second) throws IOException {
        story.events.add(new Failed(new Client(role, index), RACE, Story.us(second)));
        story.assertBroken(Rule.NO_FATAL_ERROR, "Cannot set a new position");
    }

    @Test
    void noOtherErrorIs() throws IOException {
        story.events.add(new Failed(MEMBER, RACE.replace("fetchRecords", "seek"), Story.us(42)));
        story.assertBroken(Rule.NO_FATAL_ERROR, "seek");
    }
}

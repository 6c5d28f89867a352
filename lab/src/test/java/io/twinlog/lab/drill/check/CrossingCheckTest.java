package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Timeline.Fault;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CrossingCheckTest {
    private final Story story = new Story();

    @Test
    void aFaultExcusesARefusalAtASwitchoverOnlyIfItOutlastsTheTransactionsTimeout() throws IOException {
        story.step = Step.SWITCHOVER;
        story.aborted.clear();
        story.faults.add(new Fault("kill west/201", us(39), us(44), 0));
        story.assertBroken(Rule.OPEN_TRANSACTION_GOES_ON, "transactor-0#2");

        story.retell(new Ended(Story.OPEN, 2, Outcome.REFUSED, us(38), us(41), us(99)));
        assertThat(story.check().violations())
                .noneMatch(violation -> violation.rule().equals(Rule.OPEN_TRANSACTION_GOES_ON.toString()));
    }
}

package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.us;

import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Event.Deletable;
import io.twinlog.lab.drill.record.Event.Started;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The story's failover undoes a deletion below offset 9, and the partition starts at 5 again. */
class HeadCheckTest {
    private final Story story = new Story();

    HeadCheckTest() {
        story.changeProfile("deletions = true");
        for (int index = 0; index < story.layout.shortLived().size(); index++) {
            story.events.addAll(
                    List.of(new Deletable(index, 9, true, us(38)), started(index, 9, 39), started(index, 5, 46)));
        }
    }

    private static Started started(int index, long start, double second) {
        return new Started(index, start, us(second), us(second + 0.1));
    }

    @Test
    void aLostDeletionDoesNotReturn() throws IOException {
        story.assertPasses();
        story.events.add(started(0, 9, 70));
        story.assertBroken(Rule.HEAD_KEPT, "drill-trimmed-0 started at 9");
        story.events.add(new Deletable(0, 9, true, us(69)));
        story.assertPasses();
    }

    @Test
    void nothingExpiresBeforeItsTime() throws IOException {
        story.events.addAll(List.of(
                new Deletable(Layout.SHORT_LIVED_WIDTH, 12, true, us(71)), started(Layout.SHORT_LIVED_WIDTH, 12, 70)));
        story.assertBroken(Rule.HEAD_KEPT, "drill-expiring-0 started at 12");
    }
}

package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Timeline.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FiguresTest {
    private final Story story = new Story();

    @Test
    void aFlipIsTimedFromItsOrderAndTheCommandsStartIsGivenBeside() throws IOException {
        story.orderedUs = us(40.5);
        assertThat(story.check().figures())
                .containsEntry("failover_s", 10.5)
                .containsEntry("command_start_s", 0.5)
                .containsEntry("records_lost", 6L)
                .containsEntry("commits_lost", 0);
    }

    @Test
    void anOutageIsTimedFromTheDeadRegionsLastAnswer() throws IOException {
        story.step = Step.OUTAGE;
        assertThat(story.check().figures()).containsEntry("outage_s", 11.99);
    }

    @Test
    void aStallIsTheLongestWaitWhileABrokerOfThatRoleIsDead() throws IOException {
        story.faults.add(new Fault("kill west/201 for 9000 ms", us(15), us(25), 0));
        story.faults.add(new Fault("kill east/101 for 3000 ms", us(39), us(42), 0));
        story.faults.add(new Fault("kill the controller west/291 for 3000 ms", us(39), us(42), 0));
        assertThat(story.check().figures())
                .containsEntry("standby_broker_stall_s", 0.01)
                .containsEntry("writer_broker_stall_s", 5.0);
    }

    @Test
    void theLogsTimeTheOldWritersReturnAndTheLastTruncation(@TempDir Path folder) throws IOException {
        story.step = Step.SWITCHOVER;
        story.faults.add(new Fault("an unclean election on east", us(22), us(30), us(25)));
        story.logs.add(Files.write(
                folder.resolve("log"),
                List.of(
                        at(5, "Link changed: link=main phase=FOLLOWING generation=1"),
                        at(26, "Aligned t-0 with the writer: its log ended at 9"),
                        at(28, "Aligned t-0 with the writer: its log ended at 9"),
                        at(44, "Link changed: link=main phase=WRITING reason=\"the cuts are made\""),
                        at(45, "Aligned t-0 with the writer: its log ended at 9"),
                        at(46, "Link changed: link=main phase=FOLLOWING generation=2"))));
        assertThat(story.check().figures())
                .containsEntry("unclean_truncated_s", 3.0)
                .containsEntry("promotable_again_s", 2.0);
    }

    private static String at(long second, String text) {
        return "[%s] INFO %s"
                .formatted(
                        LogLines.TIME_FORMAT.format(
                                Instant.ofEpochSecond(second).atZone(ZoneId.systemDefault())),
                        text);
    }
}

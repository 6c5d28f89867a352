package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.sample.Linux;
import io.twinlog.lab.drill.sample.Machine;
import io.twinlog.lab.drill.sample.Sample;
import io.twinlog.lab.drill.table.TimeTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

    @Test
    void theTableOfTimesSaysWhoWasLastAndWhy(@TempDir Path folder) throws IOException {
        List<Machine> machines = new ArrayList<>();
        for (long broker = 1; broker <= 3; broker++) {
            long stolen = broker == 3 ? 120 : 0;
            Map<String, Long> ticks = Map.of(
                    Linux.BUSY,
                    8_000L,
                    Linux.PROGRAM,
                    6_000L,
                    Linux.STOLEN,
                    stolen * 100,
                    Linux.IDLE,
                    12_000 - stolen * 100);
            machines.add(new Machine("west/" + broker, List.of(new Sample(0, us(100), ticks)), List.of(), List.of()));
            story.logs.add(Files.write(
                    Files.createDirectories(folder.resolve("west/" + broker)).resolve("node.log"),
                    List.of(at(40 + broker, "Synced the logs of link main"))));
        }

        assertThat(TimeTable.of(story.layout.profile(), story.check(), machines, story.logs))
                .containsSubsequence(
                        "## Steady running",
                        "| west (3) | 0.60 | 30 | 10 | 0 | 0 | 60 |",
                        "## The failover to west",
                        "It took 11.0 s",
                        "has synced its logs | 2.00 | 3.00 | 3.00 | west/3: its host took 60%",
                        "| A partition acknowledges a write | 6.0",
                        "## The rejoin of east");
    }

    private static String at(long second, String text) {
        return "[%s] INFO %s"
                .formatted(
                        LogLines.TIME_FORMAT.format(
                                Instant.ofEpochSecond(second).atZone(ZoneId.systemDefault())),
                        text);
    }
}

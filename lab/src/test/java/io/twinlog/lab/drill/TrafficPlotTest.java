package io.twinlog.lab.drill;

import static io.twinlog.lab.drill.record.Clock.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.TrafficPlot.Work;
import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Recorder;
import io.twinlog.lab.drill.record.RecordingFiles;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrafficPlotTest {
    @Test
    void countsOnlyAcknowledgedWritesOfApplicationsInTheirHalfSecond(@TempDir Path dir) throws IOException {
        long commandUs = 100 * SECOND_US;
        Client application = new Client(Role.PRODUCER, 0);
        try (Recorder recorder = new Recorder(dir)) {
            recorder.accept(new Sent(0, application.id(1), 0, 9, true, 0, 0, commandUs - 1));
            recorder.accept(new Sent(0, application.id(2), 0, 9, true, 1, 0, commandUs + SECOND_US));
            recorder.accept(new Sent(0, application.id(3), 0, 9, true, 2, 0, commandUs + SECOND_US + 1));
            recorder.accept(new Sent(0, application.id(4), 0, 9, false, -1, 0, commandUs));
            recorder.accept(new Sent(0, application.id(5), 0, 9, true, 3, 0, commandUs + 60 * SECOND_US));
            recorder.accept(new Sent(0, Role.DIRECT_PRODUCER.at(Site.EAST).id(1), 0, 9, true, 4, 0, commandUs));
        }
        Flip flip = new Flip(Step.SWITCHOVER, Site.WEST, commandUs, commandUs + 1, Map.of(), Map.of(), Map.of());

        TrafficPlot plot = new TrafficPlot(List.of(flip), new RecordingFiles(dir), 1);

        long[] expected = new long[40];
        expected[7] = 2;
        expected[10] = 4;
        assertThat(plot.perSecond(Work.WRITES, 0)).isEqualTo(expected);
        assertThat(plot.svg()).contains("switchover to west", ">4</text>");
    }
}

package io.twinlog.agent.bells;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.bells.ReportPulses.Pulse;
import io.twinlog.agent.call.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClosesTest {
    private final ManualLoop loop = new ManualLoop();
    private final List<List<Pulse>> sent = new ArrayList<>();
    private final Closes closes = new Closes(loop, sent::add);

    @Test
    void aFloodMakesFewAndSmallCallsAndASingleCloseDoesNotWait() {
        for (int close = 0; close < 50_000; close++) {
            closes.add(new Pulse(1, -1, close, true));
            loop.advance(Duration.ofNanos(20_000));
        }
        loop.advance(Duration.ofSeconds(1));
        assertThat(sent).hasSizeBetween(10, 11).allMatch(call -> call.size() <= Closes.MOST);

        Pulse single = new Pulse(2, -1, 0, true);
        closes.add(single);
        loop.advance(Duration.ZERO);

        assertThat(sent).last().isEqualTo(List.of(single));
    }
}

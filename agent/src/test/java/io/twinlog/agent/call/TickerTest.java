package io.twinlog.agent.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TickerTest {
    private final ManualLoop loop = new ManualLoop();
    private final Ticker ticker = new Ticker(loop, Duration.ofMillis(25), Duration.ofMillis(250), this::task);
    private final List<Long> runs = new ArrayList<>();
    private boolean busy;
    private int wakesDuringRuns;

    private boolean task() {
        runs.add(loop.wallMillis());
        if (wakesDuringRuns-- > 0) {
            ticker.wake();
        }
        return busy;
    }

    @Test
    void aBusyTaskKeepsItsPauseThoughItIsWokenDuringEachRun() {
        busy = true;
        wakesDuringRuns = 100;

        ticker.wake();
        loop.advance(Duration.ofMillis(80));

        assertThat(runs).containsExactly(0L, 25L, 50L, 75L);
    }

    @Test
    void aWakeThatAnIdleRunHasMissedBringsAnotherAtOnce() {
        wakesDuringRuns = 1;

        ticker.wake();
        loop.advance(Duration.ofMillis(300));

        assertThat(runs).containsExactly(0L, 0L, 250L);
    }

    @Test
    void aWakeCutsShortTheRestAfterABusyPeriod() {
        busy = true;
        wakesDuringRuns = 1;
        ticker.wake();
        loop.advance(Duration.ofMillis(10));
        busy = false;
        loop.advance(Duration.ofMillis(90));

        ticker.wake();
        loop.advance(Duration.ofMillis(260));

        assertThat(runs).containsExactly(0L, 25L, 100L, 350L);
    }
}

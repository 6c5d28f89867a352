package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Refusal;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.waits.ByBroker;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatchingUpTest {
    private static final long SECOND = 1_000_000_000;

    private final CatchingUp backlog = new CatchingUp(0);

    @Test
    void waitsForAsLongAsTheBacklogShrinks() {
        for (long second = 0; second < 600; second += 50) {
            assertThat(backlog.after(behind(1000 - second, 48_600L), second * SECOND))
                    .contains("promotable, and catching up: 48.6 s behind in orders-0");
        }
        assertThat(backlog.after(behind(40L, 1800L), 600 * SECOND)).isEmpty();
    }

    @Test
    void failsAfterAMinuteWithoutGain() {
        backlog.after(behind(400L, 48_600L), 0);

        assertThat(backlog.after(null, 59 * SECOND)).isPresent();
        assertThatThrownBy(() -> backlog.after(behind(900L, 70_000L), 61 * SECOND))
                .isInstanceOf(Refusal.class)
                .hasMessageContainingAll("has rejoined", "70.0 s behind in orders-0");
    }

    @Test
    void aFirstLookThatFailsIsRepeatedForAMinute() {
        assertThat(backlog.after(null, 0)).isPresent();
        assertThat(backlog.after(null, 59 * SECOND)).isPresent();
        assertThatThrownBy(() -> backlog.after(null, 61 * SECOND))
                .isInstanceOf(Refusal.class)
                .hasMessageContainingAll("has rejoined", "no status");
    }

    @Test
    void waitsOnlyForALagThatIsKnown() {
        assertThat(backlog.after(behind(null, null), 0)).isEmpty();
    }

    @Test
    void aLevelStandbyHasCaughtUpHoweverSlowItsLine() {
        assertThat(backlog.after(status(null, new PartitionLag("orders", 0, 400L, 9000L)), 0))
                .isEmpty();
    }

    private static LinkStatus behind(Long records, Long ms) {
        return status("it is behind", new PartitionLag("orders", 0, records, ms));
    }

    private static LinkStatus status(String doubt, PartitionLag lag) {
        return new LinkStatus(
                "main",
                "e",
                "w",
                "standby",
                Phase.FOLLOWING,
                2,
                true,
                false,
                "writer",
                null,
                false,
                lag.lagMs(),
                lag.lagRecords(),
                1,
                2,
                List.of(lag, new PartitionLag("orders", 1, 3L, 40L)),
                Map.of(),
                List.of(),
                List.of(),
                Map.of(),
                doubt == null ? "zero-loss" : "degraded",
                doubt,
                List.of(),
                ByBroker.NONE);
    }
}

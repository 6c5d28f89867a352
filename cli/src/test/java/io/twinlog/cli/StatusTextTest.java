package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import io.twinlog.core.waits.ByBroker;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatusTextTest {
    @Test
    void fitsOneScreenAtTwelveThousandPartitions() {
        List<PartitionLag> lags = IntStream.range(0, 12_000)
                .mapToObj(i -> new PartitionLag("orders", i, 12_000L - i, 40L))
                .toList();
        List<Problem> problems = IntStream.range(0, 50)
                .mapToObj(i -> new Problem("code", i == 49, "Problem " + i + ".", "Mend it."))
                .toList();

        String text = StatusText.of(status(1L, lags, problems));

        assertThat(text.lines()).hasSizeLessThanOrEqualTo(24);
        assertThat(text).containsSubsequence("PROBLEM Problem 49.", "warning Problem 0.", "orders-0 ", " more (--json");
    }

    @Test
    void neverShowsAnUnknownLagAsZero() {
        String text = StatusText.of(status(null, List.of(new PartitionLag("orders", 3, null, null)), List.of()));

        assertThat(text)
                .contains("Lag in records: unknown", "Recovery point age: unknown")
                .containsPattern("orders-3 +unknown +unknown");
    }

    @Test
    void saysWhyALinkIsDegraded() {
        assertThat(StatusText.of(status(1L, List.of(), List.of())))
                .contains("Protection: DEGRADED, since the standby is behind.");
    }

    @Test
    void namesCannotSteerTheTerminal() {
        assertThat(Text.printable("group\033[2J\r\u009b\nnext")).isEqualTo("group?[2J??\nnext");
    }

    private static LinkStatus status(Long lag, List<PartitionLag> lags, List<Problem> problems) {
        List<SyncHealth> syncs = Stream.of("mirror", "groups", "topics", "access", "witness", "peer", "point")
                .map(kind -> new SyncHealth(kind, 20L, kind.length() > 5 ? "It failed." : null))
                .toList();
        return new LinkStatus(
                "main",
                "w",
                "e",
                "standby",
                Phase.FOLLOWING,
                1,
                true,
                false,
                "writer",
                null,
                false,
                lag,
                lag,
                1,
                lags.size(),
                lags,
                Map.of(),
                syncs,
                problems,
                Map.of("broker 1", "0.3.0", "witness", "0.3.0"),
                "degraded",
                "the standby is behind",
                List.of(),
                ByBroker.NONE);
    }
}

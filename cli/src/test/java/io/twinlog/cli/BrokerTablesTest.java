package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.slowness.Slowness;
import io.twinlog.core.status.Metric;
import io.twinlog.core.store.Json;
import io.twinlog.core.waits.BrokerWaits;
import io.twinlog.core.waits.LinkWaits;
import io.twinlog.core.waits.Stage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BrokerTablesTest {
    private static LinkStatus status(List<BrokerWaits> writers, List<BrokerWaits> standbys) {
        Map<String, Object> fields = Map.of(
                "link",
                "main",
                "phase",
                "WRITING",
                "lags",
                List.of(),
                "figures",
                Map.of(),
                "syncs",
                List.of(),
                "problems",
                List.of(),
                "by_broker",
                Slowness.of(writers, standbys, false).byBroker());
        return Json.read(Json.write(fields), LinkStatus.class);
    }

    @Test
    void showsEveryBrokerAndNeverZeroForOneThatTimesNothing() {
        LinkWaits waits = new LinkWaits();
        waits.record(Stage.WRITE, 75_000_000);
        waits.record(Stage.RECEIPT, 202, 64_000_000);
        LinkStatus status = status(List.of(BrokerWaits.unknown(101), waits.recent(102, null)), List.of());

        assertThat(BrokerTables.text(status))
                .containsPattern("102 +202 +75/80 .*\\n +101( +-){8}\\n")
                .contains("STANDBY: no figures");
        assertThat(Json.write(BrokerTables.json(status).get("brokers")))
                .containsSubsequence("\"writer\":101,\"standby\":null", "\"wait_p50_ms\":null")
                .containsSubsequence("\"writer\":102,\"standby\":202", "\"wait_p50_ms\":75.0");
    }

    @Test
    void aBypassedBrokerComesFirstAndRaisesTheGauge() {
        BrokerWaits bypassed = BrokerWaits.unknown(202).with(new BrokerWaits.Bypassed("follower", 300_000));
        LinkStatus status = status(List.of(), List.of(BrokerWaits.unknown(201), bypassed));

        assertThat(BrokerTables.text(status)).containsSubsequence("202 BYPASSED 5 min", "201");
        assertThat(Metric.sample(status))
                .containsEntry(Metric.SLOW_BROKER.series("main", "standby-202"), 1.0)
                .containsEntry(Metric.SLOW_BROKER.series("main", "standby-201"), 0.0);
    }
}

package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twinlog.core.link.LinkMode;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Flink's exactly-once sink, on a link that keeps its transactions. */
class KeptSinkIT {
    @Test
    void itNeedsNoReplayAfterALosslessFailover(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        try (Sandbox sandbox =
                Sandbox.up(dir, new SandboxOptions().brokers(1).rttMs(40).mode(LinkMode.SYNC))) {
            sandbox.twinlog(EAST, "link", "alter", "--degrade-after", "never", "--keep-transactions", "flink-.*");
            try (Frameworks flink = new Frameworks(sandbox, Framework.FLINK)) {
                flink.awaitWork(EAST);
                await().atMost(Duration.ofMinutes(2))
                        .until(() -> sandbox.twinlog(WEST, "status")
                                .path("protection")
                                .asText()
                                .equals("zero-loss"));
                sandbox.awaitPromotable(WEST);

                sandbox.kill(EAST);
                var report = sandbox.twinlog(WEST, "failover");
                flink.awaitWork(WEST);

                assertThat(report.path("aborted_transactions")).isEmpty();
                assertThat(report.path("kept_transactions")).isNotEmpty();
                assertThat(flink.applications.get(Framework.FLINK).lines("failed"))
                        .isEmpty();
                flink.assertEachNumberOnce(Framework.FLINK, WEST);
            }
        }
    }
}

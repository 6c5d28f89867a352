package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.groups.Breakpoint;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A copy's leader is deposed while it aligns, as one is that wakes from a freeze, and follows past the end that it was told. */
class DeposedLeaderIT {
    private static final long REPORT_MS = 3000;

    @Test
    void itDoesNotCallTheWriterShort(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        SandboxOptions options = new SandboxOptions()
                .brokers(2)
                .combined()
                .setting("auto.leader.rebalance.enable", "false")
                .jvmOption(Breakpoint.OPTION);
        try (Sandbox sandbox = Sandbox.up(dir, options)) {
            Site east = new Site(sandbox, Sandbox.EAST);
            Site west = new Site(sandbox, Sandbox.WEST);
            TopicPartition pay = east.create("pay", Map.of(), 101, 102);
            east.write(pay, List.of("a=1"));
            eventually().until(() -> west.read(pay).size() == 1);
            west.awaitInSync();
            Node follower = west.broker(west.describe(pay).leader().id() == 201 ? 202 : 201);

            try (var described =
                    new Breakpoint(sandbox, follower, "io.twinlog.agent.mirror.align.Aligner", "noteHold")) {
                west.moveLeader(pay);
                described.await();
                described.letOthersPass();
                west.moveLeader(pay);
                east.write(pay, List.of("b=1"));
                eventually().until(() -> west.read(pay).size() == 2);
            }
            // Not a condition, since the report should never come.
            Thread.sleep(REPORT_MS);

            assertThat(east.twinlog("status").path("problems").findValuesAsText("code"))
                    .doesNotContain("writer-short");
            east.write(pay, List.of("c=1"));
            eventually().until(() -> west.read(pay).size() == 3);
        }
    }
}

package io.twinlog.ops;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A writer that is deposed while a partition still waits for the cut of its own failover. It runs only by name. */
class TwoFailovers {
    @Test
    @Timeout(600)
    void deletingItsLinkCompletesACommitThatLackedAMarker(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        SandboxOptions options = new SandboxOptions()
                .internalPartitions(1)
                .setting("min.insync.replicas", "1")
                .setting("transaction.state.log.min.isr", "1");
        try (Sandbox sandbox = Sandbox.up(dir, options)) {
            Applications east = new Applications(sandbox, sandbox.east().direct());
            Applications west = new Applications(sandbox, sandbox.west().direct());
            Map<String, Integer> leaders = Map.of("debits", 101, "fees", 102, "closed", 103);
            leaders.forEach((topic, broker) -> east.create(topic, Map.of(), broker));
            soon().until(() -> leaders.keySet().stream().allMatch(topic -> west.logEnd(topic) == 0));
            sandbox.stop("west/203");
            sandbox.kill(EAST);
            assertThat(sandbox.twinlog(WEST, "failover").path("pending")).isNotEmpty();

            var bank = west.begin("bank", "debits", "debit");
            Applications.send(bank, "fees", "k", "fee");
            sandbox.stop("west/202");
            bank.commitTransaction();
            soon().until(() -> west.stableEnd("debits") == 2);
            sandbox.kill(WEST);
            bank.close(Duration.ZERO);

            sandbox.start(EAST);
            soon().until(() -> sandbox.run(EAST, "status").stdout().contains("deposed"));
            sandbox.twinlog(EAST, "failover", "--vouch-peer-dead");
            sandbox.twinlog(EAST, "link", "delete");
            List.of(sandbox.west().controllers().get(0).name(), "west/201").forEach(sandbox::start);
            soon().untilAsserted(
                            () -> assertThat(sandbox.run(WEST, "status").json().findValuesAsText("code"))
                                    .contains("deposed", "pending-cuts"));
            sandbox.start(WEST);

            sandbox.twinlog(WEST, "link", "delete");

            assertThat(west.read("debits")).containsExactly("k=debit");
            assertThat(west.read("fees")).containsExactly("k=fee");
        }
    }

    private static ConditionFactory soon() {
        return await().atMost(Duration.ofSeconds(90)).ignoreExceptions();
    }
}

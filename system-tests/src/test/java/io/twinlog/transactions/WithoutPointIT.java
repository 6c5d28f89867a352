package io.twinlog.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The control for {@link WholeTransactionsIT}: the same crash does tear transactions once the point is ignored. */
class WithoutPointIT {
    @Test
    void theCrashTearsTransactions(@TempDir Path dir) throws Exception {
        SandboxOptions options = SandboxOptions.asynchronous().jvmOption("-javaagent:" + WithoutPoint.jarIn(dir));
        try (Sandbox sandbox = Sandbox.up(dir, options)) {
            Crash.of(sandbox, Sandbox.EAST, "transfers");

            sandbox.twinlog(Sandbox.WEST, "failover");

            try (Reader after = Crash.readSettled(sandbox, Sandbox.WEST, "transfers")) {
                assertThat(after.torn()).isNotEmpty();
            }
        }
    }
}

package io.twinlog;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.lab.sandbox.Sandbox.WITNESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

class UndoFaultsIT {
    @Test
    void aFailedTestLeavesAWorkingPair(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        try (Sandbox sandbox = Sandbox.up(dir, new SandboxOptions().brokers(1).combined())) {
            Planted.sandbox = sandbox;
            SummaryGeneratingListener results = new SummaryGeneratingListener();

            LauncherFactory.create()
                    .execute(
                            LauncherDiscoveryRequestBuilder.request()
                                    .selectors(selectClass(Planted.class))
                                    .build(),
                            results);

            assertThat(results.getSummary().getFailures())
                    .singleElement()
                    .satisfies(failure -> assertThat(failure.getException())
                            .hasMessage("planted")
                            .hasNoSuppressedExceptions());
            assertThat(sandbox.isRunning(WEST)).isTrue();
            Await.until(
                    Duration.ofMinutes(2),
                    () -> sandbox.run(WEST, "check").exitCode() == 0,
                    () -> sandbox.run(WEST, "check").stdout());
        }
    }

    static class Planted {
        static Sandbox sandbox;

        @Test
        void failsAmidItsFaults() {
            sandbox.kill(WEST);
            sandbox.isolate(EAST);
            sandbox.pause(WITNESS);
            fail("planted");
        }
    }
}

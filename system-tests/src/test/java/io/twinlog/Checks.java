package io.twinlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Sandbox;

/** The {@code check} command as an assertion, so that a wait for it that runs out names the problems. */
public final class Checks {
    private Checks() {}

    public static void assertPasses(Sandbox sandbox, String... clusters) {
        for (String cluster : clusters) {
            CommandRun check = sandbox.run(cluster, "check");
            assertThat(check.exitCode())
                    .as("check on %s: %s %s", cluster, check.stdout(), check.stderr())
                    .isZero();
        }
    }
}

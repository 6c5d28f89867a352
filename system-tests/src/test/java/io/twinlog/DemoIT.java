package io.twinlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Installation;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DemoIT {
    @Test
    void narratesTheMainJobChecksItAndCleansUp() {
        CommandRun run = CommandRun.of(Installation.find(), List.of("demo"));

        assertThat(run.exitCode()).as(run.stderr() + run.stdout()).isZero();
        assertThat(run.stderr())
                .containsSubsequence(
                        "switchover, to west",
                        "switchover, to east",
                        "Killing every node of east",
                        "failover, to west",
                        "rejoin, on east",
                        "switchover, to east");
        assertThat(run.stdout()).contains("Every promise held").containsPattern("Lossless failovers \\(\\d here");
        String folder = Pattern.compile("witness in (.+)\\.")
                .matcher(run.stderr())
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
        assertThat(Path.of(folder)).doesNotExist();
        assertThat(ProcessHandle.allProcesses())
                .noneMatch(process -> process.info().commandLine().orElse("").contains(folder));
    }
}

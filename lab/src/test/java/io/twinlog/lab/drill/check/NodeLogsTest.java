package io.twinlog.lab.drill.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeLogsTest {
    @Test
    void reportsEachKindOfUnexplainedErrorOnce(@TempDir Path dir) throws IOException {
        Path log = Files.writeString(dir.resolve("node.log"), """
        [2027-01-05 00:01:57,287] INFO Started with no sign, anywhere, of an ERROR
        [2027-01-05 00:01:58,000] ERROR Mirroring failed for topic-1
        java.lang.IllegalStateException: no leader
        [2027-01-05 00:01:59,000] ERROR Mirroring failed for topic-2
        java.lang.IllegalStateException: no leader
        Exception in thread "lease" java.lang.NullPointerException
        """);

        assertThat(NodeLogs.unexplainedErrors(log))
                .satisfiesExactly(
                        error -> assertThat(error).contains("topic-1 java.lang.IllegalStateException: no leader"),
                        error -> assertThat(error).contains("NullPointerException"));
    }
}

package io.twinlog.lab.drill.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

        assertThat(new NodeLogs(List.of()).unexplainedErrors(log))
                .satisfiesExactly(
                        error -> assertThat(error).contains("topic-1 java.lang.IllegalStateException: no leader"),
                        error -> assertThat(error).contains("NullPointerException"));
    }

    @Test
    void excusesAStockErrorOnlyIfKafkaThrewIt(@TempDir Path dir) throws IOException {
        String error = """
        [2027-01-05 00:01:58,000] ERROR Error processing append operation on partition t-1 (kafka.server.ReplicaManager)
        org.apache.kafka.common.errors.NotEnoughReplicasException: The size of the current ISR : 1 is insufficient
        \tat %s.append(Some.java:1)
        \tat io.twinlog.agent.Caller.run(Caller.java:1)
        """;
        assertThat(new NodeLogs(List.of())
                        .unexplainedErrors(
                                Files.writeString(dir.resolve("a"), error.formatted("kafka.cluster.Partition"))))
                .isEmpty();
        assertThat(new NodeLogs(List.of())
                        .unexplainedErrors(
                                Files.writeString(dir.resolve("b"), error.formatted("io.twinlog.agent.Fence"))))
                .hasSize(1);
    }

    @Test
    void excusesADiskErrorOnlyAfterAFullDisk(@TempDir Path dir) throws IOException {
        Path log = Files.writeString(
                dir.resolve("node.log"),
                "[2027-01-05 00:01:58,000] ERROR [ReplicaFetcher replicaId=1] Error for partition t-1 KafkaStorageException");
        assertThat(new NodeLogs(List.of("fill the disk of east/101")).unexplainedErrors(log))
                .isEmpty();
        assertThat(new NodeLogs(List.of("kill east/101")).unexplainedErrors(log))
                .hasSize(1);
    }
}

package io.twinlog.lab.drill.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Timeline.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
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

        assertThat(new NodeLogs(List.of(), List.of()).unexplainedErrors(log))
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
        assertThat(new NodeLogs(List.of(), List.of())
                        .unexplainedErrors(
                                Files.writeString(dir.resolve("a"), error.formatted("kafka.cluster.Partition"))))
                .isEmpty();
        assertThat(new NodeLogs(List.of(), List.of())
                        .unexplainedErrors(
                                Files.writeString(dir.resolve("b"), error.formatted("io.twinlog.agent.Fence"))))
                .hasSize(1);
    }

    @Test
    void excusesADiskErrorOnlyAfterAFullDisk(@TempDir Path dir) throws IOException {
        Path log = Files.writeString(
                dir.resolve("node.log"),
                "[2027-01-05 00:01:58,000] ERROR [ReplicaFetcher replicaId=1] Error for partition t-1 KafkaStorageException");
        assertThat(new NodeLogs(List.of(new Fault("fill the disk of east/101", 0, 0, 0)), List.of())
                        .unexplainedErrors(log))
                .isEmpty();
        assertThat(new NodeLogs(List.of(new Fault("kill east/101", 0, 0, 0)), List.of()).unexplainedErrors(log))
                .hasSize(1);
    }

    @Test
    void excusesAnAuthorizerThatIsNotReadyOnlyWhileItsControllerStarts(@TempDir Path dir) throws IOException {
        String start = "[2027-01-05 00:01:57,000] INFO [ControllerServer id=191] Starting controller\n";
        String loaded = "[2027-01-05 00:01:57,500] INFO [StandardAuthorizer 191] Completed initial ACL load process.\n";
        String error = """
        [2027-01-05 00:01:58,000] ERROR [ControllerApis nodeId=191] Unexpected error handling request RequestHeader(apiKey=ELECT_LEADERS)
        org.apache.kafka.common.errors.AuthorizerNotReadyException
        """;
        NodeLogs logs = new NodeLogs(List.of(new Fault("kill east/191", 0, 0, 0)), List.of());

        assertThat(logs.unexplainedErrors(Files.writeString(dir.resolve("a"), start + error + loaded)))
                .isEmpty();
        assertThat(logs.unexplainedErrors(Files.writeString(dir.resolve("b"), start + loaded + error)))
                .hasSize(1);
    }

    @Test
    void excusesOneZeroedAnswerAfterAPauseIfKafkaTruncatedThatLeadersPartition(@TempDir Path dir) throws IOException {
        String error = """
        [2027-01-05 00:01:58,000] ERROR [ReplicaFetcher replicaId=101, leaderId=102, fetcherId=0] Found invalid messages during fetch for partition t-1 offset 7 (kafka.server.ReplicaFetcherThread)
        org.apache.kafka.common.errors.CorruptRecordException: Record size 0 is less than the minimum record overhead (14)
        """;
        String truncation =
                "[2027-01-05 00:01:55,000] INFO [ReplicaFetcher replicaId=102, leaderId=103, fetcherId=0] Truncating"
                        + " partition t-1 with TruncationState(offset=7, completed=true) due to leader epoch and offset";

        assertThat(unexplained(dir, "pause east/101", error, truncation)).isEmpty();
        assertThat(unexplained(dir, "kill east/101", error, truncation)).hasSize(1);
        assertThat(unexplained(dir, "pause east/101", error + error, truncation))
                .hasSize(1);
        assertThat(unexplained(dir, "pause east/101", error.replace("size 0", "size 9"), truncation))
                .hasSize(1);
        for (String other : List.of(
                truncation.replace("t-1", "t-11"),
                truncation.replace("replicaId=102", "replicaId=104"),
                truncation.replace("01:55", "01:59"),
                truncation.replace("01:55", "01:25"),
                "[2027-01-05 00:01:55,000] INFO [UnifiedLog partition=t-1, dir=102] Truncating to offset 7")) {
            assertThat(unexplained(dir, "pause east/101", error, other))
                    .as(other)
                    .hasSize(1);
        }
    }

    @Test
    void excusesAFencedCoordinatorOnlyInAFault(@TempDir Path dir) throws IOException {
        Path log = Files.writeString(
                dir.resolve("node.log"),
                "[2027-01-05 00:01:58,000] ERROR Error processing append operation: TransactionCoordinatorFencedException");
        long atUs = LocalDateTime.of(2027, 1, 5, 0, 1, 58)
                        .atZone(ZoneId.systemDefault())
                        .toEpochSecond()
                * Clock.SECOND_US;
        Fault recent = new Fault("pause east/101", atUs - Story.us(9), atUs - Story.us(1), 0);
        Fault old = new Fault("pause east/101", atUs - Story.us(29), atUs - Story.us(21), 0);

        assertThat(new NodeLogs(List.of(recent), List.of()).unexplainedErrors(log))
                .isEmpty();
        assertThat(new NodeLogs(List.of(old), List.of()).unexplainedErrors(log)).hasSize(1);
        assertThat(new NodeLogs(List.of(), List.of()).unexplainedErrors(log)).hasSize(1);
    }

    private static List<String> unexplained(Path dir, String fault, String follower, String leader) throws IOException {
        return new NodeLogs(
                        List.of(new Fault(fault, 0, 0, 0)), List.of(Files.writeString(dir.resolve("leader"), leader)))
                .unexplainedErrors(Files.writeString(dir.resolve("follower"), follower));
    }
}

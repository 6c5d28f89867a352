package io.twinlog.groups;

import static io.twinlog.groups.Clients.LIMIT;
import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.ThreadReference;
import io.twinlog.Brokers;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.link.LinkMode;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A commit passes the fence, and its thread is then held through a whole switchover that aborts it. If the old writer still
 * decided it, a failover before the rejoin would commit it.
 */
class LateCommitIT {
    private static final String PAY = "pay";

    @Test
    void theOldWriterDecidesNoCommitAfterTheFinalPoint(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        SandboxOptions options = new SandboxOptions()
                .mode(LinkMode.SYNC)
                .brokers(1)
                .internalPartitions(1)
                .jvmOption(Breakpoint.OPTION);
        try (Sandbox sandbox = Sandbox.up(dir, options);
                var producer = Clients.following(sandbox)
                        .producer("transactional.id", PAY, "transaction.timeout.ms", "600000")) {
            Clients east = Clients.direct(sandbox, EAST);
            Node coordinator = sandbox.east().brokers().get(0);
            east.admin(admin ->
                    admin.createTopics(List.of(new NewTopic(PAY, 1, (short) 1))).all());
            List.of(EAST, WEST).forEach(cluster -> Brokers.awaitTopic(sandbox, cluster, PAY));
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(PAY, "aborted")).get();
            sandbox.awaitPromotable(WEST);

            try (Breakpoint held =
                            new Breakpoint(sandbox, coordinator, "kafka.server.KafkaApis", "handleEndTxnRequest");
                    KafkaConnection connection = KafkaConnection.open(
                            Endpoint.parse(coordinator.address(Node.DIRECT)), Dialer.of(Map::of), LIMIT)) {
                connection.send(commit(describe(east)), LIMIT);
                ThreadReference commit = held.await();
                held.letOthersPass();
                // Or the rejoin would overwrite the transaction.
                held.add("io.twinlog.agent.producers.Handover", "onEachShard");

                var report = sandbox.twinlog(WEST, "switchover", "--abort-open-transactions");
                commit.resume();

                assertThat(report.path("aborted_transactions")).hasSize(1);
                assertThat(connection.receive(LIMIT).errorCounts())
                        .containsOnlyKeys(Errors.COORDINATOR_LOAD_IN_PROGRESS);
                assertThat(describe(east).state()).isEqualTo(TransactionState.ONGOING);
            }
            // A rejoin waits for every pending transition.
            sandbox.awaitPromotable(EAST);
            soon().until(() -> describe(east).state() != TransactionState.ONGOING);
        }
    }

    private static TransactionDescription describe(Clients cluster) {
        return cluster.admin(admin -> admin.describeTransactions(List.of(PAY)).description(PAY));
    }

    private static EndTxnRequest commit(TransactionDescription open) {
        var data = new EndTxnRequestData()
                .setTransactionalId(PAY)
                .setProducerId(open.producerId())
                .setProducerEpoch((short) open.producerEpoch())
                .setCommitted(true);
        return new EndTxnRequest.Builder(data, true).build();
    }
}

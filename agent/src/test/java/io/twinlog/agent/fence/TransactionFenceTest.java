package io.twinlog.agent.fence;

import static io.twinlog.agent.fence.FencedWriter.DIRECT;
import static io.twinlog.agent.fence.FencedWriter.FOLLOWING;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.BrokerHooks;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.core.link.NameFilter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.common.TransactionVersion;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionFenceTest {
    private static final String ID = "transfers";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        FOLLOWING + ", .*, true",
        FOLLOWING + ", .*, false",
        DIRECT + ", .*, true",
        DIRECT + ", .*, false",
        DIRECT + ", topic, true",
        DIRECT + ", topic, false"
    })
    void anEndIsAcknowledgedOnlyIfTheLeaseOutlastsIt(String listener, String linked, boolean commit) throws Exception {
        FencedWriter writer = new FencedWriter(folder, new NameFilter(List.of(linked), List.of()), Map.of(ID, open()));
        try {
            assertThat(end(writer, listener, commit, true)).isEqualTo(Errors.NONE);
            assertThat(end(writer, listener, commit, false)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        } finally {
            writer.node.stop();
        }
    }

    /** What the client hears of an end that is let in under a lease, and that Kafka answers with success. */
    private static Errors end(FencedWriter writer, String listener, boolean commit, boolean leaseLasts) {
        EndTxnRequestData end = new EndTxnRequestData().setTransactionalId(ID).setCommitted(commit);
        Request request = FencedWriter.request(listener, new EndTxnRequest.Builder(end, true).build());
        writer.lease(link -> true);
        assertThat(BrokerHooks.request(request)).as("kept from Kafka").isFalse();

        writer.lease(link -> leaseLasts);
        writer.channel.sendResponse(request, new EndTxnResponse(new EndTxnResponseData()));

        return ((EndTxnResponse) writer.answers.remove(0)).error();
    }

    private static TransactionMetadata open() {
        return new TransactionMetadata(
                ID,
                0,
                -1,
                -1,
                (short) 0,
                (short) -1,
                60_000,
                TransactionState.ONGOING,
                Set.of(TestBroker.PARTITION),
                0,
                0,
                TransactionVersion.TV_2);
    }
}

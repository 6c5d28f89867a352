package io.twinlog.agent.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.NameFilter;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AddOffsetsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EmptyAbortsTest {
    /** Another coordinator may have taken a commit meanwhile. */
    @ParameterizedTest
    @CsvSource({"0, NONE", "2, INVALID_TXN_STATE"})
    void aRefusedAddingExcusesAnAbortOnlyUntilTheCoordinatorMoves(int laterEpoch, Errors due, @TempDir Path folder)
            throws Exception {
        FencedWriter writer = new FencedWriter(folder, NameFilter.ALL, Map.of());
        try {
            new EmptyAborts(writer.node.broker).register();
            Staging.lead(writer, Topic.TRANSACTION_STATE_TOPIC_NAME, 0);
            var adding = new AddOffsetsToTxnRequestData().setTransactionalId("payer");
            refuse(writer, new AddOffsetsToTxnRequest.Builder(adding).build(), Errors.CONCURRENT_TRANSACTIONS);

            Staging.lead(writer, Topic.TRANSACTION_STATE_TOPIC_NAME, laterEpoch);
            var abort = new EndTxnRequestData().setTransactionalId("payer").setCommitted(false);
            refuse(writer, new EndTxnRequest.Builder(abort, false).build(), Errors.INVALID_TXN_STATE);

            assertThat(((EndTxnResponse) writer.answers.get(1)).error()).isEqualTo(due);
        } finally {
            writer.node.stop();
        }
    }

    private static void refuse(FencedWriter writer, AbstractRequest body, Errors error) {
        writer.channel.sendResponse(Staging.direct(body), body.getErrorResponse(0, error.exception()));
    }
}

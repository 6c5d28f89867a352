package io.twinlog.agent.producers;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.fence.FencedWriter;
import io.twinlog.core.link.NameFilter;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.network.Request;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SequenceGapsTest {
    @Test
    void aWriteWithoutRightsIsNotRememberedAsARefusedBatch(@TempDir Path folder) throws Exception {
        FencedWriter writer = new FencedWriter(folder, NameFilter.ALL, Map.of());
        try {
            SequenceGaps gaps = new SequenceGaps(writer.node.broker);
            Request write = FencedWriter.produce(5);
            ThrowingCallable next = () -> gaps.checkNoneRefused(write.context(), TestBroker.PARTITION);

            refuse(writer, write, Errors.TOPIC_AUTHORIZATION_FAILED);
            assertThatCode(next).doesNotThrowAnyException();

            refuse(writer, write, Errors.NOT_ENOUGH_REPLICAS);
            assertThatThrownBy(next).isInstanceOf(NotLeaderOrFollowerException.class);
        } finally {
            writer.node.stop();
        }
    }

    private static void refuse(FencedWriter writer, Request write, Errors error) {
        writer.channel.sendResponse(write, write.body().getErrorResponse(0, error.exception()));
    }
}

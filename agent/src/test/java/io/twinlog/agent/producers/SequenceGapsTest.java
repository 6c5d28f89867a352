package io.twinlog.agent.producers;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.fence.FencedWriter;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.network.Request;
import org.apache.kafka.storage.internals.log.ProducerStateEntry;
import org.apache.kafka.storage.internals.log.VerificationStateEntry;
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

    /** As a broker does that was paused through the promotion. */
    @Test
    void anOpeningAloneShowsThatAFirstBatchMayBeOnItsWayToTheOldWriter(@TempDir Path folder) throws Exception {
        FencedWriter writer = new FencedWriter(folder, NameFilter.ALL, Map.of());
        try {
            Broker broker = writer.node.broker;
            SequenceGaps gaps = new SequenceGaps(broker);
            TestBroker.set(gaps, "promotedNanos", System.nanoTime() - TimeUnit.HOURS.toNanos(1));
            writer.node.host(TestBroker.ledBy(TestBroker.ID, EpochBands.firstEpoch(2)));
            ThrowingCallable secondBatch = () -> SequenceGaps.crosses(
                    TestBroker.PARTITION,
                    new ProducerStateEntry(5, (short) -1, -1, -1, OptionalLong.empty()),
                    new VerificationStateEntry(0, 3, (short) 0, false),
                    (short) 0,
                    3);
            writer.node.see(new Link(broker.links().get(0).spec(), new LinkState(1, Phase.FOLLOWING, 1)), Map.of());
            LinkView following = broker.view();
            writer.node.see(new Link(broker.links().get(0).spec(), new LinkState(2, Phase.WRITING, 2)), Map.of());
            assertThatCode(secondBatch).doesNotThrowAnyException();

            gaps.beforeMetadata(following, broker.view());

            assertThatThrownBy(secondBatch).isInstanceOf(NotLeaderOrFollowerException.class);
        } finally {
            writer.node.stop();
        }
    }

    private static void refuse(FencedWriter writer, Request write, Errors error) {
        Broker broker = writer.node.broker;
        var response = (ProduceResponse) write.body().getErrorResponse(0, error.exception());
        broker.service(SequenceGaps.class)
                .noteRefusals(broker.writes().of(write), Write.answers(response, broker.view()));
    }
}

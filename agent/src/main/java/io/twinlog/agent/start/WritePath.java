package io.twinlog.agent.start;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.broker.Write.Answer;
import io.twinlog.agent.broker.Writes;
import io.twinlog.agent.fence.Acknowledgements;
import io.twinlog.agent.fence.AddedWrites;
import io.twinlog.agent.fence.DegradedSyncs;
import io.twinlog.agent.fence.FinalRefusals;
import io.twinlog.agent.fence.TransactionFence;
import io.twinlog.agent.follow.LateAnswers;
import io.twinlog.agent.groups.promotion.ConnectLeaders;
import io.twinlog.agent.point.EarlyAcks;
import io.twinlog.agent.producers.AbortableErrors;
import io.twinlog.agent.producers.FirstBatches;
import io.twinlog.agent.producers.SequenceGaps;
import io.twinlog.agent.receipts.Brakes;
import io.twinlog.agent.receipts.PacedWrites;
import io.twinlog.agent.sync.SharedProducers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.network.Request;

/**
 * The steps of a {@link Write}, in order. Between its arrival and its answer Kafka appends it, and waits for the high watermark.
 * The hooks there call {@code fence.Fence#admit}, {@link SequenceGaps#crosses} and {@code receipts.HeldWrites}.
 */
final class WritePath {
    private static final Duration SWEEP_PAUSE = Duration.ofSeconds(5);

    private final Broker broker;
    private final Writes writes;
    private final PacedWrites paced;
    private final FinalRefusals finalRefusals;
    private final TransactionFence transactionFence;
    private final FirstBatches firstBatches;
    private final SequenceGaps gaps;
    private final SharedProducers sharedProducers;
    private final DegradedSyncs syncs;
    private final AddedWrites added;
    private final Brakes brakes;
    private final LateAnswers lateAnswers;
    private final Acknowledgements acknowledgements;
    private final AbortableErrors abortable;
    private final EarlyAcks earlyAcks;
    private final ConnectLeaders connectLeaders;

    /** Once every step is provided. */
    WritePath(Broker broker) {
        this.broker = broker;
        writes = broker.writes();
        paced = broker.service(PacedWrites.class);
        finalRefusals = broker.service(FinalRefusals.class);
        transactionFence = broker.service(TransactionFence.class);
        firstBatches = broker.service(FirstBatches.class);
        gaps = broker.service(SequenceGaps.class);
        sharedProducers = broker.service(SharedProducers.class);
        syncs = broker.service(DegradedSyncs.class);
        added = broker.service(AddedWrites.class);
        brakes = broker.service(Brakes.class);
        lateAnswers = broker.service(LateAnswers.class);
        acknowledgements = broker.service(Acknowledgements.class);
        abortable = broker.service(AbortableErrors.class);
        earlyAcks = broker.service(EarlyAcks.class);
        connectLeaders = broker.service(ConnectLeaders.class);
    }

    void register() {
        broker.requests().before(ApiKeys.PRODUCE, this::arrives);
        broker.requests().gate(ApiKeys.PRODUCE, this::waits);
        broker.requests().after(ApiKeys.PRODUCE, this::leaves);
        broker.threads().repeat("writes", SWEEP_PAUSE, writes::sweep);
    }

    /** True if Kafka must not have it now. One that was held back arrives again. */
    private boolean arrives(Request request) {
        Write write = writes.of(request).read(broker.view());
        if (paced.holds(write)) {
            return true;
        }
        finalRefusals.judge(write);
        if (transactionFence.refuses(write)) {
            return true;
        }
        firstBatches.arrived(write);
        if (gaps.hangsUp(write)) {
            return true;
        }
        sharedProducers.note(write);
        if (!write.wantsAnswer()) {
            writes.end(request);
        }
        return false;
    }

    /** Kafka has answered. A transaction's write may need more than the high watermark. */
    private CompletableFuture<AbstractResponse> waits(Request request, AbstractResponse response) {
        Write write = writes.of(request);
        if (write.transactionalId() == null) {
            return CompletableFuture.completedFuture(response);
        }
        return syncs.written(answers(response))
                .thenCompose(synced -> added.crossed(write, answers(response)))
                .thenApply(crossed -> response);
    }

    /** The connection's earlier answers have been sent, and this one is next. */
    private AbstractResponse leaves(Request request, AbstractResponse response) {
        Write write = writes.end(request);
        List<Answer> answers = answers(response);
        brakes.slow(write, answers, response);
        lateAnswers.hideLeaders(write, (ProduceResponse) response);
        acknowledgements.check(write, answers);
        gaps.noteRefusals(write, answers);
        abortable.soften(write, answers);
        earlyAcks.note(write, answers);
        connectLeaders.noteEnding(write.transactionalId(), response);
        broker.waits().answered(write);
        return response;
    }

    private List<Answer> answers(AbstractResponse response) {
        return Write.answers((ProduceResponse) response, broker.view());
    }
}

package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.fence.Acknowledgements;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import io.twinlog.core.producers.Sequences;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.network.Request;
import org.apache.kafka.storage.internals.log.BatchMetadata;
import org.apache.kafka.storage.internals.log.ProducerStateEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.internals.log.VerificationStateEntry;
import org.jspecify.annotations.Nullable;

/**
 * Lets an idempotent producer go on after a failover has lost batches that it saw acknowledged.
 *
 * <p>It may skip forward once in each partition: while its last batch there is from an earlier generation. The log itself
 * says so, on any replica and after any number of flips. The danger is to take batch n + 1 for the gap while n is still
 * to be retried, so the gap is never crossed on a connection that had a batch refused. The Java client may have n on its
 * way to the old cluster meanwhile; it is told that the batch is out of order, and starts a new epoch by itself.
 */
public final class SequenceGaps implements Component {
    private static final int MAX_REMEMBERED = 200_000;
    private static final String JAVA_CLIENT = "apache-kafka-java";

    private final Broker broker;
    /** A batch outside any transaction is appended by the thread that took its request. */
    private final ThreadLocal<RequestContext> sender = new ThreadLocal<>();

    private final Recent<Lane, Trouble> troubles = new Recent<>(MAX_REMEMBERED);
    /** On a new connection, the client starts again from its first batch. */
    private final Recent<String, Boolean> toClose = new Recent<>(MAX_REMEMBERED);

    private record Lane(String connection, TopicPartition partition) {}

    private enum Trouble {
        /** A batch was refused, and those behind it may already be on their way. */
        REFUSED,
        /** The refusal in the making stands for "out of order", which Kafka would log with a stack trace. */
        OUT_OF_ORDER
    }

    public SequenceGaps(Broker broker) {
        this.broker = broker;
        broker.requests().before(ApiKeys.PRODUCE, this::taken);
        broker.requests().after(ApiKeys.PRODUCE, this::answered);
    }

    /** Runs under the log's lock, after Kafka has found that the batch is no duplicate. */
    public static boolean crosses(
            TopicPartition partition,
            ProducerStateEntry last,
            @Nullable VerificationStateEntry verification,
            short epoch,
            int firstSequence) {
        Broker broker = Broker.running();
        boolean transactional =
                verification != null || last.currentTxnFirstOffset().isPresent();
        if (broker == null || transactional || last.producerEpoch() < 0) {
            return false;
        }
        int lastSequence = Sequences.NONE;
        for (BatchMetadata batch : last.batchMetadata()) {
            lastSequence = batch.lastSeq();
        }
        return Sequences.skipsForward(last.producerEpoch(), lastSequence, epoch, firstSequence)
                && broker.service(SequenceGaps.class).mayCross(partition, last.lastDataOffset());
    }

    private boolean mayCross(TopicPartition partition, long lastOffset) {
        Link link = broker.view().linkOfTopic(partition.topic());
        RequestContext client = sender.get();
        if (link == null || client == null || !Handover.wasPromoted(broker.view(), link)) {
            return false;
        }
        UnifiedLog log = broker.server().replicaManager().localLogOrException(partition);
        int lastLeaderEpoch = log.leaderEpochCache().epochForOffset(lastOffset).orElse(-1);
        Lane lane = new Lane(client.connectionId, partition);
        if (isJava(client) || EpochBands.bandOf(lastLeaderEpoch) >= link.generation()) {
            troubles.put(lane, Trouble.OUT_OF_ORDER);
        } else if (troubles.get(lane) == null) {
            return true;
        } else {
            toClose.put(client.connectionId, true);
        }
        throw new NotLeaderOrFollowerException("An earlier batch must come first.");
    }

    public static boolean isJava(RequestContext client) {
        return JAVA_CLIENT.equals(client.clientInformation.softwareName());
    }

    private boolean taken(Request request) {
        RequestContext client = request.context();
        sender.set(client);
        if (isJava(client) || toClose.get(client.connectionId) == null) {
            return false;
        }
        toClose.remove(client.connectionId);
        broker.requests().apis().requestChannel().closeConnection(request, Map.of());
        return true;
    }

    private AbstractResponse answered(Request request, AbstractResponse response) {
        for (TopicProduceResponse topic : ((ProduceResponse) response).data().responses()) {
            for (PartitionProduceResponse partition : topic.partitionResponses()) {
                // A client with no rights must not crowd out what is remembered of the others.
                if (partition.errorCode() != Errors.NONE.code()
                        && partition.errorCode() != Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
                    String name = Acknowledgements.topicName(broker.view(), topic);
                    Lane lane = new Lane(request.context().connectionId, new TopicPartition(name, partition.index()));
                    if (broker.view().linkOfTopic(name) != null
                            && troubles.put(lane, Trouble.REFUSED) == Trouble.OUT_OF_ORDER) {
                        partition.setErrorCode(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
                    }
                }
            }
        }
        return response;
    }
}

package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.fence.Acknowledgements;
import io.twinlog.agent.mirror.LostTails;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.producers.Recent;
import io.twinlog.core.producers.Sequences;
import io.twinlog.core.producers.Sequences.Place;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.network.Request;
import org.apache.kafka.storage.internals.log.BatchMetadata;
import org.apache.kafka.storage.internals.log.ProducerStateEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.internals.log.VerificationStateEntry;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an idempotent producer's batches whole and in order across a flip.
 *
 * <p>A failover may lose batches that it saw acknowledged, so it may skip forward once in each partition: while it has no
 * batch of this generation there. The log itself says so, on any replica and after any number of flips. The danger is to
 * take batch n + 1 for the gap while n is still to be retried, so the gap is never crossed on a connection that had a batch
 * refused. The Java client may have n on its way to the old cluster meanwhile; it is told that the batch is out of order,
 * and starts a new epoch by itself. Kafka lets an unknown producer start anywhere, which has the same danger.
 *
 * <p>Told "out of order", a client numbers its batch anew. So that answer waits while the standby may hold a first copy
 * that an election has discarded here, since a failover would then keep both.
 */
public final class SequenceGaps implements Component {
    private static final int MAX_REMEMBERED = 200_000;
    private static final String JAVA_CLIENT = "apache-kafka-java";
    /** Longer than any request to the old writer stays unanswered. */
    private static final long CROSSING_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final Broker broker;
    /** A batch outside any transaction is appended by the thread that took its request. */
    private final ThreadLocal<RequestContext> sender = new ThreadLocal<>();

    /** Where a client other than Java's had a batch refused, and those behind it may already be on their way. */
    private final Recent<Lane, Boolean> refused = new Recent<>(MAX_REMEMBERED);
    /** Where the refusal in the making stands for "out of order", which Kafka would log with a stack trace. */
    private final Recent<Lane, Boolean> outOfOrder = new Recent<>(MAX_REMEMBERED);
    /** On a new connection, the client starts again from its first batch. */
    private final Recent<String, Boolean> toClose = new Recent<>(MAX_REMEMBERED);

    /** The batches of unknown Java producers that were refused once, to see whether they come first. */
    private final Recent<Batch, Boolean> deferred = new Recent<>(MAX_REMEMBERED);

    /** By producer ID, the other clients' transactional writes. Another thread appends them, once they are verified. */
    private final Recent<Long, RequestContext> transactors = new Recent<>(MAX_REMEMBERED);

    private volatile long promotedNanos = System.nanoTime();

    private record Lane(String connection, TopicPartition partition) {}

    private record Batch(TopicPartition partition, int generation, long producerId, short epoch, int firstSequence) {}

    public SequenceGaps(Broker broker) {
        this.broker = broker;
        broker.requests().before(ApiKeys.PRODUCE, this::taken);
        broker.requests().after(ApiKeys.PRODUCE, this::answered);
    }

    @Override
    public void beforeMetadata(LinkView previous, LinkView view) {
        if (previous.links().stream().anyMatch(link -> link.phase() == Phase.PROMOTING)) {
            promotedNanos = System.nanoTime();
        }
    }

    /** Runs under the log's lock, after Kafka has found that the batch is no duplicate. */
    public static boolean crosses(
            TopicPartition partition,
            ProducerStateEntry last,
            @Nullable VerificationStateEntry verification,
            short epoch,
            int firstSequence) {
        Place place = place(last, epoch, firstSequence);
        Broker broker = Broker.running();
        Link link =
                place == Place.ORDINARY || broker == null ? null : broker.view().linkOfTopic(partition.topic());
        if (broker == null || link == null) {
            return false;
        }
        SequenceGaps gaps = broker.service(SequenceGaps.class);
        Batch batch = new Batch(partition, link.generation(), last.producerId(), epoch, firstSequence);
        if (last.currentTxnFirstOffset().isPresent()) {
            return false;
        }
        if (verification != null) {
            return !verification.supportsEpochBump() && gaps.mayBegin(link, batch, last);
        }
        return place == Place.AHEAD && gaps.mayCross(link, batch, last);
    }

    static Place place(ProducerStateEntry last, short epoch, int firstSequence) {
        int lastSequence = Sequences.NONE;
        for (BatchMetadata batch : last.batchMetadata()) {
            lastSequence = batch.lastSeq();
        }
        return Sequences.place(last.producerEpoch(), lastSequence, epoch, firstSequence);
    }

    /**
     * For a transaction's first batch in a partition, under transaction version 1. A producer that kept its identity through
     * an abort may be ahead by what a failover lost, or behind by what it took for failed. Java's takes a new one.
     */
    private boolean mayBegin(Link link, Batch batch, ProducerStateEntry last) {
        if (!Handover.wasPromoted(broker.view(), link)) {
            return false;
        }
        boolean unknown = last.producerEpoch() == Sequences.NONE;
        RequestContext other = transactors.get(batch.producerId());
        if (other != null && (unknown || bandAt(batch.partition(), last.lastDataOffset()) < link.generation())) {
            checkNoneRefused(other, batch.partition());
            return true;
        }
        // Its first batch may be on its way to the old writer, or its state has expired. It retries none but the first.
        if (unknown && System.nanoTime() - promotedNanos < CROSSING_NANOS && deferred.put(batch, true) == null) {
            throw new NotLeaderOrFollowerException("An earlier batch must come first.");
        }
        return false;
    }

    private boolean mayCross(Link link, Batch batch, ProducerStateEntry last) {
        TopicPartition partition = batch.partition();
        RequestContext client = sender.get();
        if (client != null) {
            checkNoneRefused(client, partition);
        }
        // The fence refuses batches on a link's first writer too.
        boolean unknown = last.producerEpoch() == Sequences.NONE;
        if (client == null || !(unknown || Handover.wasPromoted(broker.view(), link))) {
            checkLossIsFinal(link, partition);
            return false;
        }
        Lane lane = new Lane(client.connectionId, partition);
        if (unknown && isJava(client) && broker.service(LostTails.class).mayReturn(link, partition)) {
            // It may only have been idle, and must not wait for the standby. It retries none but its first open batch.
            if (deferred.put(batch, true) != null) {
                return true;
            }
        } else if (isJava(client) || (!unknown && bandAt(partition, last.lastDataOffset()) >= link.generation())) {
            checkLossIsFinal(link, partition);
            outOfOrder.put(lane, true);
        } else {
            return true;
        }
        throw new NotLeaderOrFollowerException("An earlier batch must come first.");
    }

    /** Told "out of order" here, librdkafka would renumber the refused batches too, of which one may be stored. */
    private void checkNoneRefused(RequestContext client, TopicPartition partition) {
        if (refused.get(new Lane(client.connectionId, partition)) != null) {
            toClose.put(client.connectionId, true);
            throw new NotLeaderOrFollowerException("An earlier batch must come first.");
        }
    }

    private void checkLossIsFinal(Link link, TopicPartition partition) {
        if (broker.service(LostTails.class).mayReturn(link, partition)) {
            throw new NotLeaderOrFollowerException("The standby may still hold this batch.");
        }
    }

    private int bandAt(TopicPartition partition, long offset) {
        return bandAt(broker.server().replicaManager().localLogOrException(partition), offset);
    }

    static int bandAt(UnifiedLog log, long offset) {
        return EpochBands.bandOf(log.leaderEpochCache().epochForOffset(offset).orElse(-1));
    }

    public static boolean isJava(RequestContext client) {
        return JAVA_CLIENT.equals(client.clientInformation.softwareName());
    }

    public static boolean isLibrdkafka(RequestContext client) {
        String software = client.clientInformation.softwareName();
        return software.contains("rdkafka") || software.startsWith("confluent-kafka");
    }

    private boolean taken(Request request) {
        RequestContext client = request.context();
        sender.set(client);
        if (!isJava(client)) {
            noteTransactor(request.body(ProduceRequest.class), client);
        }
        if (isJava(client) || toClose.get(client.connectionId) == null) {
            return false;
        }
        toClose.remove(client.connectionId);
        broker.requests().apis().requestChannel().closeConnection(request, Map.of());
        return true;
    }

    private void noteTransactor(ProduceRequest produce, RequestContext client) {
        if (produce.transactionalId() == null || broker.links().isEmpty()) {
            return;
        }
        produce.data().topicData().stream()
                .flatMap(topic -> topic.partitionData().stream())
                .findFirst()
                .map(first -> first.records() instanceof MemoryRecords records ? records.firstBatch() : null)
                .ifPresent(batch -> transactors.put(batch.producerId(), client));
    }

    private AbstractResponse answered(Request request, AbstractResponse response) {
        for (TopicProduceResponse topic : ((ProduceResponse) response).data().responses()) {
            for (PartitionProduceResponse partition : topic.partitionResponses()) {
                // A client with no rights must not crowd out what is remembered of the others.
                if (partition.errorCode() != Errors.NONE.code()
                        && partition.errorCode() != Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
                    String name = Acknowledgements.topicName(broker.view(), topic);
                    if (broker.view().linkOfTopic(name) != null) {
                        noteRefusal(request.context(), new TopicPartition(name, partition.index()), partition);
                    }
                }
            }
        }
        return response;
    }

    private void noteRefusal(RequestContext client, TopicPartition partition, PartitionProduceResponse answer) {
        Lane lane = new Lane(client.connectionId, partition);
        if (!isJava(client)) {
            refused.put(lane, true);
        }
        if (outOfOrder.remove(lane) != null) {
            answer.setErrorCode(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
        }
    }
}

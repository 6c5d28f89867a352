package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.core.producers.Recent;
import java.util.Objects;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.network.Request;

/**
 * Lets a producer abort a transaction whose every adding was refused. librdkafka sends that abort, and Kafka takes it for one
 * of the last commit, with an error that ends the producer. A link refuses addings for much longer than Kafka alone.
 *
 * <p>The refusal may have been another coordinator's, which could not store it. But librdkafka repeats a commit until it has its
 * outcome, so its abort is of a later transaction.
 */
final class EmptyAborts {
    private static final int MAX_REMEMBERED = 100_000;

    /** @param coordinatorEpoch under another, a different broker may have had the producer's last request */
    private record Producer(String id, long producerId, short epoch, int coordinatorEpoch) {}

    private final Broker broker;

    /** Whether each has had an adding refused since it last asked to commit, and so has begun another transaction. */
    private final Recent<Producer, Boolean> begun = new Recent<>(MAX_REMEMBERED);

    EmptyAborts(Broker broker) {
        this.broker = broker;
    }

    void register() {
        broker.requests().after(ApiKeys.ADD_PARTITIONS_TO_TXN, this::added);
        broker.requests().after(ApiKeys.ADD_OFFSETS_TO_TXN, this::added);
        broker.requests().after(ApiKeys.END_TXN, this::ended);
    }

    private AbstractResponse added(Request request, AbstractResponse response) {
        TransactionRequest asked = TransactionRequest.of(request);
        if (asked != null
                && !broker.links().isEmpty()
                && response.errorCounts().keySet().stream()
                        .anyMatch(error ->
                                error.exception() instanceof RetriableException || error == Errors.POLICY_VIOLATION)) {
            begun.put(producer(asked.id(), asked.producerId(), asked.producerEpoch()), true);
        }
        return response;
    }

    private Producer producer(String id, long producerId, short epoch) {
        var logs = broker.view().partitions(Topic.TRANSACTION_STATE_TOPIC_NAME);
        var log = logs.isEmpty()
                ? null
                : logs.get(broker.requests().apis().txnCoordinator().partitionFor(id));
        return new Producer(id, producerId, epoch, log == null ? -1 : log.leaderEpoch);
    }

    private AbstractResponse ended(Request request, AbstractResponse response) {
        var end = request.body(EndTxnRequest.class).data();
        var answer = ((EndTxnResponse) response).data();
        if (broker.links().isEmpty()) {
            return response;
        }
        Producer producer = producer(end.transactionalId(), end.producerId(), end.producerEpoch());
        if (end.committed()) {
            begun.put(producer, false);
        } else if (answer.errorCode() == Errors.INVALID_TXN_STATE.code()
                && Objects.requireNonNullElseGet(begun.get(producer), () -> Clients.isLibrdkafka(request.context()))) {
            answer.setErrorCode(Errors.NONE.code());
        }
        return response;
    }
}

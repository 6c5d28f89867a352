package io.twinlog.agent.fence;

import java.util.List;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * What every request of a transactional producer to its coordinator has in common.
 *
 * @param producerId negative in the first request of a new instance
 * @param topics those that the request adds to the transaction
 */
public record TransactionRequest(String id, long producerId, short producerEpoch, List<String> topics) {
    private static final short LAST_CLIENT_VERSION = 3;

    public static final List<ApiKeys> APIS = List.of(
            ApiKeys.INIT_PRODUCER_ID, ApiKeys.ADD_PARTITIONS_TO_TXN, ApiKeys.ADD_OFFSETS_TO_TXN, ApiKeys.END_TXN);

    /** Null for a producer without transactions, and for a broker that asks on a producer's behalf. */
    public static @Nullable TransactionRequest of(Request request) {
        ApiMessage body = request.body().data();
        if (body instanceof InitProducerIdRequestData init && init.transactionalId() != null) {
            return new TransactionRequest(init.transactionalId(), init.producerId(), init.producerEpoch(), List.of());
        }
        if (body instanceof AddPartitionsToTxnRequestData add
                && request.header().apiVersion() <= LAST_CLIENT_VERSION) {
            return new TransactionRequest(
                    add.v3AndBelowTransactionalId(),
                    add.v3AndBelowProducerId(),
                    add.v3AndBelowProducerEpoch(),
                    add.v3AndBelowTopics().stream().map(topic -> topic.name()).toList());
        }
        if (body instanceof AddOffsetsToTxnRequestData add) {
            return new TransactionRequest(add.transactionalId(), add.producerId(), add.producerEpoch(), List.of());
        }
        if (body instanceof EndTxnRequestData end) {
            return new TransactionRequest(end.transactionalId(), end.producerId(), end.producerEpoch(), List.of());
        }
        return null;
    }
}

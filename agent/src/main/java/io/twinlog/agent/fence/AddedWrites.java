package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.network.Request;

/**
 * Under transaction version 2 a leader adds its partition to the transaction, and appends without waiting for that to cross. The
 * write's answer waits instead. Otherwise a failover could abort the record, and let its producer commit the rest.
 */
final class AddedWrites {
    private static final short FIRST_THAT_ADDS = 12;

    private final Broker broker;
    private final CoordinatorLogs logs;

    /** To the ID's coordinator. */
    record AwaitAdding(String link, String transactionalId) implements Call<Done> {}

    AddedWrites(Broker broker, CoordinatorLogs logs) {
        this.broker = broker;
        this.logs = logs;
    }

    void register() {
        broker.calls().serveAsync(AwaitAdding.class, Access.NODE, (call, caller) -> crossed(call));
        broker.requests().gate(ApiKeys.PRODUCE, this::pass);
    }

    private CompletableFuture<AbstractResponse> pass(Request request, AbstractResponse response) {
        String id = request.body(ProduceRequest.class).transactionalId();
        if (id == null || request.header().apiVersion() < FIRST_THAT_ADDS) {
            return CompletableFuture.completedFuture(response);
        }
        LinkView view = broker.view();
        Map<String, List<PartitionProduceResponse>> stored = new HashMap<>();
        for (var topic : ((ProduceResponse) response).data().responses()) {
            Link link = view.linkOfTopic(Acknowledgements.topicName(view, topic));
            for (PartitionProduceResponse partition : topic.partitionResponses()) {
                if (link != null && link.spec().synchronous() && partition.errorCode() == Errors.NONE.code()) {
                    stored.computeIfAbsent(link.name(), first -> new ArrayList<>())
                            .add(partition);
                }
            }
        }
        return Futures.all(stored.entrySet().stream()
                        .map(link -> ask(new AwaitAdding(link.getKey(), id))
                                .exceptionally(failure -> withdraw(link.getValue())))
                        .toList())
                .thenApply(all -> response);
    }

    private static Done withdraw(List<PartitionProduceResponse> answers) {
        answers.forEach(answer -> answer.setErrorCode(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND.code())
                .setBaseOffset(-1)
                .setLogAppendTimeMs(-1));
        return Done.DONE;
    }

    private CompletableFuture<Done> ask(AwaitAdding call) {
        var log = broker.view().partitions(Shadow.TRANSACTIONS.sourceTopic()).get(logOf(call));
        if (log == null || log.leader < 0) {
            return CompletableFuture.failedFuture(new NoAnswer("the coordinator is offline"));
        }
        return log.leader == broker.brokerId()
                ? crossed(call)
                : broker.network().call(new Address.Broker(log.leader), call, CoordinatorGate.LIMIT);
    }

    private CompletableFuture<Done> crossed(AwaitAdding call) {
        return logs.entryCrossed(broker.view().chosen(call.link()), logOf(call), call.transactionalId())
                .orTimeout(CoordinatorGate.LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((crossed, failure) -> {
                    if (failure != null) {
                        throw new NoAnswer("the transaction has yet to reach the standby");
                    }
                    return Done.DONE;
                });
    }

    private int logOf(AwaitAdding call) {
        return broker.requests().apis().txnCoordinator().partitionFor(call.transactionalId());
    }
}

package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.producers.Outcomes.Epoch;
import io.twinlog.core.producers.Recent;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.server.transaction.AddPartitionsToTxnManager;
import org.apache.kafka.server.transaction.AddPartitionsToTxnManager.AppendCallback;
import org.apache.kafka.server.transaction.AddPartitionsToTxnManager.TransactionSupportedOperation;
import org.jspecify.annotations.Nullable;

/**
 * Under transaction version 2 a leader adds its partition to the transaction, and appends without waiting for that to cross. The
 * write's answer waits instead. Otherwise a failover could abort the record, and let its producer commit the rest.
 */
public final class AddedWrites {
    private static final short FIRST_THAT_ADDS = 12;
    private static final int MAX_REMEMBERED = 20_000;

    final Loop retries;

    private final Broker broker;
    private final CoordinatorLogs logs;
    /** A transaction's further writes to these partitions need not ask. */
    private final Recent<Adding, Boolean> crossed = new Recent<>(MAX_REMEMBERED);

    private record Adding(@Nullable Epoch transaction, String topic, int partition) {}

    /** To the ID's coordinator. */
    record AwaitAdding(String link, String transactionalId) implements Call<Done> {}

    AddedWrites(Broker broker, CoordinatorLogs logs) {
        this.broker = broker;
        this.logs = logs;
        retries = broker.threads().loop("adding-retries");
    }

    void register() {
        broker.provide(AddedWrites.class, this);
        broker.calls().serveAsync(AwaitAdding.class, Access.NODE, (call, caller) -> answer(call));
    }

    /** It withdraws the answers whose adding has not crossed in time. */
    public CompletableFuture<?> crossed(Write write, List<Write.Answer> answers) {
        String id = write.transactionalId();
        if (id == null || write.request().header().apiVersion() < FIRST_THAT_ADDS) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        Epoch transaction = write.producer();
        Map<String, Map<Adding, PartitionProduceResponse>> byLink = new HashMap<>();
        for (Write.Answer topic : answers) {
            Link link = topic.link();
            for (PartitionProduceResponse answer : topic.partitions()) {
                Adding adding = new Adding(transaction, topic.topic(), answer.index());
                if (link != null
                        && link.spec().synchronous()
                        && answer.errorCode() == Errors.NONE.code()
                        && (transaction == null || crossed.get(adding) == null)) {
                    byLink.computeIfAbsent(link.name(), first -> new HashMap<>())
                            .put(adding, answer);
                }
            }
        }
        return Futures.all(byLink.entrySet().stream()
                .map(link -> await(new AwaitAdding(link.getKey(), id), link.getValue()))
                .toList());
    }

    private CompletableFuture<Done> await(AwaitAdding call, Map<Adding, PartitionProduceResponse> answers) {
        return ask(call)
                .thenApply(done -> {
                    answers.keySet().forEach(adding -> crossed.put(adding, true));
                    return done;
                })
                .exceptionally(failure -> withdraw(answers.values()));
    }

    /**
     * Nothing would end offsets that crossed without their adding, and a failover could not keep a transaction with such
     * records. So their append waits. It does so here and not at the coordinator, where it would hold up this broker's other addings.
     */
    public static AppendCallback beforeAppend(
            String transactionalId, Collection<TopicPartition> partitions, AppendCallback append) {
        Broker broker = Broker.running();
        List<Link> links = broker == null ? List.of() : awaited(broker.view(), transactionalId, partitions);
        if (broker == null || links.isEmpty()) {
            return append;
        }
        return errors -> {
            var waits = links.stream()
                    .filter(link -> errors.isEmpty())
                    .map(link -> broker.service(AddedWrites.class).ask(new AwaitAdding(link.name(), transactionalId)));
            Futures.all(waits.toList())
                    .whenComplete((all, failure) -> append.complete(
                            failure == null
                                    ? errors
                                    : partitions.stream()
                                            .collect(Collectors.toMap(
                                                    each -> each, each -> Errors.COORDINATOR_LOAD_IN_PROGRESS))));
        };
    }

    private static List<Link> awaited(LinkView view, String transactionalId, Collection<TopicPartition> partitions) {
        boolean offsets = partitions.stream().anyMatch(partition -> Internal.isInternal(partition.topic()));
        return view.links().stream()
                .filter(link -> offsets
                        ? awaitsOffsets(link)
                        : link.spec().synchronous()
                                && link.spec().failover().keptIds().matches(transactionalId)
                                && partitions.stream()
                                        .anyMatch(partition -> link.spec().coversTopic(partition.topic())))
                .toList();
    }

    /** With a link of only some topics, only the coordinator can tell whose transaction it is. */
    static boolean awaitsOffsets(Link link) {
        return link.spec().synchronous()
                && link.phase().writerSide()
                && link.spec().topics().equals(NameFilter.ALL);
    }

    static final class Offsets {
        @Advice.OnMethodEnter
        @SuppressWarnings("UnusedVariable")
        static void enter(
                @Advice.This AddPartitionsToTxnManager manager,
                @Advice.Argument(0) String transactionalId,
                @Advice.Argument(1) long producerId,
                @Advice.Argument(2) short producerEpoch,
                @Advice.Argument(3) Collection<TopicPartition> partitions,
                @Advice.Argument(value = 4, readOnly = false) AppendCallback append,
                @Advice.Argument(5) TransactionSupportedOperation operation) {
            if (append instanceof AddingRetries) {
                return;
            }
            if (operation.supportsEpochBump) {
                append = beforeAppend(transactionalId, partitions, append);
            }
            append = AddingRetries.around(
                    manager, transactionalId, producerId, producerEpoch, partitions, append, operation);
        }
    }

    private static Done withdraw(Collection<PartitionProduceResponse> answers) {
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
                ? answer(call)
                : broker.network().call(new Address.Broker(log.leader), call, CoordinatorGate.LIMIT);
    }

    private CompletableFuture<Done> answer(AwaitAdding call) {
        return logs.awaitEntry(broker.view().chosen(call.link()), logOf(call), call.transactionalId());
    }

    private int logOf(AwaitAdding call) {
        return broker.requests().apis().txnCoordinator().partitionFor(call.transactionalId());
    }
}

package io.twinlog.agent.groups.coordinator;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.producers.OrphanedOffsets;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.OpenOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.TransactionCoordinatorFencedException;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.requests.TransactionResult;

/** Moves the offsets of open transactions from one cluster's coordinator to the other's. */
public final class OpenOffsets {
    /** A transactional write is one batch, and each offset may have 4 KB of metadata. */
    private static final int MAX_IN_BATCH = 100;

    private OpenOffsets() {}

    /**
     * Aborts what the link's transactions have left open in this coordinator. The markers raise no epoch, so a producer
     * that goes on at the other cluster is not fenced when it comes back.
     */
    public static void abortAll(Coordinator coordinator, Coordinator.Operation<Set<Long>> producers) {
        Set<Long> open = coordinator.run(producers);
        if (!open.isEmpty()) {
            end(coordinator, producer -> open.contains(producer.producerId()), TransactionResult.ABORT);
        }
    }

    public static void end(Coordinator coordinator, Predicate<ProducerState> chosen, TransactionResult result) {
        try {
            Futures.await(Futures.all(coordinator.log().activeProducers().stream()
                    .filter(chosen)
                    .map(producer -> coordinator.end(producer, result))
                    .toList()));
        } catch (InvalidProducerEpochException | TransactionCoordinatorFencedException e) {
            throw new NoAnswer("a transaction's coordinator wrote its own marker meanwhile");
        }
    }

    /** Writes the offsets in their order, as their producers did. The transaction's own marker will end them. */
    public static void install(
            Coordinator coordinator, List<OpenOffset> offsets, UnaryOperator<Coordinator.Operation<Done>> guarded) {
        List<CompletableFuture<Done>> writes = new ArrayList<>();
        for (List<OpenOffset> batch : batches(offsets)) {
            OpenOffset first = batch.get(0);
            writes.add(coordinator.submitInTransaction(
                    first.producerId(), first.producerEpoch(), guarded.apply((shard, records) -> {
                        batch.forEach(
                                each -> records.add(GroupRecords.offset(each.group(), each.slot(), each.commit())));
                        return Done.DONE;
                    })));
        }
        Futures.await(Futures.all(writes));
    }

    private static List<List<OpenOffset>> batches(List<OpenOffset> offsets) {
        List<List<OpenOffset>> batches = new ArrayList<>();
        List<OpenOffset> batch = new ArrayList<>();
        for (OpenOffset offset : offsets) {
            if (batch.isEmpty() || batch.size() == MAX_IN_BATCH || batch.get(0).producerId() != offset.producerId()) {
                batch = new ArrayList<>();
                batches.add(batch);
            }
            batch.add(offset);
        }
        return batches;
    }

    public static void serveAborts(Broker broker) {
        broker.calls().serve(OrphanedOffsets.AbortOffsets.class, Access.NODE, (call, caller) -> {
            Coordinator coordinator =
                    new Coordinator(broker, broker.awaitLink(call.link()).spec(), call.log());
            try {
                abortAll(coordinator, (shard, records) -> Set.of(call.producerId()));
            } catch (ApiException e) {
                throw new NoAnswer("the groups' offsets cannot be written yet: " + e.getMessage());
            }
            return Done.DONE;
        });
    }
}

package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Doubts;
import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.broker.Receipts;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Says when a coordinator may act on what its log holds, for one link. The log serves other links and unlinked names too,
 * so it is never closed and its high watermark never held. What rests on it waits instead: answers and markers.
 */
public interface CoordinatorLogs {
    /** Whether the log may lack what the link's standby has. */
    boolean isInDoubt(Link link, Shadow log, int partition);

    /** False while the link may do without. */
    default boolean awaitsReceipts(Link link) {
        return true;
    }

    /** As {@link Receipts#crossed}, for all that the coordinator can have taken from its log by now. */
    CompletableFuture<Void> crossed(Link link, Shadow log, int partition);

    /** The same, for what it holds of one transactional ID. */
    default CompletableFuture<Void> entryCrossed(Link link, int partition, String transactionalId) {
        return crossed(link, Shadow.TRANSACTIONS, partition);
    }

    /** The same, for as long as an answer may wait. */
    default CompletableFuture<Done> awaitEntry(Link link, int partition, String transactionalId) {
        return entryCrossed(link, partition, transactionalId)
                .orTimeout(CoordinatorGate.LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                .handle((crossed, failure) -> {
                    if (failure != null) {
                        throw new NoAnswer("the transaction has yet to reach the standby");
                    }
                    return Done.DONE;
                });
    }

    /** What a step of a transaction waits for next, if one of the links may have let it go without a receipt. */
    default CompletableFuture<Void> synced(List<Link> links, Shadow log, int partition) {
        return CompletableFuture.completedFuture(null);
    }

    static CoordinatorLogs of(Broker broker) {
        EntryEnds ends = new EntryEnds();
        return new CoordinatorLogs() {
            @Override
            public boolean isInDoubt(Link link, Shadow log, int partition) {
                return broker.service(Doubts.class).isInDoubt(link, log, partition);
            }

            @Override
            public boolean awaitsReceipts(Link link) {
                Link now = broker.view().link(link.name());
                return now != null && broker.service(Protections.class).holding(now) == Protections.Holding.EVERYTHING;
            }

            /** A group coordinator shows only what is committed. A transaction coordinator loads to the log's end. */
            @Override
            public CompletableFuture<Void> crossed(Link link, Shadow log, int partition) {
                return crossed(link, log, partition, UnifiedLog::logEndOffset);
            }

            @Override
            public CompletableFuture<Void> entryCrossed(Link link, int partition, String transactionalId) {
                return crossed(
                        link,
                        Shadow.TRANSACTIONS,
                        partition,
                        local -> TransactionFence.entry(broker, transactionalId)
                                .map(entry -> ends.of(entry, local.latestEpoch().orElse(-1), local::logEndOffset))
                                .orElseGet(local::logEndOffset));
            }

            @Override
            public CompletableFuture<Void> synced(List<Link> links, Shadow log, int partition) {
                DegradedSyncs syncs = broker.service(DegradedSyncs.class);
                return syncs.sync(
                        links.stream().anyMatch(syncs::isDegraded)
                                ? List.of(new TopicPartition(log.sourceTopic(), partition))
                                : List.of());
            }

            private CompletableFuture<Void> crossed(
                    Link link, Shadow log, int partition, ToLongFunction<UnifiedLog> end) {
                TopicPartition name = new TopicPartition(log.sourceTopic(), partition);
                Receipts receipts = broker.service(Receipts.class);
                var local =
                        broker.server().replicaManager().onlinePartition(name).flatMap(Partition::log);
                return log == Shadow.TRANSACTIONS && local.isDefined()
                        ? receipts.crossed(link, name, end.applyAsLong(local.get()))
                        : receipts.crossed(link, name);
            }
        };
    }
}

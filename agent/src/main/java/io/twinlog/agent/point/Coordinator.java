package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.LoadedTransactions;
import io.twinlog.agent.producers.Owners;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kafka.coordinator.transaction.TransactionStateManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.transaction.CoordinatorEpochAndTxnMetadata;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;
import org.apache.kafka.server.common.RequestLocal;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.runtime.BoxedUnit;
import scala.util.Either;

/** What this broker's transaction coordinator holds. */
final class Coordinator {
    private final Broker broker;
    private final TransactionStateManager manager;
    final LoadedTransactions logs;

    Coordinator(Broker broker) {
        this.broker = broker;
        manager = broker.server().transactionCoordinator().transactionManager();
        logs = new LoadedTransactions(manager);
    }

    @Nullable
    CoordinatorEpochAndTxnMetadata find(String transactionalId) {
        Either<Errors, Option<CoordinatorEpochAndTxnMetadata>> state = manager.getTransactionState(transactionalId);
        return state.isRight() && state.toOption().get().isDefined()
                ? state.toOption().get().get()
                : null;
    }

    /** Null only for an ID that does not exist: it fails while the log is loading, or another broker's. */
    @Nullable
    CoordinatorEpochAndTxnMetadata require(String transactionalId) {
        return logs.steadily(() -> {
                    if (manager.getTransactionState(transactionalId).isLeft()) {
                        throw new NoAnswer("the coordinator of transactional ID " + transactionalId + " is changing");
                    }
                    return Optional.ofNullable(find(transactionalId));
                })
                .orElse(null);
    }

    /** Has Kafka store a state that is pending. */
    CompletableFuture<Void> store(CoordinatorEpochAndTxnMetadata known, TxnTransitMetadata next) {
        CompletableFuture<Void> stored = new CompletableFuture<>();
        manager.appendTransactionToLog(
                known.transactionMetadata().transactionalId(),
                known.coordinatorEpoch(),
                next,
                error -> {
                    if (error == Errors.NONE) {
                        stored.complete(null);
                    } else {
                        stored.completeExceptionally(new NoAnswer(error.message()));
                    }
                    return BoxedUnit.UNIT;
                },
                error -> false,
                RequestLocal.noCaching());
        // Kafka wakes the followers' fetches only after requests that it has handled itself.
        broker.server().replicaManager().tryCompleteActions();
        return stored;
    }

    int logOf(TransactionMetadata transaction) {
        return manager.partitionFor(transaction.transactionalId());
    }

    /** Tests each transaction under its own lock. */
    boolean any(Predicate<TransactionMetadata> test) {
        return logs.all().stream()
                .flatMap(log -> log.metadataPerTransactionalId().values().stream())
                .anyMatch(transaction -> transaction.inLock(() -> test.test(transaction)));
    }

    /**
     * The links whose points a transaction bears on. One that only commits offsets, and has no stored owner, could be any
     * writing link's.
     */
    static Set<UUID> linksOf(LinkView view, Collection<TopicPartition> partitions, long updatedMs) {
        Stream<Link> links;
        if (partitions.isEmpty() || !partitions.stream().allMatch(Coordinator::isOffsets)) {
            links = partitions.stream().flatMap(partition -> Stream.ofNullable(view.linkOfTopic(partition.topic())));
        } else if (Owners.isMark(updatedMs)) {
            links = Stream.ofNullable(Owners.of(view, partitions, updatedMs));
        } else {
            links = view.links().stream().filter(link -> link.state().inOffice());
        }
        return links.map(link -> link.spec().id()).collect(Collectors.toSet());
    }

    static boolean isOffsets(TopicPartition partition) {
        return partition.topic().equals(Shadow.OFFSETS.sourceTopic());
    }
}

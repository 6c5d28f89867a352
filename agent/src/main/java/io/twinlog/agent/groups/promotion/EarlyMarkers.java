package io.twinlog.agent.groups.promotion;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.groups.coordinator.CoordinatorInternals;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TransactionResult;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a transaction's marker behind the open offsets that a switchover brings, which it would otherwise leave open for
 * good. Its sender repeats a marker that is refused.
 */
public final class EarlyMarkers {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Kafka's arguments. */
    public record Marker(
            TopicPartition partition,
            long producerId,
            short producerEpoch,
            int coordinatorEpoch,
            TransactionResult result,
            short transactionVersion) {}

    private final Broker broker;

    public EarlyMarkers(Broker broker) {
        this.broker = broker;
    }

    /**
     * Null if Kafka may write the marker now.
     *
     * @param unsettled whether the coordinator is known to await a switchover's offsets
     */
    public @Nullable CompletableFuture<Void> intercept(Marker marker, BooleanSupplier unsettled) {
        // Before the other question, so that a promotion in between is seen by one of the two.
        List<Link> mirrored =
                broker.links().stream().filter(link -> link.phase().mirrors()).toList();
        if (unsettled.getAsBoolean()) {
            return refusal();
        }
        if (mirrored.isEmpty() || endsLocalOffsets(marker)) {
            return null;
        }
        // A broker that was frozen may have missed a whole switchover.
        return broker.network()
                .call(Address.CONTROLLER, new Store.ReadLinks(), TIMEOUT)
                .handle((now, failure) -> failure == null
                        && now.links().stream()
                                .map(Link::at)
                                .toList()
                                .containsAll(mirrored.stream().map(Link::at).toList()))
                .thenCompose(current -> current ? write(marker) : refusal());
    }

    /** Under transaction version 2, a marker has the epoch after its transaction's. */
    private boolean endsLocalOffsets(Marker marker) {
        var log = broker.server().replicaManager().localLog(marker.partition());
        return log.isDefined()
                && (log.get().hasOngoingTransaction(marker.producerId(), marker.producerEpoch())
                        || log.get().hasOngoingTransaction(marker.producerId(), (short) (marker.producerEpoch() - 1)));
    }

    private CompletableFuture<Void> write(Marker marker) {
        return CoordinatorInternals.runtime(broker)
                .scheduleTransactionCompletion(
                        "twinlog-marker",
                        marker.partition(),
                        marker.producerId(),
                        marker.producerEpoch(),
                        marker.coordinatorEpoch(),
                        marker.result(),
                        marker.transactionVersion());
    }

    private static CompletableFuture<Void> refusal() {
        return CompletableFuture.failedFuture(Errors.COORDINATOR_LOAD_IN_PROGRESS.exception());
    }
}

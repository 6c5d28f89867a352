package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.fence.Fence;
import io.twinlog.core.sync.ProducerIdRanges;
import java.util.EnumSet;
import java.util.Set;
import kafka.coordinator.transaction.TransactionCoordinator;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.transaction.ProducerIdManager;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;
import org.apache.kafka.server.common.ProducerIdsBlock;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.Tuple2;
import scala.util.Either;
import scala.util.Left;
import scala.util.Right;

/** Once a cluster has its own range of producer IDs, no producer that starts gets one from the shared range. */
public final class ProducerIdHooks {
    private static final Set<TransactionState> IDLE =
            EnumSet.of(TransactionState.EMPTY, TransactionState.COMPLETE_ABORT, TransactionState.COMPLETE_COMMIT);

    private ProducerIdHooks() {}

    /** Uses up a block that the broker still holds. Kafka then asks for the next, and tells the client to retry. */
    public static long issue(ProducerIdManager manager, ProducerIdsBlock block, long id) throws Exception {
        if (!isWithheld(id)) {
            return id;
        }
        boolean more = isWithheld(block.firstProducerId());
        while (more) {
            more = block.claimNextId().isPresent();
        }
        return manager.generateProducerId();
    }

    /**
     * Gives a transactional ID a new producer ID when its producer restarts, as Kafka does when its epochs run out.
     * Null lets Kafka go ahead.
     */
    public static @Nullable Either<Errors, Tuple2<Object, TxnTransitMetadata>> rotate(
            TransactionCoordinator coordinator,
            int timeoutMs,
            int coordinatorEpoch,
            TransactionMetadata transaction,
            Option<?> runningProducer) {
        if (runningProducer.isDefined()
                || !isOutdated(transaction.producerId())
                || transaction.pendingTransitionInProgress()
                || !IDLE.contains(transaction.state())) {
            return null;
        }
        try {
            long id = coordinator.producerIdManager().generateProducerId();
            return new Right<>(new Tuple2<>(
                    coordinatorEpoch,
                    transaction.prepareProducerIdRotation(id, timeoutMs, System.currentTimeMillis(), false)));
        } catch (Exception e) {
            return new Left<>(Errors.forException(e));
        }
    }

    /** A producer that starts on a standby is told at once that it cannot write, if its ID shows that it is new. */
    private static boolean isWithheld(long producerId) {
        Broker broker = Broker.running();
        return isOutdated(producerId)
                || (broker != null
                        && broker.links().stream().anyMatch(Fence::isFinal)
                        && producerId < broker.view().newProducers().firstId());
    }

    private static boolean isOutdated(long producerId) {
        Broker broker = Broker.running();
        return broker != null
                && ProducerIdRanges.isShared(producerId)
                && ProducerIdRanges.rangeOf(broker.view().image().producerIds().nextProducerId()) > 0;
    }
}

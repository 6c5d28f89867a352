package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.server.transaction.AddPartitionsToTxnManager;
import org.apache.kafka.server.transaction.AddPartitionsToTxnManager.AppendCallback;
import org.apache.kafka.server.transaction.AddPartitionsToTxnManager.TransactionSupportedOperation;

/**
 * Keeps one write waiting at its leader while its producer's last transaction is ending. Kafka gives up after 100 ms, or at
 * once under version 1, and the client then sleeps for up to a second. On a synchronous link the end takes a round trip, and
 * after a flip it may take seconds.
 */
public final class AddingRetries implements AppendCallback {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration LEAST_PAUSE = Duration.ofMillis(5);

    /** A pause is this part of the wait so far, so that a flip's producers do not swamp their coordinators. */
    private static final int PARTS = 20;

    private final Loop loop;
    private final boolean adds;
    private final BooleanSupplier isFenced;
    private final Consumer<AppendCallback> ask;
    private final AppendCallback append;
    private final long beganNanos;
    private volatile Map<TopicPartition, Errors> refused = Map.of();

    /** @param adds false under version 1, where the leader only asks whether the partition has been added */
    AddingRetries(
            Loop loop, boolean adds, BooleanSupplier isFenced, Consumer<AppendCallback> ask, AppendCallback append) {
        this.loop = loop;
        this.adds = adds;
        this.isFenced = isFenced;
        this.ask = ask;
        this.append = append;
        beganNanos = loop.nanos();
    }

    /** Offsets are left out, since their client may repeat them meanwhile. */
    public static AppendCallback around(
            AddPartitionsToTxnManager manager,
            String transactionalId,
            long producerId,
            short producerEpoch,
            Collection<TopicPartition> partitions,
            AppendCallback append,
            TransactionSupportedOperation operation) {
        Broker broker = Broker.running();
        if (broker == null
                || broker.links().stream().noneMatch(AddingRetries::writesSynchronously)
                || partitions.stream().anyMatch(partition -> Internal.isInternal(partition.topic()))) {
            return append;
        }
        return new AddingRetries(
                broker.service(AddedWrites.class).retries,
                operation.supportsEpochBump,
                () -> partitions.stream()
                        .map(partition -> broker.view().linkOfTopic(partition.topic()))
                        .filter(Objects::nonNull)
                        .anyMatch(link -> !link.phase().takesWrites()),
                again -> manager.addOrVerifyTransaction(
                        transactionalId, producerId, producerEpoch, partitions, again, operation),
                append);
    }

    private static boolean writesSynchronously(Link link) {
        return link.spec().synchronous() && link.phase().writerSide();
    }

    @Override
    public void complete(Map<TopicPartition, Errors> errors) {
        Duration waited = Duration.ofNanos(loop.nanos() - beganNanos);
        if (!errors.containsValue(Errors.CONCURRENT_TRANSACTIONS)) {
            // Under version 1 the write was for the transaction that has ended, and the partition may be in the next.
            Map<TopicPartition, Errors> all = new HashMap<>(adds ? Map.of() : refused);
            all.putAll(errors);
            append.complete(all);
        } else if (isFenced.getAsBoolean()) {
            // That transaction may never end here.
            Map<TopicPartition, Errors> moved = new HashMap<>(errors);
            moved.replaceAll(
                    (name, error) -> error == Errors.CONCURRENT_TRANSACTIONS ? Errors.NOT_LEADER_OR_FOLLOWER : error);
            append.complete(moved);
        } else if (waited.compareTo(PATIENCE) >= 0) {
            append.complete(errors);
        } else {
            refused = errors;
            loop.schedule(LEAST_PAUSE.plus(waited.dividedBy(PARTS)), () -> ask.accept(this));
        }
    }
}

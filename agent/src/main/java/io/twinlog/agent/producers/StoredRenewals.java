package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.fence.TransactionRequest;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.producers.RenewalMark;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.server.common.RequestLocal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;
import scala.runtime.BoxedUnit;

/** Stores a returning producer's new ID and its {@link RenewalMark} in one record, which Kafka's own transitions cannot. */
final class StoredRenewals {
    private static final Logger LOG = LoggerFactory.getLogger(StoredRenewals.class);
    /** Each holds a worker until its record is replicated, and all producers return at once. */
    private static final int MAX_AT_ONCE = 128;

    private final Broker broker;
    private final Semaphore room = new Semaphore(MAX_AT_ONCE);

    StoredRenewals(Broker broker) {
        this.broker = broker;
    }

    /** Gives the new producer ID, whose epoch is 0. Fails if the entry is no longer as judged, or the client must retry. */
    CompletableFuture<Long> renew(TransactionRequest asked, @Nullable Entry judged, int timeoutMs) {
        RenewalMark mark = RenewalMark.of(asked.producerId(), asked.producerEpoch());
        return store(
                asked,
                judged,
                () -> newProducerId().thenApply(newId -> Entry.renewed(asked.id(), judged, newId, timeoutMs, mark)));
    }

    /** The same, but it gives the producer its old identity back. */
    CompletableFuture<Long> restore(TransactionRequest asked, Entry judged) {
        Entry restored =
                judged.with(judged.id().restored(asked.producerEpoch())).updatedSince(System.currentTimeMillis());
        return store(asked, judged, () -> CompletableFuture.completedFuture(restored));
    }

    /** The same, but it only notes that this producer is the latest instance. */
    CompletableFuture<Long> noteStart(TransactionRequest asked, Entry judged) {
        Entry started = judged.with(judged.id().startedBy(asked.producerId(), asked.producerEpoch()));
        return store(asked, judged, () -> CompletableFuture.completedFuture(started));
    }

    private CompletableFuture<Long> store(
            TransactionRequest asked, @Nullable Entry judged, Supplier<CompletableFuture<Entry>> next) {
        if (!room.tryAcquire()) {
            return CompletableFuture.failedFuture(new NoAnswer("too many renewals at once"));
        }
        return next.get()
                .thenApplyAsync(
                        entry -> replace(asked, judged, entry), broker.threads().workers())
                .whenComplete((newId, failure) -> {
                    room.release();
                    if (failure != null && !(failure.getCause() instanceof NoAnswer)) {
                        LOG.warn("Could not give {} a new producer ID", asked.id(), failure);
                    }
                });
    }

    /** As for a producer without a transactional ID, for which Kafka stores nothing. */
    private CompletableFuture<Long> newProducerId() {
        CompletableFuture<Long> id = new CompletableFuture<>();
        Shard.coordinator(broker)
                .handleInitProducerId(
                        null,
                        0,
                        false,
                        false,
                        Option.empty(),
                        result -> {
                            if (result.error() == Errors.NONE) {
                                id.complete(result.producerId());
                            } else {
                                id.completeExceptionally(new NoAnswer("no producer ID: " + result.error()));
                            }
                            return BoxedUnit.UNIT;
                        },
                        RequestLocal.noCaching());
        return id;
    }

    private long replace(TransactionRequest asked, @Nullable Entry judged, Entry next) {
        long newId = next.id().producerId();
        Shard.loaded(broker, Shard.coordinator(broker).partitionFor(asked.id()))
                .replace(List.of(asked.id()), (name, present) -> {
                    if (!Objects.equals(present, judged)) {
                        throw new NoAnswer("transactional ID " + name + " has changed");
                    }
                    if (present != null && present.id().producerId() != newId) {
                        StoredLineages.ALL.takeOver(present.id(), newId);
                    }
                    return next;
                });
        LOG.info(
                "Gave {} producer ID {} for {} at epoch {}",
                asked.id(),
                newId,
                asked.producerId(),
                asked.producerEpoch());
        return newId;
    }
}

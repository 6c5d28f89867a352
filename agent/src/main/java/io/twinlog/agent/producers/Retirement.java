package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Marking;
import io.twinlog.core.producers.TransactionalId.State;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import kafka.coordinator.transaction.TransactionMarkerChannelManager;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.server.common.RequestLocal;
import org.apache.kafka.server.common.TransactionVersion;
import scala.runtime.BoxedUnit;

/** Ends an old writer's transactions, and marks its transactional IDs as ones that the new writer now speaks for. */
final class Retirement {
    private final Broker broker;
    private final TransactionMarkerChannelManager markers;
    private final Link link;
    /** What was open, as it was before the abort made it look like an orderly end. */
    private final Map<String, Entry> aborted = new ConcurrentHashMap<>();

    Retirement(Broker broker, TransactionMarkerChannelManager markers, Link link) {
        this.broker = broker;
        this.markers = markers;
        this.link = link;
    }

    List<String> aborted() {
        return aborted.keySet().stream().sorted().toList();
    }

    /** Fails with {@link NoAnswer} until the transactions have ended. */
    void retire(Shard shard) {
        List<Entry> entries = shard.entries();
        List<Entry> open = entries.stream()
                .filter(entry -> !entry.id().isIdle() && belongs(entry))
                .toList();
        if (!open.isEmpty()) {
            shard.requireEnoughReplicas();
            open.stream().filter(entry -> entry.id().state() == State.OPEN).forEach(this::abort);
            broker.server().replicaManager().tryCompleteActions();
            // Kafka retries a refused completion only when this thread wakes, which without markers takes up to 30 s.
            markers.wakeup();
            throw new NoAnswer("transaction " + open.get(0).name() + " has not ended");
        }
        int tag = Marking.tag(link.spec().id());
        shard.replace(entries.stream().map(Entry::name).toList(), (name, present) -> {
            if (present == null || !present.id().isIdle()) {
                return null;
            }
            Entry last = present.id().mark() == null ? aborted.getOrDefault(name, present) : present;
            return last.with(last.id().retired(tag));
        });
    }

    /** A transaction with only offsets so far may be the link's, and an abort is always safe. */
    private boolean belongs(Entry entry) {
        return entry.topics().stream().anyMatch(link.spec()::coversTopic)
                || entry.topics().stream().allMatch(Internal::isInternal);
    }

    private void abort(Entry entry) {
        aborted.put(entry.name(), entry);
        // Version 2 raises the epoch, so that the producer cannot go on unawares. The next attempt sees the outcome.
        Shard.coordinator(broker)
                .handleEndTransaction(
                        entry.name(),
                        entry.id().producerId(),
                        entry.id().producerEpoch(),
                        TransactionResult.ABORT,
                        TransactionVersion.TV_2,
                        (error, producerId, epoch) -> BoxedUnit.UNIT,
                        RequestLocal.noCaching());
    }
}

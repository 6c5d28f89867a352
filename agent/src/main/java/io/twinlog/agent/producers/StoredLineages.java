package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.producers.Lineages;
import java.nio.ByteBuffer;
import org.apache.kafka.coordinator.transaction.TransactionLog;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;
import org.jspecify.annotations.Nullable;

/** Joins the process's {@link Lineages} to each reading and writing of a transaction log, be it this cluster's or a shadow. */
public final class StoredLineages {
    static final Lineages ALL = new Lineages();

    private StoredLineages() {}

    /** Before Kafka stores a transition of its own. A start leaves the entry empty, and a new producer ID has epoch 0. */
    public static void note(String transactionalId, TxnTransitMetadata next) {
        Broker broker = Broker.running();
        boolean starts = next.txnState() == TransactionState.EMPTY;
        if (broker == null || broker.links().isEmpty() || !(starts || next.producerEpoch() == 0)) {
            return;
        }
        Shard.coordinator(broker)
                .transactionManager()
                .getTransactionMetadata(transactionalId)
                .filter(present -> present.producerEpoch() >= 0)
                .ifPresent(present -> {
                    if (starts) {
                        ALL.takeOver(Entry.of(present).id(), next.producerId());
                    } else {
                        ALL.inherit(present.producerId(), next.producerId());
                    }
                });
    }

    public static byte[] append(TxnTransitMetadata entry, byte[] value) {
        return ALL.append(entry.producerId(), value);
    }

    public static void read(TransactionLog.ReadResult read, @Nullable ByteBuffer rest) {
        if (rest != null && rest.hasRemaining() && read instanceof TransactionLog.TxnRecord found) {
            ALL.read(found.metadata().producerId(), rest);
        }
    }
}

package io.twinlog.agent.broker;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import kafka.coordinator.transaction.TransactionStateManager;
import org.apache.kafka.coordinator.transaction.TxnMetadataCacheEntry;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;

/**
 * The only way to the logs that Kafka's transaction coordinator has loaded. Kafka lists a log before it has resumed the
 * transactions in it. An entry that changes in between fails the load, and the log then counts as loading for good.
 */
public final class LoadedTransactions {
    private static final Field STATE_LOCK = Private.field(TransactionStateManager.class, "stateLock");

    private final TransactionStateManager manager;
    private final ReentrantReadWriteLock stateLock;

    public LoadedTransactions(TransactionStateManager manager) {
        this.manager = manager;
        stateLock = Private.get(STATE_LOCK, manager, ReentrantReadWriteLock.class);
    }

    /** Kafka resumes the transactions that it finds decided while it still has the lock under which it loaded them. */
    public boolean isLoadingOnThisThread() {
        return stateLock.isWriteLockedByCurrentThread();
    }

    /** Runs while no log is being loaded or unloaded. The caller must not hold a transaction's own lock. */
    public <T> T steadily(Supplier<T> action) {
        stateLock.readLock().lock();
        try {
            return action.get();
        } finally {
            stateLock.readLock().unlock();
        }
    }

    /** Empty unless Kafka has loaded the log in this epoch, and resumed what it found there. */
    public Optional<TxnMetadataCacheEntry> of(int partition, int coordinatorEpoch) {
        return steadily(() -> OptionConverters.toJava(
                        manager.transactionMetadataCache().get(partition)))
                .filter(log -> log.coordinatorEpoch() == coordinatorEpoch);
    }

    public List<TxnMetadataCacheEntry> all() {
        return steadily(() -> List.copyOf(
                CollectionConverters.asJava(manager.transactionMetadataCache()).values()));
    }
}

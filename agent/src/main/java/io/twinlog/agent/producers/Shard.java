package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.LoadedTransactions;
import io.twinlog.agent.broker.Private;
import io.twinlog.agent.records.LocalAppend;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.PartitionId;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import kafka.cluster.Partition;
import kafka.coordinator.transaction.TransactionCoordinator;
import kafka.coordinator.transaction.TransactionMarkerChannelManager;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.coordinator.transaction.TransactionLog;
import org.apache.kafka.coordinator.transaction.TransactionLogConfig;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.coordinator.transaction.TxnMetadataCacheEntry;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.common.TransactionVersion;
import org.jspecify.annotations.Nullable;

/** One loaded partition of this broker's transaction coordinator, in one coordinator epoch. */
final class Shard {
    private static final Field MARKERS = Private.field(TransactionCoordinator.class, "txnMarkerChannelManager");
    private static final int MAX_BATCH_RECORDS = 500;

    /** An open transaction lists its partitions, and the topic's limit on a batch is 1 MB by default. */
    private static final int MAX_BATCH_BYTES = 256 << 10;

    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(3);

    final int index;
    private final Broker broker;
    private final TxnMetadataCacheEntry cache;

    /** @param old null if Kafka had no entry, and {@code fresh} holds the place */
    private record Swap(@Nullable TransactionMetadata old, TransactionMetadata fresh, SimpleRecord record) {}

    private Shard(Broker broker, int index, TxnMetadataCacheEntry cache) {
        this.broker = broker;
        this.index = index;
        this.cache = cache;
    }

    static TransactionCoordinator coordinator(Broker broker) {
        return broker.requests().apis().txnCoordinator();
    }

    /** The leader epoch of each partition, by index, that this broker leads. */
    static Map<Integer, Integer> led(Broker broker) {
        return broker.view().ledBy(broker.brokerId(), Topic.TRANSACTION_STATE_TOPIC_NAME);
    }

    static Map<Integer, PartitionRegistration> partitions(Broker broker) {
        TopicImage topic = broker.view().image().topics().getTopic(Topic.TRANSACTION_STATE_TOPIC_NAME);
        return topic == null ? Map.of() : topic.partitions();
    }

    static Shard loaded(Broker broker, int index) {
        return Optional.ofNullable(led(broker).get(index))
                .flatMap(epoch -> new LoadedTransactions(coordinator(broker).transactionManager()).of(index, epoch))
                .map(cache -> new Shard(broker, index, cache))
                .orElseThrow(() -> new NoAnswer("transaction coordinator " + index + " is not loaded on broker "
                        + broker.brokerId() + "; if that lasts, see its log, or restart it"));
    }

    static boolean verifiesWrites(Broker broker) {
        return new TransactionLogConfig(broker.server().config()).transactionPartitionVerificationEnable();
    }

    static boolean mayWrite(Broker broker, Request request, String transactionalId) {
        return broker.requests()
                .apis()
                .authHelper()
                .authorize(request.context(), AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, transactionalId);
    }

    /** Raises the coordinator epoch, so that Kafka drops what it has under way and loads the log again. */
    NoAnswer reload(int lowestEpoch) {
        TopicIdPartition log = broker.server().replicaManager().topicIdPartition(log());
        Store.Bump bump = new Store.Bump(new PartitionId(LinkView.id(log.topicId()), index), epoch(), lowestEpoch);
        broker.network().await(Address.CONTROLLER, new Store.BumpEpochs(List.of(bump)), WRITE_TIMEOUT);
        return new NoAnswer("transaction coordinator " + index + " is loading again");
    }

    int epoch() {
        return cache.coordinatorEpoch();
    }

    /** Kafka logs an error for each write that it refuses, and the steps retry quickly. */
    private void requireEnoughReplicas() {
        if (broker.server().replicaManager().onlinePartition(log()).exists(Partition::isUnderMinIsr)) {
            throw new NoAnswer(log() + " has too few replicas in sync; start the brokers that hold it");
        }
    }

    private TopicPartition log() {
        return new TopicPartition(Topic.TRANSACTION_STATE_TOPIC_NAME, index);
    }

    List<Entry> entries() {
        return cache.metadataPerTransactionalId().values().stream()
                .map(Entry::of)
                .toList();
    }

    /** Whether an ID's last transaction that held anything was no link's. */
    boolean isOutside(String name) {
        TransactionMetadata kafkas = cache.metadataPerTransactionalId().get(name);
        return kafkas != null && broker.service(Owners.class).isOutside(kafkas);
    }

    /**
     * Replaces entries, in the log and then in memory. Kafka's own transitions cannot change a producer ID at will.
     *
     * @param change gives an ID's new entry from its present one, if any; null leaves it
     */
    void replace(Collection<String> names, BiFunction<String, @Nullable Entry, @Nullable Entry> change) {
        List<Swap> swaps = new ArrayList<>();
        try {
            int bytes = 0;
            for (String name : names) {
                Optional<Swap> swap = reserve(name, change);
                swap.ifPresent(swaps::add);
                bytes += swap.map(one -> one.record().value().remaining()).orElse(0);
                if (swaps.size() == MAX_BATCH_RECORDS || bytes >= MAX_BATCH_BYTES) {
                    commit(swaps);
                    bytes = 0;
                }
            }
            commit(swaps);
        } finally {
            swaps.forEach(this::cancel);
        }
    }

    /** A pending transition keeps Kafka's own away, and makes clients retry. */
    private Optional<Swap> reserve(String name, BiFunction<String, @Nullable Entry, @Nullable Entry> change) {
        TransactionMetadata old = cache.metadataPerTransactionalId().get(name);
        if (old == null) {
            Entry created = change.apply(name, null);
            if (created == null) {
                return Optional.empty();
            }
            TransactionMetadata fresh = created.toKafkas();
            fresh.pendingState(Optional.of(fresh.state()));
            if (cache.metadataPerTransactionalId().putIfAbsent(name, fresh) != null) {
                throw new NoAnswer("transactional ID " + name + " is changing");
            }
            return Optional.of(swap(null, fresh));
        }
        return old.inLock(() -> {
            Entry present = Entry.of(old);
            Entry changed = change.apply(name, present);
            if (changed == null || changed.equals(present)) {
                return Optional.empty();
            }
            // A decided transaction is pending until its last marker has landed, which may be never.
            if (old.pendingTransitionInProgress() && !isDecided(old)) {
                throw new NoAnswer("transactional ID " + name + " is changing");
            }
            Swap swap = swap(old, changed.toKafkas());
            if (!isDecided(old)) {
                old.pendingState(Optional.of(old.state()));
            }
            return Optional.of(swap);
        });
    }

    private Swap swap(@Nullable TransactionMetadata old, TransactionMetadata fresh) {
        TransactionVersion level = coordinator(broker).transactionManager().transactionVersionLevel();
        return new Swap(
                old,
                fresh,
                new SimpleRecord(
                        System.currentTimeMillis(),
                        TransactionLog.keyToBytes(fresh.transactionalId()),
                        TransactionLog.valueToBytes(fresh.prepareNoTransit(), level)));
    }

    private static boolean isDecided(TransactionMetadata kafkas) {
        return Owners.isDecided(kafkas.state());
    }

    /** A decided transaction is resumed, as when Kafka loads it. */
    private void install(TransactionMetadata fresh) {
        TxnTransitMetadata completion = fresh.inLock(() -> {
            fresh.pendingState(Optional.empty());
            return isDecided(fresh) ? fresh.prepareComplete(System.currentTimeMillis()) : null;
        });
        cache.metadataPerTransactionalId().put(fresh.transactionalId(), fresh);
        if (completion != null) {
            var markers = (TransactionMarkerChannelManager) Private.run(() -> MARKERS.get(coordinator(broker)));
            boolean commit = fresh.state() == TransactionState.PREPARE_COMMIT;
            markers.addTxnMarkersToSend(epoch(), TransactionResult.forId(commit), fresh, completion);
        }
    }

    private void commit(List<Swap> swaps) {
        if (swaps.isEmpty()) {
            return;
        }
        requireEnoughReplicas();
        SimpleRecord[] records = swaps.stream().map(Swap::record).toArray(SimpleRecord[]::new);
        Futures.await(LocalAppend.replicated(
                broker,
                broker.server().replicaManager().topicIdPartition(log()),
                MemoryRecords.withRecords(Compression.NONE, records),
                WRITE_TIMEOUT));
        swaps.forEach(swap -> install(swap.fresh()));
        swaps.clear();
        if (loaded(broker, index).cache != cache) {
            throw new NoAnswer("transaction coordinator " + index + " was loaded again");
        }
    }

    private void cancel(Swap swap) {
        if (swap.old() == null) {
            cache.metadataPerTransactionalId().remove(swap.fresh().transactionalId());
        } else if (!isDecided(swap.old())) {
            release(swap.old());
        }
    }

    private static void release(TransactionMetadata kafkas) {
        kafkas.inLock(() -> {
            kafkas.pendingState(Optional.empty());
            return kafkas;
        });
    }
}

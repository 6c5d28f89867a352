package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.records.LocalAppend;
import io.twinlog.core.Futures;
import io.twinlog.core.call.NoAnswer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import kafka.cluster.Partition;
import kafka.coordinator.transaction.TransactionCoordinator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.coordinator.transaction.TransactionLog;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TxnMetadataCacheEntry;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.common.TransactionVersion;
import org.jspecify.annotations.Nullable;
import scala.Option;

/** One loaded partition of this broker's transaction coordinator, in one coordinator epoch. */
final class Shard {
    private static final int MAX_BATCH_RECORDS = 500;
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(3);

    final int index;
    private final Broker broker;
    private final TxnMetadataCacheEntry cache;

    /** @param old null if Kafka had no entry, and {@code fresh} holds the place */
    private record Swap(@Nullable TransactionMetadata old, TransactionMetadata fresh) {}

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
        Map<Integer, Integer> led = new TreeMap<>();
        partitions(broker).forEach((index, partition) -> {
            if (partition.leader == broker.brokerId()) {
                led.put(index, partition.leaderEpoch);
            }
        });
        return led;
    }

    static Map<Integer, PartitionRegistration> partitions(Broker broker) {
        TopicImage topic = broker.view().image().topics().getTopic(Topic.TRANSACTION_STATE_TOPIC_NAME);
        return topic == null ? Map.of() : topic.partitions();
    }

    static Shard loaded(Broker broker, int index) {
        Option<TxnMetadataCacheEntry> cache = coordinator(broker)
                .transactionManager()
                .transactionMetadataCache()
                .get(index);
        if (cache.isEmpty()
                || !Objects.equals(led(broker).get(index), cache.get().coordinatorEpoch())) {
            throw new NoAnswer("transaction coordinator " + index + " is not loaded on broker " + broker.brokerId());
        }
        return new Shard(broker, index, cache.get());
    }

    int epoch() {
        return cache.coordinatorEpoch();
    }

    /** Kafka logs an error for each write that it refuses, and the steps retry quickly. */
    void requireEnoughReplicas() {
        if (broker.server().replicaManager().onlinePartition(log()).exists(Partition::isUnderMinIsr)) {
            throw new NoAnswer(log() + " has too few replicas in sync");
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

    /**
     * Replaces entries, in the log and then in memory. Kafka's own transitions cannot change a producer ID at will.
     *
     * @param change gives an ID's new entry from its present one, if any; null leaves it
     */
    void replace(Collection<String> names, BiFunction<String, @Nullable Entry, @Nullable Entry> change) {
        List<Swap> swaps = new ArrayList<>();
        try {
            for (String name : names) {
                reserve(name, change).ifPresent(swaps::add);
                if (swaps.size() == MAX_BATCH_RECORDS) {
                    commit(swaps);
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
            return Optional.of(new Swap(null, fresh));
        }
        return old.inLock(() -> {
            Entry present = Entry.of(old);
            Entry changed = change.apply(name, present);
            if (changed == null || changed.equals(present)) {
                return Optional.empty();
            }
            if (old.pendingTransitionInProgress()) {
                throw new NoAnswer("transactional ID " + name + " is changing");
            }
            Swap swap = new Swap(old, changed.toKafkas());
            old.pendingState(Optional.of(old.state()));
            return Optional.of(swap);
        });
    }

    private void commit(List<Swap> swaps) {
        if (swaps.isEmpty()) {
            return;
        }
        requireEnoughReplicas();
        TransactionVersion level = coordinator(broker).transactionManager().transactionVersionLevel();
        SimpleRecord[] records = swaps.stream()
                .map(Swap::fresh)
                .map(fresh -> new SimpleRecord(
                        System.currentTimeMillis(),
                        TransactionLog.keyToBytes(fresh.transactionalId()),
                        TransactionLog.valueToBytes(fresh.prepareNoTransit(), level)))
                .toArray(SimpleRecord[]::new);
        Futures.await(LocalAppend.replicated(
                broker,
                broker.server().replicaManager().topicIdPartition(log()),
                MemoryRecords.withRecords(Compression.NONE, records),
                WRITE_TIMEOUT));
        for (Swap swap : swaps) {
            release(swap.fresh());
            cache.metadataPerTransactionalId().put(swap.fresh().transactionalId(), swap.fresh());
        }
        swaps.clear();
        if (loaded(broker, index).cache != cache) {
            throw new NoAnswer("transaction coordinator " + index + " was loaded again");
        }
    }

    private void cancel(Swap swap) {
        if (swap.old() == null) {
            cache.metadataPerTransactionalId().remove(swap.fresh().transactionalId());
        } else {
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

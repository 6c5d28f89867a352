package io.twinlog.groups;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;

/** A consumer of one partition that commits after each poll, and remembers what happened to it. */
final class RunningConsumer extends Application implements ConsumerRebalanceListener {
    /** In place of a group protocol: the consumer is given its partition. */
    static final String ASSIGN = "assign";

    final String group;
    private final Clients clients;
    private final String protocol;
    private final TopicPartition partition;
    private final List<Long> read = new CopyOnWriteArrayList<>();
    private final AtomicInteger partitionsTaken = new AtomicInteger();
    private volatile boolean assigned;

    RunningConsumer(Clients clients, String group, String protocol, TopicPartition partition) {
        this.clients = clients;
        this.group = group;
        this.protocol = protocol;
        this.partition = partition;
        start();
    }

    /** The offsets that it was given, in order. */
    List<Long> read() {
        checkAlive();
        return List.copyOf(read);
    }

    boolean isAssigned() {
        return assigned;
    }

    /** How often its partition was revoked or lost. */
    int partitionsTaken() {
        return partitionsTaken.get();
    }

    @Override
    void work() {
        boolean assigns = protocol.equals(ASSIGN);
        try (KafkaConsumer<String, String> consumer =
                clients.consumer("group.id", group, "group.protocol", assigns ? "classic" : protocol)) {
            if (assigns) {
                consumer.assign(List.of(partition));
            } else {
                consumer.subscribe(List.of(partition.topic()), this);
            }
            boolean uncommitted = false;
            while (!isClosing()) {
                var records = consumer.poll(Duration.ofMillis(50));
                records.forEach(record -> read.add(record.offset()));
                uncommitted = (uncommitted || !records.isEmpty()) && !commit(consumer);
            }
        }
    }

    private static boolean commit(KafkaConsumer<String, String> consumer) {
        try {
            consumer.commitSync();
            return true;
        } catch (CommitFailedException | RebalanceInProgressException e) {
            return false;
        }
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        partitionsTaken.addAndGet(partitions.size());
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        assigned |= !partitions.isEmpty();
    }
}

package io.twinlog.agent.migration;

import io.twinlog.agent.migration.SourceTransactions.Unfinished;
import io.twinlog.core.NoAnswer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.coordinator.transaction.generated.TransactionLogKey;
import org.apache.kafka.coordinator.transaction.generated.TransactionLogValue;
import org.jspecify.annotations.Nullable;

/** Kafka 2.8 cannot list its transactions, so its coordinators' log is read instead: whole at first, and then what is new. */
final class TransactionLogTail implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final long MOST_IDLE_POLLS = SourceCluster.TIMEOUT.dividedBy(POLL);

    private final SourceCluster source;
    private final Map<String, Unfinished> unfinished = new HashMap<>();
    private @Nullable KafkaConsumer<byte[], byte[]> consumer;

    TransactionLogTail(SourceCluster source) {
        this.source = source;
    }

    synchronized Map<String, Unfinished> unfinished() {
        try {
            if (consumer == null) {
                Map<String, Object> settings = source.clientSettings();
                settings.putAll(Map.of(
                        ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
                        "earliest",
                        ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG,
                        false,
                        ConsumerConfig.RECEIVE_BUFFER_CONFIG,
                        -1,
                        // The next look at the ends waits behind a fetch.
                        ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG,
                        (int) POLL.toMillis()));
                consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
            }
            readToEnd(consumer);
            return Map.copyOf(unfinished);
        } catch (KafkaException e) {
            throw SourceCluster.failure("show " + Topic.TRANSACTION_STATE_TOPIC_NAME, e);
        }
    }

    private void readToEnd(KafkaConsumer<byte[], byte[]> reader) {
        if (reader.assignment().isEmpty()) {
            reader.assign(reader.partitionsFor(Topic.TRANSACTION_STATE_TOPIC_NAME).stream()
                    .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
                    .toList());
        }
        int idle = 0;
        for (var end : reader.endOffsets(reader.assignment()).entrySet()) {
            while (reader.position(end.getKey()) < end.getValue()) {
                ConsumerRecords<byte[], byte[]> records = reader.poll(POLL);
                records.forEach(this::apply);
                idle = records.isEmpty() ? idle + 1 : 0;
                if (idle > MOST_IDLE_POLLS) {
                    throw new NoAnswer("the source does not serve " + end.getKey());
                }
            }
        }
    }

    private void apply(ConsumerRecord<byte[], byte[]> record) {
        ByteBufferAccessor key = new ByteBufferAccessor(ByteBuffer.wrap(record.key()));
        String id = new TransactionLogKey(key, key.readShort()).transactionalId();
        unfinished.remove(id);
        if (record.value() == null) {
            return;
        }
        ByteBufferAccessor bytes = new ByteBufferAccessor(ByteBuffer.wrap(record.value()));
        TransactionLogValue value = new TransactionLogValue(bytes, bytes.readShort());
        // A transaction that has ended is stored without partitions.
        if (value.transactionPartitions() != null
                && !value.transactionPartitions().isEmpty()) {
            unfinished.put(
                    id,
                    new Unfinished(
                            value.producerId(),
                            value.transactionStartTimestampMs(),
                            value.transactionPartitions().stream()
                                    .flatMap(topic -> topic.partitionIds().stream()
                                            .map(index -> new TopicPartition(topic.topic(), index)))
                                    .collect(Collectors.toSet()),
                            value.transactionStatus() == TransactionState.ONGOING.id()));
        }
    }

    @Override
    public synchronized void close() {
        if (consumer != null) {
            consumer.close();
            consumer = null;
            unfinished.clear();
        }
    }
}

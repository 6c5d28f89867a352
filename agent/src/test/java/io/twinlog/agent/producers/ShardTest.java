package io.twinlog.agent.producers;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.Private;
import io.twinlog.agent.broker.TestBroker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import kafka.coordinator.transaction.TransactionStateManager;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardTest {
    @Test
    void aLogIsNotHandedOutWhileKafkaStillResumesItsTransactions(@TempDir Path folder) throws Exception {
        TestBroker node = new TestBroker(folder, Map.of());
        node.run(null, Map.of());
        TestBroker.apply(node.broker, leadingTheTransactionLog());
        ReentrantReadWriteLock loading = Private.get(
                Private.field(TransactionStateManager.class, "stateLock"),
                Shard.coordinator(node.broker).transactionManager(),
                ReentrantReadWriteLock.class);

        loading.writeLock().lock();
        CompletableFuture<Shard> shard = CompletableFuture.supplyAsync(() -> Shard.loaded(node.broker, 0));
        try {
            while (!shard.isDone() && !loading.hasQueuedThreads()) {
                Thread.sleep(1);
            }
            assertThat(shard).isNotDone();
        } finally {
            loading.writeLock().unlock();
        }
        assertThat(shard).succeedsWithin(Duration.ofMinutes(1));
        node.stop();
    }

    private static MetadataImage leadingTheTransactionLog() {
        Uuid id = Uuid.randomUuid();
        MetadataDelta delta =
                new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
        delta.replay(
                new TopicRecord().setName(Topic.TRANSACTION_STATE_TOPIC_NAME).setTopicId(id));
        delta.replay(new PartitionRecord()
                .setTopicId(id)
                .setPartitionId(0)
                .setReplicas(List.of(TestBroker.ID))
                .setIsr(List.of(TestBroker.ID))
                .setLeader(TestBroker.ID)
                .setLeaderEpoch(0));
        return delta.apply(MetadataProvenance.EMPTY);
    }
}

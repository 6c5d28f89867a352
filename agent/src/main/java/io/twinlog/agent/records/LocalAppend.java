package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.NoAnswer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceResponse.PartitionResponse;
import org.apache.kafka.server.common.RequestLocal;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/** Appends to a partition that this broker leads, as Kafka's coordinators do. */
public final class LocalAppend {
    private LocalAppend() {}

    /** Gives the first record's offset once the whole ISR has the records, or fails with {@link NoAnswer}. */
    public static CompletableFuture<Long> replicated(
            Broker broker, TopicIdPartition partition, MemoryRecords records, Duration timeout) {
        CompletableFuture<Long> appended = new CompletableFuture<>();
        ReplicaManager replicas = broker.server().replicaManager();
        replicas.appendRecords(
                timeout.toMillis(),
                (short) -1,
                true,
                AppendOrigin.COORDINATOR,
                CollectionConverters.asScala(Map.of(partition, records)),
                responses -> {
                    PartitionResponse response = responses.values().iterator().next();
                    if (response.error == Errors.NONE) {
                        appended.complete(response.baseOffset);
                    } else {
                        appended.completeExceptionally(
                                new NoAnswer(partition.topicPartition() + ": " + response.error));
                    }
                    return BoxedUnit.UNIT;
                },
                statistics -> BoxedUnit.UNIT,
                RequestLocal.noCaching(),
                CollectionConverters.asScala(Map.of()),
                (short) 0);
        replicas.tryCompleteActions();
        return appended;
    }
}

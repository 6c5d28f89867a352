package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import java.time.Duration;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.network.Request;

/**
 * A leader cannot tell a batch that has overtaken its producer's first from one of a producer that it has forgotten. So a former
 * leader that is sent such a first batch by librdkafka says so. See journal/bugs/overtaking-batches.md.
 */
public final class FirstBatches {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** librdkafka's default delivery timeout. It takes a new epoch when a batch times out, which ends the wait sooner. */
    private static final long AWAITED_NANOS = Duration.ofMinutes(5).toNanos();

    private final Broker broker;
    private final Recent<AwaitFirstBatch, Long> heardNanos;
    private final Recent<AwaitFirstBatch, Boolean> told;

    /** To the leader of that epoch. Under a later one, the batch may have been stored and lost. */
    record AwaitFirstBatch(String topic, int index, int leaderEpoch, long producerId, int producerEpoch)
            implements Call<Done> {}

    FirstBatches(Broker broker, int capacity) {
        this.broker = broker;
        heardNanos = new Recent<>(capacity);
        told = new Recent<>(capacity);
        broker.provide(FirstBatches.class, this);
        broker.calls().serve(AwaitFirstBatch.class, Access.NODE, (call, caller) -> {
            heardNanos.put(call, System.nanoTime());
            return Done.DONE;
        });
    }

    public void arrived(Write write) {
        if (!Clients.isLibrdkafka(write.client()) || broker.view().protocol() < ProtocolVersion.SEVENTH) {
            return;
        }
        write.forEachPart((name, records) -> {
            RecordBatch batch = records == null ? null : records.firstBatch();
            if (batch != null && batch.hasProducerId() && batch.baseSequence() == 0) {
                tellLeader(write.request(), name, batch);
            }
        });
    }

    private void tellLeader(Request request, TopicPartition name, RecordBatch batch) {
        PartitionRegistration state = Logs.registration(broker, name);
        Link link = broker.view().linkOfTopic(name.topic());
        // A standby's leader keeps its epoch through a failover, which may lose the batch.
        if (state == null
                || !state.hasLeader()
                || state.leader == broker.brokerId()
                || link == null
                || !link.phase().takesWrites()
                || !broker.requests()
                        .apis()
                        .authHelper()
                        .authorize(request.context(), AclOperation.WRITE, ResourceType.TOPIC, name.topic())) {
            return;
        }
        var call = new AwaitFirstBatch(
                name.topic(), name.partition(), state.leaderEpoch, batch.producerId(), batch.producerEpoch());
        if (told.put(call, true) == null) {
            broker.network().call(new Address.Broker(state.leader), call, TIMEOUT);
        }
    }

    /** Only for a producer that the log does not know. */
    boolean isAwaited(TopicPartition name, int leaderEpoch, long producerId, short epoch) {
        Long heard =
                heardNanos.get(new AwaitFirstBatch(name.topic(), name.partition(), leaderEpoch, producerId, epoch));
        return heard != null && System.nanoTime() - heard < AWAITED_NANOS;
    }
}

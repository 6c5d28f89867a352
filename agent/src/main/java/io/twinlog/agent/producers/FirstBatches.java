package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.network.Request;

/**
 * A leader cannot tell a batch that has overtaken its producer's first from one of a producer that it has forgotten. So a former
 * leader that is sent such a first batch by librdkafka says so. That includes a leader of the old writer, after a flip that lost
 * nothing. See journal/bugs/overtaking-batches.md.
 */
public final class FirstBatches {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** librdkafka's default delivery timeout. It takes a new epoch when a batch times out, which ends the wait sooner. */
    private static final long AWAITED_NANOS = Duration.ofMinutes(5).toNanos();

    private final Broker broker;
    private final Listeners listeners;
    private final Recent<AwaitFirstBatch, Long> heardNanos;
    private final Recent<Call<Done>, Boolean> told;

    /** To the leader of that epoch. Under a later one, the batch may have been stored and lost. */
    record AwaitFirstBatch(String topic, int index, int leaderEpoch, long producerId, int producerEpoch)
            implements Call<Done> {}

    /** To any broker of the other cluster, which knows its leader. */
    record RelayFirstBatch(String topic, int index, long producerId, int producerEpoch) implements Call<Done> {}

    FirstBatches(Broker broker, int capacity) {
        this.broker = broker;
        listeners = new Listeners(broker);
        broker.requests().before(ApiKeys.PRODUCE, this::arrivedAtOldWriter);
        broker.calls().serve(RelayFirstBatch.class, Access.NODE, (call, caller) -> relay(call));
        heardNanos = new Recent<>(capacity);
        told = new Recent<>(capacity);
        broker.provide(FirstBatches.class, this);
        broker.calls().serve(AwaitFirstBatch.class, Access.NODE, (call, caller) -> {
            heardNanos.put(call, System.nanoTime());
            return Done.DONE;
        });
    }

    public void arrived(Write write) {
        if (Clients.isLibrdkafka(write.client()) && broker.view().protocol() >= ProtocolVersion.SEVENTH) {
            forEachFirst(write, (name, batch) -> tellLeader(write.request(), name, batch));
        }
    }

    private static void forEachFirst(Write write, BiConsumer<TopicPartition, RecordBatch> action) {
        write.forEachPart((name, records) -> {
            RecordBatch batch = records == null ? null : records.firstBatch();
            if (batch != null && batch.hasProducerId() && batch.baseSequence() == 0) {
                action.accept(name, batch);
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
                || !mayWrite(request, name)) {
            return;
        }
        tell(
                new Address.Broker(state.leader),
                new AwaitFirstBatch(
                        name.topic(), name.partition(), state.leaderEpoch, batch.producerId(), batch.producerEpoch()));
    }

    /** A following listener turns such a write away before its path begins. */
    private boolean arrivedAtOldWriter(Request request) {
        Followed followed = Clients.isLibrdkafka(request.context()) ? listeners.of(request) : null;
        for (Link link : followed == null ? List.<Link>of() : followed.links()) {
            if (link.state().inOffice() || broker.protocolWith(link) < ProtocolVersion.SEVENTH) {
                continue;
            }
            forEachFirst(broker.writes().of(request).read(broker.view()), (name, batch) -> {
                if (link.spec().coversTopic(name.topic()) && mayWrite(request, name)) {
                    tell(
                            Address.peer(link.spec()),
                            new RelayFirstBatch(
                                    name.topic(), name.partition(), batch.producerId(), batch.producerEpoch()));
                }
            });
        }
        return false;
    }

    /** After a lossy failover it may be a late copy of one that was acknowledged, and will not come. */
    private Done relay(RelayFirstBatch call) {
        LinkView view = broker.view();
        Link link = view.linkOfTopic(call.topic());
        PartitionRegistration state = Logs.registration(broker, new TopicPartition(call.topic(), call.index()));
        if (link != null
                && state != null
                && state.hasLeader()
                && view.promotion(link).filter(cuts -> !cuts.lossy()).isPresent()) {
            tell(
                    new Address.Broker(state.leader),
                    new AwaitFirstBatch(
                            call.topic(), call.index(), state.leaderEpoch, call.producerId(), call.producerEpoch()));
        }
        return Done.DONE;
    }

    private void tell(Address whom, Call<Done> call) {
        if (told.put(call, true) == null) {
            broker.network().call(whom, call, TIMEOUT);
        }
    }

    private boolean mayWrite(Request request, TopicPartition name) {
        return broker.requests()
                .apis()
                .authHelper()
                .authorize(request.context(), AclOperation.WRITE, ResourceType.TOPIC, name.topic());
    }

    /** Only for a producer that the log does not know. */
    boolean isAwaited(TopicPartition name, int leaderEpoch, long producerId, short epoch) {
        Long heard =
                heardNanos.get(new AwaitFirstBatch(name.topic(), name.partition(), leaderEpoch, producerId, epoch));
        return heard != null && System.nanoTime() - heard < AWAITED_NANOS;
    }
}

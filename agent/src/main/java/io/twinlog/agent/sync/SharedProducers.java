package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.agent.producers.SharedIds;
import io.twinlog.core.Call;
import io.twinlog.core.Refusal;
import io.twinlog.core.sync.Names;
import io.twinlog.core.sync.OldProducerIds;
import io.twinlog.core.sync.ProducerIdRanges;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Finds the running producers whose IDs date from before the cluster had a range of its own. A log remembers a
 * producer for a day after it has gone, so they are told by their open connections instead.
 */
public final class SharedProducers {
    private static final Duration SWEEP_PAUSE = Duration.ofSeconds(30);

    private final Broker broker;
    private final LocalMetadata metadata;

    /** By connection: the producer that got its ID or writes on it, if its ID is a shared one. */
    private final Map<String, Optional<String>> connections = new ConcurrentHashMap<>();

    /** To each broker: answers once it has applied this offset, and so issues no more shared IDs. */
    record ListSharedProducers(long metadataOffset) implements Call<Producers> {}

    record Producers(List<String> names) {}

    SharedProducers(Broker broker, LocalMetadata metadata) {
        this.broker = broker;
        this.metadata = metadata;
        broker.provide(SharedProducers.class, this);
        broker.requests().after(ApiKeys.INIT_PRODUCER_ID, this::noteIssued);
        broker.calls().serve(ListSharedProducers.class, Access.NODE, (call, caller) -> list(call));
        broker.threads().repeat("producers", SWEEP_PAUSE, this::forgetClosed);
    }

    /** Blocks until every live broker issues IDs from the cluster's own range, and names the producers with older ones. */
    List<String> moveToOwnRange() {
        long offset = metadata.change(new ControllerCalls.ClaimProducerIds()).offset();
        return metadata.askEveryBroker(new ListSharedProducers(offset)).stream()
                .flatMap(answer -> answer.names().stream())
                .distinct()
                .toList();
    }

    /** Whether a producer with one of this cluster's old IDs could still meet that cluster's producer of the same ID. */
    boolean isUnsettledWith(String clusterId) {
        LinkView view = metadata.seen().view();
        long next = view.image().producerIds().nextProducerId();
        return OldProducerIds.of(view.attachment(OldProducerIds.OWNER, OldProducerIds.KEY, OldProducerIds.class), next)
                .filter(old -> old.mayMeet(clusterId))
                .isPresent();
    }

    /** Blocks. */
    void settleWith(String clusterId) {
        if (isUnsettledWith(clusterId)) {
            metadata.change(new ControllerCalls.ClaimProducerIds(clusterId));
        }
    }

    /** Blocks until no transactional producer of this cluster can use a shared ID again. */
    void fenceIdle() {
        fenceIdle(null);
    }

    /** @param among the only IDs to fence; null for all */
    void fenceIdle(@Nullable Set<Long> among) {
        TopicImage log = broker.view().image().topics().getTopic(Topic.TRANSACTION_STATE_TOPIC_NAME);
        if (log == null || (among != null && among.isEmpty())) {
            return;
        }
        List<SharedIds.Fenced> answers = metadata.askEveryBroker(new SharedIds.FenceSharedIds(among));
        List<String> unfinished =
                answers.stream().flatMap(answer -> answer.unfinished().stream()).toList();
        if (!unfinished.isEmpty()) {
            throw new Refusal("These transactional IDs on the standby have a transaction open under a producer ID that"
                    + " the writer may have issued too: " + Names.some(unfinished)
                    + "; restart their producers or let the transactions time out, and repeat the command.");
        }
        if (answers.stream()
                        .flatMap(answer -> answer.done().stream())
                        .distinct()
                        .count()
                < log.partitions().size()) {
            throw new Refusal("A partition of the standby's " + Topic.TRANSACTION_STATE_TOPIC_NAME
                    + " has no leader; start the brokers that hold it, and repeat the command.");
        }
    }

    private Producers list(ListSharedProducers call) {
        metadata.reach(call.metadataOffset());
        forgetClosed();
        return new Producers(names());
    }

    List<String> names() {
        return connections.values().stream()
                .flatMap(Optional::stream)
                .distinct()
                .toList();
    }

    public void note(Write write) {
        String connection = write.client().connectionId();
        long id = write.producerId();
        if (!connections.containsKey(connection) && (!ProducerIdRanges.isShared(id) || mayWrite(write))) {
            connections.put(
                    connection, ProducerIdRanges.isShared(id) ? describe(write.request(), id) : Optional.empty());
        }
    }

    /** A client that knows both clusters may take its ID from one, and write only to the other. */
    private AbstractResponse noteIssued(Request request, AbstractResponse response) {
        long id = ((InitProducerIdResponse) response).data().producerId();
        if (ProducerIdRanges.isShared(id)) {
            connections.put(request.context().connectionId(), describe(request, id));
        }
        return response;
    }

    private static Optional<String> describe(Request request, long id) {
        // It writes to no linked topic, and would restart only with its broker.
        if (Clients.isRemoteLogMetadata(request.context())) {
            return Optional.empty();
        }
        return Optional.of("'" + Clients.id(request.context()) + "' at "
                + request.context().clientAddress().getHostAddress() + " (ID " + id + ")");
    }

    /** Otherwise a client with no rights could keep a link from being created. */
    private boolean mayWrite(Write write) {
        return write.topics().stream()
                .anyMatch(topic -> broker.requests()
                        .apis()
                        .authHelper()
                        .authorize(write.client(), AclOperation.WRITE, ResourceType.TOPIC, topic.name()));
    }

    private void forgetClosed() {
        if (connections.isEmpty()) {
            return;
        }
        List<kafka.network.Processor> processors = broker.server().socketServer().dataPlaneAcceptors().values().stream()
                .flatMap(acceptor -> CollectionConverters.asJava(acceptor.processors()).stream())
                .toList();
        connections
                .keySet()
                .removeIf(id -> processors.stream()
                        .noneMatch(processor -> processor.channel(id).isDefined()));
    }
}

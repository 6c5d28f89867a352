package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Openings;
import io.twinlog.agent.fence.CoordinatorLogs;
import io.twinlog.agent.fence.OffsetLinks;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.producers.LostMarkers;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarkerTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;
import org.apache.kafka.network.Request;

/**
 * The leader's check of markers, which are writes. It meets those that were already on their way when the link
 * changed or a lease ran out, and an operator's abort. The request's other markers go through.
 */
final class MarkerFence {
    /** A coordinator retries at once, so a refusal that may pass is made to take a while. */
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final Broker broker;
    private final CoordinatorLogs logs;
    private final OffsetLinks offsets;
    private final MarkerOwners owners;
    private final Loop loop;
    private final Set<Request> paused = Collections.newSetFromMap(Collections.synchronizedMap(new WeakHashMap<>()));
    private final Map<Request, Map<Long, Map<TopicPartition, Errors>>> refusals =
            Collections.synchronizedMap(new WeakHashMap<>());

    private final MarkerOrder order = new MarkerOrder();

    MarkerFence(Broker broker, CoordinatorLogs logs, OffsetLinks offsets, MarkerOwners owners) {
        this.logs = logs;
        this.offsets = offsets;
        this.owners = owners;
        this.broker = broker;
        this.loop = broker.threads().loop("marker-fence");
    }

    void install() {
        broker.requests().before(ApiKeys.WRITE_TXN_MARKERS, this::intercept);
        broker.requests().after(ApiKeys.WRITE_TXN_MARKERS, this::addRefusals);
        broker.requests().after(ApiKeys.WRITE_TXN_MARKERS, this::checkAgain);
    }

    private boolean intercept(Request request) {
        LinkView view = broker.view();
        if (mayBeOvertaken(request) && !view.links().isEmpty()) {
            broker.requests().fail(request, Errors.NOT_LEADER_OR_FOLLOWER.exception());
            return true;
        }
        if (owners.asksFirst(request)) {
            return true;
        }
        List<WritableTxnMarker> markers =
                request.body(WriteTxnMarkersRequest.class).data().markers();
        Map<Long, Map<TopicPartition, Errors>> refused = new HashMap<>();
        boolean mayPass = false;
        for (WritableTxnMarker marker : markers) {
            for (WritableTxnMarkerTopic topic : marker.topics()) {
                Link link = view.linkOfTopic(topic.name());
                for (int index : topic.partitionIndexes()) {
                    TopicPartition partition = new TopicPartition(topic.name(), index);
                    Errors error = link == null
                            ? checkOffsets(marker.producerId(), partition)
                            : check(link, partition, Clients.sendsMarkers(request.context()));
                    if (error == Errors.NONE && Clients.sendsMarkers(request.context())) {
                        error = checkLoss(marker, partition);
                    }
                    mayPass |= error == Errors.NOT_LEADER_OR_FOLLOWER;
                    // Left to Kafka, it would go unchecked into the log of a replica that is elected meanwhile.
                    if (error == Errors.NONE && link != null && !isLedAndOpen(link, partition)) {
                        error = Errors.NOT_LEADER_OR_FOLLOWER;
                    }
                    boolean mayBeLinked = link != null
                            || (Coordinator.isOffsets(partition)
                                    && !view.links().isEmpty());
                    if (error != Errors.NONE
                            || (mayBeLinked
                                    && Clients.sendsMarkers(request.context())
                                    && isRepeat(marker, partition))) {
                        refused.computeIfAbsent(marker.producerId(), id -> new HashMap<>())
                                .put(partition, error);
                    }
                }
            }
        }
        if (refused.isEmpty()) {
            return false;
        }
        if (mayPass && paused.add(request)) {
            loop.schedule(PAUSE, () -> broker.requests().resume(request));
            return true;
        }
        markers.removeIf(marker -> strip(
                marker, refused.getOrDefault(marker.producerId(), Map.of()).keySet()));
        refusals.put(request, refused);
        return false;
    }

    private boolean mayBeOvertaken(Request request) {
        if (!Clients.sendsMarkers(request.context())
                || MarkerRequests.endOneEpoch(
                        request.body(WriteTxnMarkersRequest.class).data().markers())) {
            return false;
        }
        RequestContext context = request.context();
        String sender = context.listenerName() + " " + context.principal() + " " + Clients.id(context);
        return !order.admits(request, sender, context.connectionId());
    }

    /**
     * A coordinator must always try again: it may have seen a switchover open before this broker has. The final point
     * waits for its markers, but not for an operator's.
     */
    private Errors check(Link link, TopicPartition partition, boolean fromCoordinator) {
        if (Markers.isRetired(link)) {
            return fromCoordinator ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.UNSUPPORTED_FOR_MESSAGE_FORMAT;
        }
        if (!fromCoordinator && !link.phase().takesWrites()) {
            return Errors.NOT_LEADER_OR_FOLLOWER;
        }
        scala.Option<Partition> local = broker.server().replicaManager().onlinePartition(partition);
        boolean closed = local.isDefined()
                && local.get().isLeader()
                && !broker.service(Openings.class).isOpen(link, local.get());
        return !closed && broker.service(Leases.class).holds(link) ? Errors.NONE : Errors.NOT_LEADER_OR_FOLLOWER;
    }

    /**
     * Whether the producer has gone on here since this marker's transaction ended. A failover or a loss can keep that, and lose the
     * coordinator's record of the end. Kafka would refuse the marker, and the coordinator never try again.
     */
    private boolean isRepeat(WritableTxnMarker marker, TopicPartition partition) {
        var log = broker.server().replicaManager().onlinePartition(partition).flatMap(Partition::leaderLogIfLocal);
        if (log.isEmpty()) {
            return false;
        }
        synchronized (Internals.lock(log.get())) {
            return (MarkerRequests.endOneEpoch(List.of(marker))
                            && log.get().hasOngoingTransaction(marker.producerId(), marker.producerEpoch()))
                    || log.get()
                            .producerStateManager()
                            .lastEntry(marker.producerId())
                            .filter(producer -> producer.producerEpoch() > marker.producerEpoch())
                            .isPresent();
        }
    }

    /** An operator's abort passes, as the way out. */
    private Errors checkLoss(WritableTxnMarker marker, TopicPartition partition) {
        LostMarkers lost = broker.service(LostMarkers.class);
        if (lost.holds(partition, marker.producerId())) {
            return Errors.NOT_LEADER_OR_FOLLOWER;
        }
        lost.ending(partition, marker.producerId(), marker.transactionResult());
        return Errors.NONE;
    }

    private boolean isLedAndOpen(Link link, TopicPartition partition) {
        scala.Option<Partition> local = broker.server().replicaManager().onlinePartition(partition);
        return local.isDefined()
                && local.get().isLeader()
                && broker.service(Openings.class).isOpen(link, local.get());
    }

    /** A log that may have lost a transaction's offsets would commit it without them. */
    private Errors checkOffsets(long producerId, TopicPartition partition) {
        boolean doubted = Coordinator.isOffsets(partition)
                && offsets.ofMarker(producerId, partition.partition()).stream()
                        .anyMatch(link -> logs.isInDoubt(link, Shadow.OFFSETS, partition.partition()));
        return doubted ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.NONE;
    }

    /** True if nothing is left of the marker. */
    private static boolean strip(WritableTxnMarker marker, Set<TopicPartition> refused) {
        for (WritableTxnMarkerTopic topic : marker.topics()) {
            topic.partitionIndexes().removeIf(index -> refused.contains(new TopicPartition(topic.name(), index)));
        }
        marker.topics().removeIf(topic -> topic.partitionIndexes().isEmpty());
        return marker.topics().isEmpty();
    }

    /** An operator's abort that met the fence on its way may lie beyond the final point. */
    private AbstractResponse checkAgain(Request request, AbstractResponse response) {
        if (Clients.sendsMarkers(request.context())) {
            return response;
        }
        Map<Long, Map<TopicPartition, Errors>> all = ((WriteTxnMarkersResponse) response).errorsByProducerId();
        all.values()
                .forEach(errors -> errors.replaceAll((partition, error) -> {
                    Link link = broker.view().linkOfTopic(partition.topic());
                    return link == null || error != Errors.NONE ? error : check(link, partition, false);
                }));
        return new WriteTxnMarkersResponse(all);
    }

    private AbstractResponse addRefusals(Request request, AbstractResponse response) {
        order.answered(request);
        Map<Long, Map<TopicPartition, Errors>> all = refusals.remove(request);
        if (all == null) {
            return response;
        }
        ((WriteTxnMarkersResponse) response)
                .errorsByProducerId()
                .forEach((producerId, errors) ->
                        all.computeIfAbsent(producerId, id -> new HashMap<>()).putAll(errors));
        return new WriteTxnMarkersResponse(all);
    }
}

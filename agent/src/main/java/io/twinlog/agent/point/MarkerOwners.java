package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.OffsetLinks;
import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.network.Request;

/** Asks a marker's sender whose transaction it ends, if this broker did not take its offsets. It then waits for no other link. */
final class MarkerOwners {
    private static final Duration CALL_LIMIT = Duration.ofSeconds(1);
    private static final Pattern SENDER = Pattern.compile("broker-(\\d{1,9})-txn-marker-sender");

    /** To a transaction coordinator. */
    record ListEndingOwners(Set<Long> producerIds) implements Call<EndingOwners> {}

    record EndingOwners(List<EndingOwner> owners) {}

    record EndingOwner(long producerId, Set<UUID> links) {}

    private record Marker(long producerId, int log) {}

    private final Broker broker;
    private final OffsetLinks offsets;
    private final Set<Request> asked = Collections.newSetFromMap(Collections.synchronizedMap(new WeakHashMap<>()));

    MarkerOwners(Broker broker, Markers markers, OffsetLinks offsets) {
        this.broker = broker;
        this.offsets = offsets;
        broker.calls().serve(ListEndingOwners.class, Access.NODE, (call, caller) -> list(markers, call));
    }

    /** True if the request comes again with the answer. Without one its markers wait for every link, and their retry asks anew. */
    boolean asksFirst(Request request) {
        Matcher sender = SENDER.matcher(Clients.id(request.context()));
        LinkView view = broker.view();
        if (!TransactionOwners.areStored(view) || !sender.matches()) {
            return false;
        }
        List<Marker> unknown = request.body(WriteTxnMarkersRequest.class).markers().stream()
                .flatMap(marker -> marker.partitions().stream()
                        .filter(Coordinator::isOffsets)
                        .map(log -> new Marker(marker.producerId(), log.partition())))
                .filter(marker -> !offsets.knows(marker.producerId(), marker.log()))
                .toList();
        if (unknown.isEmpty() || !isFromBroker(request) || !asked.add(request)) {
            return false;
        }
        var call = new ListEndingOwners(unknown.stream().map(Marker::producerId).collect(Collectors.toSet()));
        broker.network()
                .call(new Address.Broker(Integer.parseInt(sender.group(1))), call, CALL_LIMIT)
                .thenAccept(answer -> learn(unknown, answer))
                .whenCompleteAsync(
                        (done, failure) -> broker.requests().resume(request),
                        broker.threads().workers());
        return true;
    }

    private boolean isFromBroker(Request request) {
        return broker.requests()
                .apis()
                .authHelper()
                .authorize(
                        request.context(),
                        AclOperation.CLUSTER_ACTION,
                        ResourceType.CLUSTER,
                        Resource.CLUSTER_NAME,
                        false,
                        false,
                        1);
    }

    private void learn(List<Marker> unknown, EndingOwners answer) {
        Map<Long, List<Marker>> byProducer = unknown.stream().collect(Collectors.groupingBy(Marker::producerId));
        for (EndingOwner owner : answer.owners()) {
            byProducer
                    .getOrDefault(owner.producerId(), List.of())
                    .forEach(marker -> offsets.learn(marker.producerId(), marker.log(), owner.links()));
        }
    }

    private static EndingOwners list(Markers markers, ListEndingOwners call) {
        return new EndingOwners(markers.gate().endings().stream()
                .filter(ending -> call.producerIds().contains(ending.markers().producerId()))
                .map(ending -> new EndingOwner(ending.markers().producerId(), ending.links()))
                .toList());
    }
}

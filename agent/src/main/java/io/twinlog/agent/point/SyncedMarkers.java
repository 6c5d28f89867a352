package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.fence.DegradedSyncs;
import io.twinlog.agent.fence.OffsetLinks;
import io.twinlog.core.link.Link;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;
import org.apache.kafka.network.Request;

/**
 * While a link is degraded, a coordinator hears of a marker of version 1 only once every in-sync replica has it on its disk.
 * No standby may have it, and if a loss of power took it, nothing would tell which transaction it had ended.
 */
final class SyncedMarkers {
    private final Broker broker;
    private final OffsetLinks offsets;
    private final DegradedSyncs syncs;

    SyncedMarkers(Broker broker, OffsetLinks offsets) {
        this.broker = broker;
        this.offsets = offsets;
        syncs = broker.service(DegradedSyncs.class);
    }

    void install() {
        broker.requests().hold(ApiKeys.WRITE_TXN_MARKERS, this::synced);
    }

    private CompletableFuture<?> synced(Request request, AbstractResponse response) {
        if (broker.links().stream().noneMatch(syncs::isDegraded)) {
            return CompletableFuture.completedFuture(null);
        }
        var answers = ((WriteTxnMarkersResponse) response).errorsByProducerId();
        Set<TopicPartition> logs = new HashSet<>();
        for (var marker : request.body(WriteTxnMarkersRequest.class).data().markers()) {
            answers.getOrDefault(marker.producerId(), Map.of()).forEach((name, error) -> {
                if (error == Errors.NONE
                        && !MarkerRequests.endOneEpoch(List.of(marker))
                        && linksOf(marker.producerId(), name).anyMatch(syncs::isDegraded)) {
                    logs.add(name);
                }
            });
        }
        return syncs.sync(logs);
    }

    private Stream<Link> linksOf(long producerId, TopicPartition name) {
        return Coordinator.isOffsets(name)
                ? offsets.ofMarker(producerId, name.partition()).stream()
                : Stream.ofNullable(broker.view().linkOfTopic(name.topic()));
    }
}

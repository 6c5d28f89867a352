package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.OffsetLinks;
import io.twinlog.agent.log.SyncedLogs;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.HashMap;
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
    /** The answer then goes anyway: the replica has failed, and Kafka will stop counting on it. */
    private static final Duration LIMIT = Duration.ofSeconds(5);

    private final Broker broker;
    private final OffsetLinks offsets;

    /** To each broker with such a replica. */
    record SyncMarkers(Set<Log> logs) implements Call<Done> {}

    record Log(String topic, int partition) {}

    SyncedMarkers(Broker broker, OffsetLinks offsets) {
        this.broker = broker;
        this.offsets = offsets;
    }

    void install() {
        broker.requests().hold(ApiKeys.WRITE_TXN_MARKERS, this::synced);
        broker.calls().serve(SyncMarkers.class, Access.NODE, (call, caller) -> {
            SyncedLogs.flush(
                    broker,
                    SyncedLogs.named(
                            broker, call.logs().stream().map(log -> new TopicPartition(log.topic(), log.partition()))));
            return Done.DONE;
        });
    }

    private CompletableFuture<?> synced(Request request, AbstractResponse response) {
        if (broker.links().stream().noneMatch(this::isDegraded)) {
            return CompletableFuture.completedFuture(null);
        }
        var answers = ((WriteTxnMarkersResponse) response).errorsByProducerId();
        Map<Integer, Set<Log>> byBroker = new HashMap<>();
        for (var marker : request.body(WriteTxnMarkersRequest.class).data().markers()) {
            answers.getOrDefault(marker.producerId(), Map.of()).forEach((name, error) -> {
                var state = broker.view().partitions(name.topic()).get(name.partition());
                if (error == Errors.NONE
                        && state != null
                        && !MarkerRequests.endOneEpoch(List.of(marker))
                        && linksOf(marker.producerId(), name).anyMatch(this::isDegraded)) {
                    for (int replica : state.isr) {
                        byBroker.computeIfAbsent(replica, first -> new HashSet<>())
                                .add(new Log(name.topic(), name.partition()));
                    }
                }
            });
        }
        return Futures.all(byBroker.entrySet().stream()
                .map(logs -> broker.network()
                        .call(new Address.Broker(logs.getKey()), new SyncMarkers(logs.getValue()), LIMIT)
                        .exceptionally(failure -> Done.DONE))
                .toList());
    }

    private Stream<Link> linksOf(long producerId, TopicPartition name) {
        return Coordinator.isOffsets(name)
                ? offsets.ofMarker(producerId, name.partition()).stream()
                : Stream.ofNullable(broker.view().linkOfTopic(name.topic()));
    }

    private boolean isDegraded(Link link) {
        return broker.service(Protections.class).holding(link) == Protections.Holding.UNLESS_LATE;
    }
}

package io.twinlog.agent.point;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.server.common.TransactionVersion;
import org.apache.kafka.server.util.RequestAndCompletionHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins the marker requests that wait for one broker. Kafka makes a request of nearly every transaction, and sends a
 * broker the next only once the last is replicated. Past a few dozen a second they queue for seconds, each broker's by
 * a different time, and a point cannot keep a commit before its last marker. For the marker channel's thread.
 *
 * <p>On a synchronous link an answer takes a round trip. So markers that can do no harm by being late use further connections.
 */
final class MarkerRequests {
    private static final Logger LOG = LoggerFactory.getLogger(MarkerRequests.class);

    private static final int LANES = 8;

    /** Kafka's client keeps one connection for each node ID. No broker has a negative one. */
    private final Map<Lane, Integer> aliases = new HashMap<>();

    private record Lane(int broker, int index) {
        boolean takes(RequestAndCompletionHandler part) {
            return index == 0 || endOneEpoch(markersOf(part));
        }
    }

    private final Map<Integer, List<RequestAndCompletionHandler>> waiting = new HashMap<>();
    private final Set<Lane> busy = new HashSet<>();

    /** Takes the requests that Kafka has just made, and returns those to send now. */
    Collection<RequestAndCompletionHandler> join(Collection<RequestAndCompletionHandler> made, long nowMs) {
        made.forEach(request -> waiting.computeIfAbsent(request.destination.id(), broker -> new ArrayList<>())
                .add(request));
        List<RequestAndCompletionHandler> ready = new ArrayList<>();
        waiting.forEach((broker, queue) -> {
            for (int index = 0; index < LANES && !queue.isEmpty(); index++) {
                Lane lane = new Lane(broker, index);
                if (queue.stream().anyMatch(lane::takes) && busy.add(lane)) {
                    ready.add(takeJoined(lane, queue, nowMs));
                    break;
                }
            }
        });
        waiting.values().removeIf(List::isEmpty);
        return ready;
    }

    /** Those of transaction version 2 cannot end their producer's next transaction. */
    static boolean endOneEpoch(List<WritableTxnMarker> markers) {
        return markers.stream()
                .allMatch(marker -> marker.transactionVersion() >= TransactionVersion.TV_2.featureLevel());
    }

    private static List<WritableTxnMarker> markersOf(RequestAndCompletionHandler part) {
        return ((WriteTxnMarkersRequest.Builder) part.request).data.markers();
    }

    private Node through(Lane lane, Node broker) {
        if (lane.index() == 0) {
            return broker;
        }
        int next = Integer.MIN_VALUE + aliases.size();
        return new Node(aliases.computeIfAbsent(lane, first -> next), broker.host(), broker.port());
    }

    /** Answers go by producer, so a second request for one waits its turn. */
    private RequestAndCompletionHandler takeJoined(Lane lane, List<RequestAndCompletionHandler> queue, long nowMs) {
        WriteTxnMarkersRequestData data = new WriteTxnMarkersRequestData();
        List<RequestAndCompletionHandler> parts = new ArrayList<>();
        Set<Long> producers = new HashSet<>();
        for (RequestAndCompletionHandler part :
                queue.stream().filter(lane::takes).toList()) {
            List<WritableTxnMarker> markers = markersOf(part);
            if (markers.stream().anyMatch(marker -> producers.contains(marker.producerId()))) {
                break;
            }
            markers.forEach(marker -> producers.add(marker.producerId()));
            data.markers().addAll(markers);
            parts.add(part);
        }
        queue.removeAll(new HashSet<>(parts));
        return new RequestAndCompletionHandler(
                nowMs,
                through(lane, parts.get(parts.size() - 1).destination),
                new WriteTxnMarkersRequest.Builder(data),
                response -> answered(lane, parts, response));
    }

    /** Each handler looks only for its own markers. On a lost connection they find their leaders anew, the waiting ones too. */
    private void answered(Lane lane, List<RequestAndCompletionHandler> parts, ClientResponse response) {
        busy.remove(lane);
        int broker = lane.broker();
        List<RequestAndCompletionHandler> told = new ArrayList<>(parts);
        if (response.wasDisconnected() && waiting.containsKey(broker)) {
            told.addAll(waiting.remove(broker));
        }
        told.forEach(part -> tell(part, response));
    }

    /** As in Kafka's client, one handler's failure does not keep the answer from the others. */
    private static void tell(RequestAndCompletionHandler part, ClientResponse response) {
        try {
            part.handler.onComplete(response);
        } catch (RuntimeException e) {
            LOG.error("The answer to a request for markers could not be handled", e);
        }
    }
}

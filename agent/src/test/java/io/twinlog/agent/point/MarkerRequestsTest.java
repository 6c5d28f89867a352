package io.twinlog.agent.point;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.server.util.RequestAndCompletionHandler;
import org.junit.jupiter.api.Test;

class MarkerRequestsTest {
    private final MarkerRequests requests = new MarkerRequests();
    private final List<Long> answered = new ArrayList<>();

    @Test
    void joinsWhatWaitsForOneBrokerAndDelaysNoOther() {
        RequestAndCompletionHandler first = join(request(1, 10)).get(0);
        assertThat(join(request(1, 11), request(2, 12), request(1, 13)))
                .map(MarkerRequestsTest::producers)
                .containsExactly(List.of(12L));

        answer(first, false);
        RequestAndCompletionHandler second = join().get(0);
        answer(second, false);

        assertThat(producers(second)).containsExactly(11L, 13L);
        assertThat(answered).containsExactly(10L, 11L, 13L);
        assertThat(join()).isEmpty();
    }

    @Test
    void keepsTwoRequestsOfOneProducerApartAndInOrder() {
        RequestAndCompletionHandler first = join(request(1, 10), request(1, 11), request(1, 10), request(1, 12))
                .get(0);

        answer(first, false);

        assertThat(producers(first)).containsExactly(10L, 11L);
        assertThat(producers(join().get(0))).containsExactly(10L, 12L);
    }

    @Test
    void onlyMarkersOfVersion2UseAnotherConnection() {
        RequestAndCompletionHandler second = request(1, 11);
        ((WriteTxnMarkersRequest.Builder) second.request).data.markers().get(0).setTransactionVersion((byte) 2);
        join(request(1, 10));

        assertThat(join(second))
                .singleElement()
                .matches(sent -> sent.destination.id() < 0 && sent.destination.port() == 1);
        assertThat(join(request(1, 12))).isEmpty();
    }

    @Test
    void aLostConnectionAlsoFailsWhatWaits() {
        RequestAndCompletionHandler first = join(request(1, 10)).get(0);
        join(request(1, 11));

        answer(first, true);

        assertThat(answered).containsExactly(10L, 11L);
        assertThat(join(request(1, 12))).map(MarkerRequestsTest::producers).containsExactly(List.of(12L));
    }

    private List<RequestAndCompletionHandler> join(RequestAndCompletionHandler... made) {
        return List.copyOf(requests.join(List.of(made), 0));
    }

    private RequestAndCompletionHandler request(int broker, long producerId) {
        WriteTxnMarkersRequestData data = new WriteTxnMarkersRequestData();
        data.markers().add(new WritableTxnMarker().setProducerId(producerId));
        return new RequestAndCompletionHandler(
                0,
                new Node(broker, "localhost", 1),
                new WriteTxnMarkersRequest.Builder(data),
                response -> answered.add(producerId));
    }

    private static void answer(RequestAndCompletionHandler request, boolean disconnected) {
        request.handler.onComplete(new ClientResponse(null, null, "", 0, 0, disconnected, null, null, null));
    }

    private static List<Long> producers(RequestAndCompletionHandler request) {
        return ((WriteTxnMarkersRequest.Builder) request.request)
                .data.markers().stream().map(WritableTxnMarker::producerId).toList();
    }
}

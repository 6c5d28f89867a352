package io.twinlog.agent.follow;

import io.twinlog.agent.broker.Clients;
import io.twinlog.core.producers.Recent;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.network.Request;

/**
 * Keeps a writer that may have been replaced from teaching its topics to anyone. A client that still sends its work here
 * knows them already. It hears them again, without leaders: otherwise it would keep dialling those, or its group would rebalance.
 */
final class StaleTopics {
    private static final int MAX_CLIENTS = 100_000;
    private static final long STAYS_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A Java client that has sent fewer is in no group yet. */
    private static final int REQUESTS_TO_JOIN = 6;

    private record Client(InetAddress address, String id) {
        static Client of(Request request) {
            return new Client(request.context().clientAddress, Clients.id(request.context()));
        }
    }

    /** @param correlationId goes on rising over a client's connections, while a namesake that starts begins anew */
    private record Visit(int correlationId, long nanos) {}

    private final Recent<Client, Visit> staying = new Recent<>(MAX_CLIENTS);

    /** For a request that was meant for one of the writer's leaders or coordinators. */
    void turnedAway(Request request) {
        staying.put(Client.of(request), new Visit(request.header().correlationId(), System.nanoTime()));
    }

    private boolean knowsThem(Request request) {
        Visit last = staying.get(Client.of(request));
        return last != null
                && request.header().correlationId() > last.correlationId()
                && request.startTimeNanos() - last.nanos() < STAYS_NANOS;
    }

    /** Whether {@link #withhold} leaves an answer that is true, and does no harm. */
    boolean mayAnswer(Request request) {
        boolean starts = Clients.isJava(request.context()) && request.header().correlationId() < REQUESTS_TO_JOIN;
        return BrokerLists.namesNoTopic(request)
                || knowsThem(request)
                || (starts && !request.body(MetadataRequest.class).isAllTopics());
    }

    void withhold(Request request, MetadataResponse response) {
        boolean known = knowsThem(request);
        for (var topic : response.data().topics()) {
            if (topic.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()
                    || (topic.errorCode() == Errors.NONE.code() && !known)) {
                topic.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code()).setPartitions(List.of());
            }
        }
    }
}

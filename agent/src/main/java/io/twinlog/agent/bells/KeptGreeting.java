package io.twinlog.agent.bells;

import io.twinlog.agent.broker.Requests;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.network.Request;

/** An ApiVersions request that Kafka has not seen. */
record KeptGreeting(Requests requests, Request request, long name, int node, boolean knowsThisCluster)
        implements Greeting {
    @Override
    public String connection() {
        return request.context().connectionId;
    }

    @Override
    public int correlation() {
        return request.header().correlationId();
    }

    /** The answer names the same version as the highest. */
    @Override
    public void repeat() {
        requests.fail(request, Errors.UNSUPPORTED_VERSION.exception());
    }

    @Override
    public void ring() {
        requests.fail(request, Errors.REBOOTSTRAP_REQUIRED.exception());
    }

    @Override
    public void hangUp() {
        requests.apis().requestChannel().closeConnection(request, Map.of());
    }
}

package io.twinlog.agent.protocol;

import io.twinlog.agent.Agent;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Serving;
import io.twinlog.core.report.Problem;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.network.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hangs up on applications while the cluster is closed, so that they take it for dead and stay with the other one.
 * Kafka's own tools still work on the inter-broker listener, to set up users and permissions.
 */
public final class ClosedCluster implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(ClosedCluster.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** What Twinlog's calls need. */
    static final Set<ApiKeys> ALWAYS_SERVED = EnumSet.of(
            ApiKeys.API_VERSIONS, ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE, ApiKeys.DESCRIBE_CLUSTER);

    private static final Set<ApiKeys> NEVER_SERVED = EnumSet.of(
            ApiKeys.PRODUCE,
            ApiKeys.INIT_PRODUCER_ID,
            ApiKeys.FIND_COORDINATOR,
            ApiKeys.OFFSET_COMMIT,
            ApiKeys.TXN_OFFSET_COMMIT,
            ApiKeys.END_TXN);

    private final Broker broker;
    private final String interBroker;
    private final MissedTopics missedTopics;
    private volatile Serving serving = Serving.OPEN;

    public ClosedCluster(Broker broker) {
        this.broker = broker;
        interBroker = broker.server().config().interBrokerListenerName().value();
        missedTopics = new MissedTopics(broker);
        broker.health().register(this::report);
        EnumSet.complementOf(EnumSet.copyOf(ALWAYS_SERVED))
                .forEach(api -> broker.requests().before(api, this::intercept));
        // A client that names a cluster has this address from the writer. Kafka would tell it to drop all of its
        // connections, also those to the writer, again and again.
        broker.requests()
                .before(
                        ApiKeys.API_VERSIONS,
                        request -> request.body(ApiVersionsRequest.class).data().clusterId() != null
                                && intercept(request));
        broker.calls().serveAsync(Serving.OpenCluster.class, Access.OPERATE, (call, caller) -> open(call));
        broker.calls().serveAsync(Serving.AwaitLinks.class, Access.NODE, (call, caller) -> passOn(call));
    }

    /** The controller stops waiting only for the links that it knows of, and it does not read a broker's settings. */
    private CompletableFuture<Serving> open(Serving.OpenCluster call) {
        Set<UUID> missed = broker.view().missedLinks();
        return missed.isEmpty()
                ? passOn(call)
                : passOn(new Serving.AwaitLinks(missed, true)).thenCompose(noted -> passOn(call));
    }

    private CompletableFuture<Serving> passOn(Call<Serving> call) {
        return broker.network().call(Address.CONTROLLER, call, TIMEOUT);
    }

    private void report(Link link, Health.Report report) {
        if (!Agent.settings().guardsBackups(serving.ignored())) {
            report.problems()
                    .add(new Problem(
                            "link-id-unset",
                            true,
                            "A broker of cluster " + broker.clusterId()
                                    + " has no link.id of a present link, so a backup from before the link would take writes.",
                            "Put link.id=" + link.spec().id()
                                    + " in the settings file of each of its brokers. No restart is needed."));
        }
    }

    @Override
    public void start() {
        missedTopics.start();
    }

    @Override
    public void beforeMetadata(LinkView previous, LinkView view) {
        missedTopics.see(view);
        if (view.links().isEmpty() && !previous.links().isEmpty()) {
            Agent.settings().linksEnded(view.serving().ignored());
        }
        Serving next = view.serving();
        if (next.closed() && !next.equals(serving)) {
            LOG.warn(next.advice());
        }
        serving = next;
    }

    private boolean intercept(Request request) {
        boolean refused = serving.closed()
                ? NEVER_SERVED.contains(request.header().apiKey())
                        || !request.context().listenerName.value().equals(interBroker)
                : missedTopics.forbid(request);
        if (refused) {
            broker.requests().apis().requestChannel().closeConnection(request, Map.of());
        }
        return refused;
    }
}

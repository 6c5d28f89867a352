package io.twinlog.agent.broker;

import io.twinlog.agent.call.Access;
import io.twinlog.client.ClusterClient;
import io.twinlog.client.Connections;
import io.twinlog.client.Endpoint;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeClusterResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Learns where the other cluster's brokers are, and stores that with the link, since they may leave its bootstrap addresses. */
final class PeerBrokers {
    private static final Logger LOG = LoggerFactory.getLogger(PeerBrokers.class);
    private static final String KEY = "peers";
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RELEARN = Duration.ofSeconds(10);
    private static final short WITH_FENCED_BROKERS = 2;

    private final Broker broker;
    private final Connections connections;
    private final Map<Address.Peer, ClusterClient> clients = new ConcurrentHashMap<>();
    private final Map<String, Long> dueNanos = new HashMap<>();

    /** @param bootstrap what they were learned through; other addresses may be another listener's */
    record Stored(List<String> bootstrap, List<String> brokers) {}

    PeerBrokers(Broker broker, Connections connections) {
        this.broker = broker;
        this.connections = connections;
        broker.calls()
                .serve(
                        Operator.LocatePeer.class,
                        Access.READ,
                        (call, caller) -> new Operator.PeerAddresses(broker.links().stream()
                                .filter(link -> link.name().equals(call.link()))
                                .flatMap(this::advertised)
                                .toList()));
    }

    /** Only a pinned cluster is trusted to name its brokers: a following listener names the other cluster's too. */
    ClusterClient client(Address.Peer peer) {
        return peer.clusterId() == null
                ? new ClusterClient(connections, peer.bootstrap(), null)
                : clients.computeIfAbsent(peer, this::remembering);
    }

    private ClusterClient remembering(Address.Peer peer) {
        ClusterClient client = new ClusterClient(connections, peer.bootstrap(), peer.clusterId());
        client.knowBrokers(broker.links().stream()
                .filter(link -> Address.peer(link.spec()).equals(peer))
                .flatMap(this::advertised)
                .map(Endpoint::parse)
                .toList());
        return client;
    }

    /** As they were last learned through the link's present addresses. */
    Stream<String> advertised(Link link) {
        return stored(link).stream()
                .filter(stored -> stored.bootstrap().equals(link.spec().peerBootstrap()))
                .flatMap(stored -> stored.brokers().stream());
    }

    /** For one thread, which may block. */
    void learnWhatIsDue() {
        for (Link link : broker.links()) {
            long now = System.nanoTime();
            try {
                if (now - dueNanos.getOrDefault(link.name(), now) >= 0) {
                    learn(link);
                    dueNanos.put(link.name(), now + RELEARN.toNanos());
                }
            } catch (NoAnswer | Refusal e) {
                LOG.debug("Could not list the brokers of link {}'s other cluster: {}", link.name(), e.getMessage());
            }
        }
    }

    private void learn(Link link) {
        Address.Peer peer = Address.peer(link.spec());
        ClusterClient client = client(peer);
        DescribeClusterResponseData cluster = client.withBroker(TIMEOUT, this::describe);
        if (!cluster.clusterId().equals(peer.clusterId()) || cluster.brokers().isEmpty()) {
            return;
        }
        List<Endpoint> brokers = cluster.brokers().stream()
                .map(one -> new Endpoint(one.host(), one.port()))
                .sorted(Comparator.comparing(Endpoint::toString))
                .toList();
        client.knowBrokers(brokers);
        Stored learned = new Stored(
                peer.bootstrap(), brokers.stream().map(Endpoint::toString).toList());
        if (broker.isDriver() && !stored(link).equals(Optional.of(learned))) {
            broker.network()
                    .await(
                            Address.CONTROLLER,
                            new Store.CommitLink(link.at(), link, Map.of(KEY, Json.write(learned))),
                            TIMEOUT);
        }
    }

    private DescribeClusterResponseData describe(Endpoint to) {
        var request = new DescribeClusterRequest(
                new DescribeClusterRequestData().setIncludeFencedBrokers(true), WITH_FENCED_BROKERS);
        return ((DescribeClusterResponse) connections.with(to, TIMEOUT, one -> one.exchange(request, TIMEOUT))).data();
    }

    private Optional<Stored> stored(Link link) {
        return broker.attachment(link.name(), KEY, Stored.class);
    }
}

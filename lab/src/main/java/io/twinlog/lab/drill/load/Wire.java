package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.RequestCompletionHandler;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Kafka's own network client, for light clients that share its connections and its metadata. */
final class Wire implements AutoCloseable {
    static final long BACKOFF_US = 100_000;
    private static final int IN_FLIGHT = 5;
    private static final long POLL_MS = 5;

    private final Metrics metrics = new Metrics();
    private final Metadata metadata;
    private final NetworkClient network;
    private final int timeoutMs;
    private final List<Runnable> answers = new ArrayList<>();
    private final Map<String, Node> apart = new HashMap<>();

    Wire(Stage stage, Client client) {
        Map<String, Object> settings = stage.settings(client);
        settings.putAll(Map.of(
                "key.serializer",
                ByteArraySerializer.class,
                "value.serializer",
                ByteArraySerializer.class,
                "send.buffer.bytes",
                -1,
                "receive.buffer.bytes",
                -1));
        ProducerConfig config = new ProducerConfig(settings);
        List<String> servers = config.getList("bootstrap.servers");
        LogContext log = new LogContext("[" + client + "] ");
        timeoutMs = config.getInt("request.timeout.ms");
        metadata = new Metadata(
                config.getLong("retry.backoff.ms"),
                config.getLong("retry.backoff.max.ms"),
                config.getLong("metadata.max.age.ms"),
                log,
                new ClusterResourceListeners());
        ClientUtils.maybeBootstrapMetadataSynchronously(config, servers, metadata);
        network = ClientUtils.createNetworkClient(
                config,
                servers,
                metrics,
                "light",
                log,
                new ApiVersions(),
                Time.SYSTEM,
                IN_FLIGHT,
                metadata,
                null,
                null);
    }

    /** A partition's leader, if it is known and can take a request now. */
    Optional<Node> readyLeader(TopicPartition partition) {
        Optional<Node> leader = metadata.currentLeader(partition).leader;
        if (leader.isEmpty() || network.connectionFailed(leader.get())) {
            refresh();
        }
        return leader.filter(this::ready);
    }

    Optional<Integer> leaderEpoch(TopicPartition partition) {
        return metadata.currentLeader(partition).epoch;
    }

    Optional<Node> anyReadyNode() {
        return Optional.ofNullable(
                        network.leastLoadedNode(Time.SYSTEM.milliseconds()).node())
                .filter(this::ready);
    }

    boolean ready(Node node) {
        return network.ready(node, Time.SYSTEM.milliseconds());
    }

    /**
     * A broker, with a connection that only this client uses. Connections go by the ID's text, which must still read as
     * the broker's ID: stock Kafka turns away a client that names another.
     */
    Node apart(Client client, int id, String host, int port) {
        return apart.computeIfAbsent(
                client + "@" + id + "@" + host + ":" + port,
                key -> new Node(id, host, port, null, false, "+" + "0".repeat(apart.size()) + id) {});
    }

    boolean unreachable(Node node) {
        return network.connectionFailed(node);
    }

    Uuid topicId(String topic) {
        return metadata.topicIds().getOrDefault(topic, Uuid.ZERO_UUID);
    }

    void refresh() {
        metadata.requestUpdate(false);
    }

    /** The handler gets the response, or nothing if the connection was lost or timed out. */
    <R extends AbstractResponse> void send(
            Node node, AbstractRequest.Builder<?> request, Class<R> type, Consumer<Optional<R>> handler) {
        long nowMs = Time.SYSTEM.milliseconds();
        // The network client would swallow an exception from the handler, so poll() runs it.
        RequestCompletionHandler later = response -> answers.add(() ->
                handler.accept(Optional.ofNullable(response.responseBody()).map(type::cast)));
        network.send(network.newClientRequest(node.idString(), request, nowMs, true, timeoutMs, later), nowMs);
    }

    void poll() {
        network.poll(POLL_MS, Time.SYSTEM.milliseconds());
        answers.forEach(Runnable::run);
        answers.clear();
    }

    @Override
    public void close() {
        network.close();
        metrics.close();
    }
}

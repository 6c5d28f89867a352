package io.twinlog.agent.migration;

import io.twinlog.agent.migration.SourceLayout.Route;
import io.twinlog.client.ClusterClient;
import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.migration.SourceRange;
import io.twinlog.core.readiness.SettingRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** A cluster without the agent, reached by Kafka's public protocol alone. Its methods block. */
final class SourceCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final int MOST_UNANSWERED = 250;

    private final List<String> bootstrap;
    private final @Nullable String clusterId;
    private final Supplier<Map<String, String>> login;
    private final Executor workers;
    private final Connections connections;
    private final ClusterClient client;
    private @Nullable Admin admin;
    private Map<String, Object> adminSettings = Map.of();

    /** @param clusterId the ID that it must have; null before a migration has pinned it */
    SourceCluster(
            List<String> bootstrap, @Nullable String clusterId, Supplier<Map<String, String>> login, Executor workers) {
        this.bootstrap = bootstrap;
        this.clusterId = clusterId;
        this.login = login;
        this.workers = workers;
        connections = new Connections(Dialer.of(login));
        client = new ClusterClient(connections, bootstrap, null);
    }

    SourceLayout layout() {
        return layout(MetadataRequest.Builder.allTopics());
    }

    SourceLayout layout(Collection<String> topics) {
        return layout(describe(topics));
    }

    /** Fails unless each topic is shown, or said not to exist. */
    SourceLayout whole(Collection<String> topics) {
        SourceLayout layout = layout(topics);
        layout.errors().forEach((topic, error) -> {
            if (error != Errors.UNKNOWN_TOPIC_OR_PARTITION) {
                check("describe " + topic, error.code());
            }
        });
        return layout;
    }

    /** Of those that hold these topics, or may coordinate a group. */
    Set<Integer> silentBrokers(Set<String> topics) {
        return whole(Stream.concat(topics.stream(), Stream.of(Topic.GROUP_METADATA_TOPIC_NAME))
                        .toList())
                .silentBrokers();
    }

    /** What the operator says of its {@code allow.everyone.if.no.acl.found}. */
    Optional<Boolean> saidToOpenUnguarded() {
        return Optional.ofNullable(login.get().get(SettingRule.EVERYONE_ALLOWED))
                .map(String::trim)
                .filter(word -> word.matches("(?i)true|false"))
                .map(Boolean::valueOf);
    }

    private SourceLayout layout(MetadataRequest.Builder request) {
        SourceLayout layout = onAny(connection -> pinned(connection.call(request, TIMEOUT)));
        client.knowBrokers(layout.brokers().values());
        return layout;
    }

    /** As one broker has it. */
    SourceLayout layout(KafkaConnection connection, Collection<String> topics) {
        return pinned(connection.call(describe(topics), TIMEOUT));
    }

    private static MetadataRequest.Builder describe(Collection<String> topics) {
        return new MetadataRequest.Builder(List.copyOf(topics), false);
    }

    private SourceLayout pinned(MetadataResponse answer) {
        SourceLayout layout = SourceLayout.of(answer);
        if (clusterId != null && !clusterId.equals(layout.clusterId())) {
            throw new NoAnswer("cluster " + layout.clusterId() + " answers at the address of the source");
        }
        if (layout.brokers().isEmpty()) {
            throw new NoAnswer("a broker of the source has yet to hear from its controller");
        }
        return layout;
    }

    /** A connection of the caller's own. */
    KafkaConnection dial(Endpoint broker) {
        return KafkaConnection.open(broker, connections.dialer(), TIMEOUT);
    }

    <T> T onAny(Function<KafkaConnection, T> work) {
        return client.withBroker(TIMEOUT, broker -> on(broker, work));
    }

    <T> T on(Endpoint broker, Function<KafkaConnection, T> work) {
        return connections.with(broker, TIMEOUT, work);
    }

    <T> List<T> onEach(Collection<Endpoint> brokers, Function<KafkaConnection, T> work) {
        return Futures.await(Futures.all(brokers.stream()
                .map(broker -> CompletableFuture.supplyAsync(() -> on(broker, work), workers))
                .toList()));
    }

    /** Returns or fails only once all have ended. */
    void together(Runnable... requests) {
        Futures.await(Futures.all(Stream.of(requests)
                .map(one -> CompletableFuture.runAsync(one, workers))
                .toList()));
    }

    /** Many requests in a round trip. A broker stops reading once its unread answers have filled the line. */
    static List<AbstractResponse> pipeline(
            KafkaConnection connection, List<? extends AbstractRequest.Builder<?>> requests) {
        List<AbstractRequest> built = requests.stream()
                .<AbstractRequest>map(request -> connection.build(request, TIMEOUT))
                .toList();
        List<AbstractResponse> answers = new ArrayList<>();
        for (int sent = 0; answers.size() < built.size(); ) {
            if (sent < built.size() && sent - answers.size() < MOST_UNANSWERED) {
                connection.send(built.get(sent++), TIMEOUT);
            } else {
                answers.add(connection.receive(TIMEOUT));
            }
        }
        return answers;
    }

    /** Fails unless each leader answers for all of its partitions. */
    Map<TopicPartition, SourceRange> ranges(SourceLayout layout) {
        Map<TopicPartition, SourceRange> ranges = rangesWithLeaders(layout);
        for (Route route : layout.routes()) {
            if (!ranges.containsKey(route.name())) {
                throw new NoAnswer(route.name() + " has no leader on the source");
            }
        }
        return ranges;
    }

    Map<TopicPartition, SourceRange> rangesWithLeaders(SourceLayout layout) {
        Map<Endpoint, List<Route>> byLeader = layout.byLeader(route -> true);
        Map<TopicPartition, SourceRange> ranges = new HashMap<>();
        onEach(byLeader.keySet(), leader -> ranges(leader, byLeader.getOrDefault(leader.endpoint(), List.of())))
                .forEach(ranges::putAll);
        return ranges;
    }

    /** Leaves out what the broker does not lead in the route's epoch. */
    static Map<TopicPartition, SourceRange> ranges(KafkaConnection leader, List<Route> routes) {
        List<Map<TopicPartition, Long>> answers = pipeline(
                        leader,
                        List.of(
                                listOffsets(routes, ListOffsetsRequest.EARLIEST_TIMESTAMP),
                                listOffsets(routes, ListOffsetsRequest.LATEST_TIMESTAMP)))
                .stream()
                .map(answer -> offsets((ListOffsetsResponse) answer))
                .toList();
        Map<TopicPartition, SourceRange> ranges = new HashMap<>();
        for (Route route : routes) {
            Long start = answers.get(0).get(route.name());
            Long end = answers.get(1).get(route.name());
            if (start != null && end != null) {
                ranges.put(route.name(), new SourceRange(start, end, route.leaderEpoch()));
            }
        }
        return ranges;
    }

    /** As Kafka's replica verification tool asks, since a consumer is told only the high watermark. */
    static ListOffsetsRequest.Builder listOffsets(List<Route> routes, long timestamp) {
        return ListOffsetsRequest.Builder.forReplica(
                        ApiKeys.LIST_OFFSETS.latestVersion(false), ListOffsetsRequest.DEBUGGING_REPLICA_ID)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(routes.stream()
                        .collect(Collectors.toMap(
                                Route::name,
                                route -> new ListOffsetsPartition()
                                        .setPartitionIndex(route.name().partition())
                                        .setCurrentLeaderEpoch(route.leaderEpoch())
                                        .setTimestamp(timestamp)))));
    }

    private static Map<TopicPartition, Long> offsets(ListOffsetsResponse answer) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        answer.topics()
                .forEach(topic -> topic.partitions().stream()
                        .filter(partition -> partition.errorCode() == Errors.NONE.code() && partition.offset() >= 0)
                        .forEach(partition -> offsets.put(
                                new TopicPartition(topic.name(), partition.partitionIndex()), partition.offset())));
        return offsets;
    }

    /** What one fetch gives; nothing if it fails. */
    static List<RecordBatch> batches(KafkaConnection leader, Uuid topicId, TopicPartition log, long offset, int bytes) {
        var wanted = new FetchRequest.PartitionData(
                topicId, offset, FetchRequest.INVALID_LOG_START_OFFSET, bytes, Optional.empty());
        FetchResponse answer = leader.call(
                FetchRequest.Builder.forConsumer(ApiKeys.FETCH.latestVersion(false), 0, 1, Map.of(log, wanted)),
                TIMEOUT);
        List<RecordBatch> batches = new ArrayList<>();
        answer.data()
                .responses()
                .forEach(topic -> topic.partitions()
                        .forEach(read ->
                                FetchResponse.recordsOrFail(read).batches().forEach(batches::add)));
        return batches;
    }

    /** For one of Kafka's own clients. */
    Map<String, Object> clientSettings() {
        Map<String, Object> settings = new HashMap<>(login.get());
        settings.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, String.join(",", bootstrap));
        settings.put(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, (int) TIMEOUT.toMillis());
        settings.put(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) TIMEOUT.toMillis());
        return settings;
    }

    /** @param what ends the sentence "The source refuses to" */
    <T> T admin(String what, Function<Admin, KafkaFuture<T>> call) {
        try {
            return Futures.await(call.apply(admin()).toCompletionStage().toCompletableFuture());
        } catch (KafkaException e) {
            throw failure(what, e);
        }
    }

    private synchronized Admin admin() {
        Map<String, Object> settings = clientSettings();
        if (admin == null || !settings.equals(adminSettings)) {
            closeAdmin();
            admin = Admin.create(settings);
            adminSettings = settings;
        }
        return admin;
    }

    static void check(String what, short errorCode) {
        if (errorCode != Errors.NONE.code()) {
            throw failure(what, Errors.forCode(errorCode).exception());
        }
    }

    static RuntimeException failure(String what, KafkaException e) {
        boolean lasts = e instanceof AuthorizationException
                || e instanceof SecurityDisabledException
                || e instanceof PolicyViolationException
                || e instanceof InvalidConfigurationException
                || e instanceof InvalidRequestException
                || e instanceof UnsupportedVersionException;
        return lasts
                ? new Refusal("The source refuses to " + what + " (" + e.getMessage()
                        + "); see the permissions that a migration needs.")
                : new NoAnswer("the source did not " + what + ": " + e.getMessage());
    }

    /** It would go on dialling a source that has been switched off. */
    synchronized void closeAdmin() {
        if (admin != null) {
            admin.close(Duration.ZERO);
            admin = null;
        }
    }

    @Override
    public void close() {
        closeAdmin();
        connections.close();
    }
}

package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.writer.Acceptance;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.client.Carrier;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.mirror.Lineage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** Finds the writer's leaders, and asks them about their logs. Every method blocks. */
public final class Sources {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Broker broker;
    private final LinkSpec link;
    private final Map<String, MetadataResponseData.MetadataResponseTopic> topics = new HashMap<>();
    private final Map<Integer, Endpoint> brokers = new HashMap<>();
    private final Map<TopicPartition, MetadataResponseData.MetadataResponsePartition> partitions = new HashMap<>();

    /** @param id with the source's topic ID */
    public record Route(PartitionId id, int leader, Endpoint endpoint, int sourceEpoch, List<Endpoint> replicas) {}

    /** Reads the writer's metadata for some topics. */
    public Sources(Broker broker, LinkSpec link, Set<String> names) {
        this.broker = broker;
        this.link = link;
        MetadataResponse response = metadata(broker, link, names);
        response.brokers().forEach(node -> brokers.put(node.id(), Endpoint.of(node)));
        for (var topic : response.data().topics()) {
            topics.put(topic.name(), topic);
            topic.partitions()
                    .forEach(partition ->
                            partitions.put(new TopicPartition(topic.name(), partition.partitionIndex()), partition));
        }
    }

    private static MetadataResponse metadata(Broker broker, LinkSpec link, Set<String> names) {
        return broker.network()
                .peer(Address.peer(link))
                .withBroker(
                        TIMEOUT,
                        endpoint -> broker.network().peerConnections().with(endpoint, TIMEOUT, connection -> {
                            MetadataResponse answer =
                                    connection.call(new MetadataRequest.Builder(List.copyOf(names), false), TIMEOUT);
                            if (!link.peerClusterId().equals(answer.clusterId())) {
                                throw new NoAnswer("cluster " + answer.clusterId() + " answers at " + endpoint
                                        + ", not " + link.peerClusterId());
                            }
                            return answer;
                        }));
    }

    /**
     * Where a partition is led.
     *
     * @param topicId the ID that the topic must have; null for any
     * @throws NoAnswer if it has no leader, or does not exist
     */
    Route route(String name, int index, @Nullable UUID topicId) {
        var topic = topics.get(name);
        var partition = partitions.get(new TopicPartition(name, index));
        if (topic != null && topic.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
            throw new NoAnswer("this cluster may not read " + name + " on the writer");
        }
        if (topic == null || partition == null || (topicId != null && !topicId.equals(LinkView.id(topic.topicId())))) {
            throw new NoAnswer("the writer does not have this partition");
        }
        Endpoint leader = brokers.get(partition.leaderId());
        if (leader == null) {
            throw new NoAnswer("it has no leader on the writer");
        }
        List<Endpoint> replicas = partition.replicaNodes().stream()
                .filter(brokers::containsKey)
                .map(brokers::get)
                .toList();
        return new Route(
                new PartitionId(LinkView.id(topic.topicId()), index),
                partition.leaderId(),
                leader,
                partition.leaderEpoch(),
                replicas);
    }

    /** One route to each broker that leads some of these copies' sources. */
    Collection<Route> leadersOf(Collection<Copy> copies) {
        Map<Integer, Route> leaders = new HashMap<>();
        copies.forEach(copy -> find(copy).ifPresent(route -> leaders.put(route.leader(), route)));
        return leaders.values();
    }

    Optional<Route> find(Copy copy) {
        try {
            return Optional.of(copy.routeIn(this));
        } catch (NoAnswer leaderless) {
            return Optional.empty();
        }
    }

    /** Whether the writer has a partition that is no shadow, led or not. */
    public boolean has(TopicPartition name, PartitionId id) {
        var topic = topics.get(name.topic());
        return topic != null && id.topic().equals(LinkView.id(topic.topicId())) && partitions.containsKey(name);
    }

    /** Where such a partition is led; empty if it has no leader, or does not exist. */
    public Optional<Route> find(String name, PartitionId id) {
        try {
            return Optional.of(route(name, id.index(), id.topic()));
        } catch (NoAnswer e) {
            return Optional.empty();
        }
    }

    /**
     * @param routes all to one broker, each with the local leader that asks
     * @param suspects see {@link Restores#suspects}
     */
    public <T> SourceLogs.Described describe(
            Map<T, Route> routes, Function<T, Leader> asker, Predicate<SourceLogs.Described> suspects) {
        SourceLogs.Described described = describe(broker, link, routes, asker);
        return SharedPrefixes.prove(broker, link, routes, asker, described, suspects.test(described));
    }

    public static <T> SourceLogs.Described describe(
            Broker broker, LinkSpec link, Map<T, Route> routes, Function<T, Leader> asker) {
        List<SourceLogs.Wanted> wanted = new ArrayList<>();
        routes.forEach((key, route) -> {
            Leader leader = asker.apply(key);
            Lineage own = Logs.lineage(leader.log());
            wanted.add(new SourceLogs.Wanted(
                    route.id(),
                    route.sourceEpoch(),
                    own.eras(),
                    own.isEmpty() ? 0 : own.end(),
                    !leader.speaksForAll()
                            || !broker.service(UnseenFollowers.class)
                                    .of(leader, route.sourceEpoch())
                                    .isEmpty(),
                    leader.highestStart()));
        });
        Endpoint to = routes.values().iterator().next().endpoint();
        return call(
                broker,
                link,
                to,
                new SourceLogs.DescribeSources(
                        link.name(), link.id(), wanted, followed(broker, link), true, handedOver(broker, link)));
    }

    private static int handedOver(Broker broker, LinkSpec spec) {
        Link link = broker.view().link(spec.name());
        return link == null ? 0 : link.state().handedOver();
    }

    private static SourceLogs.@Nullable Followed followed(Broker broker, LinkSpec spec) {
        LinkView view = broker.view();
        Link link = view.link(spec.name());
        return link == null
                ? null
                : new SourceLogs.Followed(
                        broker.service(Restores.class).knownStamp(link),
                        Acceptance.of(view, link).stamp());
    }

    /** Calls one chosen broker of the other cluster. */
    public static <R> R call(Broker broker, LinkSpec link, Endpoint to, Call<R> call) {
        return Carrier.send(
                        broker.network().peerConnections(),
                        to,
                        broker.network().toPeer(call, TIMEOUT, link.peerClusterId()))
                .open(call);
    }

    /** Finds the absent followers that have no note of the history which the writer has in an epoch. */
    public interface UnseenFollowers {
        List<Integer> of(Leader leader, int sourceEpoch);
    }
}

package io.twinlog.agent.migration;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.client.Endpoint;
import io.twinlog.core.migration.Migration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * The source's live brokers and topics, as one of its brokers knows them.
 *
 * @param errors for the topics that were named and not given
 */
record SourceLayout(
        String clusterId, Map<Integer, Endpoint> brokers, Map<String, Topic> topics, Map<String, Errors> errors) {

    record Topic(String name, Uuid id, List<Route> partitions) {
        /** A partition that is being moved has both its old and its new replicas. */
        int replicationFactor() {
            return partitions.stream()
                    .mapToInt(route -> route.replicas().size())
                    .min()
                    .orElse(1);
        }
    }

    record Route(TopicPartition name, Uuid topicId, int leader, int leaderEpoch, List<Integer> replicas) {}

    static SourceLayout of(MetadataResponse answer) {
        Map<Integer, Endpoint> brokers = new TreeMap<>();
        answer.brokers().forEach(node -> brokers.put(node.id(), Endpoint.of(node)));
        Map<String, Topic> topics = new TreeMap<>();
        Map<String, Errors> errors = new TreeMap<>();
        for (MetadataResponseTopic topic : answer.data().topics()) {
            if (topic.errorCode() == Errors.NONE.code()) {
                topics.put(topic.name(), topic(topic));
            } else {
                errors.put(topic.name(), Errors.forCode(topic.errorCode()));
            }
        }
        return new SourceLayout(String.valueOf(answer.clusterId()), brokers, topics, errors);
    }

    private static Topic topic(MetadataResponseTopic topic) {
        return new Topic(
                topic.name(),
                topic.topicId(),
                topic.partitions().stream()
                        .map(partition -> new Route(
                                new TopicPartition(topic.name(), partition.partitionIndex()),
                                topic.topicId(),
                                partition.leaderId(),
                                partition.leaderEpoch(),
                                partition.replicaNodes()))
                        .toList());
    }

    SourceLayout only(Predicate<String> wanted) {
        Map<String, Topic> chosen = new TreeMap<>(topics);
        chosen.keySet().removeIf(wanted.negate());
        return new SourceLayout(clusterId, brokers, chosen, errors);
    }

    List<Route> routes() {
        return topics.values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .toList();
    }

    /** Whether the source's topic of this name is the one that a copy was made of. */
    boolean has(String name, Migration.@Nullable Topic copy) {
        Topic topic = topics.get(name);
        return topic != null && copy != null && LinkView.id(topic.id()).equals(copy.sourceId());
    }

    /** Those that hold a replica, and that the controller does not hear from. */
    Set<Integer> silentBrokers() {
        return routes().stream()
                .flatMap(route -> route.replicas().stream())
                .filter(id -> !brokers.containsKey(id))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    boolean hasLeader(Route route) {
        return brokers.containsKey(route.leader());
    }

    /** Without those that have none. */
    Map<Endpoint, List<Route>> byLeader(Predicate<Route> wanted) {
        return routes().stream()
                .filter(wanted.and(this::hasLeader))
                .collect(Collectors.groupingBy(route -> Objects.requireNonNull(brokers.get(route.leader()))));
    }
}

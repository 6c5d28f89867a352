package io.twinlog.agent.follow;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.agent.fence.Name;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Route;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** On a listener of several links, takes out of Kafka's answers what they say of a link that this broker does not serve. */
final class SharedAnswers {
    private static final int NONE = -1;
    private static final short MOVED = Errors.NOT_LEADER_OR_FOLLOWER.code();

    private final Broker broker;
    private final Listeners listeners;
    private final Function<Link, Watch> watches;
    private final SharedDirections directions;

    /** One answer's listener, as it leaves. */
    private record Sight(LinkView view, String listener, Routes routes) {
        @Nullable
        Link unserved(Name name) {
            Link link = name.link(view, routes.followed);
            return routes.serves(link) ? null : link;
        }

        boolean isElsewhere(Name name) {
            return unserved(name) != null;
        }
    }

    SharedAnswers(Broker broker, Listeners listeners, Function<Link, Watch> watches, SharedDirections directions) {
        this.broker = broker;
        this.listeners = listeners;
        this.watches = watches;
        this.directions = directions;
    }

    void register() {
        on(ApiKeys.FETCH, FetchResponseData.class, SharedAnswers::fetched);
        on(
                ApiKeys.LIST_OFFSETS,
                ListOffsetsResponseData.class,
                (data, sight) -> data.topics().stream()
                        .filter(topic -> sight.isElsewhere(Name.ofTopic(topic.name())))
                        .flatMap(topic -> topic.partitions().stream())
                        .forEach(partition -> partition
                                .setErrorCode(MOVED)
                                .setOffset(ListOffsetsResponse.UNKNOWN_OFFSET)
                                .setTimestamp(ListOffsetsResponse.UNKNOWN_TIMESTAMP)
                                .setLeaderEpoch(NONE)));
        on(
                ApiKeys.OFFSET_FOR_LEADER_EPOCH,
                OffsetForLeaderEpochResponseData.class,
                (data, sight) -> data.topics().stream()
                        .filter(topic -> sight.isElsewhere(Name.ofTopic(topic.topic())))
                        .flatMap(topic -> topic.partitions().stream())
                        .forEach(partition -> partition
                                .setErrorCode(MOVED)
                                .setLeaderEpoch(NONE)
                                .setEndOffset(NONE)));
        on(
                ApiKeys.DESCRIBE_PRODUCERS,
                DescribeProducersResponseData.class,
                (data, sight) -> data.topics().stream()
                        .filter(topic -> sight.isElsewhere(Name.ofTopic(topic.name())))
                        .flatMap(topic -> topic.partitions().stream())
                        .forEach(partition -> partition.setErrorCode(MOVED).setActiveProducers(List.of())));
        on(
                ApiKeys.LIST_GROUPS,
                ListGroupsResponseData.class,
                (data, sight) -> data.setGroups(data.groups().stream()
                        .filter(group -> !sight.isElsewhere(Name.ofGroup(group.groupId())))
                        .toList()));
        on(
                ApiKeys.LIST_TRANSACTIONS,
                ListTransactionsResponseData.class,
                (data, sight) -> data.setTransactionStates(data.transactionStates().stream()
                        .filter(state -> !sight.isElsewhere(Name.ofId(state.transactionalId())))
                        .toList()));
        on(ApiKeys.DESCRIBE_CLUSTER, DescribeClusterResponseData.class, this::described);
        on(ApiKeys.DESCRIBE_TOPIC_PARTITIONS, DescribeTopicPartitionsResponseData.class, SharedAnswers::described);
    }

    private <T> void on(ApiKeys api, Class<T> type, BiConsumer<T, Sight> edit) {
        broker.requests().after(api, (request, response) -> {
            Followed followed = broker.view().shared().isEmpty() ? null : listeners.of(request);
            if (followed != null && followed.isShared()) {
                edit.accept(
                        type.cast(response.data()),
                        new Sight(broker.view(), Directions.listener(request), new Routes(followed, watches)));
            }
            return response;
        });
    }

    /** A copy's records may be behind, and its "out of range" would make the consumer reset. */
    private static void fetched(FetchResponseData data, Sight sight) {
        for (var topic : data.responses()) {
            if (sight.isElsewhere(Name.ofTopic(sight.view(), topic.topic(), topic.topicId()))) {
                topic.setPartitions(topic.partitions().stream()
                        .map(partition -> FetchResponse.partitionResponse(
                                partition.partitionIndex(), Errors.NOT_LEADER_OR_FOLLOWER))
                        .toList());
            }
        }
    }

    /** An admin client looks a topic's leaders and replicas up in this list. */
    private void described(DescribeClusterResponseData data, Sight sight) {
        if (data.errorCode() != Errors.NONE.code()) {
            return;
        }
        data.setClusterId(directions.clusterId(sight.routes().followed));
        if (sight.routes().any(Route::leadsToPeer)) {
            sight.routes().peerBrokers(sight.listener()).stream()
                    .filter(node -> data.brokers().find(node.id()) == null)
                    .forEach(node -> data.brokers()
                            .add(new DescribeClusterResponseData.DescribeClusterBroker()
                                    .setBrokerId(node.id())
                                    .setHost(node.host())
                                    .setPort(node.port())
                                    .setRack(node.rack())));
        }
    }

    private static void described(DescribeTopicPartitionsResponseData data, Sight sight) {
        for (var topic : data.topics()) {
            Link link = sight.unserved(Name.ofTopic(sight.view(), topic.name(), topic.topicId()));
            if (link == null) {
                continue;
            }
            MetadataResponseTopic theirs = sight.routes().of(link).leadsToPeer()
                    ? sight.routes().watch(link).peer().topic(topic.name())
                    : null;
            for (var partition : topic.partitions()) {
                partition.setLeaderId(MetadataResponse.NO_LEADER_ID).setLeaderEpoch(NONE);
                Stream.ofNullable(theirs)
                        .flatMap(known -> known.partitions().stream())
                        .filter(known -> known.partitionIndex() == partition.partitionIndex())
                        .findAny()
                        .ifPresent(known -> partition
                                .setLeaderId(known.leaderId())
                                .setLeaderEpoch(known.leaderEpoch())
                                .setReplicaNodes(known.replicaNodes())
                                .setIsrNodes(known.isrNodes())
                                .setOfflineReplicas(known.offlineReplicas())
                                .setEligibleLeaderReplicas(List.of())
                                .setLastKnownElr(List.of()));
            }
        }
    }
}

package io.twinlog.agent.follow;

import io.twinlog.core.link.Link;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import kafka.server.KafkaApis;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.AuthHelper;
import org.jspecify.annotations.Nullable;

/** Answers for the other cluster, from the last view of it and under this cluster's copy of the client's ACLs. That copy may be stale, so only the writer refuses a linked name for good. */
final class Directions {
    private final KafkaApis apis;
    private final String clusterId;
    private final Dismissals dismissals;

    Directions(KafkaApis apis, String clusterId, Dismissals dismissals) {
        this.clusterId = clusterId;
        this.apis = apis;
        this.dismissals = dismissals;
    }

    /** Kafka's own test, for a producer without transactions. */
    boolean issuesProducerId(Request request) {
        AuthHelper auth = apis.authHelper();
        return auth.authorize(
                        request.context(),
                        AclOperation.IDEMPOTENT_WRITE,
                        ResourceType.CLUSTER,
                        Resource.CLUSTER_NAME,
                        true,
                        false,
                        1)
                || auth.authorizeByResourceType(request.context(), AclOperation.WRITE, ResourceType.TOPIC);
    }

    /** Makes the refusals of linked topics retriable, and returns whether there were any. */
    static boolean deferRefusals(Link link, Collection<MetadataResponseTopic> topics) {
        List<MetadataResponseTopic> refused = topics.stream()
                .filter(topic -> topic.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code()
                        && (topic.name() == null || link.spec().coversTopic(topic.name())))
                .toList();
        refused.forEach(topic -> topic.setErrorCode(
                (topic.name() == null ? Errors.UNKNOWN_TOPIC_ID : Errors.LEADER_NOT_AVAILABLE).code()));
        return !refused.isEmpty();
    }

    /** Null if only the writer itself can answer. */
    @Nullable
    AbstractResponse answer(Request request, Link link, PeerLayout peer) {
        return answer(request, link, peer, true);
    }

    /** @param inTouch otherwise this cluster is listed as the writer lists a silent one, so that no broker changes its ID */
    private @Nullable AbstractResponse answer(Request request, Link link, PeerLayout peer, boolean inTouch) {
        if (peer.brokers(listener(request)).isEmpty()) {
            return null;
        }
        return request.body() instanceof MetadataRequest metadata
                ? metadata(request, metadata, link, peer, inTouch)
                : coordinators(request, request.body(FindCoordinatorRequest.class), link, peer);
    }

    /** The same from a view that may be old. Null unless it has all that is asked for, so that no member loses a topic. */
    @Nullable
    AbstractResponse lastKnown(Request request, Link link, PeerLayout peer) {
        AbstractResponse answer = peer.topicNames().isEmpty() ? null : answer(request, link, peer, false);
        return answer == null
                        || (answer instanceof MetadataResponse known
                                && !known.errors().isEmpty())
                ? null
                : answer;
    }

    static String listener(Request request) {
        return request.context().listenerName.value();
    }

    private @Nullable MetadataResponse metadata(
            Request request, MetadataRequest asked, Link link, PeerLayout peer, boolean inTouch) {
        List<MetadataResponseTopic> topics = topics(request, asked, peer);
        boolean deferred = deferRefusals(link, topics);
        // With equal node IDs, a client goes on asking over the socket that it has.
        if (deferred && dismissals.directedAgain(request)) {
            return null;
        }
        List<Node> writers = peer.brokers(listener(request));
        MetadataResponse response = MetadataResponse.prepareResponse(
                asked.version(),
                0,
                writers,
                link.spec().peerClusterId(),
                writers.get(ThreadLocalRandom.current().nextInt(writers.size())).id(),
                topics,
                MetadataResponse.AUTHORIZED_OPERATIONS_OMITTED);
        // Only the writer can create a missing topic, and the client goes there if it knows of nowhere else.
        boolean mayCreate = asked.allowAutoTopicCreation()
                && topics.stream().anyMatch(topic -> topic.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        if (!mayCreate && !deferred) {
            List<Node> own = apis.metadataCache().getAliveBrokerNodes(request.context().listenerName);
            BrokerLists.addSpares(
                    request,
                    response,
                    new BrokerLists.Others(own, inTouch, clusterId, link.spec().peerClusterId()),
                    dismissals);
        }
        return response;
    }

    List<MetadataResponseTopic> topics(Request request, MetadataRequest asked, PeerLayout peer) {
        List<MetadataResponseTopic> topics = new ArrayList<>();
        Set<String> names = new LinkedHashSet<>(asked.isAllTopics() ? peer.topicNames() : Set.of());
        Set<String> byName = new HashSet<>();
        for (MetadataRequestTopic topic : asked.isAllTopics()
                ? List.<MetadataRequestTopic>of()
                : asked.data().topics()) {
            boolean byId = !topic.topicId().equals(Uuid.ZERO_UUID);
            String name = byId ? peer.name(topic.topicId()) : topic.name();
            if (name == null) {
                topics.add(failed(Errors.UNKNOWN_TOPIC_ID).setName(null).setTopicId(topic.topicId()));
            } else if (names.add(name) && !byId) {
                byName.add(name);
            }
        }
        Set<String> allowed = apis.authHelper()
                .filterByAuthorized(
                        request.context(),
                        AclOperation.DESCRIBE,
                        ResourceType.TOPIC,
                        names,
                        true,
                        !asked.isAllTopics(),
                        Function.identity());
        for (String name : names) {
            MetadataResponseTopic topic = peer.topic(name);
            if (allowed.contains(name)) {
                topics.add(
                        topic == null
                                ? failed(Errors.UNKNOWN_TOPIC_OR_PARTITION).setName(name)
                                : withOperations(request, asked, topic));
            } else if (byName.contains(name)) {
                topics.add(failed(Errors.TOPIC_AUTHORIZATION_FAILED).setName(name));
            } else if (!asked.isAllTopics() && topic != null) {
                topics.add(
                        failed(Errors.TOPIC_AUTHORIZATION_FAILED).setName(null).setTopicId(topic.topicId()));
            }
        }
        return topics;
    }

    private MetadataResponseTopic withOperations(Request request, MetadataRequest asked, MetadataResponseTopic topic) {
        return asked.data().includeTopicAuthorizedOperations()
                ? topic.setTopicAuthorizedOperations(
                        apis.authHelper().authorizedOperations(request, new Resource(ResourceType.TOPIC, topic.name())))
                : topic;
    }

    private static MetadataResponseTopic failed(Errors error) {
        return new MetadataResponseTopic().setErrorCode(error.code());
    }

    private @Nullable AbstractResponse coordinators(
            Request request, FindCoordinatorRequest asked, Link link, PeerLayout peer) {
        CoordinatorType type = CoordinatorType.forId(asked.data().keyType());
        boolean group = type == CoordinatorType.GROUP;
        String topic = group ? Topic.GROUP_METADATA_TOPIC_NAME : Topic.TRANSACTION_STATE_TOPIC_NAME;
        if (type == CoordinatorType.SHARE || !peer.topicNames().contains(topic)) {
            return null;
        }
        boolean batched = asked.version() >= FindCoordinatorRequest.MIN_BATCHED_VERSION;
        List<Coordinator> found = new ArrayList<>();
        for (String key :
                batched ? asked.data().coordinatorKeys() : List.of(asked.data().key())) {
            Optional<Node> node = peer.coordinator(listener(request), topic, key);
            Errors error = node.isPresent() ? Errors.NONE : Errors.COORDINATOR_NOT_AVAILABLE;
            ResourceType resource = group ? ResourceType.GROUP : ResourceType.TRANSACTIONAL_ID;
            if (!apis.authHelper().authorize(request.context(), AclOperation.DESCRIBE, resource, key)) {
                if (!group || link.spec().coversGroup(key)) {
                    return null;
                }
                error = Errors.GROUP_AUTHORIZATION_FAILED;
            }
            Node shown = error == Errors.NONE ? node.orElseThrow() : Node.noNode();
            if (!batched) {
                return FindCoordinatorResponse.prepareOldResponse(error, shown);
            }
            found.add(FindCoordinatorResponse.prepareCoordinatorResponse(error, key, shown));
        }
        return new FindCoordinatorResponse(new FindCoordinatorResponseData().setCoordinators(found));
    }
}

package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Link;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.ListConfigResourcesResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.network.Request;

/**
 * Keeps a following listener to its links in the requests whose names {@link Scope} never sees: those that the controller
 * authorizes, which knows no listener, and those that need only a right on the cluster. A change is refused whole.
 */
final class ClusterRequests {
    private static final List<ApiKeys> CHANGES = List.of(
            ApiKeys.CREATE_TOPICS,
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.ELECT_LEADERS,
            ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
            ApiKeys.ALTER_REPLICA_LOG_DIRS,
            ApiKeys.WRITE_TXN_MARKERS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS,
            ApiKeys.CREATE_ACLS,
            ApiKeys.DELETE_ACLS);

    private final Broker broker;
    private final Listeners listeners;

    ClusterRequests(Broker broker, Listeners listeners) {
        this.broker = broker;
        this.listeners = listeners;
    }

    void register() {
        CHANGES.forEach(api -> broker.requests().before(api, this::guard));
        narrow(
                ApiKeys.DESCRIBE_ACLS,
                DescribeAclsResponseData.class,
                (data, followed) -> data.setResources(data.resources().stream()
                        .filter(one -> Name.ofAcl(one.resourceType(), one.patternType(), one.resourceName())
                                .allMatch(name -> name.isIn(broker.view(), followed)))
                        .toList()));
        narrow(
                ApiKeys.DESCRIBE_LOG_DIRS,
                DescribeLogDirsResponseData.class,
                (data, followed) -> data.results()
                        .forEach(dir -> dir.setTopics(dir.topics().stream()
                                .filter(topic -> Name.ofTopic(topic.name()).isIn(broker.view(), followed))
                                .toList())));
        narrow(
                ApiKeys.LIST_PARTITION_REASSIGNMENTS,
                ListPartitionReassignmentsResponseData.class,
                (data, followed) -> data.setTopics(data.topics().stream()
                        .filter(topic -> Name.ofTopic(topic.name()).isIn(broker.view(), followed))
                        .toList()));
        narrow(
                ApiKeys.LIST_CONFIG_RESOURCES,
                ListConfigResourcesResponseData.class,
                (data, followed) -> data.setConfigResources(data.configResources().stream()
                        .filter(one -> Name.ofSettings(one.resourceType(), one.resourceName())
                                .isIn(broker.view(), followed))
                        .toList()));
    }

    private boolean guard(Request request) {
        Followed followed = listeners.of(request);
        if (followed == null) {
            return false;
        }
        LinkView view = broker.view();
        // The controller may know an ID that this broker does not, so such a deletion is not passed on.
        if (request.body().data() instanceof DeleteTopicsRequestData deletion
                && deletion.topics().stream()
                        .anyMatch(topic ->
                                topic.name() == null && view.image().topics().getTopic(topic.topicId()) == null)) {
            throw Errors.UNKNOWN_TOPIC_ID.exception();
        }
        Name.in(request, view)
                .filter(name -> !name.isIn(view, followed))
                .findFirst()
                .ifPresent(outside -> refuse(followed, outside));
        checkOneLink(request, listeners);
        return false;
    }

    /** Also while one cluster writes both, so that it fails in testing, and not after a flip. */
    static void checkOneLink(Request request, Listeners listeners) {
        Followed followed = listeners.of(request);
        List<Link> named = followed != null && followed.isShared() ? listeners.named(request, followed) : List.of();
        if (named.size() > 1) {
            throw new InvalidRequestException("This request changes " + names(named)
                    + ", whose writers may differ; send one request for each link.");
        }
    }

    /** It does not repeat the name, which the client may have no right to learn. */
    private static void refuse(Followed followed, Name outside) {
        String reason = "This listener serves only the topics and groups of " + names(followed.links())
                + "; send the request to a direct listener.";
        throw outside.type() == ResourceType.GROUP
                ? new GroupAuthorizationException(reason)
                : new TopicAuthorizationException(reason);
    }

    private static String names(List<Link> links) {
        return links.stream().map(link -> "link " + link.name()).collect(Collectors.joining(" and "));
    }

    private <T> void narrow(ApiKeys api, Class<T> type, BiConsumer<T, Followed> edit) {
        broker.requests().after(api, (request, response) -> {
            Followed followed = listeners.of(request);
            if (followed != null) {
                edit.accept(type.cast(response.data()), followed);
            }
            return response;
        });
    }
}

package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.ListConfigResourcesResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a following listener to its link in the requests whose names {@link Scope} never sees: those that the controller
 * authorizes, which knows no listener, and those that need only a right on the cluster. A change is refused whole.
 */
final class ClusterRequests {
    private final Broker broker;
    private final Listeners listeners;

    private record Name(ResourceType type, String name) {
        static Name ofTopic(String name) {
            return new Name(ResourceType.TOPIC, name);
        }

        static Name ofSettings(byte type, String name) {
            return switch (ConfigResource.Type.forId(type)) {
                case TOPIC -> ofTopic(name);
                case GROUP -> new Name(ResourceType.GROUP, name);
                default -> new Name(ResourceType.CLUSTER, name);
            };
        }

        /** An ACL on many names crosses, and so is the link's too. */
        static Stream<Name> ofAcl(byte type, byte pattern, @Nullable String name) {
            return name == null
                            || name.equals(ResourcePattern.WILDCARD_RESOURCE)
                            || pattern == PatternType.PREFIXED.code()
                    ? Stream.empty()
                    : Stream.of(new Name(ResourceType.fromCode(type), name));
        }

        boolean isIn(LinkView view, LinkSpec link) {
            return Scope.isIn(view, link, type, name);
        }
    }

    ClusterRequests(Broker broker, Listeners listeners) {
        this.broker = broker;
        this.listeners = listeners;
    }

    void register() {
        guardTopics();
        guardSettingsAndAcls();
        narrow(
                ApiKeys.DESCRIBE_ACLS,
                DescribeAclsResponseData.class,
                (data, link) -> data.setResources(data.resources().stream()
                        .filter(one -> Name.ofAcl(one.resourceType(), one.patternType(), one.resourceName())
                                .allMatch(name -> name.isIn(broker.view(), link)))
                        .toList()));
        narrow(
                ApiKeys.DESCRIBE_LOG_DIRS,
                DescribeLogDirsResponseData.class,
                (data, link) -> data.results()
                        .forEach(dir -> dir.setTopics(dir.topics().stream()
                                .filter(topic -> link.coversTopic(topic.name()))
                                .toList())));
        narrow(
                ApiKeys.LIST_PARTITION_REASSIGNMENTS,
                ListPartitionReassignmentsResponseData.class,
                (data, link) -> data.setTopics(data.topics().stream()
                        .filter(topic -> link.coversTopic(topic.name()))
                        .toList()));
        narrow(
                ApiKeys.LIST_CONFIG_RESOURCES,
                ListConfigResourcesResponseData.class,
                (data, link) -> data.setConfigResources(data.configResources().stream()
                        .filter(one -> Name.ofSettings(one.resourceType(), one.resourceName())
                                .isIn(broker.view(), link))
                        .toList()));
    }

    private void guardTopics() {
        guardTopics(
                ApiKeys.CREATE_TOPICS,
                CreateTopicsRequestData.class,
                data -> data.topics().stream().map(topic -> topic.name()));
        guardTopics(
                ApiKeys.CREATE_PARTITIONS,
                CreatePartitionsRequestData.class,
                data -> data.topics().stream().map(topic -> topic.name()));
        guardTopics(
                ApiKeys.DELETE_TOPICS,
                DeleteTopicsRequestData.class,
                data -> Stream.concat(
                        data.topicNames().stream(), data.topics().stream().map(this::nameOf)));
        guardTopics(
                ApiKeys.ELECT_LEADERS,
                ElectLeadersRequestData.class,
                data -> data.topicPartitions() == null
                        ? broker.view().image().topics().topicsByName().keySet().stream()
                        : data.topicPartitions().stream().map(topic -> topic.topic()));
        guardTopics(
                ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
                AlterPartitionReassignmentsRequestData.class,
                data -> data.topics().stream().map(topic -> topic.name()));
        guardTopics(
                ApiKeys.ALTER_REPLICA_LOG_DIRS,
                AlterReplicaLogDirsRequestData.class,
                data -> data.dirs().stream()
                        .flatMap(dir -> dir.topics().stream())
                        .map(topic -> topic.name()));
        guardTopics(
                ApiKeys.WRITE_TXN_MARKERS,
                WriteTxnMarkersRequestData.class,
                data -> data.markers().stream()
                        .flatMap(marker -> marker.topics().stream())
                        .map(topic -> topic.name()));
    }

    private void guardSettingsAndAcls() {
        guard(
                ApiKeys.ALTER_CONFIGS,
                AlterConfigsRequestData.class,
                data -> data.resources().stream().map(one -> Name.ofSettings(one.resourceType(), one.resourceName())));
        guard(
                ApiKeys.INCREMENTAL_ALTER_CONFIGS,
                IncrementalAlterConfigsRequestData.class,
                data -> data.resources().stream().map(one -> Name.ofSettings(one.resourceType(), one.resourceName())));
        guard(
                ApiKeys.CREATE_ACLS,
                CreateAclsRequestData.class,
                data -> data.creations().stream()
                        .flatMap(acl -> Name.ofAcl(acl.resourceType(), acl.resourcePatternType(), acl.resourceName())));
        guard(
                ApiKeys.DELETE_ACLS,
                DeleteAclsRequestData.class,
                data -> data.filters().stream()
                        .flatMap(acl -> Name.ofAcl(
                                acl.resourceTypeFilter(), acl.patternTypeFilter(), acl.resourceNameFilter())));
    }

    /** The controller may know an ID that this broker does not, so such a deletion is not passed on. */
    private String nameOf(DeleteTopicsRequestData.DeleteTopicState topic) {
        if (topic.name() != null) {
            return topic.name();
        }
        TopicImage known = broker.view().image().topics().getTopic(topic.topicId());
        if (known == null) {
            throw Errors.UNKNOWN_TOPIC_ID.exception();
        }
        return known.name();
    }

    private <T> void guardTopics(ApiKeys api, Class<T> type, Function<T, Stream<String>> topics) {
        guard(api, type, data -> topics.apply(data).map(Name::ofTopic));
    }

    private <T> void guard(ApiKeys api, Class<T> type, Function<T, Stream<Name>> names) {
        broker.requests().before(api, request -> {
            Link link = listeners.followed(request);
            if (link != null) {
                names.apply(type.cast(request.body().data()))
                        .filter(name -> !name.isIn(broker.view(), link.spec()))
                        .findFirst()
                        .ifPresent(outside -> refuse(link, outside));
            }
            return false;
        });
    }

    /** It does not repeat the name, which the client may have no right to learn. */
    private static void refuse(Link link, Name outside) {
        String reason = "This listener serves only the topics and groups of link " + link.name()
                + "; send the request to a direct listener.";
        throw outside.type() == ResourceType.GROUP
                ? new GroupAuthorizationException(reason)
                : new TopicAuthorizationException(reason);
    }

    private <T> void narrow(ApiKeys api, Class<T> type, BiConsumer<T, LinkSpec> edit) {
        broker.requests().after(api, (request, response) -> {
            Link link = listeners.followed(request);
            if (link != null) {
                edit.accept(type.cast(response.data()), link.spec());
            }
            return response;
        });
    }
}

package io.twinlog.agent.fence;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Withdrawals;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Link;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ShareAcknowledgeRequestData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.StreamsGroupDescribeRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** A topic, group or transactional ID that a request is about, or a resource of the cluster's own. */
public record Name(ResourceType type, String name) {
    public static Name ofTopic(String name) {
        return new Name(ResourceType.TOPIC, name);
    }

    /** A request names a topic in one of the two ways. The name is empty for an ID that this broker does not know. */
    public static Name ofTopic(LinkView view, @Nullable String name, Uuid id) {
        if (name != null && !name.isEmpty()) {
            return ofTopic(name);
        }
        TopicImage known = view.image().topics().getTopic(id);
        return ofTopic(known == null ? "" : known.name());
    }

    public static Name ofGroup(String name) {
        return new Name(ResourceType.GROUP, name);
    }

    public static Name ofId(String name) {
        return new Name(ResourceType.TRANSACTIONAL_ID, name);
    }

    public static Name ofCoordinator(byte type, String key) {
        return switch (CoordinatorType.forId(type)) {
            case GROUP -> ofGroup(key);
            case TRANSACTION -> ofId(key);
            case SHARE -> new Name(ResourceType.CLUSTER, key);
        };
    }

    static Name ofSettings(byte type, String name) {
        return switch (ConfigResource.Type.forId(type)) {
            case TOPIC -> ofTopic(name);
            case GROUP -> ofGroup(name);
            default -> new Name(ResourceType.CLUSTER, name);
        };
    }

    /** An ACL on many names, or on anything else, goes with its user. */
    static Stream<Name> ofAcl(byte type, byte pattern, @Nullable String name) {
        ResourceType kind = ResourceType.fromCode(type);
        return name == null
                        || name.equals(ResourcePattern.WILDCARD_RESOURCE)
                        || pattern == PatternType.PREFIXED.code()
                        || (kind != ResourceType.TOPIC && kind != ResourceType.GROUP)
                ? Stream.empty()
                : Stream.of(new Name(kind, name));
    }

    /** Null unless one of the listener's links has it. */
    public @Nullable Link link(LinkView view, Followed followed) {
        Link link =
                switch (type) {
                    case TOPIC -> name.isEmpty() ? null : view.linkOfTopic(name);
                    case GROUP -> view.linkOfGroup(name);
                    case TRANSACTIONAL_ID -> followed.ofId(name);
                    default -> null;
                };
        return followed.includes(link) ? link : null;
    }

    boolean isIn(LinkView view, Followed followed) {
        return Scope.isIn(view, followed, type, name);
    }

    /** Those that decide which cluster must serve a request. So a commit has its group, and not its topics. */
    public static Stream<Name> in(Request request, LinkView view) {
        ApiMessage body = request.body().data();
        TransactionRequest transaction = TransactionRequest.of(request);
        if (transaction != null) {
            return Stream.of(ofId(transaction.id()));
        }
        String group = groupIn(request);
        if (group != null) {
            return Stream.of(ofGroup(group));
        }
        if (body instanceof FindCoordinatorRequestData find) {
            return each(
                    find.coordinatorKeys().isEmpty() ? List.of(find.key()) : find.coordinatorKeys(),
                    key -> ofCoordinator(find.keyType(), key));
        }
        if (body instanceof DescribeTransactionsRequestData described) {
            return each(described.transactionalIds(), Name::ofId);
        }
        return Stream.of(
                        each(groupsIn(request), Name::ofGroup),
                        ofPartitions(request, view),
                        ofChanges(request, view),
                        ofSettingsAndAcls(request))
                .flatMap(Function.identity());
    }

    /** For a request of one group to its coordinator. */
    static @Nullable String groupIn(Request request) {
        ApiMessage body = request.body().data();
        return switch (request.header().apiKey()) {
            case OFFSET_COMMIT -> ((OffsetCommitRequestData) body).groupId();
            case OFFSET_FETCH ->
                request.header().apiVersion() < OffsetFetchRequest.BATCH_MIN_VERSION
                        ? ((OffsetFetchRequestData) body).groupId()
                        : null;
            case OFFSET_DELETE -> ((OffsetDeleteRequestData) body).groupId();
            case TXN_OFFSET_COMMIT -> ((TxnOffsetCommitRequestData) body).groupId();
            case JOIN_GROUP -> ((JoinGroupRequestData) body).groupId();
            case SYNC_GROUP -> ((SyncGroupRequestData) body).groupId();
            case HEARTBEAT -> ((HeartbeatRequestData) body).groupId();
            case LEAVE_GROUP -> ((LeaveGroupRequestData) body).groupId();
            case CONSUMER_GROUP_HEARTBEAT -> ((ConsumerGroupHeartbeatRequestData) body).groupId();
            case STREAMS_GROUP_HEARTBEAT -> ((StreamsGroupHeartbeatRequestData) body).groupId();
            case SHARE_GROUP_HEARTBEAT -> ((ShareGroupHeartbeatRequestData) body).groupId();
            case ALTER_SHARE_GROUP_OFFSETS -> ((AlterShareGroupOffsetsRequestData) body).groupId();
            case DELETE_SHARE_GROUP_OFFSETS -> ((DeleteShareGroupOffsetsRequestData) body).groupId();
            default -> null;
        };
    }

    private static List<String> groupsIn(Request request) {
        ApiMessage body = request.body().data();
        return switch (request.header().apiKey()) {
            case OFFSET_FETCH -> request.body(OffsetFetchRequest.class).groupIds();
            case DELETE_GROUPS -> ((DeleteGroupsRequestData) body).groupsNames();
            case DESCRIBE_GROUPS -> ((DescribeGroupsRequestData) body).groups();
            case CONSUMER_GROUP_DESCRIBE -> ((ConsumerGroupDescribeRequestData) body).groupIds();
            case STREAMS_GROUP_DESCRIBE -> ((StreamsGroupDescribeRequestData) body).groupIds();
            case SHARE_GROUP_DESCRIBE -> ((ShareGroupDescribeRequestData) body).groupIds();
            case DESCRIBE_SHARE_GROUP_OFFSETS ->
                ((DescribeShareGroupOffsetsRequestData) body)
                        .groups().stream().map(one -> one.groupId()).toList();
            case SHARE_FETCH ->
                Stream.ofNullable(((ShareFetchRequestData) body).groupId()).toList();
            case SHARE_ACKNOWLEDGE ->
                Stream.ofNullable(((ShareAcknowledgeRequestData) body).groupId())
                        .toList();
            default -> List.of();
        };
    }

    private static Stream<Name> ofPartitions(Request request, LinkView view) {
        ApiMessage body = request.body().data();
        return switch (request.header().apiKey()) {
            case PRODUCE ->
                each(((ProduceRequestData) body).topicData(), one -> ofTopic(view, one.name(), one.topicId()));
            case FETCH -> each(((FetchRequestData) body).topics(), one -> ofTopic(view, one.topic(), one.topicId()));
            case METADATA ->
                each(((MetadataRequestData) body).topics(), one -> ofTopic(view, one.name(), one.topicId()));
            case LIST_OFFSETS -> each(((ListOffsetsRequestData) body).topics(), one -> ofTopic(one.name()));
            case OFFSET_FOR_LEADER_EPOCH ->
                each(((OffsetForLeaderEpochRequestData) body).topics(), one -> ofTopic(one.topic()));
            case DELETE_RECORDS -> each(((DeleteRecordsRequestData) body).topics(), one -> ofTopic(one.name()));
            case DESCRIBE_TOPIC_PARTITIONS ->
                each(((DescribeTopicPartitionsRequestData) body).topics(), one -> ofTopic(one.name()));
            case LIST_PARTITION_REASSIGNMENTS ->
                each(((ListPartitionReassignmentsRequestData) body).topics(), one -> ofTopic(one.name()));
            // The request's own list has another type in Kafka 4.3.
            case DESCRIBE_PRODUCERS ->
                each(
                        ((DescribeProducersResponseData)
                                        Withdrawals.answer(request).data())
                                .topics(),
                        one -> ofTopic(one.name()));
            default -> Stream.empty();
        };
    }

    private static Stream<Name> ofChanges(Request request, LinkView view) {
        ApiMessage body = request.body().data();
        return switch (request.header().apiKey()) {
            case CREATE_TOPICS -> each(((CreateTopicsRequestData) body).topics(), one -> ofTopic(one.name()));
            case CREATE_PARTITIONS -> each(((CreatePartitionsRequestData) body).topics(), one -> ofTopic(one.name()));
            case DELETE_TOPICS ->
                Stream.concat(
                        each(((DeleteTopicsRequestData) body).topicNames(), Name::ofTopic),
                        each(
                                ((DeleteTopicsRequestData) body).topics(),
                                one -> ofTopic(view, one.name(), one.topicId())));
            case ELECT_LEADERS ->
                ((ElectLeadersRequestData) body).topicPartitions() == null
                        ? each(view.image().topics().topicsByName().keySet(), Name::ofTopic)
                        : each(((ElectLeadersRequestData) body).topicPartitions(), one -> ofTopic(one.topic()));
            case ALTER_PARTITION_REASSIGNMENTS ->
                each(((AlterPartitionReassignmentsRequestData) body).topics(), one -> ofTopic(one.name()));
            case ALTER_REPLICA_LOG_DIRS ->
                ((AlterReplicaLogDirsRequestData) body)
                        .dirs().stream().flatMap(dir -> each(dir.topics(), one -> ofTopic(one.name())));
            case WRITE_TXN_MARKERS ->
                ((WriteTxnMarkersRequestData) body)
                        .markers().stream().flatMap(marker -> each(marker.topics(), one -> ofTopic(one.name())));
            default -> Stream.empty();
        };
    }

    private static Stream<Name> ofSettingsAndAcls(Request request) {
        ApiMessage body = request.body().data();
        if (body instanceof DescribeAclsRequestData acl) {
            return ofAcl(acl.resourceTypeFilter(), acl.patternTypeFilter(), acl.resourceNameFilter());
        }
        return switch (request.header().apiKey()) {
            case DESCRIBE_CONFIGS ->
                each(
                        ((DescribeConfigsRequestData) body).resources(),
                        one -> ofSettings(one.resourceType(), one.resourceName()));
            case ALTER_CONFIGS ->
                each(
                        ((AlterConfigsRequestData) body).resources(),
                        one -> ofSettings(one.resourceType(), one.resourceName()));
            case INCREMENTAL_ALTER_CONFIGS ->
                each(
                        ((IncrementalAlterConfigsRequestData) body).resources(),
                        one -> ofSettings(one.resourceType(), one.resourceName()));
            case CREATE_ACLS ->
                ((CreateAclsRequestData) body)
                        .creations().stream()
                                .flatMap(acl ->
                                        ofAcl(acl.resourceType(), acl.resourcePatternType(), acl.resourceName()));
            case DELETE_ACLS ->
                ((DeleteAclsRequestData) body)
                        .filters().stream()
                                .flatMap(acl -> ofAcl(
                                        acl.resourceTypeFilter(), acl.patternTypeFilter(), acl.resourceNameFilter()));
            default -> Stream.empty();
        };
    }

    private static <T> Stream<Name> each(@Nullable Collection<T> parts, Function<T, Name> name) {
        return parts == null ? Stream.empty() : parts.stream().map(name);
    }
}

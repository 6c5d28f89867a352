package io.twinlog.links;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ShareAcknowledgeRequestData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;

/** Every request that a broker serves: why it needs no lease, or a sample that does. */
final class RequestTypes {
    static final String TOPIC = "orders";
    static final String DOOMED = "doomed";
    static final String DENIED = "User:denied";
    static final String TRANSACTION = "offsets";

    private static final String READS = """
            FETCH LIST_OFFSETS METADATA OFFSET_FETCH FIND_COORDINATOR API_VERSIONS SASL_HANDSHAKE SASL_AUTHENTICATE
            OFFSET_FOR_LEADER_EPOCH DESCRIBE_GROUPS LIST_GROUPS DESCRIBE_ACLS DESCRIBE_CONFIGS DESCRIBE_LOG_DIRS
            DESCRIBE_DELEGATION_TOKEN LIST_PARTITION_REASSIGNMENTS DESCRIBE_CLIENT_QUOTAS DESCRIBE_USER_SCRAM_CREDENTIALS
            DESCRIBE_QUORUM DESCRIBE_CLUSTER DESCRIBE_PRODUCERS DESCRIBE_TRANSACTIONS LIST_TRANSACTIONS CONSUMER_GROUP_DESCRIBE
            GET_TELEMETRY_SUBSCRIPTIONS PUSH_TELEMETRY LIST_CONFIG_RESOURCES DESCRIBE_TOPIC_PARTITIONS SHARE_GROUP_DESCRIBE
            READ_SHARE_GROUP_STATE READ_SHARE_GROUP_STATE_SUMMARY STREAMS_GROUP_DESCRIBE DESCRIBE_SHARE_GROUP_OFFSETS
            """;

    /** Nothing of these crosses a link. */
    private static final String CLUSTERS_OWN = """
            ALTER_REPLICA_LOG_DIRS ALTER_PARTITION_REASSIGNMENTS UPDATE_FEATURES UNREGISTER_BROKER UNREGISTER_CONTROLLER
            ADD_RAFT_VOTER REMOVE_RAFT_VOTER CREATE_DELEGATION_TOKEN RENEW_DELEGATION_TOKEN EXPIRE_DELEGATION_TOKEN
            STREAMS_GROUP_TOPOLOGY_DESCRIPTION_UPDATE
            """;

    /** A member can commit nothing without the lease, and refusing its heartbeats would only cost a rebalance. */
    private static final String MEMBERSHIP =
            "JOIN_GROUP SYNC_GROUP HEARTBEAT LEAVE_GROUP CONSUMER_GROUP_HEARTBEAT STREAMS_GROUP_HEARTBEAT";

    /** Brokers send these on behalf of a share group's request, which is fenced. */
    private static final String BETWEEN_BROKERS =
            "INITIALIZE_SHARE_GROUP_STATE WRITE_SHARE_GROUP_STATE DELETE_SHARE_GROUP_STATE";

    private final Map<ApiKeys, AbstractRequest> samples = new LinkedHashMap<>();

    private RequestTypes() {}

    static List<ApiKeys> needingNoLease() {
        return Arrays.stream(String.join(" ", READS, CLUSTERS_OWN, MEMBERSHIP, BETWEEN_BROKERS)
                        .trim()
                        .split("\\s+"))
                .map(ApiKeys::valueOf)
                .toList();
    }

    /** @param round makes the values differ, since Kafka plans nothing for one that is already set */
    static Map<ApiKeys, AbstractRequest> changes(int round, InitProducerIdResponseData producer) {
        RequestTypes types = new RequestTypes();
        types.ofRecords();
        types.ofTopics(round);
        types.ofTransactions(producer);
        types.ofGroups();
        types.ofPermissions(round);
        return types.samples;
    }

    static AbstractRequest request(int version, ApiMessage data) {
        return AbstractRequest.parseRequest(
                        ApiKeys.forId(data.apiKey()), (short) version, MessageUtil.toByteBufferAccessor(data, (short)
                                version))
                .request;
    }

    private void add(int version, ApiMessage data) {
        samples.put(ApiKeys.forId(data.apiKey()), request(version, data));
    }

    private void ofRecords() {
        var produce = new ProduceRequestData().setAcks((short) 1).setTimeoutMs(5_000);
        produce.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(TOPIC)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setRecords(MemoryRecords.withRecords(
                                        Compression.NONE,
                                        new SimpleRecord(System.currentTimeMillis(), new byte[1]))))));
        add(11, produce);
        add(
                2,
                new DeleteRecordsRequestData()
                        .setTimeoutMs(5_000)
                        .setTopics(List.of(new DeleteRecordsRequestData.DeleteRecordsTopic()
                                .setName(TOPIC)
                                .setPartitions(List.of(new DeleteRecordsRequestData.DeleteRecordsPartition())))));
    }

    private void ofTopics(int round) {
        var create = new CreateTopicsRequestData();
        create.topics()
                .add(new CreateTopicsRequestData.CreatableTopic()
                        .setName("new-" + round)
                        .setNumPartitions(1)
                        .setReplicationFactor((short) 1));
        add(7, create);
        var grow = new CreatePartitionsRequestData().setTimeoutMs(30_000);
        grow.topics()
                .add(new CreatePartitionsRequestData.CreatePartitionsTopic()
                        .setName(TOPIC)
                        .setCount(2 + round)
                        .setAssignments(null));
        add(3, grow);
        add(5, new DeleteTopicsRequestData().setTimeoutMs(30_000).setTopicNames(List.of(DOOMED)));
        var replace = new AlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(TOPIC);
        replace.configs()
                .add(new AlterConfigsRequestData.AlterableConfig()
                        .setName("retention.ms")
                        .setValue("9999999" + round));
        var legacy = new AlterConfigsRequestData();
        legacy.resources().add(replace);
        add(2, legacy);
        var set = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.GROUP.id())
                .setResourceName("billing");
        set.configs()
                .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                        .setName("consumer.session.timeout.ms")
                        .setValue("5000" + round));
        var incremental = new IncrementalAlterConfigsRequestData();
        incremental.resources().add(set);
        add(1, incremental);
        var elect = new ElectLeadersRequestData().setElectionType((byte) 1);
        elect.topicPartitions()
                .add(new ElectLeadersRequestData.TopicPartitions()
                        .setTopic(TOPIC)
                        .setPartitions(List.of(0)));
        add(2, elect);
    }

    private void ofTransactions(InitProducerIdResponseData producer) {
        add(4, new InitProducerIdRequestData().setTransactionalId("other").setTransactionTimeoutMs(60_000));
        var partitions = new AddPartitionsToTxnRequestData().setV3AndBelowTransactionalId("other");
        partitions
                .v3AndBelowTopics()
                .add(new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(0)));
        add(3, partitions);
        add(3, new AddOffsetsToTxnRequestData().setTransactionalId("other").setGroupId("billing"));
        add(3, new EndTxnRequestData().setTransactionalId("other").setCommitted(true));
        add(
                5,
                new TxnOffsetCommitRequestData()
                        .setTransactionalId(TRANSACTION)
                        .setGroupId("pipeline")
                        .setProducerId(producer.producerId())
                        .setProducerEpoch(producer.producerEpoch())
                        .setTopics(List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                                .setName(TOPIC)
                                .setPartitions(
                                        List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition())))));
        add(
                1,
                new WriteTxnMarkersRequestData()
                        .setMarkers(List.of(new WriteTxnMarkersRequestData.WritableTxnMarker()
                                .setProducerId(7)
                                .setTopics(List.of(new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
                                        .setName(TOPIC)
                                        .setPartitionIndexes(List.of(0)))))));
    }

    private void ofGroups() {
        add(
                8,
                new OffsetCommitRequestData()
                        .setGroupId("billing")
                        .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                                .setName(TOPIC)
                                .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition())))));
        var forget = new OffsetDeleteRequestData().setGroupId("billing");
        forget.topics()
                .add(new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));
        add(0, forget);
        add(2, new DeleteGroupsRequestData().setGroupsNames(List.of("former")));
        String member = "AAAAAAAAAAAAAAAAAAAAAg";
        add(
                1,
                new ShareGroupHeartbeatRequestData()
                        .setGroupId("queue")
                        .setMemberId(member)
                        .setSubscribedTopicNames(List.of("absent")));
        add(1, new ShareFetchRequestData().setGroupId("queue").setMemberId(member));
        add(
                1,
                new ShareAcknowledgeRequestData()
                        .setGroupId("queue")
                        .setMemberId(member)
                        .setShareSessionEpoch(1));
        add(0, new AlterShareGroupOffsetsRequestData().setGroupId("queue"));
        add(
                0,
                new DeleteShareGroupOffsetsRequestData()
                        .setGroupId("queue")
                        .setTopics(List.of(new DeleteShareGroupOffsetsRequestData.DeleteShareGroupOffsetsRequestTopic()
                                .setTopicName(TOPIC))));
    }

    private void ofPermissions(int round) {
        add(
                3,
                new CreateAclsRequestData()
                        .setCreations(List.of(new CreateAclsRequestData.AclCreation()
                                .setPrincipal("User:granted" + round)
                                .setHost("*")
                                .setPermissionType(AclPermissionType.ALLOW.code())
                                .setOperation(AclOperation.READ.code())
                                .setResourceType(ResourceType.TOPIC.code())
                                .setResourcePatternType(PatternType.LITERAL.code())
                                .setResourceName(TOPIC))));
        add(
                3,
                new DeleteAclsRequestData()
                        .setFilters(List.of(new DeleteAclsRequestData.DeleteAclsFilter()
                                .setPrincipalFilter(DENIED)
                                .setHostFilter(null)
                                .setResourceNameFilter(null)
                                .setPermissionType(AclPermissionType.ANY.code())
                                .setOperation(AclOperation.ANY.code())
                                .setResourceTypeFilter(ResourceType.ANY.code())
                                .setPatternTypeFilter(PatternType.ANY.code()))));
        add(
                1,
                new AlterClientQuotasRequestData()
                        .setEntries(List.of(new AlterClientQuotasRequestData.EntryData()
                                .setEntity(List.of(new AlterClientQuotasRequestData.EntityData()
                                        .setEntityType("user")
                                        .setEntityName("alice")))
                                .setOps(List.of(new AlterClientQuotasRequestData.OpData()
                                        .setKey("producer_byte_rate")
                                        .setValue(1e6 + round))))));
        add(
                0,
                new AlterUserScramCredentialsRequestData()
                        .setUpsertions(List.of(new AlterUserScramCredentialsRequestData.ScramCredentialUpsertion()
                                .setName("alice")
                                .setMechanism((byte) 1)
                                .setIterations(4096)
                                .setSalt(new byte[16])
                                .setSaltedPassword(new byte[32]))));
    }
}

package io.twinlog.agent.start;

import io.twinlog.agent.broker.Way;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Every class that sees a request before Kafka does, holds its answer, gates it, or rewrites it, in that order. A broker does
 * not start with one that is missing here. They are named in text, since most are private to their packages.
 */
final class RequestWays {
    static final List<Way> ALL = List.of(
            // It only looks.
            Way.of(ApiKeys.PRODUCE).before("FirstBatches"),

            // Every request.
            Way.of(ApiKeys.values())
                    .before("ClosedCluster", "UnconfirmedLogins", "Bells", "Following", "ForeignNames")
                    .after("SharedAnswers"),
            Way.of(ApiKeys.API_VERSIONS, ApiKeys.GET_TELEMETRY_SUBSCRIPTIONS).after("Bells"),

            // Records, and where to find them.
            Way.of(ApiKeys.PRODUCE).before("WritePath").gate("WritePath").after("WritePath", "Bells"),
            Way.of(ApiKeys.FETCH)
                    .before(
                            "Pushes",
                            "RestingCopies",
                            "Streams",
                            "OldPositions",
                            "Resets",
                            "OldBuffers",
                            "LateStarts",
                            "SuffixAnswers")
                    .after("LateAnswers", "SuffixAnswers", "StandbyReaders", "AbortedTails"),
            Way.of(ApiKeys.LIST_OFFSETS)
                    .before("Resets", "StaleDeletions")
                    .after("LateAnswers", "ClosedReads", "Resets", "FirstFetches"),
            Way.of(ApiKeys.FIND_COORDINATOR).after("Following", "ConnectTasks"),
            Way.of(ApiKeys.DELETE_RECORDS)
                    .before("FinalRefusals", "StaleDeletions", "EarlyStarts")
                    .gate("ChangeGate")
                    .after("Acknowledgements"),
            Way.of(ApiKeys.OFFSET_FOR_LEADER_EPOCH)
                    .before("OldPositions", "LateStarts")
                    .after("UncutPartitions", "StandbyReaders", "ClosedReads", "OldBuffers"),
            Way.of(ApiKeys.DESCRIBE_PRODUCERS).gate("ProducerDescriptions"),
            Way.of(ApiKeys.METADATA)
                    .hold("Bells")
                    .gate("ReadGate")
                    .after("Following", "LateAnswers", "Scope", "Groups", "Bells"),

            // Groups.
            Way.of(
                            ApiKeys.OFFSET_COMMIT,
                            ApiKeys.LEAVE_GROUP,
                            ApiKeys.OFFSET_DELETE,
                            ApiKeys.DESCRIBE_TRANSACTIONS,
                            ApiKeys.LIST_TRANSACTIONS)
                    .before("CoordinatorGate")
                    .gate("CoordinatorGate"),
            Way.of(ApiKeys.OFFSET_FETCH)
                    .before("CoordinatorGate")
                    .hold("Starts")
                    .gate("CoordinatorGate")
                    .after("UnconfirmedLinks", "Starts", "Committers"),
            Way.of(ApiKeys.CONSUMER_GROUP_HEARTBEAT)
                    .before("CoordinatorGate", "AwayMembers")
                    .gate("CoordinatorGate")
                    .after("UnheardMembers"),
            Way.of(ApiKeys.STREAMS_GROUP_HEARTBEAT)
                    .before("CoordinatorGate")
                    .gate("CoordinatorGate")
                    .after("UnheardMembers"),
            Way.of(ApiKeys.JOIN_GROUP).before("CoordinatorGate", "AwayMembers").gate("CoordinatorGate"),
            Way.of(ApiKeys.HEARTBEAT)
                    .before("CoordinatorGate")
                    .gate("CoordinatorGate")
                    .after("ConnectTasks"),
            Way.of(ApiKeys.SYNC_GROUP)
                    .before("CoordinatorGate")
                    .gate("CoordinatorGate")
                    .after("GroupGate"),
            Way.of(ApiKeys.DESCRIBE_GROUPS, ApiKeys.CONSUMER_GROUP_DESCRIBE, ApiKeys.STREAMS_GROUP_DESCRIBE)
                    .before("CoordinatorGate")
                    .gate("CoordinatorGate")
                    .after("Committers"),
            Way.of(ApiKeys.DELETE_GROUPS)
                    .before("CoordinatorGate", "ShareChanges")
                    .hold("RetriedDeletions", "ShareChanges")
                    .gate("CoordinatorGate")
                    .after("RetriedDeletions"),
            Way.of(ApiKeys.LIST_GROUPS)
                    .before("CoordinatorGate")
                    .gate("CoordinatorGate")
                    .after("Scope"),

            // Transactions.
            Way.of(ApiKeys.INIT_PRODUCER_ID)
                    .before("TransactionFence", "CoordinatorGate", "ReturningProducers")
                    .gate("CoordinatorGate")
                    .after("TransactionFence", "SharedProducers"),
            Way.of(ApiKeys.ADD_PARTITIONS_TO_TXN)
                    .before("TransactionFence", "CoordinatorGate", "ReturningProducers")
                    .gate("CoordinatorGate")
                    .after("TransactionFence", "EmptyAborts"),
            Way.of(ApiKeys.ADD_OFFSETS_TO_TXN)
                    .before("TransactionFence", "CoordinatorGate", "ReturningProducers", "Owners")
                    .gate("CoordinatorGate")
                    .after("TransactionFence", "EmptyAborts", "StalledOffsets"),
            Way.of(ApiKeys.END_TXN)
                    .before("TransactionFence", "CoordinatorGate", "ReturningProducers", "CommitAdmission")
                    .gate("CoordinatorGate")
                    .after("TransactionFence", "EmptyAborts", "StalledOffsets", "ConnectLeaders"),
            Way.of(ApiKeys.WRITE_TXN_MARKERS)
                    .before("ClusterRequests", "CoordinatorGate", "MarkerFence")
                    .hold("SyncedMarkers")
                    .gate("CoordinatorGate")
                    .after("MarkerFence"),
            Way.of(ApiKeys.TXN_OFFSET_COMMIT)
                    .before("CoordinatorGate", "OffsetAdmission", "EndingOffsets")
                    .gate("CoordinatorGate")
                    .after("AbortableErrors", "Following"),

            // Share groups.
            Way.of(ApiKeys.SHARE_GROUP_HEARTBEAT)
                    .before("ShareFence", "CoordinatorGate")
                    .gate("CoordinatorGate")
                    .after("ShareFence"),
            Way.of(ApiKeys.SHARE_FETCH)
                    .before("ShareFence", "ShareFetches")
                    .gate("ShareAcknowledgements")
                    .after("LateAnswers", "ShareFence"),
            Way.of(ApiKeys.SHARE_ACKNOWLEDGE)
                    .before("ShareFence")
                    .gate("ShareAcknowledgements")
                    .after("LateAnswers", "ShareFence"),
            Way.of(ApiKeys.SHARE_GROUP_DESCRIBE, ApiKeys.DESCRIBE_SHARE_GROUP_OFFSETS)
                    .before("CoordinatorGate", "ShareChanges")
                    .gate("CoordinatorGate"),
            Way.of(ApiKeys.ALTER_SHARE_GROUP_OFFSETS, ApiKeys.DELETE_SHARE_GROUP_OFFSETS)
                    .before("ShareFence", "CoordinatorGate", "ShareChanges")
                    .hold("ShareChanges")
                    .gate("CoordinatorGate")
                    .after("ShareFence"),

            // Administration.
            Way.of(
                            ApiKeys.CREATE_TOPICS,
                            ApiKeys.ALTER_CONFIGS,
                            ApiKeys.CREATE_PARTITIONS,
                            ApiKeys.INCREMENTAL_ALTER_CONFIGS)
                    .before("ClusterRequests", "TopicChanges")
                    .hold("TopicChanges")
                    .gate("ChangeGate"),
            Way.of(ApiKeys.DELETE_TOPICS)
                    .before("ClusterRequests", "TopicChanges")
                    .hold("TopicChanges")
                    .gate("ChangeGate"),
            Way.of(ApiKeys.CREATE_ACLS).before("ClusterRequests").gate("ChangeGate"),
            Way.of(ApiKeys.DELETE_ACLS)
                    .before("ClusterRequests", "StandbyFirst")
                    .gate("ChangeGate"),
            Way.of(ApiKeys.ALTER_REPLICA_LOG_DIRS, ApiKeys.ELECT_LEADERS, ApiKeys.ALTER_PARTITION_REASSIGNMENTS)
                    .before("ClusterRequests"),
            Way.of(ApiKeys.ALTER_USER_SCRAM_CREDENTIALS)
                    .before("StandbyFirst")
                    .hold("NewPasswords")
                    .gate("ChangeGate"),
            Way.of(ApiKeys.ALTER_CLIENT_QUOTAS).gate("ChangeGate"),
            Way.of(
                            ApiKeys.DESCRIBE_TOPIC_PARTITIONS,
                            ApiKeys.DESCRIBE_CONFIGS,
                            ApiKeys.DESCRIBE_CLIENT_QUOTAS,
                            ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS)
                    .gate("ReadGate"),
            Way.of(ApiKeys.DESCRIBE_ACLS, ApiKeys.LIST_CONFIG_RESOURCES)
                    .gate("ReadGate")
                    .after("ClusterRequests"),
            Way.of(ApiKeys.DESCRIBE_LOG_DIRS, ApiKeys.LIST_PARTITION_REASSIGNMENTS)
                    .gate("ReadGate")
                    .after("ClusterRequests"));

    private RequestWays() {}
}

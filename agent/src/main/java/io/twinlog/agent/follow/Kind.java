package io.twinlog.agent.follow;

import io.twinlog.agent.fence.TransactionRequest;
import org.apache.kafka.network.Request;

/** How a request's destination was chosen, which decides how its client is turned away. */
enum Kind {
    /** Any broker may serve it, on either cluster. */
    ANYWHERE,
    /** Asks where to go. */
    DIRECTIONS,
    /** Meant for a partition's leader. */
    LEADER,
    /** Meant for the coordinator of a group or a transaction. */
    COORDINATOR,
    /** Sent to every broker, for its share of a list. */
    LISTING,
    /** Meant for any broker of the writer: administration, and whatever Kafka adds later. */
    OTHER;

    static Kind of(Request request) {
        return switch (request.header().apiKey()) {
            case API_VERSIONS, SASL_HANDSHAKE, SASL_AUTHENTICATE, GET_TELEMETRY_SUBSCRIPTIONS, PUSH_TELEMETRY ->
                ANYWHERE;
            // The clusters' producer IDs never collide, so either may issue one.
            case INIT_PRODUCER_ID -> TransactionRequest.of(request) == null ? ANYWHERE : COORDINATOR;
            case METADATA, FIND_COORDINATOR -> DIRECTIONS;
            case PRODUCE,
                    FETCH,
                    SHARE_FETCH,
                    LIST_OFFSETS,
                    OFFSET_FOR_LEADER_EPOCH,
                    DELETE_RECORDS,
                    DESCRIBE_PRODUCERS -> LEADER;
            case OFFSET_COMMIT,
                    OFFSET_FETCH,
                    OFFSET_DELETE,
                    JOIN_GROUP,
                    SYNC_GROUP,
                    HEARTBEAT,
                    LEAVE_GROUP,
                    DESCRIBE_GROUPS,
                    DELETE_GROUPS,
                    CONSUMER_GROUP_HEARTBEAT,
                    CONSUMER_GROUP_DESCRIBE,
                    STREAMS_GROUP_HEARTBEAT,
                    STREAMS_GROUP_DESCRIBE,
                    SHARE_GROUP_HEARTBEAT,
                    SHARE_GROUP_DESCRIBE,
                    ADD_PARTITIONS_TO_TXN,
                    ADD_OFFSETS_TO_TXN,
                    END_TXN,
                    TXN_OFFSET_COMMIT,
                    DESCRIBE_TRANSACTIONS -> COORDINATOR;
            case LIST_GROUPS, LIST_TRANSACTIONS -> LISTING;
            default -> OTHER;
        };
    }
}

package io.twinlog.agent.broker;

import org.apache.kafka.common.message.ShareAcknowledgeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ShareAcknowledgeRequest;
import org.apache.kafka.common.requests.ShareAcknowledgeResponse;
import org.apache.kafka.network.Request;

/**
 * The error that takes the place of an answer whose request may have had its effect. Every client retries after it, in a
 * way that recovers the whole answer.
 */
public final class Withdrawals {
    private Withdrawals() {}

    public static Errors error(ApiKeys api) {
        return switch (api) {
            // Kafka repeats an assignment only for a full heartbeat, which librdkafka does not send after "loading".
            case CONSUMER_GROUP_HEARTBEAT, STREAMS_GROUP_HEARTBEAT, SHARE_GROUP_HEARTBEAT ->
                Errors.COORDINATOR_NOT_AVAILABLE;
            case SHARE_FETCH, SHARE_ACKNOWLEDGE, LIST_OFFSETS, DESCRIBE_PRODUCERS -> Errors.NOT_LEADER_OR_FOLLOWER;
            // Some libraries lose their place in a classic group, or their transaction, with their coordinator.
            default -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
        };
    }

    public static AbstractResponse answer(Request request) {
        if (request.body() instanceof ShareAcknowledgeRequest acknowledge
                && !acknowledge.data().topics().isEmpty()) {
            return ofEachPartition(acknowledge);
        }
        return request.body()
                .getErrorResponse(0, error(request.header().apiKey()).exception());
    }

    /** Java before 4.0 fails these at the error that sends later releases on to the writer, but repeats them after a hang-up. */
    static boolean needsHangUp(Request request, AbstractResponse response) {
        return switch (request.header().apiKey()) {
            case ALTER_CONFIGS, INCREMENTAL_ALTER_CONFIGS, CREATE_ACLS, DELETE_ACLS ->
                Clients.isJavaBefore4(request.context())
                        && response.errorCounts().containsKey(Errors.NOT_CONTROLLER);
            // It would drop the error, and show an empty list.
            case DESCRIBE_ACLS ->
                Clients.isLibrdkafka(request.context())
                        && response.errorCounts().containsKey(Errors.REQUEST_TIMED_OUT);
            default -> false;
        };
    }

    /** Java repeats a request that failed as a whole at the same broker. */
    private static AbstractResponse ofEachPartition(ShareAcknowledgeRequest request) {
        var answer = new ShareAcknowledgeResponseData();
        for (var topic : request.data().topics()) {
            var refused = new ShareAcknowledgeResponseData.ShareAcknowledgeTopicResponse().setTopicId(topic.topicId());
            for (var partition : topic.partitions()) {
                var one = new ShareAcknowledgeResponseData.PartitionData()
                        .setPartitionIndex(partition.partitionIndex())
                        .setErrorCode(error(ApiKeys.SHARE_ACKNOWLEDGE).code());
                one.currentLeader().setLeaderId(-1).setLeaderEpoch(-1);
                refused.partitions().add(one);
            }
            answer.responses().add(refused);
        }
        return new ShareAcknowledgeResponse(answer);
    }
}

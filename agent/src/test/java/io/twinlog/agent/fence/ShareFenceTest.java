package io.twinlog.agent.fence;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.message.ShareFetchResponseData.PartitionData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ShareFetchRequest;
import org.apache.kafka.common.requests.ShareFetchResponse;
import org.apache.kafka.common.requests.ShareGroupHeartbeatRequest;
import org.apache.kafka.common.requests.ShareGroupHeartbeatResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deposed writer lets out only the answers that send a share consumer on. */
class ShareFenceTest {
    private static final AbstractRequest FETCH =
            new ShareFetchRequest.Builder(new ShareFetchRequestData().setGroupId("queue")).build();

    @TempDir
    Path folder;

    @Test
    void theEndOfASessionGetsOut() throws Exception {
        var ended = FETCH.getErrorResponse(Errors.SHARE_SESSION_NOT_FOUND.exception());

        assertThat(((ShareFetchResponse) heard(FETCH, ended)).error()).isEqualTo(Errors.SHARE_SESSION_NOT_FOUND);
    }

    @ParameterizedTest
    @CsvSource({
        "NOT_LEADER_OR_FOLLOWER, NOT_LEADER_OR_FOLLOWER, NONE",
        "NOT_LEADER_OR_FOLLOWER, NONE, NOT_LEADER_OR_FOLLOWER",
        "NONE, NOT_LEADER_OR_FOLLOWER, NOT_LEADER_OR_FOLLOWER"
    })
    void partitionsGetOutOnlyIfAllAreWhollyRefused(Errors fetched, Errors acknowledged, Errors overall)
            throws Exception {
        Errors moved = Errors.NOT_LEADER_OR_FOLLOWER;
        var first = new TopicIdPartition(Uuid.ONE_UUID, 0, "topic");
        var second = new TopicIdPartition(Uuid.ONE_UUID, 1, "topic");
        LinkedHashMap<TopicIdPartition, PartitionData> partitions = new LinkedHashMap<>();
        partitions.put(first, ShareFetchResponse.partitionResponse(first, moved).setAcknowledgeErrorCode(moved.code()));
        partitions.put(
                second,
                ShareFetchResponse.partitionResponse(second, fetched).setAcknowledgeErrorCode(acknowledged.code()));
        var answer = ShareFetchResponse.of(Errors.NONE, 0, partitions, List.of(), 0);

        assertThat(((ShareFetchResponse) heard(FETCH, answer)).error()).isEqualTo(overall);
    }

    @ParameterizedTest
    @CsvSource({
        "NOT_COORDINATOR, NOT_COORDINATOR",
        "NONE, COORDINATOR_NOT_AVAILABLE",
        "GROUP_ID_NOT_FOUND, COORDINATOR_NOT_AVAILABLE"
    })
    void aMemberHearsOnlyThatItsCoordinatorHasMoved(Errors answered, Errors expected) throws Exception {
        var heartbeat =
                new ShareGroupHeartbeatRequest.Builder(new ShareGroupHeartbeatRequestData().setGroupId("queue"));
        var answer =
                new ShareGroupHeartbeatResponse(new ShareGroupHeartbeatResponseData().setErrorCode(answered.code()));

        assertThat(heard(heartbeat.build(), answer).errorCounts()).containsOnlyKeys(expected);
    }

    private AbstractResponse heard(AbstractRequest request, AbstractResponse answer) throws Exception {
        FencedWriter writer = new FencedWriter(folder, NameFilter.ALL, Map.of());
        try {
            writer.enter(Phase.DEPOSED);
            writer.channel.sendResponse(FencedWriter.request(FencedWriter.FOLLOWING, request), answer);
            return writer.answers.remove(0);
        } finally {
            writer.node.stop();
        }
    }
}

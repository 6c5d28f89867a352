package io.twinlog.agent.start;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.Way;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

/** No answer may show what a lossless failover takes back. So each of a broker's APIs has a gate, or a reason to need none. */
class GatesTest {
    private static final Map<String, List<ApiKeys>> UNGATED = Map.of(
            "It shows nothing beyond the high watermark, which waits for the standby",
            List.of(ApiKeys.FETCH, ApiKeys.LIST_OFFSETS),
            "A reader only compares the answer with its position, which is below the high watermark",
            List.of(ApiKeys.OFFSET_FOR_LEADER_EPOCH),
            "It concerns only the connection",
            List.of(
                    ApiKeys.API_VERSIONS,
                    ApiKeys.SASL_HANDSHAKE,
                    ApiKeys.GET_TELEMETRY_SUBSCRIPTIONS,
                    ApiKeys.PUSH_TELEMETRY),
            "A changed password must act at once",
            List.of(ApiKeys.SASL_AUTHENTICATE),
            "It concerns this cluster's own nodes and replicas, which no flip carries over",
            List.of(
                    ApiKeys.FIND_COORDINATOR,
                    ApiKeys.DESCRIBE_CLUSTER,
                    ApiKeys.DESCRIBE_QUORUM,
                    ApiKeys.UPDATE_FEATURES,
                    ApiKeys.UNREGISTER_BROKER,
                    ApiKeys.UNREGISTER_CONTROLLER,
                    ApiKeys.ADD_RAFT_VOTER,
                    ApiKeys.REMOVE_RAFT_VOTER,
                    ApiKeys.ELECT_LEADERS,
                    ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
                    ApiKeys.ALTER_REPLICA_LOG_DIRS),
            "No link copies it",
            List.of(
                    ApiKeys.CREATE_DELEGATION_TOKEN,
                    ApiKeys.RENEW_DELEGATION_TOKEN,
                    ApiKeys.EXPIRE_DELEGATION_TOKEN,
                    ApiKeys.DESCRIBE_DELEGATION_TOKEN,
                    ApiKeys.STREAMS_GROUP_TOPOLOGY_DESCRIPTION_UPDATE),
            "Only this cluster's brokers send it",
            List.of(
                    ApiKeys.INITIALIZE_SHARE_GROUP_STATE,
                    ApiKeys.READ_SHARE_GROUP_STATE,
                    ApiKeys.WRITE_SHARE_GROUP_STATE,
                    ApiKeys.DELETE_SHARE_GROUP_STATE,
                    ApiKeys.READ_SHARE_GROUP_STATE_SUMMARY));

    @Test
    void everyApiHasAGateOrAReasonForNone() {
        Stream<ApiKeys> gated = RequestWays.ALL.stream()
                .filter(way -> way.classes().containsKey(Way.Stage.GATE))
                .flatMap(way -> way.apis().stream());

        assertThat(Stream.concat(gated, UNGATED.values().stream().flatMap(List::stream)))
                .containsExactlyInAnyOrderElementsOf(ApiKeys.brokerApis());
    }
}

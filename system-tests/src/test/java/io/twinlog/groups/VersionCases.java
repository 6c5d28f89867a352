package io.twinlog.groups;

import static io.twinlog.groups.Clients.LIMIT;
import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.lab.sandbox.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.ListGroupsResponse;
import org.apache.kafka.common.requests.ListTransactionsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** Each version of each request, once west has been failed over to and east has rejoined. They run in {@link ConsumersIT}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class VersionCases {
    private static final String MIRRORED = "app-assigned";

    /** A standby serves these, or answers them for the writer. */
    private static final Set<ApiKeys> NOT_TURNED_AWAY = EnumSet.of(
            ApiKeys.API_VERSIONS,
            ApiKeys.SASL_HANDSHAKE,
            ApiKeys.SASL_AUTHENTICATE,
            ApiKeys.GET_TELEMETRY_SUBSCRIPTIONS,
            ApiKeys.PUSH_TELEMETRY,
            ApiKeys.INIT_PRODUCER_ID,
            ApiKeys.METADATA,
            ApiKeys.FIND_COORDINATOR,
            ApiKeys.LIST_GROUPS,
            ApiKeys.LIST_TRANSACTIONS);

    private final ConsumerPair pair;

    VersionCases(ConsumerPair pair) {
        this.pair = pair;
    }

    @Test
    @Order(1)
    void theStandbyDirectsClientsToTheWriter() {
        Node writer = pair.sandbox.west().brokers().get(0);
        int port = Endpoint.parse(writer.address(Node.CLIENTS)).port();
        soon().untilAsserted(() -> this.<MetadataResponse>each(EAST, Node.CLIENTS, ApiKeys.METADATA, answer -> {
            assertThat(answer.data().brokers().find(writer.id()).port()).isEqualTo(port);
            assertThat(answer.data().topics().iterator().next().partitions())
                    .extracting(partition -> partition.leaderId())
                    .containsOnly(writer.id());
        }));
        this.<FindCoordinatorResponse>each(
                EAST,
                Node.CLIENTS,
                ApiKeys.FIND_COORDINATOR,
                answer -> assertThat(answer.coordinators())
                        .extracting(found -> found.port())
                        .containsExactly(port));
        this.<ListGroupsResponse>each(
                EAST,
                Node.CLIENTS,
                ApiKeys.LIST_GROUPS,
                answer -> assertThat(answer.data().groups()).isEmpty());
        this.<ListTransactionsResponse>each(
                EAST,
                Node.CLIENTS,
                ApiKeys.LIST_TRANSACTIONS,
                answer -> assertThat(answer.data().transactionStates()).isEmpty());
    }

    @Test
    @Order(2)
    void andTurnsEveryOtherRequestAwayAlikeAtAllOfItsVersions() {
        for (ApiKeys api : ApiKeys.clientApis()) {
            if (!NOT_TURNED_AWAY.contains(api) && !ConsumerPair.versions(api).isEmpty()) {
                assertThat(ConsumerPair.versions(api).stream()
                                .map(version -> refusal(api, version))
                                .distinct()
                                .toList())
                        .as(api.name())
                        .singleElement()
                        .isIn(
                                Set.of(Errors.NOT_LEADER_OR_FOLLOWER),
                                Set.of(Errors.NOT_COORDINATOR),
                                Set.of(Errors.SHARE_SESSION_NOT_FOUND),
                                Set.of(Errors.NETWORK_EXCEPTION));
            }
        }
    }

    @Test
    @Order(2)
    void andHangsUpOnAClientThatKeepsTakingItForTheWriter() {
        var write =
                pair.about(MIRRORED).request(ApiKeys.PRODUCE, ApiKeys.PRODUCE.latestVersion(false), Map.of("acks", 1L));
        try (KafkaConnection client = pair.connect(EAST, Node.CLIENTS)) {
            for (int pipelined = 0; pipelined < 2; pipelined++) {
                assertThat(client.exchange(write, LIMIT).errorCounts()).containsOnlyKeys(Errors.NOT_LEADER_OR_FOLLOWER);
            }
            soon().untilAsserted(() ->
                    assertThatThrownBy(() -> client.exchange(write, LIMIT)).isInstanceOf(NoAnswer.class));
        }
    }

    @Test
    @Order(3)
    void itsDirectListenerServesReadsAndRefusesChanges() {
        for (ApiKeys api :
                List.of(ApiKeys.FETCH, ApiKeys.LIST_OFFSETS, ApiKeys.OFFSET_FOR_LEADER_EPOCH, ApiKeys.OFFSET_FETCH)) {
            pair.expect(EAST, Node.DIRECT, api, MIRRORED, Errors.NONE);
        }
        for (ApiKeys api : List.of(
                ApiKeys.PRODUCE,
                ApiKeys.DELETE_RECORDS,
                ApiKeys.OFFSET_COMMIT,
                ApiKeys.OFFSET_DELETE,
                ApiKeys.DELETE_GROUPS)) {
            pair.expect(EAST, Node.DIRECT, api, MIRRORED, Errors.POLICY_VIOLATION);
        }
    }

    @Test
    @Order(4)
    void theWriterServesItsClientsNamesTheStandbyAndHidesReservedGroups() {
        for (ApiKeys api : List.of(
                ApiKeys.PRODUCE,
                ApiKeys.FETCH,
                ApiKeys.LIST_OFFSETS,
                ApiKeys.OFFSET_FOR_LEADER_EPOCH,
                ApiKeys.DELETE_RECORDS,
                ApiKeys.FIND_COORDINATOR,
                ApiKeys.INIT_PRODUCER_ID,
                ApiKeys.OFFSET_FETCH,
                ApiKeys.OFFSET_COMMIT,
                ApiKeys.OFFSET_DELETE)) {
            pair.expect(WEST, Node.CLIENTS, api, "app-any", Errors.NONE);
        }
        pair.expect(WEST, Node.CLIENTS, ApiKeys.OFFSET_COMMIT, "other-any", Errors.GROUP_AUTHORIZATION_FAILED);
        for (short version : ConsumerPair.versions(ApiKeys.METADATA)) {
            assertThat(((MetadataResponse) pair.ask(WEST, Node.CLIENTS, ApiKeys.METADATA, version, MIRRORED)).brokers())
                    .hasSize(version == 0 ? 1 : 2);
        }
        this.<ListGroupsResponse>each(
                WEST,
                Node.DIRECT,
                ApiKeys.LIST_GROUPS,
                answer -> assertThat(answer.data().groups())
                        .extracting(group -> group.groupId())
                        .contains(MIRRORED)
                        .noneMatch(name -> name.startsWith("__twinlog")));
    }

    @Test
    @Order(5)
    void aTransactionsStaleCommitIsRefused() {
        String id = "app-stale";
        try (KafkaProducer<String, String> producer = pair.west.producer("transactional.id", id)) {
            producer.initTransactions();
        }
        var producer =
                pair.west.admin(admin -> admin.describeTransactions(List.of(id)).description(id));
        Map<String, Long> identity = Map.of(
                "producer_id",
                producer.producerId(),
                "producer_epoch",
                (long) producer.producerEpoch(),
                "committed_offset",
                150L);
        try (KafkaConnection client = pair.connect(WEST, Node.CLIENTS)) {
            for (short version : ConsumerPair.versions(ApiKeys.ADD_OFFSETS_TO_TXN)) {
                assertThat(client.exchange(pair.about(id).request(ApiKeys.ADD_OFFSETS_TO_TXN, version, identity), LIMIT)
                                .errorCounts())
                        .containsOnlyKeys(Errors.NONE);
            }
            for (short version : ConsumerPair.versions(ApiKeys.TXN_OFFSET_COMMIT)) {
                var commit =
                        (TxnOffsetCommitRequest) pair.about(id).request(ApiKeys.TXN_OFFSET_COMMIT, version, identity);
                assertThat(client.exchange(commit, LIMIT).errorCounts())
                        .as("version " + version)
                        .containsOnlyKeys(Errors.UNKNOWN_MEMBER_ID);
            }
        }
    }

    @Test
    @Order(6)
    void noHookFailsOnARequestThatMakesLittleSense() throws IOException {
        List<ApiKeys> apis = ApiKeys.clientApis().stream()
                .filter(
                        api -> api.name()
                                .matches(
                                        "METADATA|PRODUCE|FETCH|FIND_COORDINATOR|HEARTBEAT|LIST_OFFSETS|OFFSET_.*|SHARE_.*|.*GROUP.*|.*TXN.*|API_VERSIONS|INIT_PRODUCER_ID|DELETE_RECORDS"))
                .filter(api -> !api.clusterAction && !api.name().contains("_STATE"))
                .toList();
        int answered = 0;
        for (String cluster : List.of(WEST, EAST)) {
            for (String listener : List.of(Node.CLIENTS, Node.DIRECT)) {
                for (ApiKeys api : apis) {
                    for (short version : ConsumerPair.versions(api)) {
                        answered += errors(cluster, listener, api, version, "app-any")
                                        .contains(Errors.NETWORK_EXCEPTION)
                                ? 0
                                : 1;
                    }
                }
            }
            assertThat(Files.readString(
                            pair.sandbox.cluster(cluster).brokers().get(0).output()))
                    .doesNotContain("its interceptor failed")
                    .doesNotContainPattern(
                            "Exception.*\\s+at io\\.twinlog\\.agent\\.(groups|follow)\\.(Group|Stale|Commit|Dis|Dir|Foll|Starts|Resets)");
        }
        assertThat(answered).isGreaterThan(500);
    }

    @Test
    @Order(7)
    void aStandbyThatIsCutOffNamesTheWriterFromMemory() {
        int writer = pair.sandbox.west().brokers().get(0).id();
        var request = pair.about(MIRRORED).request(ApiKeys.METADATA, ApiKeys.METADATA.latestVersion(), Map.of());
        pair.sandbox.cut(EAST, WEST);
        try (KafkaConnection client = pair.connect(EAST, Node.CLIENTS)) {
            // For longer than a view is fresh and a request is held.
            soon().during(Duration.ofSeconds(7))
                    .untilAsserted(() -> assertThat(((MetadataResponse) client.exchange(request, LIMIT))
                                    .data()
                                    .topics()
                                    .iterator()
                                    .next()
                                    .partitions())
                            .extracting(partition -> partition.leaderId())
                            .containsOnly(writer));
        } finally {
            pair.sandbox.heal(EAST);
        }
    }

    private Set<Errors> refusal(ApiKeys api, short version) {
        Set<Errors> errors = EnumSet.noneOf(Errors.class);
        errors.addAll(errors(EAST, Node.CLIENTS, api, version, MIRRORED));
        // Some answers have a second code, for the whole request.
        errors.remove(Errors.NONE);
        return errors;
    }

    /** A connection that is closed counts as a network error. */
    private Set<Errors> errors(String cluster, String listener, ApiKeys api, short version, String group) {
        try {
            return pair.ask(cluster, listener, api, version, group)
                    .errorCounts()
                    .keySet();
        } catch (NoAnswer hungUp) {
            return Set.of(Errors.NETWORK_EXCEPTION);
        }
    }

    @SuppressWarnings("unchecked")
    private <T extends AbstractResponse> void each(String cluster, String listener, ApiKeys api, Consumer<T> check) {
        for (short version : ConsumerPair.versions(api)) {
            assertThat((T) pair.ask(cluster, listener, api, version, MIRRORED))
                    .as(api + " " + version)
                    .satisfies(check);
        }
    }
}

package io.twinlog.links;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.links.Side.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.Security;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What a writer does once it has lost its lease, and so may have been replaced. */
@Timeout(240)
@ExtendWith(InOrder.class)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LeaselessIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Set<Errors> REFUSALS = Set.of(
            Errors.POLICY_VIOLATION,
            Errors.NOT_LEADER_OR_FOLLOWER,
            Errors.NOT_COORDINATOR,
            Errors.COORDINATOR_NOT_AVAILABLE,
            Errors.COORDINATOR_LOAD_IN_PROGRESS);

    private static Sandbox sandbox;
    private static Side east;
    private static Connections connections;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .brokers(2)
                        .internalPartitions(1)
                        .setting("broker.session.timeout.ms", "4000")
                        .setting("authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
                        .setting("super.users", "User:ANONYMOUS"));
        east = new Side(sandbox, EAST);
        connections = new Connections(Dialer.of(Map::of));
    }

    @AfterAll
    static void stop() {
        connections.close();
        east.close();
        sandbox.close();
    }

    @Test
    @Order(1)
    void eachOfKafkasRequestsIsFencedOrKnownToNeedNoLease() throws Exception {
        east.admin
                .createTopics(List.of(new NewTopic(RequestTypes.TOPIC, 1, (short) 2)))
                .all()
                .get();
        InitProducerIdResponseData producer =
                await().atMost(TIMEOUT).until(LeaselessIT::initProducer, answer -> answer != null);
        List<ApiKeys> known = new ArrayList<>(RequestTypes.needingNoLease());
        known.addAll(RequestTypes.changes(0, producer).keySet());
        assertThat(known).containsExactlyInAnyOrderElementsOf(ApiKeys.brokerApis());
        provideWhatIsDeleted();
        RequestTypes.changes(0, producer)
                .forEach((api, request) -> eventually(
                        () -> assertThat(getsThrough(request)).as(api.name).isTrue()));
        provideWhatIsDeleted();

        sandbox.isolate(EAST);
        eventually(() -> assertThat(east.problems()).contains("no-lease"));

        assertThat(RequestTypes.changes(1, producer).values().stream()
                        .filter(LeaselessIT::getsThrough)
                        .map(AbstractRequest::apiKey))
                .isEmpty();
    }

    @Test
    @Order(2)
    void itStillRevokesAndRepairsTheLinksOwnLogin() throws Exception {
        east.admin
                .alterUserScramCredentials(
                        List.of(new UserScramCredentialDeletion("alice", ScramMechanism.SCRAM_SHA_256)))
                .all()
                .get();
        east.admin
                .createAcls(List.of(
                        acl("User:link", AclPermissionType.ALLOW, AclOperation.READ, ResourceType.TOPIC, "*"),
                        acl(
                                "User:link",
                                AclPermissionType.ALLOW,
                                AclOperation.CLUSTER_ACTION,
                                ResourceType.CLUSTER,
                                "kafka-cluster")))
                .all()
                .get();
        east.admin
                .alterUserScramCredentials(List.of(Security.credential("link", "repaired")))
                .all()
                .get();
        eventually(() -> assertThat(
                        east.admin.describeUserScramCredentials().users().get())
                .containsExactly("link"));

        sandbox.heal(EAST);
        try (Side west = new Side(sandbox, WEST)) {
            eventually(() -> assertThat(east.problems()).doesNotContain("no-lease", "revocation-pending"));
            eventually(() -> assertThat(
                            west.admin.describeUserScramCredentials().users().get())
                    .isEmpty());
        }
    }

    /** Kafka's own retry would come after five minutes. */
    @Test
    @Order(3)
    void anUncleanElectionWaitsForTheLeaseAndNoLonger() throws Exception {
        leaveOnlyAStaleReplica("waits");
        sandbox.isolate(EAST);
        restartStaleReplica();
        assertStaysLeaderless("waits");

        sandbox.heal(EAST);

        eventually(() -> assertThat(
                        east.describe("waits").partitions().get(0).leader().id())
                .isEqualTo(101));
        sandbox.start(EAST);
        sandbox.awaitPromotable(WEST);
    }

    @Test
    @Order(4)
    void aDeposedClusterElectsNobodyUncleanlyAndItsSuffixIsSaved() throws Exception {
        leaveOnlyAStaleReplica("deposed");
        sandbox.twinlog(WEST, "failover");
        sandbox.heal(EAST);
        sandbox.heal(WEST);
        restartStaleReplica();
        assertStaysLeaderless("deposed");

        sandbox.start(EAST);
        sandbox.twinlog(EAST, "rejoin");

        assertThat(sandbox.run(EAST, "quarantine", "export", "--topic=deposed")
                        .orThrow()
                        .stdout()
                        .split("\"offset\"", -1))
                .hasSize(1 + 5);
    }

    /** Five records are only on broker 102, and the writer's region is dead. */
    private static void leaveOnlyAStaleReplica(String topic) throws Exception {
        NewTopic torn = new NewTopic(topic, Map.of(0, List.of(102, 101)))
                .configs(Map.of("unclean.leader.election.enable", "true"));
        east.admin.createTopics(List.of(torn)).all().get();
        east.write(topic, 0, 2);
        try (Side west = new Side(sandbox, WEST)) {
            eventually(() -> assertThat(west.end(topic, 0).offset()).isEqualTo(2));
        }
        sandbox.stop("east/101");
        sandbox.cut(EAST, WEST);
        sandbox.cut(WEST, EAST);
        east.write(topic, 0, 5);
        sandbox.kill(EAST);
    }

    private static void restartStaleReplica() {
        sandbox.start(sandbox.east().controllers().get(0).name());
        sandbox.start("east/101");
    }

    private static void assertStaysLeaderless(String topic) {
        eventually(() ->
                assertThat(east.describe(topic).partitions().get(0).leader()).isNull());
        await().during(Duration.ofSeconds(3))
                .atMost(TIMEOUT)
                .until(() -> east.describe(topic).partitions().get(0).leader() == null);
    }

    private static void provideWhatIsDeleted() throws Exception {
        east.admin
                .createTopics(List.of(new NewTopic(RequestTypes.DOOMED, 1, (short) 1)))
                .all()
                .get();
        east.admin
                .createAcls(List.of(
                        acl(RequestTypes.DENIED, AclPermissionType.DENY, AclOperation.READ, ResourceType.TOPIC, "*")))
                .all()
                .get();
    }

    private static AclBinding acl(
            String principal, AclPermissionType permission, AclOperation operation, ResourceType type, String name) {
        return new AclBinding(
                new ResourcePattern(type, name, PatternType.LITERAL),
                new AccessControlEntry(principal, "*", operation, permission));
    }

    private static InitProducerIdResponseData initProducer() {
        var request = new InitProducerIdRequestData()
                .setTransactionalId(RequestTypes.TRANSACTION)
                .setTransactionTimeoutMs(600_000);
        return answers(RequestTypes.request(5, request)).stream()
                .map(answer -> (InitProducerIdResponseData) answer.data())
                .filter(answer -> answer.errorCode() == Errors.NONE.code())
                .findAny()
                .orElse(null);
    }

    /** Whether a broker lets Kafka judge it, which may then find fault with the sample. */
    private static boolean getsThrough(AbstractRequest request) {
        return answers(request).stream()
                .anyMatch(answer -> Collections.disjoint(answer.errorCounts().keySet(), REFUSALS));
    }

    private static List<AbstractResponse> answers(AbstractRequest request) {
        return sandbox.east().brokers().stream()
                .map(broker -> connections.with(
                        Endpoint.parse(broker.address(Node.DIRECT)),
                        TIMEOUT,
                        connection -> connection.exchange(request, TIMEOUT)))
                .toList();
    }
}

package io.twinlog.links;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.links.Side.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A following listener serves no name outside its link, in any request. East runs Kafka 4.4, and west 4.3. */
class FollowingScopeIT {
    private static final Path KAFKA_4_3 =
            Path.of(System.getProperty("twinlog.root"), "system-tests/kafka-4.3/target/libs");
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final String OUTSIDE = "outside";

    /** These list what a cluster has, and leave the name out instead of refusing it. */
    private static final Set<ApiKeys> LISTINGS =
            Set.of(ApiKeys.DESCRIBE_LOG_DIRS, ApiKeys.LIST_PARTITION_REASSIGNMENTS, ApiKeys.DESCRIBE_ACLS);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRequestReachesATopicOrGroupOutsideTheLink(
            boolean authorizer, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        SandboxOptions options = new SandboxOptions()
                .brokers(1)
                .internalPartitions(1)
                .withoutLink()
                .kafkaLibs(WEST, KAFKA_4_3);
        if (authorizer) {
            options.setting("authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
                    .setting("super.users", "User:ANONYMOUS");
        }
        try (Sandbox sandbox = Sandbox.up(folder, options);
                Side east = new Side(sandbox, EAST);
                Side west = new Side(sandbox, WEST)) {
            east.create("linked-side", 1, Map.of());
            east.write("linked-side", 0, 10);
            if (authorizer) {
                var outside = new ResourcePattern(ResourceType.TOPIC, OUTSIDE, PatternType.LITERAL);
                var read = new AccessControlEntry("x:x", "x", AclOperation.READ, AclPermissionType.ALLOW);
                for (Side side : List.of(east, west)) {
                    side.admin
                            .createAcls(List.of(new AclBinding(outside, read)))
                            .all()
                            .get();
                }
            }
            sandbox.link("--topics", "linked.*", "--groups", "linked.*");

            tryEverything(east, sandbox.east().brokers().get(0).address(Node.CLIENTS));
            sandbox.run(WEST, "switchover").orThrow();
            tryEverything(west, sandbox.west().brokers().get(0).address(Node.CLIENTS));
        }
    }

    private static void tryEverything(Side writer, String following) throws Exception {
        Uuid id = writer.create(OUTSIDE, 1, Map.of());
        writer.awaitTopic(OUTSIDE, id, 1);
        var offset = Map.of(new TopicPartition(OUTSIDE, 0), new OffsetAndMetadata(0));
        writer.admin.alterConsumerGroupOffsets(OUTSIDE, offset).all().get();

        assertThat(answeredDespiteTheName(following, new SampleRequests(OUTSIDE, id, producer(following))))
                .isEmpty();
        tryAdministration(following, id);
        assertThat(writer.describe(OUTSIDE).topicId()).isEqualTo(id);
        assertThat(writer.admin
                        .listConsumerGroupOffsets(OUTSIDE)
                        .partitionsToOffsetAndMetadata()
                        .get())
                .containsOnlyKeys(offset.keySet());
        readByAPatternThatMatchesBoth(following);
    }

    /** A promoted cluster pretends to an unknown one that its transaction goes on, until it can be made to abort. */
    private static InitProducerIdResponseData producer(String following) {
        var start = new InitProducerIdRequestData()
                .setTransactionalId(SampleRequests.OTHER)
                .setTransactionTimeoutMs(600_000);
        return await().atMost(TIMEOUT)
                .until(
                        () -> ((InitProducerIdResponse) exchange(following, RequestTypes.request(4, start))).data(),
                        answer -> answer.errorCode() == 0);
    }

    /** By type and version, the answers that are no refusal. */
    private static Map<String, String> answeredDespiteTheName(String following, SampleRequests samples)
            throws Exception {
        Map<String, String> answered = new TreeMap<>();
        var served = (ApiVersionsResponse) exchange(following, new ApiVersionsRequest.Builder().build((short) 3));
        int sent = 0;
        for (var range : served.data().apiKeys()) {
            ApiKeys api = ApiKeys.forId(range.apiKey());
            for (short version : Set.copyOf(
                    List.of((short) Math.max(api.oldestVersion(), range.minVersion()), range.maxVersion()))) {
                AbstractRequest request = samples.of(api, version).orElse(null);
                // DescribeQuorum has a topic's name, but knows only the metadata log.
                if (request != null && api != ApiKeys.DESCRIBE_QUORUM) {
                    sent++;
                    AbstractResponse answer = exchange(following, request);
                    if (!refuses(answer)) {
                        answered.put(api.name + " " + version, answer.toString());
                    }
                }
            }
        }
        assertThat(sent).isGreaterThan(70);
        return answered;
    }

    private static boolean refuses(AbstractResponse answer) {
        return LISTINGS.contains(answer.apiKey())
                ? !answer.toString().contains(OUTSIDE)
                : answer.errorCounts().keySet().stream()
                        .anyMatch(error -> error.name().endsWith("AUTHORIZATION_FAILED"));
    }

    private static AbstractResponse exchange(String address, AbstractRequest request) {
        try (var broker = KafkaConnection.open(Endpoint.parse(address), Dialer.of(Map::of), TIMEOUT)) {
            return broker.exchange(request, TIMEOUT);
        }
    }

    private static void tryAdministration(String following, Uuid outside) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", following))) {
            assertThatThrownBy(() -> admin.deleteTopics(TopicCollection.ofTopicIds(List.of(outside)))
                            .all()
                            .get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            var timeout = new AlterConfigOp(
                    new ConfigEntry("consumer.session.timeout.ms", "50000"), AlterConfigOp.OpType.SET);
            assertThatThrownBy(() -> admin.incrementalAlterConfigs(
                                    Map.of(new ConfigResource(ConfigResource.Type.GROUP, OUTSIDE), List.of(timeout)))
                            .all()
                            .get())
                    .hasCauseInstanceOf(GroupAuthorizationException.class);
            assertThat(admin.listConfigResources().all().get())
                    .extracting(ConfigResource::name)
                    .contains("linked-side")
                    .doesNotContain(OUTSIDE);
            admin.createTopics(List.of(new NewTopic("linked-" + Uuid.randomUuid() + "-new", 1, (short) 1)))
                    .all()
                    .get();
        }
    }

    private static void readByAPatternThatMatchesBoth(String following) {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                following,
                "group.id",
                "linked-" + Uuid.randomUuid(),
                "group.protocol",
                "consumer",
                "auto.offset.reset",
                "earliest");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(new SubscriptionPattern(".*side"));
            eventually(() -> assertThat(consumer.poll(Duration.ofSeconds(1))).isNotEmpty());
        }
    }
}

package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.PlugIns;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** No topic, batch, quota or policy keeps the standby from taking what the writer holds, or from taking over. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AwkwardTopicsIT {
    private static final TopicPartition PAY = new TopicPartition("pay", 0);
    private static final TopicPartition LARGE = new TopicPartition("pay-large", 0);
    private static final TopicPartition BIG = new TopicPartition("big", 0);
    private static final Map<String, Object> HUGE = Map.of("max.request.size", 90 << 20, "buffer.memory", 90L << 20);

    private static Sandbox sandbox;
    private static Site east;
    private static Site west;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir, @TempDir Path libs) throws IOException {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .withoutLink()
                        .brokers(1)
                        .heap("768m")
                        .kafkaLibs("west", PlugIns.besideKafka(RefusingPolicy.class, libs))
                        .setting("west", "create.topic.policy.class.name", RefusingPolicy.class.getName())
                        .setting("west", "alter.config.policy.class.name", RefusingPolicy.class.getName()));
        east = new Site(sandbox, "east");
        west = new Site(sandbox, "west");
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @Test
    @Order(1)
    void idlePartitionsInOldFormatsAreMirrored() throws IOException {
        List<TopicPartition> old = List.of(east.create("pay-v0", Map.of(), 101), east.create("pay-v1", Map.of(), 101));
        eventually().until(() -> Files.exists(east.replica(old.get(1), 101).folder()));
        sandbox.stop("east/101");
        for (byte magic = 0; magic < 2; magic++) {
            SimpleRecord record = new SimpleRecord(System.currentTimeMillis(), Utils.utf8("k"), Utils.utf8("v"));
            MemoryRecords records = MemoryRecords.withRecords(magic, Compression.NONE, record, record, record);
            ReplicaFiles files = east.replica(old.get(magic), 101);
            Files.write(files.firstSegment(), Utils.toArray(records.buffer()));
            Files.deleteIfExists(files.folder().resolve("leader-epoch-checkpoint"));
        }
        sandbox.start("east/101");

        sandbox.link("--topics", "pay.*");

        old.forEach(partition -> assertThat(west.read(partition)).isEqualTo(Collections.nCopies(3, "k=v")));
        west.twinlog("switchover");
        sandbox.awaitPromotable("east");
        east.twinlog("switchover");
        sandbox.awaitPromotable("west");
        old.forEach(partition -> assertThat(east.read(partition)).isEqualTo(Collections.nCopies(3, "k=v")));
    }

    @Test
    @Order(2)
    void theStandbysPoliciesJudgeOnlyItsClients() {
        east.create("pay", Map.of(), 101);
        east.write(PAY, numbered("a", 10));
        eventually().untilAsserted(() -> assertThat(west.read(PAY)).isEqualTo(numbered("a", 10)));
        east.create(LARGE.topic(), Map.of(), 101);
        eventually().until(() -> west.describe(LARGE) != null);
        east.configure(LARGE.topic(), "max.message.bytes", String.valueOf(90 << 20));

        eventually()
                .untilAsserted(() -> assertThat(
                                west.setting(LARGE.topic(), "max.message.bytes").value())
                        .isEqualTo(String.valueOf(90 << 20)));
        assertThatThrownBy(() -> west.create("own", Map.of(), 201)).hasMessageContaining(RefusingPolicy.REASON);
    }

    @Test
    @Order(3)
    void aDefaultQuotaDoesNotThrottleTheMirror() {
        quota(1_000.0);
        fill(PAY, 20_000);

        // At the quota's rate this would take five hours.
        eventually().until(() -> west.offset(PAY, OffsetSpec.latest()) == 20_010);
        quota(null);
    }

    @Test
    @Order(4)
    void aBatchThatTakesTheLineLongerThanAnyTimeoutArrivesAndHoldsUpNoOtherPartition() {
        TopicPartition beside = east.create("pay-beside", Map.of(), 101);
        east.write(beside, numbered("first", 1));
        eventually().until(() -> west.describe(beside) != null && west.offset(beside, OffsetSpec.latest()) == 1);
        sandbox.slow("east", "west", 1_000_000);
        try (var producer = east.producer(HUGE)) {
            Site.send(producer, LARGE, "one=" + "x".repeat(15_000_000));
        }
        // The offset itself counts only with all that was acknowledged before it, so its shadow is looked at.
        long before = shadowedOffsets();
        commit(PAY, 7);
        east.write(beside, numbered("beside", 1));

        eventually().until(() -> shadowedOffsets() > before && west.offset(beside, OffsetSpec.latest()) == 2);
        assertThat(west.offset(LARGE, OffsetSpec.latest())).isZero();
        eventually().until(() -> west.offset(LARGE, OffsetSpec.latest()) == 1);
        eventually().until(() -> committed(PAY) == 7);
        sandbox.slow("east", "west", 0);
    }

    @Test
    @Order(5)
    void aLinkThatFlippedMoreOftenDoesNotStopThisOneFromChanging() {
        east.create("solo", Map.of(), 101);
        sandbox.twinlog("east", "link", "alter", "--exclude-groups", "solo.*");
        sandbox.createLink("solo", "east", "--topics", "solo", "--groups", "solo.*", "--throttle", "1MB");
        assertThat(west.twinlog("link", "describe", "--link", "solo").findValuesAsText("throttle_bytes_per_second"))
                .containsExactly("1000000");
        eventually().until(() -> Sandbox.follows(west.twinlog("status", "--link", "solo")));
        west.twinlog("switchover", "--link", "solo");
        eventually().until(() -> Sandbox.follows(east.twinlog("status", "--link", "solo")));
        west.twinlog("link", "delete", "--link", "solo");

        east.twinlog("link", "alter", "--topics", "pay.*|none");

        sandbox.awaitPromotable("west");
    }

    @Test
    @Order(6)
    void quietPartitionsNeedNoConnectionOfTheirOwnAndStillFollow() {
        long before = connections();
        east.admin(admin -> admin.createTopics(List.of(new NewTopic("pay-quiet", 120, (short) 1)))
                .all());
        TopicPartition quiet = new TopicPartition("pay-quiet", 77);
        eventually().until(() -> west.describe(quiet) != null);
        eventually().during(Duration.ofSeconds(12)).until(() -> connections() <= before);

        east.write(quiet, numbered("stray", 1));
        eventually().untilAsserted(() -> assertThat(west.read(quiet)).hasSize(1));
        fill(quiet, 20_000);
        eventually().until(() -> west.offset(quiet, OffsetSpec.latest()) == 20_001);
    }

    @Test
    @Order(7)
    void theRestSwitchesOverOnceAFirstCopyIsTakenOut() {
        fill(east.create("slow", Map.of(), 101), 30_000);
        east.twinlog("link", "alter", "--topics", "pay.*|slow", "--throttle", "300KB");
        eventually().until(() -> sandbox.run("west", "check").stdout().contains("first-copy"));
        assertThatThrownBy(() -> west.twinlog("switchover")).hasMessageContainingAll("first copy", "--exclude-topics");

        east.twinlog("link", "alter", "--exclude-topics", "slow", "--drop-in-use");
        west.twinlog("switchover");

        sandbox.awaitPromotable("east");
        east.twinlog("switchover");
        sandbox.awaitPromotable("west");
    }

    @Test
    @Order(8)
    void aFirstCopyShowsItsProgressAndHoldsUpNoFailover() {
        east.create("big", Map.of(), 101);
        fill(BIG, 60_000);
        commit(BIG, 60_000);

        east.twinlog("link", "alter", "--topics", "pay.*|big", "--throttle", "300KB");

        eventually().untilAsserted(() -> {
            JsonNode status = west.twinlog("status");
            assertThat(status.path("promotable").asBoolean()).isTrue();
            JsonNode figures = status.path("figures");
            assertThat(figures.path("first_copy_left_bytes").asLong()).isBetween(30_000_000L, 62_000_000L);
            assertThat(figures.path("first_copy_bytes_per_second").asLong()).isBetween(100_000L, 600_000L);
            assertThat(figures.path("first_copy_left_ms").asLong()).isBetween(60_000L, 600_000L);
        });
        assertThat(sandbox.run("west", "check").stdout()).contains("first-copy");
        try (var producer = east.producer(Map.of("transactional.id", "teller"))) {
            producer.initTransactions();
            producer.beginTransaction();
            Site.send(producer, PAY, "last=1");
            producer.commitTransaction();
        }
        eventually().untilAsserted(() -> assertThat(west.read(PAY)).endsWith("last=1"));
        // The witness keeps east writing, however long the batch takes.
        sandbox.cut("east", "west");
        try (var producer = east.producer(HUGE)) {
            Site.send(producer, LARGE, "two=" + "y".repeat(70_000_000));
        }
        sandbox.isolate("east");

        JsonNode report = west.twinlog("failover");

        assertThat(west.read(PAY)).hasSize(20_011).endsWith("last=1");
        assertThat(report.path("pending")).map(JsonNode::asText).containsExactly("big-0");
        assertThat(sandbox.run("west", "check").stdout()).contains("big-0", "unclean.leader.election.enable");
        west.configure("big", "unclean.leader.election.enable", "true");
        eventually()
                .untilAsserted(() -> assertThat(west.offset(BIG, OffsetSpec.latest()))
                        .isBetween(1L, 59_999L)
                        .isEqualTo(committed(BIG)));
    }

    @Test
    @Order(9)
    void aBatchLargerThanAnyOfTheQuarantinesGoesThroughIt() throws IOException {
        sandbox.heal("east");
        east.twinlog("rejoin");

        assertThat(east.quarantined(LARGE)).containsExactly("1-2");
        String exported = sandbox.run("east", "quarantine", "export", "--topic", LARGE.topic())
                .stdout();
        assertThat(exported.contains(Base64.getEncoder().encodeToString(Utils.utf8("y".repeat(70_000_000)))))
                .isTrue();
    }

    private static long connections() {
        return west.twinlog("status").path("figures").path("mirror_connections").asLong();
    }

    private static long shadowedOffsets() {
        return Stream.of(Path.of(west.broker(201).logDir()).toFile().listFiles())
                .filter(folder -> folder.getName().matches("__twinlog\\.main\\..*\\.offsets-[0-9]+"))
                .mapToLong(folder -> new ReplicaFiles(folder.toPath()).bytes().length)
                .sum();
    }

    private static void fill(TopicPartition partition, int records) {
        try (var producer = east.producer(Map.of())) {
            for (int i = 0; i < records; i++) {
                producer.send(new ProducerRecord<>(partition.topic(), partition.partition(), "k", "z".repeat(1_000)));
            }
        }
    }

    private static void quota(Double bytesPerSecond) {
        var everyone = new ClientQuotaEntity(Collections.singletonMap(ClientQuotaEntity.CLIENT_ID, null));
        east.admin(admin -> admin.alterClientQuotas(List.of(new ClientQuotaAlteration(
                        everyone, List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", bytesPerSecond)))))
                .all());
    }

    private static void commit(TopicPartition partition, long offset) {
        east.admin(admin -> admin.alterConsumerGroupOffsets("g", Map.of(partition, new OffsetAndMetadata(offset)))
                .all());
    }

    private static long committed(TopicPartition partition) {
        return west.committed("g", partition).offset();
    }
}

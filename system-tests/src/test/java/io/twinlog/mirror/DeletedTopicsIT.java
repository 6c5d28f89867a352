package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.Checks;
import io.twinlog.core.call.DeletedTopics;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Topics are deleted on the writer, and their copies are set aside, restored and ended. The cases build on each other. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DeletedTopicsIT {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
    private static final TopicPartition RESTORED = new TopicPartition("orders-before", 0);
    private static final List<String> OLD = numbered("old", 50);

    private static Sandbox sandbox;
    private static Site east;
    private static Site west;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .withoutLink()
                        .logDirs(2)
                        .agentSetting("mirror.interval.ms", "20")
                        .setting("west", "log.retention.ms", "86400000"));
        sandbox.link("--exclude", "own.*");
        east = new Site(sandbox, "east");
        west = new Site(sandbox, "west");
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @Test
    @Order(1)
    void aCopyIsSetAsideInPlaceAndATopicCreatedAgainIsMirrored() throws IOException {
        east.create("orders", Map.of("max.message.bytes", "5000"), 101, 102, 103);
        east.write(ORDERS, OLD);
        east.deleteBefore(ORDERS, 10);
        east.admin(admin -> admin.alterConsumerGroupOffsets(
                        "billing", Map.of(ORDERS, new OffsetAndMetadata(30, "note")))
                .all());
        try (var open = east.producer(Map.of("transactional.id", "left-open"))) {
            open.initTransactions();
            open.beginTransaction();
            Site.send(open, ORDERS, "never=committed");
            eventually()
                    .until(() -> west.replicas(ORDERS).stream()
                            .allMatch(files -> files.records().size() == 51));
            eventually().until(() -> west.offset(ORDERS, OffsetSpec.earliest()) == 10);
            Object file = Files.getAttribute(west.replica(ORDERS, 201).firstSegment(), "fileKey");

            delete(east, "orders");
            east.create("orders", Map.of(), 101, 102, 103);
            east.write(ORDERS, numbered("new", 5));

            // A read that began on the old copy would wait for that one's end.
            eventually().ignoreExceptions().until(() -> west.offset(ORDERS, OffsetSpec.latest()) == 5);
            eventually().untilAsserted(() -> assertThat(west.read(ORDERS)).isEqualTo(numbered("new", 5)));
            assertThat(Files.getAttribute(new ReplicaFiles(keptFolders(201).get(0)).firstSegment(), "fileKey"))
                    .as("the same file, so no byte was copied")
                    .isEqualTo(file);
        }
        eventually().until(() -> kept(west, "orders").path("groups").asInt() == 1);
        JsonNode kept = kept(west, "orders");
        assertThat(kept.path("expires_ms").asLong() - kept.path("deleted_ms").asLong())
                .isEqualTo(7 * 86_400_000L);
        assertThat(west.reported("deletion", ORDERS)).containsExactly("10-51");
        eventually().untilAsserted(() -> Checks.assertPasses(sandbox, "west"));
    }

    @Test
    @Order(2)
    void aBrokerThatWasDownKeepsItsOnlyCopy() {
        TopicPartition lone = east.create("lone", Map.of("min.insync.replicas", "1"), 103);
        east.write(lone, OLD);
        eventually().untilAsserted(() -> assertThat(west.read(lone)).isEqualTo(OLD));
        String holder = "west/" + west.describe(lone).leader().id();
        sandbox.kill(holder);

        delete(east, "lone");
        eventually().until(() -> !kept(west, "lone").isMissingNode());
        sandbox.start(holder);
        west.awaitInSync();

        assertThatThrownBy(() -> west.twinlog("link", "restore-topic", "--topic", "lone"))
                .hasMessageContaining("not its writer");
        west.twinlog("link", "restore-topic", "--topic", "lone", "--as", "own-lone");
        eventually()
                .untilAsserted(() ->
                        assertThat(west.read(new TopicPartition("own-lone", 0))).isEqualTo(OLD));
    }

    @Test
    @Order(3)
    void manyDeletionsBlockNoSwitchoverAndNoneComesBack() {
        List<String> names = IntStream.range(0, 100).mapToObj(i -> "brief" + i).toList();
        east.admin(admin -> admin.createTopics(names.stream()
                        .map(name -> new NewTopic(name, 1, (short) 2))
                        .toList())
                .all());
        try (var producer = east.producer(Map.of())) {
            names.subList(0, 20).forEach(name -> producer.send(new ProducerRecord<>(name, "key", "value")));
        }
        eventually().until(() -> west.read(new TopicPartition("brief19", 0)).size() == 1);
        east.admin(admin -> admin.deleteTopics(names).all());

        west.twinlog("switchover");

        sandbox.awaitPromotable("east");
        assertThat(topics(west)).doesNotContainAnyElementsOf(names);
        assertThat(topics(east)).doesNotContainAnyElementsOf(names);
        assertThat(west.twinlog("link", "deleted-topics").findValuesAsText("topic"))
                .contains("brief19")
                .doesNotContain("brief20");
    }

    @Test
    @Order(4)
    void aDefaultThatCrossedOverDoesNotComeBackAsASetting() {
        assertThat(west.setting("orders", "retention.ms").value()).isEqualTo("604800000");
        assertThat(east.setting("orders", "retention.ms").source())
                .isNotEqualTo(ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG);
    }

    @Test
    @Order(5)
    void aRestoredTopicHasItsRecordsSettingsAndOffsetsAndIsMirrored() {
        assertThatThrownBy(() -> west.twinlog("link", "restore-topic", "--topic", "orders"))
                .hasMessageContaining("already exists");

        assertThatThrownBy(() -> west.twinlog("link", "restore-topic", "--topic", "orders", "--as", RESTORED.topic()))
                .as("the transaction that was open")
                .hasMessageContaining("partition 0 at offsets 50 to 50");
        west.twinlog("link", "restore-topic", "--topic", "orders", "--as", RESTORED.topic(), "--accept-partial");

        west.write(RESTORED, List.of("after=1"));
        List<String> expected =
                Stream.concat(OLD.stream().skip(10), Stream.of("after=1")).toList();
        for (Site site : List.of(west, east)) {
            eventually().untilAsserted(() -> assertThat(site.read(RESTORED)).isEqualTo(expected));
            assertThat(site.setting(RESTORED.topic(), "max.message.bytes").value())
                    .isEqualTo("5000");
            eventually()
                    .untilAsserted(() -> assertThat(site.committed("billing", RESTORED))
                            .isEqualTo(new OffsetAndMetadata(30, "note")));
        }
        assertThat(kept(west, "orders").isMissingNode()).isTrue();
    }

    @Test
    @Order(6)
    void aKeptCopyEndsWhenItsTimeIsUp() throws IOException {
        for (Node node : sandbox.west().brokers()) {
            Files.writeString(
                    Path.of(node.dir(), "twinlog.properties"),
                    "\ndeleted.topics.retention.ms=1000\n",
                    StandardOpenOption.APPEND);
        }
        eventually()
                .until(() ->
                        west.twinlog("link", "deleted-topics").get("topics").isEmpty());
        eventually().until(() -> keptFolders(201).isEmpty());
    }

    @Test
    @Order(7)
    void aTopicDeletedAfterAFailoverIsSetAsideByTheOldWriterAndNotQuarantined() {
        sandbox.kill("west");
        east.twinlog("failover");
        delete(east, RESTORED.topic());

        sandbox.start("west");
        west.twinlog("rejoin");

        assertThat(topics(west)).doesNotContain(RESTORED.topic());
        assertThat(west.quarantined(RESTORED)).isEmpty();
        assertThat(west.reported("deletion", RESTORED)).hasSize(1);
    }

    @Test
    @Order(8)
    void aWriterRestoredFromABackupDeletesNothingUntilThatIsAccepted() {
        sandbox.awaitPromotable("west");
        sandbox.stop("east");
        sandbox.backup("east");
        sandbox.start("east");
        east.awaitInSync();
        TopicPartition newer = east.create("newer", Map.of(), 101, 102, 103);
        east.write(newer, OLD);
        eventually().untilAsserted(() -> assertThat(west.read(newer)).isEqualTo(OLD));
        sandbox.kill("east");

        sandbox.restore("east");
        sandbox.start("east");

        eventually()
                .untilAsserted(() -> assertThat(west.twinlog("status").findValuesAsText("code"))
                        .contains("writer-restored", "topic-deleted"));
        assertThat(west.read(newer)).isEqualTo(OLD);
        east.twinlog("link", "accept-restore");
        eventually()
                .untilAsserted(
                        () -> assertThat(west.reported("truncation", newer)).containsExactly("0-50"));
        assertThat(west.quarantined(newer)).containsExactly("0-50");
        assertThat(west.reported("deletion", newer)).isEmpty();
    }

    private static void delete(Site site, String topic) {
        site.admin(admin -> admin.deleteTopics(List.of(topic)).all());
    }

    private static Set<String> topics(Site site) {
        return site.admin(admin -> admin.listTopics().names());
    }

    private static JsonNode kept(Site site, String topic) {
        JsonNode listed = site.twinlog("link", "deleted-topics");
        return listed.findParents("topic").stream()
                .filter(each -> each.path("topic").asText().equals(topic))
                .findFirst()
                .orElse(listed.path("none"));
    }

    private static List<Path> keptFolders(int broker) {
        return west.broker(broker).logDirs().stream()
                .flatMap(disk -> Stream.of(Path.of(disk).toFile().list()).map(name -> Path.of(disk, name)))
                .filter(folder -> folder.getFileName().toString().matches(DeletedTopics.PREFIX + ".*-0"))
                .toList();
    }
}

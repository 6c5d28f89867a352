package io.twinlog.mirror;

import static io.twinlog.mirror.Site.COMPACTED;
import static io.twinlog.mirror.Site.FILLER;
import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * West is away for longer than east holds its compaction, twice, and is needed before it has caught up. East rejoins
 * after its retention has passed, with one broker missing, and the link is then deleted.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OutageIT {
    private static final Map<String, String> LENIENT = Map.of("min.insync.replicas", "1");
    private static final Map<String, String> SHORT_LIVED = Map.of("retention.ms", "25000");
    private static final List<KafkaProducer<String, String>> PRODUCERS = new ArrayList<>();

    private static Sandbox sandbox;
    private static Site east;
    private static Site west;
    private static KafkaProducer<String, String> idleOnWest;
    private static TopicPartition shared;
    private static TopicPartition keys;
    private static TopicPartition moved;
    private static TopicPartition large;
    private static TopicPartition gapped;
    private static TopicPartition spoilt;
    private static TopicPartition expiring;
    private static TopicPartition unlinked;
    private static TopicPartition noted;

    private static JsonNode rejoin;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        sandbox = Sandbox.up(
                folder,
                SandboxOptions.asynchronous()
                        .withoutLink()
                        .setting("auto.leader.rebalance.enable", "false")
                        .setting("log.cleaner.backoff.ms", "200")
                        .setting("log.initial.task.delay.ms", "0")
                        .setting("log.retention.check.interval.ms", "300")
                        .jvmOption("-Dtwinlog.cleaning.hold.ms=4000"));
        east = new Site(sandbox, Sandbox.EAST);
        west = new Site(sandbox, Sandbox.WEST);
        shared = east.create("shared", LENIENT, 101);
        idleOnWest = producerWithAnIdThatEastHasIssuedToo();
        keys = east.create("keys", COMPACTED, 101, 102, 103);
        moved = east.create("moved", COMPACTED, 101, 102);
        large = east.create("large", COMPACTED, 101, 102, 103);
        gapped = east.create("gapped", Map.of(), 101, 102, 103);
        spoilt = east.create("spoilt", COMPACTED, 101, 102, 103);
        expiring = east.create("expiring", SHORT_LIVED, 101, 102, 103);
        unlinked = east.create("own-east", SHORT_LIVED, 101, 102, 103);
        noted = east.create("noted", LENIENT, 102, 103);
        List.of(keys, moved, large, gapped, spoilt, noted)
                .forEach(partition -> east.write(partition, List.of("a=1", "b=1")));
        eventually().until(() -> {
            // The word is false, so that the idle producer keeps its ID.
            sandbox.link("--exclude", "own.*", "--vouch-producers-restarted");
            return true;
        });
    }

    @AfterAll
    static void stop() {
        PRODUCERS.forEach(producer -> producer.close(Duration.ZERO));
        sandbox.close();
    }

    @Test
    @Order(1)
    void noReplicaKeepsAKeyOrATransactionWhoseEndWasCompactedAway() {
        var aborting = begin(keys, "aborted=1");
        awaitMirrored(keys, moved);
        west.twinlog("link", "pause");
        int leader = west.describe(keys).leader().id();
        String follower = "west/" + (leader == 203 ? 202 : 203);
        sandbox.stop(follower);
        aborting.abortTransaction();
        List.of(keys, moved).forEach(partition -> east.write(partition, List.of("a=null")));
        east.compactUntil(keys, replica -> lacksKeyA(replica) && !replica.hasMarkerAt(3));
        east.compactUntil(moved, OutageIT::lacksKeyA);
        leadFromAReplicaThatNeverCompacted(moved);
        east.write(gapped, numbered("missed", 3));
        east.deleteBefore(gapped, 4);

        west.twinlog("link", "resume");
        eventually().untilAsserted(() -> assertThat(values(west, keys)).containsExactly("b=1"));
        sandbox.start(follower);

        for (TopicPartition partition : List.of(keys, moved)) {
            east.write(partition, List.of("c=1"));
            eventually()
                    .untilAsserted(() -> assertThat(west.replicas(partition))
                            .allSatisfy(replica -> assertThat(replica.records())
                                    .filteredOn(record -> !record.equals(FILLER))
                                    .containsExactly("b=1", "c=1")));
            assertThat(west.reported("recopy", partition)).isNotEmpty();
        }
        eventually().untilAsserted(() -> assertThat(values(west, keys)).containsExactly("b=1", "c=1"));
        eventually().until(() -> !west.twinlog("status").toString().contains("copying-again"));
    }

    @Test
    @Order(2)
    void aPartlyCopiedCompactedLogStaysClosedAtAFailoverAndAGapIsInItsReport() {
        var committing = begin(spoilt, "undone=1");
        begin(noted, "open=1");
        awaitMirrored(spoilt, noted, gapped, large);
        west.twinlog("link", "pause");
        try (var producer = east.producer(Map.of())) {
            numbered("k", 300).forEach(key -> producer.send(new ProducerRecord<>("large", key, "v".repeat(100_000))));
        }
        east.write(large, List.of("a=2"));
        east.compactUntil(large, replica -> !replica.records().contains("a=1"));
        west.twinlog("link", "alter", "--throttle", "10000");
        try {
            west.twinlog("link", "resume");
            // It has passed the recovery point, and holds no value of "a".
            eventually().until(() -> west.offset(large, OffsetSpec.latest()) > 2);
            assertThat(west.twinlog("status").toString()).contains("copying-again");
            // The earlier copy would rightly open until the point's next sweep, every ten seconds, has passed its end.
            List<Long> offered = new ArrayList<>();
            eventually().untilAsserted(() -> {
                JsonNode dryRun = west.twinlog("failover", "--dry-run");
                for (JsonNode cut : dryRun.path("partitions")) {
                    if (cut.path("topic").asText().equals("large")) {
                        offered.add(cut.path("cut_offset").asLong());
                    }
                }
                assertThat(dryRun.path("pending")).extracting(JsonNode::asText).contains("large-0");
            });
            assertThat(offered).allMatch(cut -> cut == 2, "the earlier copy's end");

            sandbox.cut(Sandbox.EAST, Sandbox.WEST);
            committing.commitTransaction();
            List.of(spoilt, noted).forEach(partition -> east.write(partition, List.of("a=suffix")));
            east.compactUntil(spoilt, replica -> !replica.records().contains("a=1"));
            JsonNode foretold = west.twinlog("failover", "--dry-run");
            List.of(expiring, unlinked).forEach(partition -> east.write(partition, numbered("suffix", 3)));
            JsonNode failover = west.twinlog("failover", "--depose-live-writer");

            for (JsonNode report : List.of(foretold, failover)) {
                assertThat(report.path("pending")).extracting(JsonNode::asText).containsExactly("large-0");
                assertThat(Site.ranges(report.path("gaps"), gapped)).containsExactly("2-4");
            }
        } finally {
            west.twinlog("link", "alter", "--throttle", "0");
        }
        west.configure("large", "unclean.leader.election.enable", "true");
        west.write(large, List.of("after=1"));
        eventually()
                .untilAsserted(() -> assertThat(west.reported("short", large)).hasSize(1));
        assertThat(west.read(large)).as("the earlier copy, which is whole").containsExactly("a=1", "b=1", "after=1");
    }

    @Test
    @Order(3)
    void aProducerThatWasIdleOnTheStandbyIsNotTakenForTheWritersOfTheSameId() {
        Site.send(idleOnWest, shared, "west=1");

        assertThat(west.read(shared)).endsWith("east=1", "west=1");
    }

    @Test
    @Order(4)
    void theOldWriterKeepsItsSuffixPastItsRetention() {
        eventually().until(() -> east.offset(unlinked, OffsetSpec.earliest()) == 3);
        sandbox.heal(Sandbox.EAST);
        sandbox.stop("east/103");

        rejoin = rejoinWhileItsDriverAndFirstLeaderRestarts();

        assertThat(east.quarantined(expiring)).containsExactly("0-3");
        assertThat(sandbox.run(Sandbox.EAST, "quarantine", "export", "--topic", "expiring")
                        .orThrow()
                        .stdout()
                        .lines())
                .hasSize(3);
    }

    @Test
    @Order(5)
    void valuesThatWereCompactedAwayForTheSuffixComeBackAndItsCommitIsReported() {
        eventually().untilAsserted(() -> assertThat(values(east, spoilt)).containsExactly("a=1", "b=1"));
        // The one change of leader may have begun the copy once more.
        assertThat(east.reported("recopy", spoilt)).startsWith("0-3").hasSizeLessThanOrEqualTo(2);
        assertThat(east.quarantined(spoilt)).hasSize(1);
        assertThat(rejoin.path("aborted_transactions").findValuesAsText("topic"))
                .containsExactly("spoilt");
        assertThat(rejoin.path("aborted_transactions").findValuesAsText("first_offset"))
                .containsExactly("2");
    }

    @Test
    @Order(6)
    void aReplicaThatMissedTheRejoinBringsNothingBackAfterTheLinkIsGone() {
        west.twinlog("link", "delete");
        assertThat(east.replica(noted, 103).records()).contains("a=suffix");
        sandbox.stop("east/102");
        sandbox.start("east/103");
        east.elect(noted, ElectionType.UNCLEAN, 103);
        east.write(noted, List.of("own=1"));

        eventually().untilAsserted(() -> assertThat(east.read(noted)).containsExactly("a=1", "b=1", "own=1"));

        eventually()
                .untilAsserted(() -> assertThat(east.replica(spoilt, 103).records())
                        .contains("a=1")
                        .doesNotContain("a=suffix"));
    }

    /** A partition without a leader on the writer keeps the rejoin from ending meanwhile. */
    private static JsonNode rejoinWhileItsDriverAndFirstLeaderRestarts() {
        String blocker = "west/" + west.describe(shared).leader().id();
        sandbox.stop(blocker);
        var running = CompletableFuture.supplyAsync(() -> east.twinlog("rejoin"));
        eventually()
                .until(() -> !east.reported("recopy", spoilt).isEmpty()
                        && !east.replica(spoilt, 101).records().contains("a=suffix"));
        sandbox.stop("east/101");
        sandbox.launch("east/101");
        sandbox.start(blocker);
        sandbox.start("east/101");
        return running.join();
    }

    /** Such a replica has the holes of compaction, but no checkpoint that tells of them. */
    private static void leadFromAReplicaThatNeverCompacted(TopicPartition partition) {
        east.configure(partition.topic(), "min.cleanable.dirty.ratio", "1");
        east.admin(admin -> admin.alterPartitionReassignments(
                        Map.of(partition, Optional.of(new NewPartitionReassignment(List.of(103, 101)))))
                .all());
        east.elect(partition, ElectionType.PREFERRED, 103);
    }

    private static boolean lacksKeyA(ReplicaFiles replica) {
        return replica.records().stream().noneMatch(record -> record.startsWith("a="));
    }

    private static List<String> values(Site site, TopicPartition partition) {
        return site.read(partition).stream()
                .filter(record -> !record.equals(FILLER))
                .toList();
    }

    /** Each broker has a block of IDs, and a producer asks any of them, so it may take a few on each side. */
    private static KafkaProducer<String, String> producerWithAnIdThatEastHasIssuedToo() {
        TopicPartition own = west.create("own-west", LENIENT, 201);
        Map<Long, KafkaProducer<String, String>> onWest = new HashMap<>();
        Set<Long> both = new HashSet<>();
        while (both.isEmpty()) {
            east.write(shared, List.of("east=1"));
            // An idle producer looks for idle connections only once in each request timeout.
            var producer = west.producer(Map.of("connections.max.idle.ms", 500, "request.timeout.ms", 2000));
            PRODUCERS.add(producer);
            Site.send(producer, own, "own=1");
            producerIds(west, own).forEach(id -> onWest.putIfAbsent(id, producer));
            producerIds(east, shared).stream().filter(onWest::containsKey).forEach(both::add);
        }
        return onWest.get(both.iterator().next());
    }

    private static List<Long> producerIds(Site site, TopicPartition partition) {
        return site
                .admin(admin -> admin.describeProducers(List.of(partition)).partitionResult(partition))
                .activeProducers()
                .stream()
                .map(ProducerState::producerId)
                .toList();
    }

    private static KafkaProducer<String, String> begin(TopicPartition partition, String record) {
        var producer = east.producer(Map.of("transactional.id", partition.topic(), "transaction.timeout.ms", 600_000));
        PRODUCERS.add(producer);
        producer.initTransactions();
        producer.beginTransaction();
        Site.send(producer, partition, record);
        return producer;
    }

    private static void awaitMirrored(TopicPartition... partitions) {
        for (TopicPartition partition : partitions) {
            eventually()
                    .until(() ->
                            west.offset(partition, OffsetSpec.latest()) == east.offset(partition, OffsetSpec.latest()));
        }
    }
}

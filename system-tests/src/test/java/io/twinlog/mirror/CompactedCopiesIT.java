package io.twinlog.mirror;

import static io.twinlog.mirror.Site.COMPACTED;
import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionReplica;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One broker compacts a record away while another is down. A third broker and the standby copy the gap, and never compact
 * by themselves. The one that was down is then elected, without the record or marker that the compaction relied on.
 */
class CompactedCopiesIT {
    private static final int COPIER = 101;
    private static final int COMPACTOR = 102;
    private static final int ELECTED = 103;
    private static final String RATIO = "min.cleanable.dirty.ratio";
    private static final String GONE = "k=gone";
    private static final String LAST = "last=1";

    private static final TopicPartition RECORD = new TopicPartition("late-record", 0);
    private static final TopicPartition COMMIT = new TopicPartition("late-commit", 0);
    private static final TopicPartition ABORT = new TopicPartition("late-abort", 0);
    private static final List<TopicPartition> WHOLE = List.of(RECORD, COMMIT, ABORT);
    /** Its copies are still short of where the election tears it. */
    private static final TopicPartition HALF = new TopicPartition("half", 0);
    /** It loses only what came after its copies were made. */
    private static final TopicPartition SPARED = new TopicPartition("spared", 0);

    private static final List<TopicPartition> ALL = List.of(RECORD, COMMIT, ABORT, HALF, SPARED);

    private static Sandbox sandbox;
    private static Site east;
    private static Site west;

    @BeforeAll
    static void stage(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws InterruptedException {
        sandbox = Sandbox.up(
                folder,
                SandboxOptions.asynchronous()
                        .withoutLink()
                        .logDirs(2)
                        .setting("auto.leader.rebalance.enable", "false")
                        .setting("log.cleaner.backoff.ms", "200")
                        .jvmOption("-Dtwinlog.cleaning.hold.ms=4000"));
        east = new Site(sandbox, Sandbox.EAST);
        west = new Site(sandbox, Sandbox.WEST);
        Map<String, String> settings = new HashMap<>(COMPACTED);
        settings.putAll(Map.of("min.insync.replicas", "1", RATIO, "1"));
        ALL.forEach(partition -> east.create(partition.topic(), settings, COMPACTOR, ELECTED));
        copyTheSparedOne();
        compactWhileOneIsDown();
        copyTheGaps();
        copyHalf();
        elect();
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"late-record", "late-commit", "late-abort", "half"})
    void theReplicaThatCompactedGetsTheRecordBack(String topic) {
        assertHoldsWhatTheElectedDoes(topic, Stream.of(east.replica(new TopicPartition(topic, 0), COMPACTOR)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"late-record", "late-commit", "late-abort", "half"})
    void soDoesAFollowerThatCopiedTheGap(String topic) {
        assertHoldsWhatTheElectedDoes(topic, Stream.of(east.replica(new TopicPartition(topic, 0), COPIER)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"late-record", "late-commit", "late-abort", "half"})
    void soDoesTheStandbysFirstCopy(String topic) {
        assertHoldsWhatTheElectedDoes(topic, west.replicas(new TopicPartition(topic, 0)).stream());
    }

    @Test
    void aCopyThatIsOlderThanWhatWasLostIsOnlyTruncated() {
        assertThat(west.reported("truncation", SPARED)).containsExactly("3-4");
        assertThat(west.reported("recopy", SPARED)).isEmpty();
    }

    private static void assertHoldsWhatTheElectedDoes(String topic, Stream<ReplicaFiles> replicas) {
        List<String> expected = brief(east.replica(new TopicPartition(topic, 0), ELECTED));
        assertThat(expected).contains(GONE);
        assertThat(replicas.map(CompactedCopiesIT::brief)).containsOnly(expected);
    }

    private static List<String> brief(ReplicaFiles replica) {
        return replica.records().stream()
                .map(record -> record.substring(0, Math.min(record.length(), 12)))
                .toList();
    }

    private static void copyTheSparedOne() throws InterruptedException {
        east.write(SPARED, List.of(GONE, "k=new"));
        endSegments(SPARED);
        compact(SPARED);
        sandbox.link();
        awaitOnStandby(SPARED, "k=new");
        // A throttle holds back all backlogs of one broker.
        west.moveLeader(HALF);
        west.twinlog("link", "pause");
    }

    private static void compactWhileOneIsDown() throws InterruptedException {
        Stream.of(RECORD, COMMIT, HALF).forEach(partition -> east.write(partition, List.of(GONE)));
        try (var producer = east.producer(Map.of())) {
            numbered("k", 300).forEach(key -> producer.send(new ProducerRecord<>("half", key, "v".repeat(100_000))));
        }
        try (var committing = begin(COMMIT, "k=new");
                var aborting = begin(ABORT, GONE)) {
            endSegments(COMMIT, ABORT);
            sandbox.stop("east/" + ELECTED);
            committing.commitTransaction();
            aborting.abortTransaction();
        }
        Stream.of(RECORD, HALF, SPARED).forEach(partition -> east.write(partition, List.of("k=lost")));
        endSegments(RECORD, HALF);
        compact(RECORD, COMMIT, ABORT, HALF);
    }

    private static void copyTheGaps() {
        west.twinlog("link", "alter", "--throttle", "10000");
        west.twinlog("link", "resume");
        for (TopicPartition partition : WHOLE) {
            awaitOnStandby(partition, "next=1");
            addCopier(partition);
            eventually().until(() -> east.describe(partition).isr().size() == 2);
        }
        awaitOnStandby(SPARED, "k=lost");
        // Until these two refills have ended. The third needs a recovery point, which the throttled copy holds up.
        eventually().during(Duration.ofSeconds(3)).until(() -> {
            String partial = west.twinlog("status").path("problems").findParents("code").stream()
                    .filter(problem -> problem.path("code").asText().equals("copying-again"))
                    .toList()
                    .toString();
            return Stream.of(RECORD.topic(), ABORT.topic(), "more)").noneMatch(partial::contains);
        });
        // What a replica knows must outlast its restart, a move to another disk, and the standby's first leader.
        var moving = new TopicPartitionReplica(COMMIT.topic(), 0, COPIER);
        String disk = east.disk(moving);
        east.moveReplicas(Map.of(
                moving,
                east.broker(COPIER).logDirs().stream()
                        .filter(other -> !other.equals(disk))
                        .findFirst()
                        .orElseThrow()));
        west.moveLeader(ABORT);
    }

    private static void copyHalf() {
        eventually().until(() -> west.replicas(HALF).stream().allMatch(replica -> replica.bytes().length > 0));
        throttleCopier("1");
        east.configure(HALF.topic(), "follower.replication.throttled.replicas", "0:" + COPIER);
        addCopier(HALF);
        eventually().until(() -> east.replica(HALF, COPIER).bytes().length > 0);
    }

    private static void elect() {
        Stream.of(COPIER, COMPACTOR).forEach(broker -> sandbox.stop("east/" + broker));
        Stream.concat(Stream.of(east.replica(HALF, COPIER)), west.replicas(HALF).stream())
                .forEach(replica -> assertThat(replica.records().size()).isBetween(1, 299));
        sandbox.start("east/" + ELECTED);
        ALL.forEach(partition -> east.elect(partition, ElectionType.UNCLEAN, ELECTED));
        sandbox.start(Sandbox.EAST);
        throttleCopier(String.valueOf(Integer.MAX_VALUE));
        west.twinlog("link", "alter", "--throttle", "0");
        for (TopicPartition partition : ALL) {
            eventually()
                    .until(() -> east.describe(partition).isr().size()
                            == east.describe(partition).replicas().size());
            east.write(partition, List.of(LAST));
            awaitOnStandby(partition, LAST);
        }
    }

    /** Past segment.ms, so that the cleaner can take all before. */
    private static void endSegments(TopicPartition... partitions) throws InterruptedException {
        Thread.sleep(300);
        Stream.of(partitions).forEach(partition -> east.write(partition, List.of("next=1")));
        Thread.sleep(300);
    }

    private static void compact(TopicPartition... partitions) {
        for (TopicPartition partition : partitions) {
            east.configure(partition.topic(), RATIO, "0");
            eventually().until(() -> {
                List<String> records = east.replica(partition, COMPACTOR).records();
                return records.contains("next=1") && !records.contains(GONE);
            });
            east.configure(partition.topic(), RATIO, "1");
        }
    }

    private static KafkaProducer<String, String> begin(TopicPartition partition, String record) {
        var producer = east.producer(Map.of("transactional.id", partition.topic()));
        producer.initTransactions();
        producer.beginTransaction();
        Site.send(producer, partition, record);
        return producer;
    }

    private static void addCopier(TopicPartition partition) {
        var target = Optional.of(new NewPartitionReassignment(List.of(COMPACTOR, ELECTED, COPIER)));
        east.admin(admin ->
                admin.alterPartitionReassignments(Map.of(partition, target)).all());
    }

    private static void throttleCopier(String bytesPerSecond) {
        var broker = new ConfigResource(ConfigResource.Type.BROKER, String.valueOf(COPIER));
        var change = new AlterConfigOp(
                new ConfigEntry("follower.replication.throttled.rate", bytesPerSecond), AlterConfigOp.OpType.SET);
        east.admin(admin ->
                admin.incrementalAlterConfigs(Map.of(broker, List.of(change))).all());
    }

    private static void awaitOnStandby(TopicPartition partition, String record) {
        eventually()
                .alias(record + " in each replica of " + partition)
                .until(() -> west.replicas(partition).stream()
                        .allMatch(replica -> replica.records().contains(record)));
    }
}

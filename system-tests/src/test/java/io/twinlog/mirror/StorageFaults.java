package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionReplica;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Faults of disks and elections that are too slow for every build. Run it by name. */
class StorageFaults {
    private static final String SMALL_DISK = "twinlog.small.disk";
    private static final Map<String, String> LENIENT = Map.of("min.insync.replicas", "1");

    private Path folder;
    private Sandbox sandbox;
    private Site east;
    private Site west;

    @BeforeEach
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporary) {
        folder = temporary;
        sandbox = Sandbox.up(
                folder.resolve("sandbox"),
                SandboxOptions.asynchronous().logDirs(2).setting("auto.leader.rebalance.enable", "false"));
        east = new Site(sandbox, Sandbox.EAST);
        west = new Site(sandbox, Sandbox.WEST);
    }

    @AfterEach
    void stop() {
        sandbox.close();
    }

    @Test
    void theStandbyFollowsUncleanElectionsBackToBackWhetherItSawThemOrNot() {
        TopicPartition partition = east.create("elections", LENIENT, 102, 103);
        east.write(partition, List.of("kept=1"));
        sandbox.stop("east/103");
        east.write(partition, numbered("a", 3));
        awaitCopies(partition, "kept=1", "a0=0", "a1=1", "a2=2");

        electUncleanly(partition, 102, 103);
        east.write(partition, numbered("b", 2));
        awaitCopies(partition, "kept=1", "b0=0", "b1=1");

        west.twinlog("link", "pause");
        electUncleanly(partition, 103, 102);
        east.write(partition, List.of("c=1"));
        electUncleanly(partition, 102, 103);
        east.write(partition, List.of("d=1"));
        electUncleanly(partition, 103, 102);
        east.write(partition, List.of("e=1"));
        west.twinlog("link", "resume");

        awaitCopies(partition, "kept=1", "a0=0", "a1=1", "a2=2", "c=1", "e=1");
        assertThat(west.quarantined(partition)).containsExactly("1-4", "1-3");
        assertThat(west.reported("truncation", partition)).containsExactly("1-4", "1-3");
        sandbox.start("east/103");
        west.twinlog("switchover");
        west.write(partition, List.of("after=1"));
        awaitCopies(east, partition, "kept=1", "a0=0", "a1=1", "a2=2", "c=1", "e=1", "after=1");
    }

    @Test
    void aLogDirectoryFailsUnderALeaderOnEachSide() throws IOException {
        TopicPartition partition = east.create("disks", Map.of(), 101, 102, 103);
        east.write(partition, List.of("a=1"));
        awaitCopies(partition, "a=1");
        for (Site site : List.of(east, west)) {
            int leader = site.describe(partition).leader().id();
            moveToDisk(site, List.of(partition), leader, 1);
            Path disk = Path.of(site.broker(leader).logDirs().get(1));
            Files.move(disk, folder.resolve(site.name() + "-failed"));
            Files.createFile(disk);
            eventually().until(() -> site.describe(partition).leader().id() != leader);
        }

        east.write(partition, List.of("b=1"));
        eventually().untilAsserted(() -> assertThat(west.read(partition)).containsExactly("a=1", "b=1"));
        west.twinlog("switchover");
        west.write(partition, List.of("c=1"));
        sandbox.awaitPromotable(Sandbox.EAST);
        eventually().untilAsserted(() -> assertThat(east.read(partition)).containsExactly("a=1", "b=1", "c=1"));
        sandbox.kill(Sandbox.WEST);
        assertThat(east.twinlog("failover").path("pending")).isEmpty();

        east.write(partition, List.of("d=1"));
        assertThat(east.read(partition)).containsExactly("a=1", "b=1", "c=1", "d=1");
    }

    @Test
    void aStandbyLeaderComesBackWithAnImageThatHoldsASuffixAndThenWithAnEmptyDisk() throws IOException {
        TopicPartition replicated = east.create("replicated", Map.of(), 101, 102, 103);
        TopicPartition alone = east.create("alone", LENIENT, 101);
        List<TopicPartition> both = List.of(replicated, alone);
        leaveSuffixes(both, List.of("suffix=1"));
        sandbox.stop("east/101");
        List<String> disks = east.broker(101).logDirs();
        for (int disk = 0; disk < disks.size(); disk++) {
            copyTree(Path.of(disks.get(disk)), folder.resolve("image" + disk));
        }
        sandbox.start("east/101");
        east.twinlog("rejoin");
        both.forEach(partition -> awaitCopies(east, partition, "kept=1", "new=1"));

        sandbox.wipe("east/101");
        for (int disk = 0; disk < disks.size(); disk++) {
            copyTree(folder.resolve("image" + disk), Path.of(disks.get(disk)));
        }
        sandbox.start("east/101");
        both.forEach(partition -> awaitCopies(east, partition, "kept=1", "new=1"));
        assertThat(east.quarantined(alone)).containsExactly("1-2");

        sandbox.wipe("east/101");
        sandbox.start("east/101");
        both.forEach(partition -> west.write(partition, List.of("new=2")));
        both.forEach(partition -> awaitCopies(east, partition, "kept=1", "new=1", "new=2"));
        east.twinlog("switchover");
        both.forEach(partition -> east.write(partition, List.of("after=1")));
        both.forEach(partition -> awaitCopies(partition, "kept=1", "new=1", "new=2", "after=1"));
    }

    @Test
    void aStandbyLeaderWithAnOldImageIsNotPromotedUnasked() throws IOException {
        TopicPartition alone = east.create("alone", LENIENT, 101);
        east.write(alone, List.of("old=1"));
        awaitCopies(alone, "old=1");
        Node leader = west.broker(west.describe(alone).leader().id());
        sandbox.stop(leader.name());
        for (int disk = 0; disk < 2; disk++) {
            copyTree(Path.of(leader.logDirs().get(disk)), folder.resolve("image" + disk));
        }
        sandbox.start(leader.name());
        try (var producer = east.producer(Map.of("transactional.id", "late"))) {
            producer.initTransactions();
            producer.beginTransaction();
            Site.send(producer, alone, "late=1");
            producer.commitTransaction();
        }
        eventually().untilAsserted(() -> assertThat(west.read(alone)).contains("late=1"));
        sandbox.kill(Sandbox.EAST);
        sandbox.wipe(leader.name());
        for (int disk = 0; disk < 2; disk++) {
            copyTree(folder.resolve("image" + disk), Path.of(leader.logDirs().get(disk)));
        }
        sandbox.start(leader.name());
        eventually().untilAsserted(() -> assertThat(west.read(alone)).containsExactly("old=1"));

        assertThat(west.twinlog("failover").path("pending"))
                .extracting(JsonNode::asText)
                .containsExactly("alone-0");
    }

    @Test
    void thousandsOfOnePartitionTopicsFailOverAndRejoinEachWithASuffix() {
        List<NewTopic> topics = IntStream.range(0, 3000)
                .mapToObj(index -> new NewTopic("small-" + index, 1, (short) 2).configs(LENIENT))
                .toList();
        for (int from = 0; from < topics.size(); from += 500) {
            List<NewTopic> some = topics.subList(from, from + 500);
            east.admin(admin -> admin.createTopics(some).all());
        }
        try (var producer = east.producer(Map.of())) {
            Consumer<String> writeToAll = value -> topics.stream()
                    .map(topic -> producer.send(new ProducerRecord<>(topic.name(), "k", value)))
                    .toList()
                    .forEach(sent -> assertThat(sent).succeedsWithin(Duration.ofMinutes(2)));
            writeToAll.accept("kept");
            eventually()
                    .until(() -> west.twinlog("failover", "--dry-run")
                            .findValuesAsText("cut_offset")
                            .equals(Collections.nCopies(topics.size(), "1")));
            sandbox.cut(Sandbox.EAST, Sandbox.WEST);
            writeToAll.accept("suffix");
        }

        JsonNode failover = west.twinlog("failover", "--depose-live-writer");
        sandbox.heal(Sandbox.EAST);
        JsonNode rejoin = east.twinlog("rejoin");

        System.out.println("Failover " + failover.path("phase_ms") + ", rejoin " + rejoin.path("phase_ms"));
        assertThat(failover.findValuesAsText("cut_offset"))
                .hasSameSizeAs(topics)
                .containsOnly("1");
        assertThat(rejoin.path("partitions").findValuesAsText("suffix_end"))
                .hasSameSizeAs(topics)
                .containsOnly("2");
        assertThat(sandbox.run(Sandbox.EAST, "quarantine", "export")
                        .orThrow()
                        .stdout()
                        .lines()
                        .count())
                .isEqualTo(topics.size());
        west.twinlog("verify");
    }

    /** The property names an empty folder on a file system that this test may fill. */
    @Test
    @EnabledIfSystemProperty(named = SMALL_DISK, matches = ".+")
    void nothingIsTruncatedWhileTheQuarantinesDisksAreFull() throws IOException {
        Path small = Path.of(System.getProperty(SMALL_DISK));
        TopicPartition ledger = east.create("ledger", Map.of(), 101, 102, 103);
        List<String> suffix = numbered("x".repeat(500_000), 8);
        leaveSuffixes(List.of(ledger), suffix);
        for (Node broker : sandbox.east().brokers()) {
            moveToDisk(east, partitions(east, "quarantine", false), broker.id(), 0);
            moveToDisk(east, partitions(east, "quarantine", true), broker.id(), 1);
        }
        sandbox.stop(Sandbox.EAST);
        for (Node broker : sandbox.east().brokers()) {
            Path disk = Path.of(broker.logDirs().get(1));
            copyTree(disk, small.resolve("disk" + broker.id()));
            Files.move(disk, folder.resolve("was" + broker.id()));
            Files.createSymbolicLink(disk, small.resolve("disk" + broker.id()));
        }
        sandbox.start(Sandbox.EAST);
        Path filler = small.resolve("filler");
        try (OutputStream out = Files.newOutputStream(filler)) {
            // What is left takes only a part of the suffix.
            while (Files.getFileStore(small).getUsableSpace() > 7 << 20) {
                out.write(new byte[1 << 18]);
            }
        }

        var rejoin = CompletableFuture.supplyAsync(() -> east.twinlog("rejoin"));
        eventually().until(() -> east.twinlog("status").toString().contains("cannot be quarantined"));
        assertThat(sandbox.east().brokers()).anyMatch(broker -> printed(broker).contains("No space left on device"));
        assertThat(east.replicas(ledger)).allMatch(replica -> replica.records().containsAll(suffix));

        Files.delete(filler);
        for (Node broker : sandbox.east().brokers()) {
            sandbox.stop(broker.name());
            sandbox.start(broker.name());
        }
        assertThat(Site.ranges(rejoin.join().path("partitions"), ledger)).containsExactly("1-9");
        awaitCopies(east, ledger, "kept=1", "new=1");
        assertThat(sandbox.run(Sandbox.EAST, "quarantine", "export")
                        .orThrow()
                        .stdout()
                        .lines()
                        .count())
                .isEqualTo(8);

        assertThat(storedPieces())
                .hasSizeGreaterThan(
                        east.twinlog("quarantine", "list").findValue("pieces").size());
        east.twinlog("quarantine", "purge", "--topic", "ledger");
        eventually().untilAsserted(() -> assertThat(storedPieces()).isEmpty());
    }

    /** The keys in east's quarantine that compaction would keep. */
    private Set<String> storedPieces() {
        Set<String> keys = new HashSet<>();
        for (TopicPartition partition : partitions(east, "quarantine", true)) {
            for (String record : east.replica(
                            partition, east.describe(partition).leader().id())
                    .records()) {
                String[] parts = record.split("=", 2);
                if (parts[1].equals("null")) {
                    keys.remove(parts[0]);
                } else {
                    keys.add(parts[0]);
                }
            }
        }
        return keys;
    }

    /** Leaves west the writer, and east with these records after the cut. */
    private void leaveSuffixes(List<TopicPartition> partitions, List<String> suffix) {
        partitions.forEach(partition -> east.write(partition, List.of("kept=1")));
        partitions.forEach(partition -> awaitCopies(partition, "kept=1"));
        sandbox.cut(Sandbox.EAST, Sandbox.WEST);
        partitions.forEach(partition -> east.write(partition, suffix));
        west.twinlog("failover", "--depose-live-writer");
        partitions.forEach(partition -> west.write(partition, List.of("new=1")));
        sandbox.heal(Sandbox.EAST);
    }

    private void electUncleanly(TopicPartition partition, int from, int to) {
        sandbox.stop("east/" + from);
        sandbox.start("east/" + to);
        east.elect(partition, ElectionType.UNCLEAN, to);
    }

    private void awaitCopies(TopicPartition partition, String... records) {
        awaitCopies(west, partition, records);
    }

    private static void awaitCopies(Site site, TopicPartition partition, String... records) {
        eventually()
                .untilAsserted(() -> assertThat(site.replicas(partition))
                        .allSatisfy(replica -> assertThat(replica.records()).containsExactly(records)));
    }

    private static List<TopicPartition> partitions(Site site, String word, boolean named) {
        return site.describeAll().values().stream()
                .filter(topic -> topic.name().contains(word) == named)
                .flatMap(topic -> topic.partitions().stream()
                        .map(partition -> new TopicPartition(topic.name(), partition.partition())))
                .toList();
    }

    private static void moveToDisk(Site site, List<TopicPartition> partitions, int broker, int disk) {
        Map<TopicPartitionReplica, String> moves = new HashMap<>();
        partitions.forEach(partition -> moves.put(
                new TopicPartitionReplica(partition.topic(), partition.partition(), broker),
                site.broker(broker).logDirs().get(disk)));
        site.moveReplicas(moves);
    }

    private static String printed(Node node) {
        return org.assertj.core.util.Files.contentOf(node.output().toFile(), "UTF-8");
    }

    private static void copyTree(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }
}

package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The standby is away for so long that the writer compacts its group offsets, and is needed before it has caught up. */
class LongOutageIT {
    private static final TopicPartition OFFSETS = new TopicPartition("__consumer_offsets", 0);
    private static final String GROUP = "pipeline";
    private static final String PLAIN = "plain";
    private static final Duration SETTLING = Duration.ofSeconds(3);
    private static final int BALLAST = 750;
    private static final long SLOW_LINE = 500_000;

    @Test
    void aGroupKeepsItsLastCoveredOffsetThoughTheWriterCompactedItAway(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        SandboxOptions options = SandboxOptions.asynchronous()
                .internalPartitions(1)
                .setting("log.cleaner.backoff.ms", "200")
                .jvmOption("-Dtwinlog.cleaning.hold.ms=5000");
        try (Sandbox sandbox = Sandbox.up(folder, options);
                var producer = new Site(sandbox, Sandbox.EAST).producer(Map.of("transactional.id", GROUP))) {
            Site east = new Site(sandbox, Sandbox.EAST);
            Site west = new Site(sandbox, Sandbox.WEST);
            TopicPartition input = east.create("input", Map.of(), 101, 102, 103);
            TopicPartition output = east.create("output", Map.of("min.insync.replicas", "1"), 101);
            east.write(input, numbered("in", 9));
            compactOften(east);
            producer.initTransactions();
            process(producer, input, 3, output);
            commit(east, PLAIN, input, 3);
            eventually().untilAsserted(() -> assertCommitted(west, input, 3));

            String stopped = "west/" + west.describe(output).leader().id();
            missOutput(sandbox, stopped, input, 6, () -> process(producer, input, 6, output));
            eventually().during(SETTLING).untilAsserted(() -> assertCommitted(west, input, 3));
            sandbox.start(stopped);
            eventually().untilAsserted(() -> assertCommitted(west, input, 6));
            west.awaitInSync();
            sandbox.awaitPromotable(Sandbox.WEST);

            missOutput(sandbox, stopped, input, 9, () -> process(producer, input, 9, output));
            eventually().during(SETTLING).untilAsserted(() -> assertCommitted(west, input, 6));
            sandbox.cut(Sandbox.EAST, Sandbox.WEST);
            west.twinlog("failover", "--depose-live-writer");
            assertCommitted(west, input, 6);
        }
    }

    @Test
    void anOldWriterKeepsItsOwnOffsetsUntilItHasCopiedTheirSuccessors(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        SandboxOptions options = SandboxOptions.asynchronous()
                .brokers(1)
                .combined()
                .internalPartitions(1)
                .setting("log.cleaner.backoff.ms", "200")
                .setting("offset.metadata.max.bytes", "30000")
                .setting("offsets.topic.segment.bytes", "1048576")
                .jvmOption("-Dtwinlog.cleaning.hold.ms=5000");
        try (Sandbox sandbox = Sandbox.up(folder, options)) {
            Site east = new Site(sandbox, Sandbox.EAST);
            Site west = new Site(sandbox, Sandbox.WEST);
            TopicPartition input = east.create("input", Map.of(), 101);
            eventually().untilAsserted(() -> east.write(input, numbered("in", 9)));
            eventually().untilAsserted(() -> commit(east, PLAIN, input, 3));
            commitBallast(east, input, 1);
            eventually().until(() -> committed(west, "ballast" + (BALLAST - 1), input) != null);
            eventually()
                    .untilAsserted(
                            () -> assertThat(committed(west, PLAIN, input)).isEqualTo(3));
            sandbox.awaitPromotable(Sandbox.WEST);

            // The ballast keeps the old writer from the new one's mark, and later from the offset that follows it.
            sandbox.slow(Sandbox.EAST, Sandbox.WEST, SLOW_LINE);
            west.twinlog("switchover");
            sandbox.cut(Sandbox.WEST, Sandbox.EAST);
            sandbox.cut(Sandbox.EAST, Sandbox.WEST);
            commitBallast(west, input, 2);
            commit(west, PLAIN, input, 6);
            long replacedBelow = west.offset(OFFSETS, OffsetSpec.latest());
            compactOften(west);
            eventually().until(() -> {
                commit(west, PLAIN, input, 6);
                return cleanedBelow(west) > replacedBelow;
            });
            sandbox.heal(Sandbox.EAST);
            sandbox.slow(Sandbox.EAST, Sandbox.WEST, SLOW_LINE);

            // It answers only once it has read the mark.
            eventually().until(() -> east.committed("nobody", input) == null);
            sandbox.kill(Sandbox.WEST);
            east.twinlog("failover");
            assertThat(committed(east, PLAIN, input)).isIn(3L, 6L);
        }
    }

    /** Takes the slow line about 40 s, and is random so that nothing can compress it. */
    private static void commitBallast(Site site, TopicPartition input, long offset) {
        Random random = new Random(offset);
        site.admin(admin -> KafkaFuture.allOf(IntStream.range(0, BALLAST)
                .mapToObj(i -> {
                    byte[] noise = new byte[20_000];
                    random.nextBytes(noise);
                    var commit =
                            new OffsetAndMetadata(offset, Base64.getEncoder().encodeToString(noise));
                    return admin.alterConsumerGroupOffsets("ballast" + i, Map.of(input, commit))
                            .all();
                })
                .toArray(KafkaFuture<?>[]::new)));
    }

    /**
     * Leaves the standby with the writer's compacted offsets, and without the transaction's output. So the transaction cannot
     * become part of a recovery point, and the plain commit after it waits too.
     */
    private static void missOutput(
            Sandbox sandbox, String outputsBroker, TopicPartition input, long upTo, Runnable transaction) {
        Site east = new Site(sandbox, Sandbox.EAST);
        Site west = new Site(sandbox, Sandbox.WEST);
        east.twinlog("link", "pause");
        transaction.run();
        commit(east, PLAIN, input, upTo);
        long replacedBelow = east.offset(OFFSETS, OffsetSpec.latest());
        eventually().until(() -> {
            commit(east, PLAIN, input, upTo);
            return cleanedBelow(east) > replacedBelow;
        });
        long end = east.offset(OFFSETS, OffsetSpec.latest());
        sandbox.stop(outputsBroker);
        east.twinlog("link", "resume");
        eventually().until(() -> west.offset(shadow(west), OffsetSpec.latest()) >= end);
    }

    private static TopicPartition shadow(Site standby) {
        return standby.describeAll().keySet().stream()
                .filter(topic -> topic.endsWith(".offsets"))
                .map(topic -> new TopicPartition(topic, OFFSETS.partition()))
                .findAny()
                .orElseThrow();
    }

    private static void assertCommitted(Site site, TopicPartition input, long offset) {
        assertThat(committed(site, GROUP, input)).as(GROUP).isEqualTo(offset);
        assertThat(committed(site, PLAIN, input)).as(PLAIN).isEqualTo(offset);
    }

    private static void compactOften(Site site) {
        site.configure(OFFSETS.topic(), "segment.ms", "200");
        site.configure(OFFSETS.topic(), "min.cleanable.dirty.ratio", "0");
    }

    private static long cleanedBelow(Site site) throws IOException {
        Path logs = site.replica(OFFSETS, site.describe(OFFSETS).leader().id())
                .folder()
                .getParent();
        String prefix = OFFSETS.topic() + " 0 ";
        return Files.readAllLines(logs.resolve("cleaner-offset-checkpoint")).stream()
                .filter(line -> line.startsWith(prefix))
                .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
                .sum();
    }

    @SuppressWarnings("removal")
    private static void process(
            KafkaProducer<String, String> producer, TopicPartition input, long upTo, TopicPartition output) {
        producer.beginTransaction();
        Site.send(producer, output, "result=" + upTo);
        producer.sendOffsetsToTransaction(Map.of(input, new OffsetAndMetadata(upTo)), new ConsumerGroupMetadata(GROUP));
        producer.commitTransaction();
    }

    private static void commit(Site site, String group, TopicPartition partition, long offset) {
        site.admin(admin -> admin.alterConsumerGroupOffsets(group, Map.of(partition, new OffsetAndMetadata(offset)))
                .all());
    }

    private static Long committed(Site site, String group, TopicPartition partition) {
        OffsetAndMetadata stored = site.admin(
                        admin -> admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
                .get(partition);
        return stored == null ? null : stored.offset();
    }
}

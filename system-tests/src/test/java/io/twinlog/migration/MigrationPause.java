package io.twinlog.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * By hand, through {@code system-tests/by-hand/migration}: how long a cut-over of 1,000 partitions and 100 groups pauses writes.
 * A producer keeps trying every partition on each cluster, and a transactional one runs on the source.
 */
final class MigrationPause {
    private static final int PARTITIONS = 1_000;
    private static final int GROUPS = 100;

    private final List<TopicPartition> partitions;
    private final Map<TopicPartition, Answer> lastOnSource = new ConcurrentHashMap<>();
    private final Map<TopicPartition, Answer> firstOnDestination = new ConcurrentHashMap<>();
    private volatile boolean running = true;

    private record Answer(long offset, long nanos) {}

    private MigrationPause(int topics) {
        partitions = IntStream.range(0, PARTITIONS)
                .mapToObj(i -> new TopicPartition("t" + i % topics, i / topics))
                .toList();
    }

    public static void main(String[] arguments) throws IOException {
        var release = OldCluster.Release.valueOf(arguments[0]);
        for (String rtt : List.of(arguments).subList(2, arguments.length)) {
            Sandbox sandbox = Sandbox.up(
                    Files.createTempDirectory("pause"),
                    SandboxOptions.asynchronous().withoutLink().rttMs(Integer.parseInt(rtt)));
            try {
                sandbox.kill(Sandbox.EAST);
                String result = new MigrationPause(Integer.parseInt(arguments[1]))
                        .measure(sandbox, new OldCluster(sandbox, release, 3, release.authorizer()));
                System.out.printf("%s, %s topics, %s ms: %s%n", release, arguments[1], rtt, result);
            } finally {
                sandbox.delete();
            }
        }
    }

    private String measure(Sandbox sandbox, OldCluster source) throws IOException {
        Map<String, Long> widths =
                partitions.stream().collect(Collectors.groupingBy(TopicPartition::topic, Collectors.counting()));
        source.admin.ask(admin -> admin.createTopics(widths.entrySet().stream()
                        .map(topic ->
                                new NewTopic(topic.getKey(), topic.getValue().intValue(), (short) 3))
                        .toList())
                .all());
        TopicPartition ledger = source.admin.create("ledger", Map.of(), 1, 2, 3);
        source.admin.ask(admin -> KafkaFuture.allOf(IntStream.range(0, GROUPS)
                .mapToObj(i -> admin.alterConsumerGroupOffsets(
                                "g" + i, Map.of(partitions.get(i), new OffsetAndMetadata(0)))
                        .all())
                .toArray(KafkaFuture[]::new)));
        Migrate migrate = new Migrate(sandbox);
        migrate.run("start", "--source", source.far());
        try {
            new Thread(() -> probe(source.application(), lastOnSource::put)).start();
            new Thread(() -> probe(
                            new Stock(sandbox.clientSettings(sandbox.west().direct())),
                            firstOnDestination::putIfAbsent))
                    .start();
            new Thread(() -> transact(source.application(), ledger)).start();
            Stock.eventually()
                    .until(() -> partitions.stream()
                                    .allMatch(one -> lastOnSource.get(one).offset() > 50)
                            && migrate.status().path("time_left_ms").asLong(-1) == 0);
            JsonNode report = migrate.run("cutover");
            Stock.eventually().until(() -> firstOnDestination.size() == PARTITIONS);
            Map<TopicPartition, Long> cuts = Migrate.cuts(report);
            LongSummaryStatistics gaps = new LongSummaryStatistics();
            for (TopicPartition partition : partitions) {
                assertThat(cuts.get(partition))
                        .isEqualTo(lastOnSource.get(partition).offset() + 1)
                        .isEqualTo(firstOnDestination.get(partition).offset());
                gaps.accept((firstOnDestination.get(partition).nanos()
                                - lastOnSource.get(partition).nanos())
                        / 1_000_000);
            }
            return "reported %s ms, seen %d to %d ms; steps at %s"
                    .formatted(report.path("write_pause_ms"), gaps.getMin(), gaps.getMax(), steps(sandbox));
        } finally {
            running = false;
        }
    }

    private static List<String> steps(Sandbox sandbox) throws IOException {
        return Pattern.compile(":(\\d\\d,\\d+)] INFO The migration is (?!copying)(\\w+)")
                .matcher(Files.readString(sandbox.west().brokers().get(0).output()))
                .results()
                .map(step -> step.group(2) + " " + step.group(1))
                .toList();
    }

    private void probe(Stock cluster, BiConsumer<TopicPartition, Answer> acknowledged) {
        try (var producer = cluster.producer(Map.of("enable.idempotence", false, "retries", 0, "batch.size", 512))) {
            while (running) {
                partitions.forEach(to -> producer.send(
                        new ProducerRecord<>(to.topic(), to.partition(), "key", "a payment of some size"),
                        (stored, error) -> {
                            if (error == null) {
                                acknowledged.accept(to, new Answer(stored.offset(), System.nanoTime()));
                            }
                        }));
                producer.flush();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
            }
        }
    }

    private void transact(Stock cluster, TopicPartition ledger) {
        try (var producer = cluster.transactor("payer")) {
            try {
                while (running) {
                    Stock.send(producer, ledger, "payment=of some size");
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
                    producer.commitTransaction();
                    producer.beginTransaction();
                }
            } catch (KafkaException fenced) {
                producer.abortTransaction();
            }
        }
    }
}

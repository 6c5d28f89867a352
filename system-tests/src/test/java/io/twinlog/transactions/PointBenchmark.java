package io.twinlog.transactions;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.Health;
import io.twinlog.client.ClusterClient;
import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints what the recovery point costs and what it keeps. It runs only when named: {@code -Dit.test=PointBenchmark}. */
class PointBenchmark {
    private static final int PRODUCERS = 10;
    private static final int PARTITIONS = 48;
    /** Compiling the brokers takes half a core each for about this long. */
    private static final Duration WARM_UP = Duration.ofSeconds(120);

    private static final Duration WINDOW = Duration.ofSeconds(20);

    @Test
    void commitLatencyOnStockKafka(@TempDir Path dir) throws Exception {
        try (Sandbox sandbox = Sandbox.up(dir, options().withoutAgent())) {
            measure(sandbox, false);
        }
    }

    @Test
    void commitLatencyAndPointAge(@TempDir Path dir) throws Exception {
        try (Sandbox sandbox = Sandbox.up(dir, options())) {
            measure(sandbox, true);
        }
    }

    @Test
    void lossWhileACommitIsStuck(@TempDir Path dir) throws Exception {
        try (Sandbox sandbox = Sandbox.up(dir, options())) {
            Node doomed = sandbox.addBroker(EAST);
            Crash.createTopic(sandbox, EAST, new NewTopic("fragile", Map.of(0, List.of(doomed.id()))));
            Crash.createTopic(
                    sandbox,
                    EAST,
                    new NewTopic("busy", Map.of(0, replicas(sandbox), 1, replicas(sandbox), 2, replicas(sandbox))));
            try (Transfers transfers = new Transfers(sandbox, EAST, "busy", 3, 8);
                    KafkaProducer<String, String> producer = Transfers.producer(sandbox, EAST, "stuck")) {
                transfers.pace(Duration.ofMillis(100));
                producer.initTransactions();
                producer.beginTransaction();
                producer.send(new ProducerRecord<>("fragile", "stuck")).get();
                transfers.awaitMore(200);
                sandbox.kill(doomed.name());
                producer.commitTransaction();
                int before = transfers.acknowledged().size();
                Thread.sleep(WINDOW.toMillis());
                sandbox.kill(EAST);
                sandbox.twinlog(WEST, "failover");
                try (Reader after = new Reader(sandbox, WEST, "busy", IsolationLevel.READ_COMMITTED).toEnd()) {
                    Set<String> lost = new HashSet<>(transfers.acknowledged());
                    lost.removeAll(after.seen());
                    assertThat(after.torn()).isEmpty();
                    print(
                            "stuck: %d commits acknowledged on another topic meanwhile, %d lost",
                            transfers.acknowledged().size() - before, lost.size());
                }
            }
        }
    }

    private static void measure(Sandbox sandbox, boolean linked) throws Exception {
        Crash.createTopic(sandbox, EAST, new NewTopic("transfers", PARTITIONS, (short) 3));
        try (Transfers transfers = new Transfers(sandbox, EAST, "transfers", PARTITIONS, PRODUCERS);
                Connections connections = new Connections(Dialer.of(Map::of))) {
            // Only the driver is asked, since a full status would load every broker of both clusters.
            ClusterClient standby = new ClusterClient(
                    connections, List.of(sandbox.west().brokers().get(0).address(Node.DIRECT)), null);
            Thread.sleep(WARM_UP.toMillis());
            for (Duration pause : List.of(Duration.ofMillis(200), Duration.ZERO)) {
                transfers.pace(pause);
                Thread.sleep(2_000);
                transfers.takeTimings();
                List<Map<String, Long>> figures = new ArrayList<>();
                for (long end = System.nanoTime() + WINDOW.toNanos(); end - System.nanoTime() > 0; Thread.sleep(87)) {
                    if (linked) {
                        figures.add(standby.call(new Health.ReportHealth(Sandbox.LINK), WINDOW)
                                .figures());
                    }
                }
                List<Transfers.Timing> timings = transfers.takeTimings();
                assertThat(timings).isNotEmpty();
                print(
                        "%s, %d ms between transactions: %d commits/s, commit %s, transaction %s, point age %s, hold %s",
                        linked ? "linked" : "stock",
                        pause.toMillis(),
                        timings.size() / WINDOW.toSeconds(),
                        spread(timings.stream().map(timing -> timing.commit().toMillis())),
                        spread(timings.stream().map(timing -> timing.whole().toMillis())),
                        spread(figures.stream().map(each -> each.get("recovery_point_age_ms"))),
                        spread(figures.stream().map(each -> each.get("commit_hold_ms"))));
            }
        }
    }

    private static SandboxOptions options() {
        return SandboxOptions.asynchronous().rttMs(60).fullSpeed(true);
    }

    private static List<Integer> replicas(Sandbox sandbox) {
        return sandbox.east().brokers().stream().limit(3).map(Node::id).toList();
    }

    private static String spread(Stream<Long> millis) {
        List<Long> sorted = millis.sorted().toList();
        return sorted.isEmpty()
                ? "-"
                : "p50 " + sorted.get(sorted.size() / 2) + " p99 " + sorted.get(sorted.size() * 99 / 100) + " ms";
    }

    private static void print(String format, Object... values) {
        System.out.println("BENCHMARK " + String.format(Locale.ROOT, format, values));
    }
}

package io.twinlog.transactions;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints how old commits and offsets are when the standby has them, as clients see it, and what that costs. It needs
 * Linux, and runs only when named: {@code -Dit.test=FreshnessBenchmark}.
 */
class FreshnessBenchmark {
    private static final String TOPIC = "transfers";
    private static final int PARTITIONS = 48;
    private static final Duration WARM_UP = Duration.ofSeconds(Long.getLong("warmup", 35));
    private static final Duration WINDOW = Duration.ofSeconds(10);

    @Test
    void ageAndCost(@TempDir Path dir) throws Exception {
        try (Sandbox sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous().rttMs(60).internalPartitions(50).fullSpeed(true))) {
            Crash.createTopic(sandbox, EAST, new NewTopic(TOPIC, PARTITIONS, (short) 3));
            try (Transfers transfers = new Transfers(sandbox, EAST, TOPIC, PARTITIONS, 10)) {
                Thread.sleep(WARM_UP.toMillis());
                transfers.pace(Duration.ofMillis(90));
                commits(sandbox);
                offsets(sandbox);
            }
            Thread.sleep(3_000);
            idle(sandbox);
        }
    }

    /** From when a reader of the writer sees a transaction until a reader of the standby does. */
    private static void commits(Sandbox sandbox) throws IOException {
        Node controller = sandbox.west().controllers().get(0);
        Path metadata = Path.of(controller.logDir(), "__cluster_metadata-0");
        long begin = System.nanoTime() + TimeUnit.SECONDS.toNanos(4);
        var written =
                CompletableFuture.supplyAsync(() -> watch(sandbox, EAST, begin), task -> new Thread(task).start());
        var copied = CompletableFuture.supplyAsync(() -> watch(sandbox, WEST, begin), task -> new Thread(task).start());
        long[] before = {size(metadata), Files.size(controller.output()), System.nanoTime()};
        Map<String, Long> onWriter = written.join();
        List<Long> ages = new ArrayList<>();
        copied.join().forEach((name, nanos) -> {
            Long first = onWriter.get(name);
            if (first != null && first > begin) {
                ages.add(nanos - first);
            }
        });
        double seconds = (System.nanoTime() - before[2]) / 1e9;
        print(
                "point age %s at %d commits/s; metadata log %.1f KB/s, controller's log %.1f KB/s",
                spread(ages),
                ages.size() / WINDOW.toSeconds(),
                (size(metadata) - before[0]) / 1e3 / seconds,
                (Files.size(controller.output()) - before[1]) / 1e3 / seconds);
    }

    private static Map<String, Long> watch(Sandbox sandbox, String cluster, long beginNanos) {
        Map<String, Long> seen = new HashMap<>();
        try (Reader reader = new Reader(sandbox, cluster, TOPIC, IsolationLevel.READ_COMMITTED)) {
            while (System.nanoTime() - beginNanos < WINDOW.toNanos()) {
                reader.poll(name -> seen.putIfAbsent(name, System.nanoTime()));
            }
        }
        return seen;
    }

    /** From a commit's acknowledgement until the standby's coordinator has it. A failover reads that much again. */
    private static void offsets(Sandbox sandbox) throws Exception {
        TopicPartition input = new TopicPartition(TOPIC, 0);
        List<Long> ages = new ArrayList<>();
        try (Admin east = Admin.create(sandbox.clientSettings(sandbox.east().direct()));
                Admin west = Admin.create(sandbox.clientSettings(sandbox.west().direct()))) {
            for (int offset = 1; offset <= 40; offset++) {
                Thread.sleep(offset * 37 % 100);
                var commit = Map.of(input, new OffsetAndMetadata(offset));
                east.alterConsumerGroupOffsets("group", commit).all().get();
                long acknowledged = System.nanoTime();
                while (!commit.equals(west.listConsumerGroupOffsets("group")
                        .partitionsToOffsetAndMetadata()
                        .get())) {
                    Thread.sleep(2);
                }
                ages.add(System.nanoTime() - acknowledged);
            }
        }
        print("offsets' age %s", spread(ages.subList(2, ages.size())));
    }

    private static void idle(Sandbox sandbox) throws Exception {
        List<Map<String, Long>> before = List.of(threadNanos(sandbox, EAST), threadNanos(sandbox, WEST));
        Thread.sleep(WINDOW.toMillis());
        for (String cluster : List.of(EAST, WEST)) {
            Map<String, Double> used = new HashMap<>();
            threadNanos(sandbox, cluster)
                    .forEach((thread, nanos) -> used.merge(
                            thread.replaceAll("^\\S+ |[-0-9]+$", ""),
                            (nanos - before.get(cluster.equals(EAST) ? 0 : 1).getOrDefault(thread, 0L))
                                    / 3e6
                                    / WINDOW.toSeconds(),
                            Double::sum));
            used.keySet().removeIf(name -> name.contains("Compiler"));
            print(
                    "idle broker of %s %.0f ms/s: %s",
                    cluster,
                    used.values().stream().mapToDouble(Double::doubleValue).sum(),
                    used.entrySet().stream()
                            .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                            .limit(10)
                            .map(each -> String.format(Locale.ROOT, "%s %.1f", each.getKey(), each.getValue()))
                            .collect(Collectors.joining(", ")));
        }
    }

    /** By the thread's ID and name. */
    private static Map<String, Long> threadNanos(Sandbox sandbox, String cluster) throws IOException {
        Map<String, Long> nanos = new HashMap<>();
        for (Node broker : sandbox.cluster(cluster).brokers()) {
            try (Stream<Path> threads =
                    Files.list(Path.of("/proc/" + sandbox.pid(broker.name()).orElseThrow(), "task"))) {
                for (Path thread : threads.toList()) {
                    if (Files.exists(thread)) {
                        nanos.put(
                                thread.getFileName() + " "
                                        + Files.readString(thread.resolve("comm"))
                                                .strip(),
                                Long.parseLong(Files.readString(thread.resolve("schedstat"))
                                        .split(" ", 2)[0]));
                    }
                }
            }
        }
        return nanos;
    }

    private static long size(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    private static String spread(List<Long> nanos) {
        assertThat(nanos).isNotEmpty();
        List<Long> sorted =
                nanos.stream().sorted().map(TimeUnit.NANOSECONDS::toMillis).toList();
        return "p50 " + sorted.get(sorted.size() / 2) + " p99 " + sorted.get(sorted.size() * 99 / 100) + " ms";
    }

    private static void print(String format, Object... values) {
        System.out.println("BENCHMARK " + String.format(Locale.ROOT, format, values));
    }
}

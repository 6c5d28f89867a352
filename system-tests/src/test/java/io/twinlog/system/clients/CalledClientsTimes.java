package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.system.clients.Wire.get;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.Brokers;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.system.clients.Worker.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints what the held sockets cost default clients through each trouble of the standby, and what they gain in the end. It runs
 * only by name, and takes -Dhold (0 for a control), -Dsecured and -DsameNodeIds.
 */
class CalledClientsTimes {
    private static final int PARTITIONS = 12;
    private static final int OF_A_KIND = 4;
    private static final Duration WATCH = Duration.ofSeconds(25);

    private final List<Worker> workers = new ArrayList<>();
    private Sandbox sandbox;

    @Test
    void measure(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        SandboxOptions options = new SandboxOptions()
                .combined()
                .rttMs(60)
                .agentSetting("silent.region.hold.ms", System.getProperty("hold", "5000"));
        options = Boolean.getBoolean("secured") ? options.secured() : options;
        try (Sandbox running = Sandbox.up(dir, Boolean.getBoolean("sameNodeIds") ? options.sameNodeIds() : options)) {
            sandbox = running;
            startClients();
            watch("opening the sockets", WATCH, WEST);
            close("all is well");
            sandbox.cut(EAST, WEST);
            sandbox.cut(WEST, EAST);
            close("the line is cut");
            sandbox.heal(WEST);
            sandbox.heal(EAST);
            watch("a cut line", WATCH, WEST);
            sandbox.silence(WEST);
            Thread.sleep(Duration.ofSeconds(45).toMillis());
            sandbox.resume(WEST);
            sandbox.heal(WEST);
            watch("a silent standby", WATCH, WEST);
            sandbox.kill(WEST);
            sandbox.start(WEST);
            watch("a restart of the standby", WATCH, WEST);
            sandbox.awaitProtected(WEST);
            sandbox.twinlog(WEST, "switchover");
            watch("a switchover", WATCH, EAST);
            assertThat(workers).allMatch(worker -> worker.errors.isEmpty() && !worker.ended.isDone());
            sandbox.awaitProtected(EAST);
            sandbox.silence(WEST);
            sandbox.twinlog(EAST, "failover", "--accept-loss");
            watch("a silent writer", Duration.ofSeconds(60), EAST);
        } finally {
            workers.forEach(Worker::stop);
        }
    }

    private void startClients() {
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            get(admin.createTopics(List.of(new NewTopic(Worker.TOPIC, PARTITIONS, (short) 3)))
                    .all());
        }
        Brokers.awaitTopic(sandbox, EAST, Worker.TOPIC);
        for (int number = 0; number < OF_A_KIND + 2; number++) {
            for (Kind kind : Kind.values()) {
                workers.add(
                        new Worker(kind + "-" + number, kind, PARTITIONS, sandbox.clientSettings(sandbox.clients())));
            }
        }
        Await.until(
                Duration.ofMinutes(2),
                () -> workers.stream().allMatch(worker -> worker.steps.get() > 0),
                () -> "a client does not start");
        workers.forEach(Worker::takeLongestGap);
    }

    private void watch(String what, Duration time, String standby) throws InterruptedException {
        Thread.sleep(time.toMillis());
        Map<Kind, List<Long>> gaps = workers.stream()
                .collect(Collectors.groupingBy(
                        worker -> worker.kind,
                        Collectors.mapping(worker -> worker.takeLongestGap().toMillis(), Collectors.toList())));
        System.out.printf(
                "Longest gaps in ms at %s: %s; then %d of %d could be called%n",
                what, gaps, CalledClientsIT.callable(sandbox, standby), workers.size());
    }

    private void close(String when) {
        List<Worker> closing = workers.subList(0, Kind.values().length);
        long began = System.nanoTime();
        closing.forEach(Worker::stop);
        List<CompletableFuture<String>> times = closing.stream()
                .map(worker ->
                        worker.ended.thenApply(ended -> worker.kind + "=" + (System.nanoTime() - began) / 1_000_000))
                .toList();
        System.out.printf(
                "close() in ms while %s: %s%n",
                when, times.stream().map(CompletableFuture::join).toList());
        closing.clear();
    }
}

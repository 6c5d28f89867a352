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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints what the held sockets cost default clients in each scene, and what they gain. It runs only by name, and takes -Dscenes,
 * -Dhold (0 for a control), -Dconsumers, -Dbrokers, -Deach, -Dkinds, -DlateS, -Dsecured, -DsameNodeIds, -DtransactionVersion and -DconnectionsPerIp.
 */
class CalledClientsTimes {
    private static final int PARTITIONS = 12;
    private static final int OF_A_KIND = Integer.getInteger("each", 4);
    private static final List<Kind> KINDS = Stream.of(Kind.values())
            .filter(kind -> kind.name().matches(System.getProperty("kinds", ".*")))
            .toList();
    private static final Duration WATCH = Duration.ofSeconds(20);

    private final List<Worker> workers = new ArrayList<>();
    private Sandbox sandbox;
    private String standby = WEST;

    @Test
    void measure(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        try (Sandbox running = Sandbox.up(dir, options())) {
            sandbox = running;
            startClients();
            watch("opening the sockets", WATCH.multipliedBy(2));
            for (String scene : System.getProperty("scenes", "close:cut:silent-standby:restart:switchover:failover")
                    .split(":", -1)) {
                play(scene);
            }
        } finally {
            workers.forEach(Worker::stop);
        }
    }

    private static SandboxOptions options() {
        SandboxOptions options = new SandboxOptions()
                .brokers(Integer.getInteger("brokers", 3))
                .combined()
                .rttMs(60)
                .agentSetting(CalledClientsIT.CONSUMERS, System.getProperty("consumers", "false"))
                .agentSetting("silent.region.hold.ms", System.getProperty("hold", "5000"));
        options = Boolean.getBoolean("secured") ? options.secured() : options;
        options = Boolean.getBoolean("sameNodeIds") ? options.sameNodeIds() : options;
        String limit = System.getProperty("connectionsPerIp");
        return limit == null ? options : options.setting("max.connections.per.ip", limit);
    }

    private void play(String scene) throws InterruptedException {
        String writer = Sandbox.other(standby);
        switch (scene) {
            case "close" -> close("all is well");
            case "cut" -> {
                sandbox.cut(EAST, WEST);
                sandbox.cut(WEST, EAST);
                close("the line is cut");
                sandbox.heal(WEST);
                sandbox.heal(EAST);
            }
            case "silent-standby" -> {
                sandbox.blackOut(standby);
                close("the standby is silent");
                rebalance(writer);
                Thread.sleep(WATCH.multipliedBy(2).toMillis());
                sandbox.resume(standby);
                sandbox.heal(standby);
            }
            case "restart" -> {
                sandbox.kill(standby);
                sandbox.start(standby);
            }
            case "switchover" -> {
                sandbox.awaitProtected(standby);
                sandbox.twinlog(standby, "switchover");
                standby = writer;
            }
            case "failover" -> {
                assertThat(workers).allMatch(worker -> worker.errors.isEmpty() && !worker.ended.isDone());
                sandbox.awaitProtected(standby);
                long began = System.nanoTime();
                sandbox.blackOut(writer);
                Thread.sleep(Duration.ofSeconds(Integer.getInteger("lateS", 0)).toMillis());
                sandbox.twinlog(standby, "failover");
                System.out.printf("The failover ended after %d ms%n", (System.nanoTime() - began) / 1_000_000);
                Thread.sleep(WATCH.multipliedBy(2).toMillis());
            }
            default -> throw new IllegalArgumentException("There is no scene " + scene);
        }
        watch(scene, scene.equals("close") ? Duration.ZERO : WATCH);
    }

    /** By now the knockers have timed out, so their consumers are asking at their doors. The newcomers know only the writer. */
    private void rebalance(String writer) throws InterruptedException {
        Thread.sleep(WATCH.dividedBy(4).toMillis());
        for (Worker member : workers) {
            if (member.kind == Kind.CLASSIC || member.kind == Kind.CONSUMER) {
                Map<String, Object> settings = new HashMap<>(
                        sandbox.clientSettings(sandbox.cluster(writer).clients()));
                settings.put("group.id", member.name);
                Worker guest = new Worker("guest-" + member.name, member.kind, PARTITIONS, settings);
                CompletableFuture.delayedExecutor(WATCH.toSeconds(), TimeUnit.SECONDS)
                        .execute(guest::stop);
            }
        }
    }

    private void startClients() {
        for (String cluster : List.of(WEST, EAST)) {
            try (Admin admin =
                    Admin.create(sandbox.clientSettings(sandbox.cluster(cluster).direct()))) {
                if (Integer.getInteger("transactionVersion", 2) == 1) {
                    var first = new FeatureUpdate((short) 1, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
                    get(admin.updateFeatures(Map.of("transaction.version", first), new UpdateFeaturesOptions())
                            .all());
                }
                if (cluster.equals(EAST)) {
                    get(admin.createTopics(Set.of(
                                    new NewTopic(Worker.TOPIC, PARTITIONS, (short) 3),
                                    new NewTopic(Worker.RESULTS, PARTITIONS, (short) 3)))
                            .all());
                }
            }
        }
        Brokers.awaitTopic(sandbox, EAST, Worker.TOPIC);
        Brokers.awaitTopic(sandbox, EAST, Worker.RESULTS);
        for (int number = 0; number < OF_A_KIND; number++) {
            for (Kind kind : KINDS) {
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

    private void watch(String what, Duration time) throws InterruptedException {
        Thread.sleep(time.toMillis());
        Map<Kind, List<Long>> gaps = workers.stream()
                .collect(Collectors.groupingBy(
                        worker -> worker.kind,
                        TreeMap::new,
                        Collectors.mapping(worker -> worker.takeLongestGap().toMillis(), Collectors.toList())));
        System.out.printf(
                "Longest gaps in ms at %s: %s; then %d of %d could be called; errors: %s%n",
                what,
                gaps,
                CalledClientsIT.callable(sandbox, standby),
                workers.size(),
                workers.stream().flatMap(worker -> worker.errors.stream()).toList());
    }

    private void close(String when) {
        List<Worker> closing = workers.subList(0, KINDS.size());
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

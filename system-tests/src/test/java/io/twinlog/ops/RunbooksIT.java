package io.twinlog.ops;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.lab.sandbox.Sandbox.WITNESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twinlog.core.link.LinkMode;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.witness.WitnessServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Stages each runbook's situation, and runs its commands from the manual with the unpacked release archive. */
class RunbooksIT {
    private static final Path ROOT = Path.of(System.getProperty("twinlog.root"));
    private static final Pattern COMMANDS = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);
    private static final String TOPIC = "payments";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private final Map<String, String> notYetRun = new HashMap<>();
    private final Map<String, String> environment = new HashMap<>();
    Sandbox sandbox;

    LinkMode mode() {
        return LinkMode.ASYNC;
    }

    @Test
    void everyRunbookDoesWhatItSays() throws Exception {
        readManual();
        unpackRelease();
        try (Sandbox up = Sandbox.up(
                dir.resolve("sandbox"), new SandboxOptions().mode(mode()).rttMs(10))) {
            sandbox = up;
            environment.put("EAST", sandbox.east().direct());
            environment.put("WEST", sandbox.west().direct());
            try (Admin admin =
                    Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
                admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 3)))
                        .all()
                        .get();
            }
            switchover();
            long last = failoverAndFailback();
            cutLine(last + 1);
            lostWitness(last + 2);
        }
        assertThat(notYetRun).isEmpty();
    }

    private void switchover() throws Exception {
        assertThat(write(EAST, 100)).isEqualTo(99);
        awaitReady(WEST);
        run("Switchover");
        assertThat(write(WEST, 1)).isEqualTo(100);
        sandbox.twinlog(EAST, "switchover");
        awaitReady(WEST);
    }

    /** Returns the last record's offset. */
    long failoverAndFailback() throws Exception {
        sandbox.isolate(WEST);
        write(EAST, 5);
        sandbox.kill(EAST);
        // The relay would deliver what it has held back to fetches that are still waiting.
        sandbox.kill(WEST);
        sandbox.heal(WEST);
        sandbox.start(WEST);
        run("Failover");
        assertThat(write(WEST, 1)).isEqualTo(101);
        assertThat(dir.resolve("failover-report.json")).content().contains("\"cut_offset\":101");

        sandbox.start(EAST);
        // The replay would wait until six minutes after the failover, for producers that have all been closed.
        environment.put("TWINLOG_OPTS", "-Dtwinlog.replay.wait.ms=1000");
        run("Failback");
        assertThat(Files.readAllLines(dir.resolve("lost.jsonl"))).hasSize(5);
        assertThat(sandbox.twinlog(WEST, "lost").path("replayed").asInt()).isEqualTo(5);
        // After the five that were replayed, and their commit marker.
        assertThat(write(EAST, 1)).isEqualTo(108);
        return 108;
    }

    private void cutLine(long next) throws Exception {
        sandbox.twinlog(WEST, "verify");
        awaitReady(WEST);
        sandbox.cut(EAST, WEST);
        sandbox.cut(WEST, EAST);
        assertThat(sandbox.run(WEST, "failover").stderr()).contains("--depose-live-writer");
        assertThat(write(EAST, 1)).isEqualTo(next);
        run("Cut line");
        assertThat(write(WEST, 1)).isEqualTo(next);

        sandbox.heal(EAST);
        sandbox.twinlog(EAST, "rejoin");
        sandbox.twinlog(EAST, "switchover");
        awaitReady(WEST);
    }

    private void lostWitness(long next) throws Exception {
        sandbox.kill(WITNESS);
        InetSocketAddress address;
        try (WitnessServer witness =
                WitnessServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Map::of)) {
            address = witness.address();
            environment.put("NEW_WITNESS", witness.url());
            assertThat(run("Lost witness")).contains(witness.url());
            awaitReady(WEST);
        }

        sandbox.kill(WEST);
        run("Writer alone");
        assertThat(write(EAST, 1)).isEqualTo(next);

        try (WitnessServer witness = WitnessServer.start(address, Map::of)) {
            assertThat(witness.url()).isEqualTo(environment.get("NEW_WITNESS"));
            sandbox.start(WEST);
            sandbox.twinlog(WEST, "verify");
            awaitReady(WEST);
        }
        sandbox.kill(EAST);
        assertThat(sandbox.run(WEST, "failover").stderr()).contains("--vouch-peer-dead");
        run("Standby alone");
        assertThat(write(WEST, 1)).isEqualTo(next + 1);
    }

    private void readManual() throws IOException {
        for (String section : Files.readString(ROOT.resolve("docs/runbooks.md")).split("\n## ")) {
            COMMANDS.matcher(section)
                    .results()
                    .forEach(block -> notYetRun.merge(
                            section.substring(0, section.indexOf('\n')), block.group(1), String::concat));
        }
    }

    /** A quick build makes no archive, so then its folder is copied instead. */
    private void unpackRelease() throws Exception {
        environment.put("BUILT", ROOT.resolve("dist/target").toString());
        shell("""
                mkdir 'a release'
                set -- "$BUILT"/twinlog-*.tar.gz
                if [ -f "$1" ]; then tar -xzf "$1" -C 'a release' --strip-components 1
                else cp -R "$BUILT"/twinlog/. 'a release'; fi
                mkdir bin && ln -s '../a release/bin/twinlog' bin/twinlog
                """);
        environment.put("XDG_CACHE_HOME", dir.resolve("cache").toString());
        environment.put("PATH", dir.resolve("bin") + ":" + System.getenv("PATH"));
    }

    String run(String runbook) throws Exception {
        return shell(Objects.requireNonNull(notYetRun.remove(runbook), runbook));
    }

    private String shell(String script) throws Exception {
        Path output = dir.resolve("output");
        ProcessBuilder builder = new ProcessBuilder("sh", "-exc", script)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        builder.environment().putAll(environment);
        Process shell = builder.start();
        boolean ended = shell.waitFor(3, TimeUnit.MINUTES);
        shell.descendants().forEach(ProcessHandle::destroyForcibly);
        String printed = Files.readString(output);
        System.out.println(printed);
        assertThat(ended && shell.exitValue() == 0).as(printed).isTrue();
        return printed;
    }

    void awaitReady(String standby) {
        await().atMost(Duration.ofMinutes(2)).untilAsserted(() -> {
            var check = sandbox.run(standby, "check");
            assertThat(check.exitCode()).as(check.stdout()).isZero();
        });
    }

    /** Returns the last record's offset. */
    long write(String cluster, int records) throws Exception {
        Map<String, Object> settings =
                sandbox.clientSettings(sandbox.cluster(cluster).direct());
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            Future<RecordMetadata> last = null;
            for (int i = 0; i < records; i++) {
                last = producer.send(new ProducerRecord<>(TOPIC, cluster + i));
            }
            return last.get().offset();
        }
    }
}

package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** kcat exits once librdkafka has lost its socket to every broker that it knows, so a switchover must leave it one. */
class KcatIT {
    private static final Path KCAT = Path.of(System.getProperty("kcat", "none"));
    private static final String TOPIC = "lines";

    /** kcat reads its input in blocks. */
    private static final String PADDING = "x".repeat(5000);

    private final List<Process> running = new ArrayList<>();

    @Test
    @Timeout(180)
    void itGoesOnThroughSwitchoversBetweenEqualNodeIds(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws IOException {
        assumeTrue(Files.isExecutable(KCAT), "its trigger is a race, so it runs only by hand, with -Dkcat=PATH");
        try (Sandbox sandbox = Sandbox.up(
                dir.resolve("sandbox"),
                new SandboxOptions().brokers(1).combined().sameNodeIds())) {
            Clients.direct(sandbox, EAST)
                    .admin(admin -> admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1)))
                            .all());
            Clients.direct(sandbox, WEST).awaitEnd(new TopicPartition(TOPIC, 0), 0);
            List<Path> outputs = List.of(dir.resolve("assigning"), dir.resolve("member"));
            Process producer = kcat(sandbox, dir.resolve("producer"), "-P", "-t", TOPIC);
            kcat(sandbox, outputs.get(0), "-C", "-t", TOPIC);
            kcat(sandbox, outputs.get(1), "-X", "auto.offset.reset=earliest", "-G", "group", TOPIC);
            pass(producer, "first", outputs);

            for (int round = 0; round < 4; round++) {
                String next = round % 2 == 0 ? WEST : EAST;
                sandbox.awaitPromotable(next);
                sandbox.twinlog(next, "switchover");
                pass(producer, "round-" + round, outputs);
            }
        } finally {
            running.forEach(process -> process.destroyForcibly().onExit().join());
        }
    }

    private void pass(Process producer, String word, List<Path> outputs) {
        soon().failFast(() -> assertThat(running).as("no kcat has exited").allMatch(Process::isAlive))
                .untilAsserted(() -> {
                    producer.outputWriter().append(word + "\n" + PADDING + "\n").flush();
                    for (Path output : outputs) {
                        assertThat(Files.readAllLines(output).contains(word))
                                .as("%s has %s", output, word)
                                .isTrue();
                    }
                });
    }

    private Process kcat(Sandbox sandbox, Path output, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(KCAT.toString(), "-u", "-b", sandbox.clients()));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .redirectOutput(output.toFile())
                .redirectError(Path.of(output + ".log").toFile())
                .start();
        running.add(process);
        return process;
    }
}

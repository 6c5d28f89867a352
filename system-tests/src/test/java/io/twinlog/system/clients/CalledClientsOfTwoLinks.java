package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.system.clients.Wire.get;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.system.clients.Worker.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each cluster writes one link of a listener, so a client of both has a keeper on either side. One link's flip calls nobody,
 * and the loss of a region calls everybody. It runs only by name.
 */
class CalledClientsOfTwoLinks {
    private static final Duration LIMIT = Duration.ofSeconds(120);
    private static final int PARTITIONS = 2;

    private final List<Worker> workers = new ArrayList<>();
    private Sandbox sandbox;

    @Test
    void onlyALostRegionIsLeft(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        SandboxOptions options = new SandboxOptions()
                .brokers(1)
                .combined()
                .withoutLink()
                .agentSetting(CalledClientsIT.HOLD, "5000")
                .agentSetting(CalledClientsIT.CONSUMERS, "true");
        try (Sandbox running = Sandbox.up(dir, options)) {
            sandbox = running;
            link("cards", EAST);
            link("loans", WEST);
            for (String name : List.of("cards-closing", "cards-staying")) {
                for (Kind kind : List.of(Kind.IDEMPOTENT, Kind.CONSUMER)) {
                    var settings = sandbox.clientSettings(sandbox.clients());
                    workers.add(new Worker(name + "-" + kind, kind, List.of("cards", "loans"), PARTITIONS, settings));
                }
            }
            awaitCallable(WEST, "cards");
            awaitCallable(EAST, "loans");
            closeTwo();

            step("a switchover of one link", EAST, "switchover", "--link=loans");
            awaitProtected(WEST, "loans");
            step("its way back", WEST, "switchover", "--link=loans");
            awaitProtected(EAST, "loans");
            awaitCallable(EAST, "loans");
            step("a failover from a live writer", EAST, "failover", "--link=loans", "--depose-live-writer");
            step("its rejoin", WEST, "rejoin", "--link=loans");
            assertThat(log(EAST) + log(WEST)).doesNotContain("out of the silent cluster");

            awaitProtected(WEST, "loans");
            step("one more", WEST, "switchover", "--link=loans");
            awaitProtected(EAST, "loans");
            awaitProtected(WEST, "cards");
            awaitCallable(WEST, "cards");
            awaitCallable(EAST, "loans");
            sandbox.blackOut(EAST);
            step("a silent region", WEST, "failover", "--link=cards");
            assertThat(log(WEST)).contains("Calling 2 clients");
        } finally {
            workers.forEach(Worker::stop);
        }
    }

    private void link(String name, String writer) {
        try (Admin admin =
                Admin.create(sandbox.clientSettings(sandbox.cluster(writer).direct()))) {
            get(admin.createTopics(List.of(new NewTopic(name, PARTITIONS, (short) 1)))
                    .all());
        }
        String own = name + ".*";
        sandbox.createLink(
                name,
                writer,
                "--follow-listener=" + Node.CLIENTS,
                "--topics=" + own,
                "--groups=" + own,
                "--transactional-ids=" + own);
        awaitProtected(Sandbox.other(writer), name);
    }

    private void closeTwo() {
        List<Worker> closing = workers.subList(0, 2);
        long began = System.nanoTime();
        closing.forEach(Worker::stop);
        closing.forEach(worker -> CalledClientsIT.awaitClosed(worker, LIMIT));
        System.out.printf("close() took %d ms%n", (System.nanoTime() - began) / 1_000_000);
        closing.clear();
    }

    private void step(String what, String cluster, String... command) {
        workers.forEach(Worker::takeLongestGap);
        sandbox.twinlog(cluster, command);
        workers.forEach(worker -> CalledClientsIT.awaitSteps(worker, 20));
        assertThat(workers).allMatch(worker -> worker.errors.isEmpty());
        System.out.printf(
                "Longest gaps at %s: %s%n",
                what, workers.stream().map(Worker::takeLongestGap).toList());
    }

    private void awaitProtected(String standby, String link) {
        Await.until(
                LIMIT,
                () -> status(standby, link, "protection").equals("zero-loss")
                        && status(standby, link, "phase").equalsIgnoreCase("following"),
                () -> link + " is not protected");
    }

    private void awaitCallable(String standby, String link) {
        Await.until(
                LIMIT,
                Duration.ofSeconds(1),
                () -> status(standby, link, "callable_clients").equals(String.valueOf(workers.size())),
                () -> standby + " can call " + status(standby, link, "callable_clients"));
    }

    private String status(String cluster, String link, String field) {
        return sandbox.run(cluster, "status", "--link=" + link)
                .json()
                .findPath(field)
                .asText();
    }

    private String log(String cluster) throws IOException {
        return Files.readString(sandbox.cluster(cluster).brokers().get(0).output());
    }
}

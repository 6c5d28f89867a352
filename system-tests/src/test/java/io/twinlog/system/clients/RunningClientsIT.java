package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twinlog.core.link.LinkMode;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.system.clients.Application.Line;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Unmodified applications with default settings, and two with the manual's, run through a switchover, a failover that loses records, and a
 * failback. The clusters have the same node IDs, which is the harder case.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RunningClientsIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path dir;

    private Sandbox sandbox;
    private Fleet fleet;
    private long lineCutMs;
    private long killedMs;
    private long failbackMs;
    private Map<TopicPartition, Long> storedBeforeSwitchover;
    private Map<TopicPartition, Long> storedBeforeFailback;
    private final Set<Client> committing = new HashSet<>();
    private final Map<String, List<Stored>> logs = new HashMap<>();

    LinkMode mode() {
        return LinkMode.ASYNC;
    }

    private boolean isLossy() {
        return mode() == LinkMode.ASYNC;
    }

    @BeforeAll
    void flipThreeTimes() throws Exception {
        sandbox =
                Sandbox.up(dir, new SandboxOptions().mode(mode()).sameNodeIds().rttMs(20));
        fleet = new Fleet(sandbox, client -> List.of());
        fleet.awaitWork();
        sandbox.awaitPromotable(WEST);
        storedBeforeSwitchover = storedOffsets(sandbox.east().direct());
        sandbox.twinlog(WEST, "switchover");
        fleet.awaitWork();

        sandbox.awaitPromotable(EAST);
        lineCutMs = System.currentTimeMillis();
        if (isLossy()) {
            sandbox.cut(WEST, EAST);
            fleet.awaitWork();
            fleet.awaitWork();
        } else {
            // So that a busy machine cannot make the failover lossy.
            sandbox.awaitProtected(EAST);
            sandbox.twinlog(WEST, "link", "alter", "--degrade-after", "60s");
            sandbox.awaitProtected(EAST);
        }
        sandbox.kill(WEST);
        killedMs = System.currentTimeMillis();
        sandbox.twinlog(EAST, "failover");
        fleet.awaitWork();

        sandbox.heal(WEST);
        noteStoredCommits();
        sandbox.start(WEST);
        sandbox.twinlog(WEST, "rejoin");
        storedBeforeFailback = storedOffsets(sandbox.east().direct());
        failbackMs = System.currentTimeMillis();
        sandbox.twinlog(WEST, "switchover");
        fleet.awaitWork();
        for (Application application : fleet.applications.values()) {
            for (String topic : List.of(application.events(), application.transfers())) {
                logs.put(topic, Stored.readAll(sandbox.west().direct(), topic));
            }
        }
    }

    /** Which groups come to have a stored commit beyond what they had read just after the failover. */
    private void noteStoredCommits() {
        long failedOverMs = System.currentTimeMillis();
        fleet.awaitWork();
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            Await.within(Duration.ofSeconds(30), () -> {
                fleet.applications.values().stream()
                        .filter(application -> hasCommittedSince(admin, application, failedOverMs))
                        .forEach(application -> committing.add(application.client));
                return committing.size() == fleet.applications.size();
            });
        }
    }

    private static boolean hasCommittedSince(Admin admin, Application application, long timeMs) {
        Map<TopicPartition, Long> firstRead = application.lines("read").stream()
                .filter(line -> line.timeMs() > timeMs)
                .map(Line::stored)
                .collect(Collectors.toMap(
                        read -> new TopicPartition(read.topic(), read.partition()), Stored::offset, Math::min));
        Map<TopicPartition, Long> stored = storedOffsets(admin, application);
        return !firstRead.isEmpty()
                && firstRead.entrySet().stream()
                        .allMatch(read -> stored.getOrDefault(read.getKey(), -1L) > read.getValue());
    }

    /** Waits until every group has committed in all its partitions. Each has topics of its own. */
    private Map<TopicPartition, Long> storedOffsets(String cluster) {
        Map<TopicPartition, Long> stored = new HashMap<>();
        try (Admin admin = Admin.create(sandbox.clientSettings(cluster))) {
            Await.until(
                    Duration.ofSeconds(60),
                    () -> {
                        fleet.applications.values().forEach(each -> stored.putAll(storedOffsets(admin, each)));
                        return stored.size() == 2 * JavaApplication.PARTITIONS * fleet.applications.size();
                    },
                    () -> "there are commits only for " + stored.keySet());
        }
        return stored;
    }

    private static Map<TopicPartition, Long> storedOffsets(Admin admin, Application application) {
        return admin
                .listConsumerGroupOffsets(application.client.application())
                .partitionsToOffsetAndMetadata()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .entrySet()
                .stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, each -> each.getValue().offset()));
    }

    @ParameterizedTest
    @EnumSource
    void noApplicationFailsOrIsStuck(Client client) {
        assertThat(application(client).lines("failed")).isEmpty();
        assertThat(application(client).lines("exhausted"))
                .as("sends that needed more than the library's default retries")
                .allMatch(this::followsTheFailover);
    }

    @ParameterizedTest
    @EnumSource
    void noSwitchoverAbortsATransaction(Client client) {
        Application application = application(client);
        int mostUnknown = client.followsItsCoordinator() ? 0 : 1;

        assertThat(application.lines("aborted")).allMatch(this::followsTheFailover);
        assertThat(application.lines("unknown"))
                .filteredOn(line -> line.timeMs() <= killedMs)
                .hasSizeLessThanOrEqualTo(mostUnknown);
        assertThat(application.lines("unknown"))
                .filteredOn(line -> line.timeMs() >= failbackMs)
                .hasSizeLessThanOrEqualTo(mostUnknown);
    }

    @ParameterizedTest
    @EnumSource
    void commitsAfterAFailoverAreStored(Client client) {
        assumeTrue(
                isLossy() || client != Client.KAFKAJS || committing.contains(client),
                "a known issue: kafkajs reads on, and keeps its dead coordinator until it restarts itself");
        assertThat(committing).contains(application(client).client);
    }

    @Test
    void checkNamesTheLibrariesThatAreTooOld() {
        assertThat(sandbox.run(EAST, "check").json().path("problems"))
                .filteredOn(problem -> problem.path("code").asText().equals("old-clients"))
                .isNotEmpty()
                .anyMatch(problem -> problem.path("text").asText().contains("apache-kafka-java 3.9.1"))
                .noneMatch(problem -> problem.path("text").asText().matches(".*(java 4\\.|confluent|librdkafka).*"));
    }

    @AfterAll
    void stop() {
        Optional.ofNullable(fleet).ifPresent(Fleet::close);
        Optional.ofNullable(sandbox).ifPresent(Sandbox::close);
    }

    @ParameterizedTest
    @EnumSource
    void anIdempotentProducerLosesOnlyWhatTheFailoverCutOffAndRepeatsNothing(Client client) {
        Application application = application(client);
        List<Stored> log = logs.get(application.events());
        long last = lastInEveryPartition(log);
        Set<Stored> kept = new HashSet<>(log);
        List<Line> lost = application.lines("sent").stream()
                .filter(line -> line.stored().number() <= last && !kept.contains(line.stored()))
                .toList();

        assertThat(lost).allMatch(line -> isLossy() && wasAtRisk(line.timeMs()));
        assertThat(lost.isEmpty()).isNotEqualTo(isLossy());
        numbersByPartition(log)
                .forEach(numbers -> assertThat(numbers).isSorted().doesNotHaveDuplicates());
    }

    @ParameterizedTest
    @EnumSource
    void eachTransactionIsWholeAndEndedAsItsProducerWasTold(Client client) {
        Application application = application(client);
        List<Stored> log = logs.get(application.transfers());
        long last = lastInEveryPartition(log);
        List<List<Long>> partitions = numbersByPartition(log).stream()
                .map(numbers ->
                        numbers.stream().filter(number -> number <= last).toList())
                .toList();
        List<Long> visible = partitions.get(0);

        assertThat(partitions).hasSize(JavaApplication.PARTITIONS).containsOnly(visible);
        assertThat(visible).isSorted().doesNotHaveDuplicates();
        if (isLossy()) {
            assertThat(application.lines("aborted", "unknown")).isNotEmpty();
        }
        assertThat(application.lines("unknown"))
                .filteredOn(this::followsTheFailover)
                .hasSizeLessThanOrEqualTo(client.hasTransactionProtocol2() ? 0 : 1);
        assertThat(application.lines("aborted")).noneMatch(line -> visible.contains(number(line)));
        assertThat(application.lines("committed"))
                .filteredOn(line -> number(line) <= last && !visible.contains(number(line)))
                .allMatch(line -> isLossy() && line.timeMs() < killedMs);
    }

    @ParameterizedTest
    @EnumSource
    void aConsumerSkipsNothingAndReadsNothingAgainAtASwitchover(Client client) {
        Application application = application(client);
        List<Stored> log = new ArrayList<>(logs.get(application.events()));
        log.addAll(logs.get(application.transfers()));
        Supplier<Set<Stored>> unread = () -> {
            Set<Stored> left = new HashSet<>(log);
            application.lines("read").forEach(line -> left.remove(line.stored()));
            return left;
        };
        Await.until(Duration.ofSeconds(30), () -> unread.get().isEmpty(), () -> "never read: " + unread.get());

        Set<Stored> seen = new HashSet<>();
        List<Line> repeats = application.lines("read").stream()
                .filter(line -> !seen.add(line.stored()))
                .toList();
        checkRepeats(
                client,
                repeats.stream().filter(line -> line.timeMs() <= lineCutMs).toList(),
                storedBeforeSwitchover);
        checkRepeats(
                client,
                repeats.stream().filter(line -> line.timeMs() >= failbackMs).toList(),
                storedBeforeFailback);
    }

    /** A library that joins anew when its coordinator moves goes back no further than its last commit. */
    private static void checkRepeats(Client client, List<Line> repeats, Map<TopicPartition, Long> stored) {
        if (client.followsItsCoordinator()) {
            assertThat(repeats).isEmpty();
        }
        assertThat(repeats.stream().map(Line::stored))
                .allMatch(read -> read.offset() >= stored.get(new TopicPartition(read.topic(), read.partition())));
    }

    private Application application(Client client) {
        assumeTrue(client.isInstalled(), "run .ci/run once to install this library");
        return fleet.applications.get(client);
    }

    /** What was acknowledged just before the line was cut may not have crossed it. */
    private boolean wasAtRisk(long timeMs) {
        return timeMs > lineCutMs - Duration.ofSeconds(10).toMillis()
                && timeMs < killedMs + Duration.ofSeconds(1).toMillis();
    }

    private boolean followsTheFailover(Line line) {
        return line.timeMs() > killedMs && line.timeMs() < failbackMs;
    }

    private static long number(Line line) {
        return Long.parseLong(line.words().get(0));
    }

    private static List<List<Long>> numbersByPartition(List<Stored> log) {
        return List.copyOf(log.stream()
                .collect(Collectors.groupingBy(
                        Stored::partition, Collectors.mapping(Stored::number, Collectors.toList())))
                .values());
    }

    /** The applications still run while the logs are read, so their ends are ragged. */
    private static long lastInEveryPartition(List<Stored> log) {
        return numbersByPartition(log).stream()
                .mapToLong(numbers -> numbers.get(numbers.size() - 1))
                .min()
                .orElseThrow();
    }
}

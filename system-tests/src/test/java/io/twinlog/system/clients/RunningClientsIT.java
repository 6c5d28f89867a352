package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.system.clients.Application.Line;
import io.twinlog.system.clients.Application.Repeat;
import io.twinlog.system.clients.MainJob.Outage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The client matrix. Unmodified applications with default settings run through the {@link MainJob} without lag, and then
 * with it. The clusters have the same node IDs, which is the harder case.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RunningClientsIT {
    private static final Duration LIMIT = Duration.ofSeconds(60);

    private Sandbox sandbox;
    private Fleet fleet;
    private Frameworks frameworks;
    private MainJob job;
    private final Map<String, List<Stored>> logs = new HashMap<>();

    @BeforeAll
    void flip(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        sandbox = Sandbox.up(dir, new SandboxOptions().sameNodeIds().rttMs(20));
        fleet = new Fleet(sandbox, client -> List.of());
        frameworks = new Frameworks(sandbox);
        job = new MainJob(sandbox, fleet, frameworks);
        job.awaitWork(EAST);
        job.run(false);
        job.run(true);
        logs.put(Framework.INPUT, readAll(Framework.INPUT));
        for (Application application : fleet.applications.values()) {
            List.of(application.events(), application.transfers()).forEach(topic -> logs.put(topic, readAll(topic)));
        }
    }

    @AfterAll
    void stop() {
        Optional.ofNullable(frameworks).ifPresent(Frameworks::close);
        Optional.ofNullable(fleet).ifPresent(Fleet::close);
        Optional.ofNullable(sandbox).ifPresent(Sandbox::close);
    }

    @ParameterizedTest
    @EnumSource
    void noApplicationFailsOrIsStuck(Client client) {
        assertThat(application(client).lines("failed")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void noSwitchoverAbortsATransaction(Client client) {
        Application application = application(client);

        assertThat(application.lines("aborted")).allMatch(this::followsAFailover);
        Map<Long, List<Line>> unknown = application.lines("unknown").stream()
                .filter(line -> !followsAFailover(line))
                .collect(Collectors.groupingBy(job::switchoversBefore));
        assertThat(unknown).doesNotContainKey(0L);
        assertThat(unknown.values()).allMatch(lines -> !client.followsItsCoordinator() && lines.size() == 1);
    }

    @ParameterizedTest
    @EnumSource
    void commitsAfterAFailoverAreStored(Client client) {
        application(client);
        assertThat(job.outages)
                .hasSize(2)
                .allMatch(outage -> outage.committing().contains(client));
    }

    @Test
    void checkNamesTheLibrariesThatAreTooOld() {
        assertThat(sandbox.run(EAST, "check").json().path("problems"))
                .filteredOn(problem -> problem.path("code").asText().equals("old-clients"))
                .isNotEmpty()
                .anyMatch(problem -> problem.path("text").asText().contains("apache-kafka-java 3.9.1"))
                .noneMatch(problem -> problem.path("text").asText().matches(".*(java 4\\.|confluent|librdkafka).*"));
    }

    @ParameterizedTest
    @EnumSource
    void aProducerLosesOnlyWhatAFailoverCutOffAndIfIdempotentRepeatsNothing(Client client) {
        Application application = application(client);
        List<Stored> log = logs.get(application.events());
        long last = lastInEveryPartition(log);
        Set<Stored> kept = new HashSet<>(log);
        List<Line> lost = application.lines("sent").stream()
                .filter(line -> line.stored().number() <= last && !kept.contains(line.stored()))
                .toList();

        // A library may report acknowledgements late. They are the old writer's if they go on from one of its lost
        // ones.
        Set<Stored> nextOnOldWriter = new HashSet<>();
        assertThat(lost).isNotEmpty();
        for (Line line : lost) {
            Stored at = line.stored();
            assertThat(wasAtRisk(line) || nextOnOldWriter.contains(at))
                    .as("%s was lost", line)
                    .isTrue();
            nextOnOldWriter.add(new Stored(at.topic(), at.partition(), at.offset() + 1, "" + (at.number() + 1)));
        }
        if (client.hasIdempotence()) {
            numbersByPartition(log)
                    .forEach(numbers -> assertThat(numbers).isSorted().doesNotHaveDuplicates());
        }
    }

    @ParameterizedTest
    @EnumSource(names = "KAFKA_GO", mode = EnumSource.Mode.EXCLUDE)
    void eachTransactionIsWholeAndEndedAsItsProducerWasTold(Client client) {
        Application application = application(client);
        List<Stored> log = logs.get(application.transfers());
        long last = lastInEveryPartition(log);
        List<List<Long>> partitions = numbersByPartition(log, last);
        Set<Long> visible = new HashSet<>(partitions.get(0));

        assertThat(partitions).hasSize(JavaApplication.PARTITIONS).containsOnly(partitions.get(0));
        assertThat(partitions.get(0)).isSorted().doesNotHaveDuplicates();
        for (Outage outage : job.outages) {
            assertThat(application.lines("aborted", "unknown")).anyMatch(outage.aftermath()::holds);
            assertThat(application.lines("unknown"))
                    .filteredOn(outage.aftermath()::holds)
                    .hasSizeLessThanOrEqualTo(client.hasTransactionProtocol2() ? 0 : 1);
        }
        assertThat(application.lines("aborted")).noneMatch(line -> visible.contains(line.number()));
        assertThat(application.lines("committed"))
                .filteredOn(line -> line.number() <= last && !visible.contains(line.number()))
                .allMatch(this::wasAtRisk);
    }

    @ParameterizedTest
    @EnumSource
    void aConsumerSkipsNothingAndAtASwitchoverRepeatsAtMostTwoCommitIntervals(Client client) {
        Application application = application(client);
        List<Stored> log = new ArrayList<>(logs.get(application.events()));
        log.addAll(logs.get(application.transfers()));
        awaitRead(application, log);

        List<Repeat> repeats = application.repeats().stream()
                .filter(repeat -> !followsAFailover(repeat.line()))
                .toList();
        System.out.printf(
                "%s read %d records again at switchovers, from up to %d ms of reading%n",
                client,
                repeats.size(),
                repeats.stream().mapToLong(Repeat::ageMs).max().orElse(0));
        assertThat(repeats).allMatch(repeat -> repeat.ageMs() <= client.mostRepeatedMs());
    }

    @ParameterizedTest
    @EnumSource
    void noFrameworkFailsOrIsStuckAndNoSwitchoverRestartsIt(Framework framework) {
        Application application = frameworks.applications.get(framework);

        assertThat(application.lines("failed")).isEmpty();
        assertThat(application.lines("restarted")).allMatch(this::followsAFailover);
    }

    @ParameterizedTest
    @EnumSource(names = {"STREAMS_EXACTLY_ONCE", "SPRING"})
    void anExactlyOncePipelineHasOneResultOfEachSurvivingInput(Framework framework) {
        long last = lastInEveryPartition(logs.get(Framework.INPUT));
        List<Stored> results = awaitResults(framework, last);

        assertThat(results.stream().filter(result -> result.number() <= last).count())
                .isEqualTo(inputsUpTo(last).size());
    }

    @Test
    void anAtLeastOncePipelineHasAResultOfEachSurvivingInput() {
        awaitResults(Framework.STREAMS_AT_LEAST_ONCE, lastInEveryPartition(logs.get(Framework.INPUT)));
    }

    /** Flink's lost transactions were replayed, so they are out of order. */
    @ParameterizedTest
    @EnumSource(names = {"CONNECT", "FLINK"})
    void anExactlyOnceSourceHasStoredEachNumberOnce(Framework framework) {
        List<Stored> log = readAll(framework.application());
        long last = lastInEveryPartition(log);

        assertThat(numbersByPartition(log, last))
                .hasSize(JavaApplication.PARTITIONS)
                .allSatisfy(numbers -> assertThat(numbers)
                        .containsExactlyInAnyOrderElementsOf(
                                LongStream.rangeClosed(0, last).boxed().toList()));
    }

    @Test
    void theFailoversDidTakeFlinksTransactionsAndConnectsConfigTopic() {
        assertThat(job.outages.get(1).replayed()).isNotEmpty();
        for (Outage outage : job.outages) {
            assertThat(frameworks.applications.get(Framework.CONNECT).lines("refused"))
                    .anyMatch(outage.aftermath()::holds);
            assertThat(frameworks.applications.get(Framework.FLINK).lines("restarted"))
                    .anyMatch(outage.aftermath()::holds);
        }
    }

    /** It starts from the log's end. */
    @Test
    void aShareConsumerSkipsNothing() {
        Application application = frameworks.applications.get(Framework.SHARE_CONSUMER);
        Map<Integer, Long> starts = application.lines("read").stream()
                .map(Line::stored)
                .collect(Collectors.toMap(Stored::partition, Stored::offset, (first, later) -> first));

        awaitRead(
                application,
                logs.get(Framework.INPUT).stream()
                        .filter(record -> record.offset() >= starts.get(record.partition()))
                        .toList());
    }

    private static void awaitRead(Application application, List<Stored> log) {
        Supplier<List<Stored>> unread = () -> {
            Set<Stored> read =
                    application.lines("read").stream().map(Line::stored).collect(Collectors.toSet());
            return log.stream().filter(record -> !read.contains(record)).toList();
        };
        Await.until(
                Duration.ofSeconds(30),
                () -> unread.get().isEmpty(),
                () -> application.name + " never read " + unread.get().size() + ", such as "
                        + unread.get().stream().limit(20).toList());
    }

    /** Fails unless each input up to the last comes to have a result. A repartition topic changes their order. */
    private List<Stored> awaitResults(Framework framework, long last) {
        Supplier<List<Stored>> without = () -> {
            Set<String> made = readAll(framework.application()).stream()
                    .map(result -> result.partition() + " " + result.value())
                    .collect(Collectors.toSet());
            return inputsUpTo(last).stream()
                    .filter(input -> !made.contains(input.partition() + " " + input.value()))
                    .limit(20)
                    .toList();
        };
        Await.until(LIMIT, () -> without.get().isEmpty(), () -> framework + " made no result of " + without.get());
        return readAll(framework.application());
    }

    private List<Stored> inputsUpTo(long last) {
        return logs.get(Framework.INPUT).stream()
                .filter(input -> input.number() <= last)
                .toList();
    }

    private List<Stored> readAll(String topic) {
        return Stored.readAll(sandbox.east().direct(), topic);
    }

    private Application application(Client client) {
        assumeTrue(client.isInstalled(), "run .ci/run once, or for Go give -DgoApplication");
        return fleet.applications.get(client);
    }

    private boolean wasAtRisk(Line line) {
        return job.outages.stream().anyMatch(outage -> outage.atRisk().holds(line));
    }

    private boolean followsAFailover(Line line) {
        return job.outages.stream().anyMatch(outage -> outage.aftermath().holds(line));
    }

    private static List<List<Long>> numbersByPartition(List<Stored> log) {
        return numbersByPartition(log, Long.MAX_VALUE);
    }

    private static List<List<Long>> numbersByPartition(List<Stored> log, long last) {
        return List.copyOf(log.stream()
                .filter(record -> record.number() <= last)
                .collect(Collectors.groupingBy(
                        Stored::partition, TreeMap::new, Collectors.mapping(Stored::number, Collectors.toList())))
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

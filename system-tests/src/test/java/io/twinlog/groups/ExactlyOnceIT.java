package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Produced;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two pipelines and two Kafka Streams applications run, unrestarted, through every kind of flip. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(300)
@SuppressWarnings("NullAway.Init")
class ExactlyOnceIT {
    private static final String INPUT = "payments";
    private static final List<String> COPIES = List.of("copy-classic", "copy-consumer");
    private static final List<String> COUNTS = List.of("count-classic", "count-streams");
    private static final int ACCOUNTS = 10;

    private final List<Application> applications = new ArrayList<>();
    private final List<KafkaStreams> streams = new ArrayList<>();
    private final List<Throwable> streamFailures = new CopyOnWriteArrayList<>();
    private final AtomicInteger rebalances = new AtomicInteger();
    private final AtomicInteger nextPayment = new AtomicInteger();
    private Sandbox sandbox;
    private Clients following;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox =
                Sandbox.up(dir.resolve("sandbox"), SandboxOptions.asynchronous().rttMs(20));
        following = Clients.following(sandbox);
        Clients east = Clients.direct(sandbox, EAST);
        east.createTopics(
                3,
                Stream.of(List.of(INPUT), COPIES, COUNTS).flatMap(List::stream).toArray(String[]::new));
        COPIES.forEach(output -> applications.add(new Pipeline(following, protocolOf(output), INPUT, output)));
        COUNTS.forEach(output -> streams.add(count(output, dir)));
        try (Application payments = payments()) {
            awaitProgress(east, payments);
        }
        assertEachInputCountsOnce(east);
        sandbox.awaitPromotable(WEST);
    }

    @AfterAll
    void stop() {
        try {
            streams.forEach(application -> application.close(Duration.ofSeconds(10)));
            applications.forEach(Application::close);
        } finally {
            sandbox.close();
        }
    }

    @Test
    @Order(1)
    void throughASwitchover() {
        int before = rebalances.get();

        switchOverUnderLoad(WEST);

        assertThat(rebalances).hasValue(before);
    }

    @Test
    @Order(2)
    void throughAFailoverThatLosesCommittedResults() {
        Clients west = Clients.direct(sandbox, WEST);
        Clients east = Clients.direct(sandbox, EAST);
        sandbox.awaitPromotable(EAST);
        Set<String> lost;
        try (Application payments = payments()) {
            awaitProgress(west, payments);
            sandbox.cut(WEST, EAST);
            awaitProgress(west, payments);
            lost = values(west.readAll(INPUT));
            sandbox.kill(WEST);
            sandbox.twinlog(EAST, "failover");
            awaitProgress(east, payments);
        }

        assertEachInputCountsOnce(east);
        lost.removeAll(values(east.readAll(INPUT)));
        assertThat(lost).isNotEmpty();
    }

    @Test
    @Order(3)
    void throughAFailback() {
        sandbox.heal(WEST);
        sandbox.start(WEST);
        sandbox.twinlog(WEST, "rejoin");

        switchOverUnderLoad(WEST);
    }

    private void switchOverUnderLoad(String to) {
        try (Application payments = payments()) {
            awaitProgress(Clients.direct(sandbox, Sandbox.other(to)), payments);
            sandbox.twinlog(to, "switchover");
            awaitProgress(Clients.direct(sandbox, to), payments);
        }
        assertEachInputCountsOnce(Clients.direct(sandbox, to));
    }

    /** Waits until every application has committed the result of a payment that is sent from now on. */
    private void awaitProgress(Clients cluster, Application payments) {
        int from = nextPayment.get();
        for (String output : Stream.concat(COPIES.stream(), COUNTS.stream()).toList()) {
            soon().until(() -> {
                payments.checkAlive();
                checkAlive();
                return cluster.readAll(output).stream()
                        .anyMatch(result -> Integer.parseInt(result.value().split(" ", 2)[0]) > from);
            });
        }
    }

    private void assertEachInputCountsOnce(Clients cluster) {
        Map<String, List<String>> inputs = byAccount(cluster.readAll(INPUT));
        Map<String, List<String>> counted = new TreeMap<>();
        inputs.forEach((account, payments) -> counted.put(
                account,
                IntStream.range(0, payments.size())
                        .mapToObj(i -> payments.get(i) + " " + (i + 1))
                        .toList()));
        soon().failFast(this::checkAlive).untilAsserted(() -> {
            COPIES.forEach(output ->
                    assertThat(byAccount(cluster.readAll(output))).as(output).isEqualTo(inputs));
            COUNTS.forEach(output ->
                    assertThat(byAccount(cluster.readAll(output))).as(output).isEqualTo(counted));
        });
    }

    private void checkAlive() {
        applications.forEach(Application::checkAlive);
        assertThat(streamFailures).isEmpty();
    }

    /** Sends numbered payments until it is closed. */
    private Application payments() {
        Application payments = new Application() {
            @Override
            void work() throws InterruptedException {
                try (KafkaProducer<String, String> producer = following.producer()) {
                    while (!isClosing()) {
                        int payment = nextPayment.getAndIncrement();
                        producer.send(
                                new ProducerRecord<>(INPUT, "account-" + payment % ACCOUNTS, String.valueOf(payment)));
                        Thread.sleep(5);
                    }
                }
            }
        };
        payments.start();
        return payments;
    }

    /** For each payment, writes its number and how many its account has had. The count lives in a state store. */
    private KafkaStreams count(String output, Path dir) {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream(INPUT, Consumed.with(Serdes.String(), Serdes.String()))
                .groupByKey()
                .aggregate(
                        () -> "none 0",
                        (account, payment, last) -> payment + " " + (Integer.parseInt(last.split(" ", 2)[1]) + 1),
                        Materialized.with(Serdes.String(), Serdes.String()))
                .toStream()
                .to(output, Produced.with(Serdes.String(), Serdes.String()));
        KafkaStreams application = new KafkaStreams(
                builder.build(),
                new StreamsConfig(following.settings(
                        "application.id",
                        output,
                        "group.protocol",
                        protocolOf(output),
                        "processing.guarantee",
                        StreamsConfig.EXACTLY_ONCE_V2,
                        "statestore.cache.max.bytes",
                        "0",
                        "replication.factor",
                        "3",
                        "state.dir",
                        dir.resolve(output).toString())));
        application.setStateListener(
                (now, before) -> rebalances.addAndGet(now == KafkaStreams.State.REBALANCING ? 1 : 0));
        application.setUncaughtExceptionHandler(failure -> {
            streamFailures.add(failure);
            return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
        });
        application.start();
        return application;
    }

    private static String protocolOf(String output) {
        return output.substring(output.indexOf('-') + 1);
    }

    private static Set<String> values(List<ConsumerRecord<String, String>> records) {
        return records.stream().map(ConsumerRecord::value).collect(Collectors.toCollection(HashSet::new));
    }

    private static Map<String, List<String>> byAccount(List<ConsumerRecord<String, String>> records) {
        return records.stream()
                .collect(Collectors.groupingBy(
                        ConsumerRecord::key,
                        TreeMap::new,
                        Collectors.mapping(ConsumerRecord::value, Collectors.toList())));
    }
}

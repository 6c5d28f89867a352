package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Nothing on a zero-loss topic is acknowledged or shown before a failover would keep it. Other topics do not wait. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ZeroLossIT {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final String SAFE = "safe";
    private static final String LOOSE = "loose";
    private static final String LEDGER = "safe-ledger";
    private static final String OLD_LEDGER = "safe-old-ledger";
    private static final TopicPartition FIRST = new TopicPartition(SAFE, 0);
    /** Long enough for an answer that is not held, on a busy machine. */
    private static final long QUIET_MS = 2500;

    private Sandbox sandbox;
    private Admin admin;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        sandbox = Sandbox.up(folder, new SandboxOptions().rttMs(20));
        admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()));
        sandbox.twinlog(
                EAST, "link", "alter", "--zero-loss-topics", "(safe|java|librdkafka).*", "--zero-loss-groups", "safe");
        create(1, SAFE, LOOSE, LEDGER, OLD_LEDGER);
        awaitProtection(WEST);
    }

    @AfterAll
    void stop() {
        admin.close(Duration.ZERO);
        sandbox.close();
    }

    @Test
    @Order(1)
    void writesAndReadersWaitWhileTheLineIsCut() throws Exception {
        Wire.get(admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.GROUP, "sharers"),
                        List.of(new AlterConfigOp(
                                new ConfigEntry("share.auto.offset.reset", "earliest"), AlterConfigOp.OpType.SET))))
                .all());
        try (var safe = producer();
                var loose = producer();
                var reader = reader();
                var sharer = new KafkaShareConsumer<>(
                        settings("group.id", "sharers"), new StringDeserializer(), new StringDeserializer());
                Wire wire = new Wire(sandbox.east().direct())) {
            safe.send(new ProducerRecord<>(SAFE, "before")).get();
            reader.assign(List.of(FIRST));
            sharer.subscribe(List.of(SAFE));
            List<String> read = new ArrayList<>();
            List<String> shared = new ArrayList<>();
            Runnable poll = () -> {
                read.addAll(values(reader.poll(Duration.ofMillis(50))));
                shared.addAll(values(sharer.poll(Duration.ofMillis(50))));
            };
            pollUntil(poll, 1, read, shared);

            cutLine();
            long cutMs = System.currentTimeMillis();
            Future<?> held = safe.send(new ProducerRecord<>(SAFE, "held"));
            assertThat(wire.produce(SAFE, 900_001, 0, 1).errorCode()).isZero();
            var retried = CompletableFuture.supplyAsync(() -> wire.produce(SAFE, 900_001, 0, -1));
            loose.send(new ProducerRecord<>(LOOSE, "free")).get();
            double fetches = fetches(reader);
            for (long end = System.currentTimeMillis() + QUIET_MS; System.currentTimeMillis() < end; ) {
                poll.run();
            }

            assertThat(List.of(held, retried)).noneMatch(Future::isDone);
            assertThat(read).containsExactly("before");
            assertThat(shared).containsExactly("before");
            assertThat(fetches(reader) - fetches).as("a held fetch waits").isLessThan(15);
            assertThat(reader.endOffsets(List.of(FIRST))).containsEntry(FIRST, 1L);
            assertThat(reader.offsetsForTimes(Map.of(FIRST, cutMs)).get(FIRST)).isNull();
            assertThat(Stored.awaitValue(sandbox.east().direct(), LOOSE, "free"))
                    .isNotEmpty();

            healLine();
            held.get(LIMIT.toSeconds(), TimeUnit.SECONDS);
            assertThat(retried.get().errorCode()).isZero();
            pollUntil(poll, 3, read, shared);
            assertThat(read).as("the retry is stored once").containsExactlyInAnyOrder("before", "held", "0");
        }
    }

    @Test
    @Order(2)
    void commitsWaitWhileTheLineIsCut() throws Exception {
        try (var mixed = producer("transactional.id", "mixed");
                var loose = producer("transactional.id", "loose");
                var old = producer("transactional.id", "old");
                var late = producer("transactional.id", "late");
                var safeGroup = reader("group.id", "safe");
                var looseGroup = reader("group.id", "loose");
                var reader = reader("isolation.level", "read_committed");
                Wire ending = new Wire(sandbox.east().direct());
                Wire beginning = new Wire(sandbox.east().direct())) {
            Stream.of(mixed, loose, old, late).forEach(KafkaProducer::initTransactions);
            TransactionDescription oldProducer = ending.describe("old");
            assertThat(ending.begin(oldProducer, "old", OLD_LEDGER)).isEqualTo(Errors.NONE);
            assertThat(ending.produce(OLD_LEDGER, oldProducer, "old", 0)).isEqualTo(Errors.NONE);
            mixed.beginTransaction();
            mixed.send(new ProducerRecord<>(LEDGER, "debit")).get();
            safeGroup.commitSync(Map.of(FIRST, new OffsetAndMetadata(0)));
            reader.assign(List.of(new TopicPartition(LEDGER, 0)));

            cutLine();
            mixed.send(new ProducerRecord<>(LOOSE, "note")).get();
            TransactionDescription lateProducer = beginning.describe("late");
            Map<TopicPartition, OffsetAndMetadata> offsets = Map.of(FIRST, new OffsetAndMetadata(1));
            List<CompletableFuture<?>> held = List.of(
                    inThread(mixed::commitTransaction),
                    inThread(() ->
                            assertThat(ending.commit(oldProducer, "old", 3)).isEqualTo(Errors.NONE)),
                    inThread(() -> assertThat(beginning.begin(lateProducer, "late", OLD_LEDGER))
                            .isEqualTo(Errors.NONE)),
                    inThread(() -> safeGroup.commitSync(offsets)));
            loose.beginTransaction();
            loose.send(new ProducerRecord<>(LOOSE, "free"));
            loose.commitTransaction();
            looseGroup.commitSync(offsets);

            // Past a held answer's timeout, so that each request has been repeated.
            assertThat(reader.poll(Duration.ofMillis(5000 + QUIET_MS))).isEmpty();
            assertThat(held).noneMatch(Future::isDone);
            assertThat(reader.endOffsets(reader.assignment()).values()).containsExactly(0L);

            healLine();
            CompletableFuture.allOf(held.toArray(CompletableFuture[]::new)).get(LIMIT.toSeconds(), TimeUnit.SECONDS);
            assertThat(Stored.awaitValue(sandbox.west().direct(), LEDGER, "debit"))
                    .hasSize(1);
            assertThat(ending.end(lateProducer, "late", 3, false)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    @Order(3)
    void aNewPartitionsFirstWriteWaitsForItsCopy() throws Exception {
        cutLine();
        create(1, "safe-new");
        Wire.get(admin.createPartitions(Map.of(SAFE, NewPartitions.increaseTo(2)))
                .all());
        try (var producer = producer()) {
            List<Future<?>> held = List.of(
                    producer.send(new ProducerRecord<>("safe-new", "first")),
                    producer.send(new ProducerRecord<>(SAFE, 1, null, "first")));
            Thread.sleep(QUIET_MS);
            assertThat(held).noneMatch(Future::isDone);

            healLine();
            for (Future<?> write : held) {
                write.get(LIMIT.toSeconds(), TimeUnit.SECONDS);
            }
        }
    }

    @Test
    @Order(3)
    void heldOffsetCommitsDoNotQueueBehindEachOther() {
        try (var member = reader("group.id", "safe")) {
            member.commitSync(Map.of(FIRST, new OffsetAndMetadata(0)));
            cutLine();
            List<Exception> answers = new ArrayList<>();
            for (int offset = 1; offset <= 3; offset++) {
                member.commitAsync(Map.of(FIRST, new OffsetAndMetadata(offset)), (done, error) -> answers.add(error));
            }
            member.assign(List.of(FIRST));

            // One after another, the third would be stored only after two timeouts.
            Await.until(
                    Duration.ofSeconds(9),
                    () -> {
                        member.poll(Duration.ofMillis(50));
                        return Long.valueOf(3)
                                .equals(Stored.committed(sandbox.east().direct(), "safe", FIRST));
                    },
                    () -> "The third commit was not stored.");
            assertThat(answers).doesNotContainNull();
        }
    }

    @Test
    @Order(3)
    void onlyLeadersServeAZeroLossTopic() {
        assertThat(fetchFromAFollower(LOOSE)).isEqualTo(Errors.NONE);
        assertThat(fetchFromAFollower(SAFE)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    private Errors fetchFromAFollower(String topic) {
        TopicDescription described =
                Wire.get(admin.describeTopics(List.of(topic)).topicNameValues().get(topic));
        TopicPartitionInfo partition = described.partitions().get(0);
        Endpoint follower = partition.replicas().stream()
                .filter(replica -> !replica.equals(partition.leader()))
                .map(Endpoint::of)
                .findFirst()
                .orElseThrow();
        var wanted = new FetchRequest.PartitionData(described.topicId(), 0, -1, 1024, Optional.empty());
        try (KafkaConnection connection = KafkaConnection.open(follower, Dialer.of(Map::of), LIMIT)) {
            FetchResponse answer = connection.call(
                    FetchRequest.Builder.forConsumer(
                            ApiKeys.FETCH.latestVersion(), 0, 0, Map.of(new TopicPartition(topic, 0), wanted)),
                    LIMIT);
            return Errors.forCode(
                    answer.data().responses().get(0).partitions().get(0).errorCode());
        }
    }

    @Test
    @Order(4)
    void runningApplicationsLoseNothingWithTheirRegion() throws Exception {
        List<Application> applications = new ArrayList<>();
        try {
            for (Client client : List.of(Client.JAVA, Client.LIBRDKAFKA)) {
                create(
                        JavaApplication.PARTITIONS,
                        client.application() + "-events",
                        client.application() + "-transfers");
                applications.add(new Application(client, sandbox.clients(), List.of(), sandbox.dir()));
            }
            awaitWork(applications, "the start");
            sandbox.stop(sandbox.east().brokers().get(1).name());
            awaitWork(applications, "a writer's broker stopped");
            sandbox.start(sandbox.east().brokers().get(1).name());
            sandbox.kill(sandbox.west().brokers().get(0).name());
            awaitWork(applications, "the standby's driver died");
            sandbox.start(sandbox.west().brokers().get(0).name());
            sandbox.awaitPromotable(WEST);
            sandbox.twinlog(WEST, "switchover");
            awaitWork(applications, "a switchover");
            sandbox.awaitPromotable(EAST);

            cutLine();
            try (var loose = new KafkaProducer<>(
                    sandbox.clientSettings(sandbox.west().direct()), new StringSerializer(), new StringSerializer())) {
                loose.send(new ProducerRecord<>(LOOSE, "lost")).get();
            }
            Thread.sleep(QUIET_MS);
            sandbox.kill(WEST);
            assertThat(sandbox.twinlog(EAST, "failover").path("lossless").asBoolean())
                    .isTrue();
            awaitWork(applications, "the failover");
        } finally {
            applications.forEach(Application::close);
        }
        assertThat(Stored.readAll(sandbox.east().direct(), LOOSE))
                .as("an asynchronous topic loses what it acknowledged")
                .noneMatch(record -> record.value().equals("lost"));
        applications.forEach(this::lostNothing);
    }

    private void lostNothing(Application application) {
        // A transaction that was open when the application ended hides only what follows it.
        List<Stored> transfers = Stored.readAll(sandbox.east().direct(), application.transfers());
        Set<Stored> kept = Stream.concat(
                        transfers.stream(), Stored.readAll(sandbox.east().direct(), application.events()).stream())
                .collect(Collectors.toSet());
        Map<String, Long> legs =
                transfers.stream().collect(Collectors.groupingBy(Stored::value, Collectors.counting()));

        assertThat(application.lines("failed")).isEmpty();
        assertThat(application.lines("sent", "read"))
                .isNotEmpty()
                .filteredOn(line -> !kept.contains(line.stored()))
                .as("%s acknowledged or read, and lost", application.client)
                .isEmpty();
        assertThat(application.lines("committed"))
                .isNotEmpty()
                .filteredOn(line -> legs.getOrDefault(line.words().get(0), 0L) != JavaApplication.PARTITIONS)
                .as("%s committed, and lost", application.client)
                .isEmpty();
    }

    private static void awaitWork(List<Application> applications, String after) {
        long now = System.currentTimeMillis();
        Await.until(
                LIMIT,
                () -> applications.stream().allMatch(application -> application.hasWorkedSince(now)),
                () -> "The applications did not go on after " + after);
        System.out.println("The applications went on " + (System.currentTimeMillis() - now) + " ms after " + after);
    }

    private void awaitProtection(String standby) {
        Await.until(
                LIMIT,
                () -> sandbox.twinlog(standby, "status")
                        .path("protection")
                        .asText()
                        .equals("zero-loss"),
                () -> sandbox.twinlog(standby, "status").toString());
    }

    /** The witness goes on granting the writer's lease. */
    private void cutLine() {
        sandbox.cut(EAST, WEST);
        sandbox.cut(WEST, EAST);
    }

    @AfterEach
    void healLine() {
        sandbox.heal(EAST);
        sandbox.heal(WEST);
    }

    private void create(int partitions, String... topics) {
        Wire.get(admin.createTopics(Stream.of(topics)
                        .map(name -> new NewTopic(name, partitions, (short) 3))
                        .toList())
                .all());
    }

    private static CompletableFuture<?> inThread(Runnable task) {
        return CompletableFuture.runAsync(task, work -> new Thread(work).start());
    }

    private static void pollUntil(Runnable poll, int count, List<String> read, List<String> shared) {
        Await.until(
                LIMIT,
                () -> {
                    poll.run();
                    return read.size() >= count && shared.size() >= count;
                },
                () -> "The readers got " + read + " and " + shared);
    }

    private static List<String> values(ConsumerRecords<String, String> records) {
        List<String> values = new ArrayList<>();
        for (ConsumerRecord<String, String> record : records) {
            values.add(record.value());
        }
        return values;
    }

    private static double fetches(KafkaConsumer<?, ?> consumer) {
        return consumer.metrics().entrySet().stream()
                .filter(metric -> metric.getKey().name().equals("fetch-total"))
                .mapToDouble(metric -> (Double) metric.getValue().metricValue())
                .sum();
    }

    private KafkaProducer<String, String> producer(String... pairs) {
        return new KafkaProducer<>(settings(pairs), new StringSerializer(), new StringSerializer());
    }

    private KafkaConsumer<String, String> reader(String... pairs) {
        Map<String, Object> settings = settings(pairs);
        settings.putAll(Map.of("auto.offset.reset", "earliest", "enable.auto.commit", false));
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    private Map<String, Object> settings(String... pairs) {
        Map<String, Object> settings = sandbox.clientSettings(sandbox.east().direct());
        for (int i = 0; i < pairs.length; i += 2) {
            settings.put(pairs[i], pairs[i + 1]);
        }
        return settings;
    }
}

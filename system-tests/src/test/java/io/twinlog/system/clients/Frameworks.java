package io.twinlog.system.clients;

import static io.twinlog.system.clients.Wire.get;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.twinlog.Brokers;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** One application for each chosen framework, on a sandbox's following listeners. */
final class Frameworks implements AutoCloseable {
    private static final Duration LIMIT = Duration.ofSeconds(150);
    private static final long INPUT_PAUSE_MS = 200;

    final Map<Framework, Application> applications = new EnumMap<>(Framework.class);
    private final Sandbox sandbox;
    private final KafkaProducer<String, String> source;
    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
    private long next;

    /** Every input that a broker has acknowledged. */
    final Set<Stored> acknowledged = ConcurrentHashMap.newKeySet();

    Frameworks(Sandbox sandbox, Framework... chosen) throws IOException {
        this.sandbox = sandbox;
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.clients()))) {
            get(admin.createTopics(Stream.concat(
                                    Stream.of(Framework.INPUT),
                                    Stream.of(chosen).map(Framework::application))
                            .map(name -> new NewTopic(name, JavaApplication.PARTITIONS, (short) 1))
                            .toList())
                    .all());
        }
        Brokers.awaitTopic(sandbox, Sandbox.EAST, Framework.INPUT);
        source = new KafkaProducer<>(
                sandbox.clientSettings(sandbox.clients()), new StringSerializer(), new StringSerializer());
        clock.scheduleWithFixedDelay(this::writeInput, 0, INPUT_PAUSE_MS, TimeUnit.MILLISECONDS);
        for (Framework one : chosen) {
            applications.put(one, new Application(one, sandbox.clients(), sandbox.dir()));
        }
    }

    private void writeInput() {
        String value = Long.toString(next++);
        for (int partition = 0; partition < JavaApplication.PARTITIONS; partition++) {
            source.send(new ProducerRecord<>(Framework.INPUT, partition, null, value), (at, error) -> {
                if (error == null) {
                    acknowledged.add(new Stored(at.topic(), at.partition(), at.offset(), value));
                }
            });
        }
    }

    void endInput() throws InterruptedException {
        clock.shutdown();
        clock.awaitTermination(LIMIT.toSeconds(), TimeUnit.SECONDS);
        source.flush();
    }

    /** Waits until each has gone on from now, in every partition. One that fails or is stuck holds up no other. */
    void awaitWork(String writer) {
        long now = System.currentTimeMillis();
        Map<String, Object> settings =
                Map.of("bootstrap.servers", sandbox.cluster(writer).direct(), "isolation.level", "read_committed");
        try (var results = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            results.assign(applications.keySet().stream()
                    .flatMap(Frameworks::partitions)
                    .toList());
            Set<TopicPartition> written = new HashSet<>();
            Await.within(LIMIT, () -> {
                written.addAll(results.poll(Duration.ofMillis(100)).partitions());
                return awaited(now, written).isEmpty();
            });
            awaited(now, written).forEach(application -> application.noteStuckSince(now));
        }
    }

    private List<Application> awaited(long sinceMs, Set<TopicPartition> written) {
        return applications.keySet().stream()
                .filter(one -> !hasWorked(one, sinceMs, written))
                .map(applications::get)
                .filter(application -> application.lines("failed").isEmpty())
                .toList();
    }

    private boolean hasWorked(Framework one, long sinceMs, Set<TopicPartition> written) {
        Application application = applications.get(one);
        if (one == Framework.SHARE_CONSUMER) {
            return application.activitiesSince(sinceMs).size() == JavaApplication.PARTITIONS;
        }
        return partitions(one).allMatch(written::contains)
                && (one != Framework.CONNECT
                        || application.lines("configured").stream().anyMatch(line -> line.timeMs() > sinceMs));
    }

    private static Stream<TopicPartition> partitions(Framework one) {
        return IntStream.range(0, JavaApplication.PARTITIONS)
                .mapToObj(index -> new TopicPartition(one.application(), index));
    }

    /** For a source that counts from 0 in each partition. */
    void assertEachNumberOnce(Framework source, String cluster) {
        assertThat(Stored.readAll(sandbox.cluster(cluster).direct(), source.application()).stream()
                        .collect(Collectors.groupingBy(
                                Stored::partition, Collectors.mapping(Stored::number, Collectors.toList()))))
                .hasSize(JavaApplication.PARTITIONS)
                .allSatisfy((partition, numbers) -> assertThat(numbers.stream().sorted())
                        .containsExactlyElementsOf(
                                LongStream.range(0, numbers.size()).boxed().toList()));
    }

    /** Follows docs/applications.md, and gives the transactional IDs that it has replayed. */
    Set<String> recoverFlink(String oldWriter, int generation) throws IOException {
        List<String> givenUp =
                Files.readAllLines(sandbox.dir().resolve(Framework.FLINK.application() + ".log")).stream()
                        .filter(line -> line.contains("Unable to commit transaction"))
                        .toList();
        List<String> range = List.of("--topic", Framework.FLINK.application(), "--generation", "" + generation);
        Set<String> ids = new TreeSet<>();
        ObjectMapper json = new ObjectMapper();
        for (String line : quarantine(oldWriter, "export", range).lines().toList()) {
            var record = json.readTree(line);
            String producer = "producerId=%s, epoch=%s,"
                    .formatted(
                            record.path("producer_id").asText(),
                            record.path("producer_epoch").asText());
            if (record.path("transaction").asText().equals("committed")
                    || givenUp.stream().anyMatch(each -> each.contains(producer))) {
                ids.add(record.path("transactional_id").asText());
            }
        }
        if (!ids.isEmpty()) {
            String writer = sandbox.cluster(Sandbox.other(oldWriter)).direct();
            List<String> chosen = List.of(
                    "--writer",
                    writer,
                    "--transactional-id",
                    String.join(",", ids),
                    "--transactions",
                    "committed,open");
            quarantine(
                    oldWriter,
                    "replay",
                    Stream.concat(range.stream(), chosen.stream()).toList());
        }
        return ids;
    }

    private String quarantine(String cluster, String command, List<String> options) {
        String[] words = Stream.concat(Stream.of("quarantine", command), options.stream())
                .toArray(String[]::new);
        return sandbox.run(cluster, words).orThrow().stdout();
    }

    @Override
    public void close() {
        clock.shutdownNow();
        source.close(Duration.ZERO);
        applications.values().forEach(Application::close);
    }
}

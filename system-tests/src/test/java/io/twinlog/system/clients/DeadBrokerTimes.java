package io.twinlog.system.clients;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Measures how long a Java producer takes to ask the standby for metadata once all of its brokers refuse connections.
 * No part of the test suite: docs/contributing/moving-clients.md gives the command.
 */
class DeadBrokerTimes {
    private static final String TOPIC = "orders";
    private static final Uuid TOPIC_ID = Uuid.randomUuid();
    private static final int PRODUCERS = 50;
    private static final int PERIOD_MS = 500;
    private static final Duration WATCHED = Duration.ofSeconds(Integer.getInteger("watch", 60));

    @ParameterizedTest
    @CsvSource({
        "10, 60,",
        "48, 1,",
        "48, 10,",
        "48, 30,",
        "48, 60,",
        "48, 60, reconnect.backoff.max.ms=10000",
        "48, 60, metadata.recovery.rebootstrap.trigger.ms=2000"
    })
    void measure(int brokers, int roundTripMs, String setting) throws IOException, InterruptedException {
        Duration roundTrip = Duration.ofMillis(roundTripMs);
        ScheduledExecutorService application = Executors.newSingleThreadScheduledExecutor();
        CompletableFuture<MetadataResponseData> layout = new CompletableFuture<>();
        try (var standby = new StandInBrokers(roundTrip, layout::join);
                var writer = new StandInBrokers(roundTrip, layout::join)) {
            layout.complete(metadata(brokers, writer, standby));
            List<KafkaProducer<String, String>> producers = IntStream.range(0, PRODUCERS)
                    .mapToObj(id -> producer(id, writer, standby, setting))
                    .toList();
            producers.forEach(producer -> application.scheduleAtFixedRate(
                    () -> writeToEach(producer, brokers),
                    ThreadLocalRandom.current().nextInt(PERIOD_MS),
                    PERIOD_MS,
                    TimeUnit.MILLISECONDS));
            await().atMost(WATCHED).until(() -> writer.connections() >= PRODUCERS * brokers);
            Thread.sleep(2000);

            standby.askedNanos.clear();
            long death = System.nanoTime();
            writer.die();
            while (standby.askedNanos.size() < PRODUCERS && System.nanoTime() - death < WATCHED.toNanos()) {
                Thread.sleep(100);
            }
            double[] seconds = standby.askedNanos.values().stream()
                    .mapToDouble(asked -> (asked - death) / 1e9)
                    .sorted()
                    .toArray();
            System.out.printf(
                    "%d brokers, %d ms, %s: %d of %d asked; median %.1f s, last %.1f s%n",
                    brokers,
                    roundTripMs,
                    setting == null ? "default settings" : setting,
                    seconds.length,
                    PRODUCERS,
                    seconds.length > PRODUCERS / 2 ? seconds[PRODUCERS / 2] : Double.NaN,
                    seconds.length == PRODUCERS ? seconds[PRODUCERS - 1] : Double.NaN);
            application.shutdownNow();
            producers.forEach(producer -> producer.close(Duration.ZERO));
        }
    }

    private static void writeToEach(KafkaProducer<String, String> producer, int partitions) {
        IntStream.range(0, partitions).forEach(index -> producer.send(new ProducerRecord<>(TOPIC, index, "k", "v")));
    }

    private static KafkaProducer<String, String> producer(
            int id, StandInBrokers writer, StandInBrokers standby, String setting) {
        Map<String, Object> settings = new HashMap<>(Map.of(
                "bootstrap.servers",
                "127.0.0.1:%d,127.0.0.1:%d".formatted(writer.port(), standby.port()),
                "client.id",
                "producer-" + id,
                "acks",
                "0",
                "max.block.ms",
                1000));
        if (setting != null) {
            String[] parts = setting.split("=", 2);
            settings.put(parts[0], parts[1]);
        }
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    /** Each broker of the writer leads one partition, and the standby's lead nothing. */
    private static MetadataResponseData metadata(int brokers, StandInBrokers writer, StandInBrokers standby) {
        MetadataResponseData answer = new MetadataResponseData().setClusterId("pair");
        MetadataResponseTopic topic = new MetadataResponseTopic().setName(TOPIC).setTopicId(TOPIC_ID);
        for (int id = 0; id < brokers; id++) {
            answer.brokers().add(broker(id, writer));
            answer.brokers().add(broker(brokers + id, standby));
            topic.partitions()
                    .add(new MetadataResponsePartition().setPartitionIndex(id).setLeaderId(id));
        }
        answer.topics().add(topic);
        return answer;
    }

    private static MetadataResponseBroker broker(int id, StandInBrokers at) {
        return new MetadataResponseBroker().setNodeId(id).setHost("127.0.0.1").setPort(at.port());
    }
}

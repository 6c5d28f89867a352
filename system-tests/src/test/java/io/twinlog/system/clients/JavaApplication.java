package io.twinlog.system.clients;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * An ordinary application, in a process of its own so that it runs on any version of the Java client: an idempotent
 * producer, a transactional one, and a read-committed consumer of both.
 *
 * <p>Its arguments are its name, then client settings as {@code key=value}. It ends with its standard input. Each line
 * that it prints is a time in milliseconds, then one of: {@code sent} or {@code read} with topic, partition, offset and
 * value; {@code committed}, {@code aborted} or, if it needed a new producer, {@code unknown} with the value; {@code metadata} or {@code failed} with the role.
 */
public final class JavaApplication {
    /** Begins a setting that is for the consumer alone. */
    static final String CONSUMERS = "consumer.";

    static final int PARTITIONS = 6;
    private static final long PAUSE_MS = 20;

    private final String name;
    private final Map<String, Object> settings = new HashMap<>();

    private interface Role {
        void run() throws InterruptedException;
    }

    private JavaApplication(String[] arguments) {
        name = arguments[0];
        Arrays.stream(arguments)
                .skip(1)
                .map(pair -> pair.split("=", 2))
                .forEach(pair -> settings.put(pair[0], pair[1]));
    }

    public static void main(String[] arguments) throws IOException {
        JavaApplication application = new JavaApplication(arguments);
        start("producer", application::produce);
        start("transactor", application::transact);
        start("consumer", application::consume);
        System.in.readAllBytes();
        System.exit(0);
    }

    private void produce() throws InterruptedException {
        KafkaProducer<String, String> producer = producer("producer", settings);
        for (long number = 0; ; number++) {
            String value = Long.toString(number);
            for (int partition = 0; partition < PARTITIONS; partition++) {
                producer.send(new ProducerRecord<>(name + "-events", partition, null, value), (at, failure) -> {
                    if (failure == null) {
                        say("sent", at.topic(), at.partition(), at.offset(), value);
                    } else {
                        say("failed", "producer", failure);
                    }
                });
            }
            Thread.sleep(PAUSE_MS);
        }
    }

    private void transact() throws InterruptedException {
        KafkaProducer<String, String> producer = transactor();
        for (long number = 0; ; number++) {
            boolean committing = false;
            try {
                producer.beginTransaction();
                // Every other time, half is acknowledged before the rest is sent, so that a flip can fall between.
                for (int partition = 0; partition < PARTITIONS; partition++) {
                    producer.send(new ProducerRecord<>(name + "-transfers", partition, null, Long.toString(number)));
                    if (partition == PARTITIONS / 2 && number % 2 == 0) {
                        producer.flush();
                        Thread.sleep(PAUSE_MS);
                    }
                }
                committing = true;
                producer.commitTransaction();
                say("committed", number);
            } catch (ProducerFencedException fenced) {
                if (!committing) {
                    throw fenced;
                }
                say("unknown", number, fenced);
                producer.close(Duration.ZERO);
                producer = transactor();
            } catch (OutOfOrderSequenceException | AuthorizationException fatal) {
                // As the loop in KafkaProducer's own documentation takes them.
                throw fatal;
            } catch (KafkaException failure) {
                producer.abortTransaction();
                say("aborted", number, failure);
            }
            Thread.sleep(PAUSE_MS);
        }
    }

    private KafkaProducer<String, String> transactor() {
        KafkaProducer<String, String> producer = producer("transactor", with(Map.of("transactional.id", name)));
        producer.initTransactions();
        return producer;
    }

    private void consume() {
        Map<String, Object> own =
                with(Map.of("group.id", name, "auto.offset.reset", "earliest", "isolation.level", "read_committed"));
        settings.keySet().stream()
                .filter(key -> key.startsWith(CONSUMERS))
                .forEach(key -> own.put(key.substring(CONSUMERS.length()), settings.get(key)));
        KafkaConsumer<String, String> consumer =
                new KafkaConsumer<>(own, new StringDeserializer(), new WatchingDeserializer());
        consumer.subscribe(List.of(name + "-events", name + "-transfers"));
        while (true) {
            for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofSeconds(1))) {
                say("read", record.topic(), record.partition(), record.offset(), record.value());
            }
        }
    }

    private Map<String, Object> with(Map<String, Object> more) {
        Map<String, Object> all = new HashMap<>(settings);
        all.putAll(more);
        return all;
    }

    private static KafkaProducer<String, String> producer(String role, Map<String, Object> settings) {
        return new KafkaProducer<>(settings, new StringSerializer(), new WatchingSerializer(role));
    }

    private static void start(String name, Role role) {
        new Thread(() -> {
                    try {
                        role.run();
                    } catch (InterruptedException | RuntimeException failure) {
                        say("failed", name, failure, failure.getCause());
                    }
                })
                .start();
    }

    private static void say(Object... words) {
        System.out.println(System.currentTimeMillis() + " "
                + Arrays.stream(words).map(String::valueOf).collect(Collectors.joining(" ")));
    }

    /** The client tells its serializers of each Metadata response. */
    private static final class WatchingSerializer extends StringSerializer implements ClusterResourceListener {
        private final String role;

        WatchingSerializer(String role) {
            this.role = role;
        }

        @Override
        public void onUpdate(ClusterResource cluster) {
            say("metadata", role);
        }
    }

    private static final class WatchingDeserializer extends StringDeserializer implements ClusterResourceListener {
        @Override
        public void onUpdate(ClusterResource cluster) {
            say("metadata", "consumer");
        }
    }
}

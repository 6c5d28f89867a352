import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import io.twinlog.core.store.Json;
import com.fasterxml.jackson.databind.JsonNode;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Times a command's start, verify and quarantine export on a sandbox, beside stock consumers that read the same bytes.
 *
 * <pre>java -cp 'dist/target/twinlog/lib/*' bench/commands/CommandSpeed.java dist/target/twinlog/bin/twinlog GIGABYTES [PORT]</pre>
 */
public final class CommandSpeed {
    private static final int PARTITIONS = 48;
    private static final int RECORD_BYTES = 1000;
    private static final int READERS = 16;

    private static String twinlog;
    private static String dir;

    public static void main(String[] arguments) throws Exception {
        twinlog = arguments[0];
        int each = (int) (Double.parseDouble(arguments[1]) * 1e9 / RECORD_BYTES / PARTITIONS);
        dir = Files.createTempDirectory("command-speed").toString();
        run("sandbox", "up", "--dir", dir, "--mode", "async", "--rtt-ms", "60", "--base-port", arguments.length > 2 ? arguments[2] : "28000");
        try {
            JsonNode clusters = Json.read(Files.readString(Path.of(dir, "sandbox.json")), JsonNode.class).path("clusters");
            measure(clusters.at("/east/direct").asText(), clusters.at("/west/direct").asText(), clusters.at("/west/peer").asText(), each);
        } finally {
            run("sandbox", "down", "--dir", dir);
            new ProcessBuilder("rm", "-rf", dir).start().waitFor();
        }
    }

    private static void measure(String east, String west, String westFromAfar, int each) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", east))) {
            admin.createTopics(List.of(new NewTopic("kept", PARTITIONS, (short) 3), new NewTopic("lost", PARTITIONS, (short) 3))).all().get();
        }
        List<Long> starts = new ArrayList<>();
        for (int flip = 0; flip < 6; flip++) {
            run("rejoin", "--bootstrap-server", flip % 2 == 0 ? west : east);
            JsonNode phases = Json.read(run("switchover", "--json", "--bootstrap-server", flip % 2 == 0 ? west : east), JsonNode.class).path("phase_ms");
            starts.add(phases.path("start").asLong() + phases.path("connect").asLong());
        }
        run("rejoin", "--bootstrap-server", west);

        write(east, "kept", each);
        run("verify", "--bootstrap-server", east, "--peer-bootstrap-server", west);
        double bothRead = seconds(() -> read(List.of(east, west), "kept", each));
        double verify = seconds(() -> run("verify", "--bootstrap-server", east, "--peer-bootstrap-server", west));
        double farRead = seconds(() -> read(List.of(east, westFromAfar), "kept", each));
        double farVerify = seconds(() -> run("verify", "--bootstrap-server", east));

        run("sandbox", "kill", "--dir", dir, "west");
        write(east, "lost", each);
        double oneRead = seconds(() -> read(List.of(east), "lost", each));
        run("sandbox", "kill", "--dir", dir, "east");
        run("sandbox", "start", "--dir", dir, "west");
        run("failover", "--bootstrap-server", west);
        run("sandbox", "start", "--dir", dir, "east");
        run("rejoin", "--bootstrap-server", east);
        String export = "\"$0\" quarantine export --bootstrap-server " + east;
        long lines = Long.parseLong(output("sh", "-c", export + " | wc -l", twinlog).strip());
        if (lines != (long) each * PARTITIONS) {
            throw new IllegalStateException("exported " + lines + " records");
        }
        double exported = seconds(() -> output("sh", "-c", export + " >/dev/null", twinlog));
        System.out.printf(
                "start_ms %s%nverify_s %.2f floor %.2f%nverify_60ms_s %.2f floor %.2f%nexport_s %.2f floor %.2f%n",
                starts, verify, bothRead, farVerify, farRead, exported, oneRead);
    }

    private static void write(String cluster, String topic, int each) {
        byte[] value = new byte[RECORD_BYTES];
        new Random(1).nextBytes(value);
        IntStream.range(0, 4).parallel().forEach(part -> {
            Map<String, Object> settings = Map.of("bootstrap.servers", cluster, "batch.size", 65_536, "linger.ms", 20);
            try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
                for (int i = 0; i < each; i++) {
                    for (int partition = part; partition < PARTITIONS; partition += 4) {
                        producer.send(new ProducerRecord<>(topic, partition, null, value));
                    }
                }
            }
        });
    }

    private static Object read(List<String> clusters, String topic, int each) throws InterruptedException {
        List<Thread> readers = new ArrayList<>();
        for (String cluster : clusters) {
            IntStream.range(0, READERS).forEach(reader -> readers.add(new Thread(() -> {
                Map<String, Object> settings = Map.of(
                        "bootstrap.servers", cluster, "max.poll.records", 100_000, "max.partition.fetch.bytes", 8 << 20,
                        "receive.buffer.bytes", -1, "fetch.max.wait.ms", 10, "auto.offset.reset", "earliest");
                try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
                    var own = IntStream.range(0, PARTITIONS).filter(index -> index % READERS == reader).mapToObj(index -> new TopicPartition(topic, index)).toList();
                    consumer.assign(own);
                    for (long left = (long) each * own.size(); left > 0; ) {
                        left -= consumer.poll(Duration.ofMillis(100)).count();
                    }
                }
            })));
        }
        readers.forEach(Thread::start);
        for (Thread reader : readers) {
            reader.join();
        }
        return readers;
    }

    private static double seconds(java.util.concurrent.Callable<?> work) throws Exception {
        long start = System.nanoTime();
        work.call();
        return (System.nanoTime() - start) / 1e9;
    }

    private static String run(String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(twinlog));
        command.addAll(List.of(arguments));
        return output(command.toArray(String[]::new));
    }

    private static String output(String... command) throws Exception {
        Process process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
        process.getOutputStream().close();
        String printed = new String(process.getInputStream().readAllBytes());
        if (process.waitFor() != 0) {
            throw new IllegalStateException(List.of(command) + " failed: " + printed);
        }
        return printed;
    }
}

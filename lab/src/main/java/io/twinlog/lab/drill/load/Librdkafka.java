package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Sent;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** One librdkafka client in a Python process. The script {@code librdkafka.py} describes the lines that go each way. */
final class Librdkafka implements AutoCloseable {
    /** The documented settings for leaving a silent region. */
    private static final List<String> TUNED = List.of(
            "socket.timeout.ms=5000",
            "socket.connection.setup.timeout.ms=3000",
            "metadata.recovery.rebootstrap.trigger.ms=5000");

    private final Layout layout;
    private final Process process;
    private final PrintWriter orders;
    private final Thread listener;

    /** @param lines is given the words of each line that the script prints, on another thread */
    Librdkafka(Stage stage, Client client, String role, Consumer<String[]> lines) {
        layout = stage.layout;
        var profile = layout.profile();
        List<String> command = new ArrayList<>(List.of(profile.librdkafkaPython(), "-c", script(), role));
        command.add("bootstrap.servers=" + stage.addresses.clients());
        command.add("client.id=" + stage.layout.kafkaName(client));
        command.addAll(profile.tunedClients() ? TUNED : List.of());
        try {
            process = new ProcessBuilder(command).redirectErrorStream(true).start();
        } catch (IOException e) {
            throw new UncheckedIOException("librdkafka_python could not be started", e);
        }
        orders = new PrintWriter(process.outputWriter(), true);
        listener = new Thread(() -> listen(stage, client, lines), client + "-lines");
        listener.setDaemon(true);
        listener.start();
    }

    private static String script() {
        try (InputStream script = Librdkafka.class.getResourceAsStream("librdkafka.py")) {
            return new String(Objects.requireNonNull(script).readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void listen(Stage stage, Client client, Consumer<String[]> lines) {
        try (BufferedReader output = process.inputReader()) {
            output.lines().forEach(line -> {
                if (line.startsWith("> ")) {
                    lines.accept(line.substring(2).split(" "));
                } else {
                    stage.failed(client, new IllegalStateException(line));
                }
            });
        } catch (IOException | UncheckedIOException e) {
            // Closing the client closes its output too.
            process.destroyForcibly();
        }
    }

    void tell(Object... words) {
        orders.println(Arrays.stream(words).map(String::valueOf).collect(Collectors.joining(" ")));
    }

    void send(int partition, long id, long transaction) {
        TopicPartition to = layout.name(partition);
        String value = Base64.getEncoder().encodeToString(Payload.of(id, transaction, 0, Worker.SMALL_BYTES));
        tell(to.topic(), to.partition(), value, partition, id, transaction, Clock.nowUs());
    }

    /** The answer to a {@link #send}. */
    static Sent sent(String[] words) {
        long[] n = Arrays.stream(words).mapToLong(Long::parseLong).toArray();
        return new Sent((int) n[2], n[3], n[4], Worker.SMALL_BYTES, n[1] == 1, n[0], n[5], Clock.nowUs());
    }

    boolean isRunning() {
        return listener.isAlive();
    }

    /** Lets the script finish, and waits for its last line. */
    void finish() throws InterruptedException {
        orders.close();
        listener.join();
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }
}

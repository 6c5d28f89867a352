package io.twinlog.lab.drill.load;

import io.twinlog.core.Refusal;
import io.twinlog.core.store.Json;
import io.twinlog.lab.sandbox.Installation;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A crew in a process of its own, since one process may not open the sockets of many stock clients. It takes a line of
 * JSON for each request, answers with another, and ends with its input.
 */
final class CrewProcess implements Share {
    private final Process process;
    private final BufferedWriter requests;
    private final BufferedReader answers;

    /** An order, or else a question for those who have been idle. */
    record Request(@Nullable Order order, long idleSinceUs) {}

    record Answer(List<String> idle, @Nullable String refusal) {}

    CrewProcess(Assignment assignment) throws IOException {
        List<String> command = new ArrayList<>(List.of(Installation.java()));
        command.add(
                "-Xmx" + Runtime.getRuntime().maxMemory() / assignment.shard().count());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), CrewProcess.class.getName()));
        process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        requests = process.outputWriter(StandardCharsets.UTF_8);
        answers = process.inputReader(StandardCharsets.UTF_8);
        send(assignment);
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        // Or the clients' threads would race to start it, and it would say so.
        LoggerFactory.getILoggerFactory();
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        try (Crew crew = new Crew(Json.read(in.readLine(), Assignment.class))) {
            for (String line = in.readLine(); line != null; line = in.readLine()) {
                System.out.println(Json.write(answer(crew, Json.read(line, Request.class))));
            }
        }
    }

    private static Answer answer(Crew crew, Request request) throws InterruptedException {
        if (request.order() == null) {
            return new Answer(crew.idleSince(request.idleSinceUs()), null);
        }
        try {
            crew.obey(request.order());
            return new Answer(List.of(), null);
        } catch (Refusal e) {
            return new Answer(List.of(), e.getMessage());
        }
    }

    @Override
    public void obey(Order order) {
        ask(new Request(order, 0));
    }

    @Override
    public List<String> idleSince(long sinceUs) {
        return ask(new Request(null, sinceUs));
    }

    private List<String> ask(Request request) {
        try {
            send(request);
            String line = answers.readLine();
            if (line == null) {
                throw new IOException("it ended");
            }
            Answer answer = Json.read(line, Answer.class);
            if (answer.refusal() != null) {
                throw new Refusal(answer.refusal());
            }
            return answer.idle();
        } catch (IOException e) {
            throw new Refusal("A process of the load failed (" + e.getMessage() + "); see what it printed above.");
        }
    }

    private void send(Object message) throws IOException {
        requests.write(Json.write(message) + "\n");
        requests.flush();
    }

    /** Returns once its record is whole on disk. */
    @Override
    public void close() throws IOException {
        requests.close();
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException("A process of the load ended with status " + process.exitValue());
        }
    }
}

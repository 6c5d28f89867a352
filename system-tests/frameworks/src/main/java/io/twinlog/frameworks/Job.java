package io.twinlog.frameworks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * What a framework's application is to do. It runs in a process of its own, which ends with its standard input, and prints
 * lines that start with a time in milliseconds, such as {@code failed} with a reason.
 *
 * @param name its group or transactional ID, and the topic of its results
 * @param input the topic that it reads, unless it has a source of its own
 */
public record Job(String name, String bootstrapServers, String input, Path folder) {
    static final int PARTITIONS = 6;

    public static void main(String[] arguments) throws IOException {
        Job job = new Job(arguments[0], arguments[1], arguments[2], Path.of(arguments[3]));
        new Thread(() -> {
                    try {
                        job.run();
                    } catch (Exception | LinkageError e) {
                        e.printStackTrace();
                        say("failed", e);
                    }
                })
                .start();
        System.in.readAllBytes();
        Runtime.getRuntime().halt(0);
    }

    private void run() throws Exception {
        switch (name) {
            case "streams_at_least_once" -> StreamsApplication.start(this, "at_least_once");
            case "streams_exactly_once" -> StreamsApplication.start(this, "exactly_once_v2");
            case "spring" -> SpringApplication.run(this);
            case "connect" -> new ConnectApplication(this).run();
            case "flink" -> FlinkApplication.run(this);
            case "share_consumer" -> ShareApplication.run(this);
            default -> throw new IllegalArgumentException("There is no application named " + name);
        }
    }

    static void say(Object... words) {
        System.out.println(System.currentTimeMillis() + " "
                + Arrays.stream(words).map(String::valueOf).collect(Collectors.joining(" ")));
    }
}

package io.twinlog.lab.drill.sample;

import io.twinlog.core.store.Json;
import io.twinlog.lab.drill.record.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Appends samples to files, a line of JSON each, until it is closed. Whatever is down or frozen has none meanwhile. */
public final class Sampler implements AutoCloseable {
    static final String MACHINE = "machine.jsonl";
    static final String THREADS = "threads.jsonl";
    static final String REQUESTS = "requests.jsonl";

    private static final long MACHINE_MS = 250;
    private static final long THREADS_MS = 1_000;
    private static final long REQUESTS_MS = 2_000;

    /** A frozen broker holds up one of the two. */
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(2, task -> {
        Thread thread = new Thread(task, "drill-sampler");
        thread.setDaemon(true);
        return thread;
    });

    /** Samples this machine, and a program that may come and go. Elsewhere than on Linux it does nothing. */
    public void watch(Path folder, Supplier<OptionalLong> program) throws IOException {
        if (Linux.present()) {
            every(MACHINE_MS, Linux.machine(program), folder.resolve(MACHINE));
            every(THREADS_MS, Linux.threads(program), folder.resolve(THREADS));
        }
    }

    /** Samples the requests of the broker that offers JMX at this address. */
    public void watchRequests(Path folder, String hostAndPort) throws IOException {
        every(REQUESTS_MS, new Requests(hostAndPort), folder.resolve(REQUESTS));
    }

    private void every(long ms, Counters counters, Path file) throws IOException {
        Files.createDirectories(file.toAbsolutePath().getParent());
        threads.scheduleWithFixedDelay(new Series(counters, file), 0, ms, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        try {
            threads.awaitTermination(REQUESTS_MS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static final class Series implements Runnable {
        private final Counters counters;
        private final Path file;
        private Map<String, Long> last = Map.of();
        private long lastUs;

        Series(Counters counters, Path file) {
            this.counters = counters;
            this.file = file;
        }

        @Override
        public void run() {
            try {
                Map<String, Long> now = counters.read();
                long nowUs = Clock.nowUs();
                if (!last.isEmpty()) {
                    String line = Json.write(Sample.between(lastUs, last, nowUs, now)) + "\n";
                    Files.writeString(file, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                }
                last = now;
                lastUs = nowUs;
            } catch (IOException down) {
                last = Map.of();
            }
        }
    }
}

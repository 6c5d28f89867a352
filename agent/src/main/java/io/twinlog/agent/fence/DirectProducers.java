package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Health;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Notices producers that write to a link through a direct listener, since a flip leaves them behind. */
final class DirectProducers {
    private static final int MAX_REMEMBERED = 1000;
    private static final int MAX_NAMED = 5;
    private static final long REMEMBER_NANOS = TimeUnit.MINUTES.toNanos(5);

    private record Producer(UUID link, String clientId) {}

    private final Map<Producer, Long> lastSeenNanos = new ConcurrentHashMap<>();

    void saw(Link link, @Nullable String clientId) {
        Producer producer = new Producer(link.spec().id(), String.valueOf(clientId));
        if (lastSeenNanos.replace(producer, System.nanoTime()) == null && lastSeenNanos.size() < MAX_REMEMBERED) {
            lastSeenNanos.put(producer, System.nanoTime());
        }
    }

    void report(Link link, Health.Report report) {
        lastSeenNanos.values().removeIf(seen -> System.nanoTime() - seen > REMEMBER_NANOS);
        List<String> names = lastSeenNanos.keySet().stream()
                .filter(producer -> producer.link().equals(link.spec().id()))
                .map(Producer::clientId)
                .sorted()
                .limit(MAX_NAMED)
                .toList();
        if (link.phase().takesWrites() && !names.isEmpty()) {
            report.problems()
                    .add(new Problem(
                            "direct-producers",
                            false,
                            "Producers such as " + String.join(", ", names)
                                    + " write through a direct listener, and would not follow a flip.",
                            "Give them both clusters' following listeners as bootstrap.servers."));
        }
    }
}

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

/** Names the producers that have lately written to a link in a way that forgoes one of its promises. */
final class NotedProducers {
    private static final int MAX_REMEMBERED = 1000;
    private static final int MAX_NAMED = 5;
    private static final long REMEMBER_NANOS = TimeUnit.MINUTES.toNanos(5);

    private record Producer(UUID link, String clientId) {}

    private final Map<Producer, Long> lastSeenNanos = new ConcurrentHashMap<>();

    private final String code;
    private final String habit;
    private final String remedy;

    private NotedProducers(String code, String habit, String remedy) {
        this.code = code;
        this.habit = habit;
        this.remedy = remedy;
    }

    static NotedProducers direct() {
        return new NotedProducers(
                "direct-producers",
                "write through a direct listener, and would not follow a flip.",
                "Give them both clusters' following listeners as bootstrap.servers.");
    }

    static NotedProducers withoutAllAcks() {
        return new NotedProducers(
                "weak-acks",
                "write to zero-loss topics without acks=all, so a failover may lose what they were told was stored.",
                "Set acks=all.");
    }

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
                            code, false, "Producers such as " + String.join(", ", names) + " " + habit, remedy));
        }
    }
}

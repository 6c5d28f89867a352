package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.Write;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.Names;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Names the idempotent producers that write more than their own five requests carry in a round trip to the standby. Any busy one
 * has five waiting, so its records must also have queued in the client.
 */
final class CappedProducers {
    private static final int MOST_IN_FLIGHT = 5;
    private static final long QUEUED_MS = 500;

    /** Half of Java's default batch. Below it a batch was not full, and its records may only have been given old times. */
    private static final int FULL_BYTES = 8 << 10;

    /** Longer than the catching up after a flip or an election. */
    private static final long LASTING_MS = 10_000;

    private static final long PAUSE_MS = 2000;
    private static final long REPORTED_MS = 60_000;
    private static final int MOST_REMEMBERED = 1000;

    private record Producer(String link, String name) {}

    /** @param lastedMs when a run of such writes was last long enough to report; 0 if none was */
    private record Run(long firstMs, long lastMs, long lastedMs) {
        Run until(long nowMs) {
            long first = nowMs - lastMs > PAUSE_MS ? nowMs : firstMs;
            return new Run(first, nowMs, nowMs - first >= LASTING_MS ? nowMs : lastedMs);
        }
    }

    private final Map<Producer, Run> runs = new ConcurrentHashMap<>();
    private final LongSupplier wallMillis;

    CappedProducers(LongSupplier wallMillis) {
        this.wallMillis = wallMillis;
    }

    /** @param earlier the requests before it that wait on its connection */
    void appended(Write write, int earlier) {
        if (earlier != MOST_IN_FLIGHT - 1 || write.producerId() < 0) {
            return;
        }
        long now = wallMillis.getAsLong();
        boolean full = !Clients.isJava(write.client()) || write.request().sizeInBytes() >= FULL_BYTES;
        if (!full || now - write.firstTimestamp() < QUEUED_MS) {
            return;
        }
        String name = "'" + Clients.id(write.client()) + "' at "
                + write.client().clientAddress().getHostAddress();
        write.topics().stream()
                .map(Write.Topic::link)
                .filter(Objects::nonNull)
                .forEach(link -> runs.compute(new Producer(link.name(), name), (same, run) -> next(run, now)));
    }

    private @Nullable Run next(@Nullable Run run, long nowMs) {
        if (run != null) {
            return run.until(nowMs);
        }
        return runs.size() < MOST_REMEMBERED ? new Run(nowMs, nowMs, 0) : null;
    }

    /** After {@link PacedWrites}, since larger batches do not help a producer that is held back. */
    void report(Link link, Health.Report report) {
        long since = wallMillis.getAsLong() - REPORTED_MS;
        runs.values().removeIf(run -> run.lastMs() < since);
        List<String> names = runs.entrySet().stream()
                .filter(each -> each.getKey().link().equals(link.name())
                        && each.getValue().lastedMs() > since)
                .map(each -> each.getKey().name())
                .toList();
        if (!names.isEmpty()
                && report.problems().stream().noneMatch(each -> each.code().equals(PacedWrites.SLOWED))) {
            report.problems()
                    .add(
                            new Problem(
                                    "producers-capped",
                                    false,
                                    "Records queue in the producers " + Names.some(names)
                                            + ", which send only five requests in each round trip to the standby.",
                                    "Raise batch.size for Java's producer. With librdkafka, give each producer fewer partitions."));
        }
    }
}

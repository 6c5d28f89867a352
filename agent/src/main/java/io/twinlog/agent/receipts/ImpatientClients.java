package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Write;
import io.twinlog.core.producers.Recent;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Learns from their hang-ups how long producers without idempotence wait for an answer, which their requests do not say. */
final class ImpatientClients {
    private static final int MOST_REMEMBERED = 10_000;

    /** A client that left sooner has more likely been stopped. */
    private static final long LEAST_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long KEPT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private record Patience(long nanos, long seenNanos) {}

    private final Recent<String, Patience> clients = new Recent<>(MOST_REMEMBERED);
    private volatile long keptUntilNanos = System.nanoTime();

    void hungUpOn(Write write) {
        long now = System.nanoTime();
        long waited = now - write.request().startTimeNanos();
        if (waited >= LEAST_NANOS) {
            clients.put(name(write), new Patience(waited, now));
            keptUntilNanos = now + KEPT_NANOS;
        }
    }

    /** When its client is expected to give up on it, and to send it again. */
    OptionalLong deadlineNanos(Write write) {
        long now = System.nanoTime();
        Patience known = keptUntilNanos - now > 0 && write.mayBeDoubled() ? clients.get(name(write)) : null;
        return known == null || now - known.seenNanos() > KEPT_NANOS
                ? OptionalLong.empty()
                : OptionalLong.of(write.request().startTimeNanos() + known.nanos());
    }

    private static String name(Write write) {
        return write.client().clientAddress().getHostAddress() + " " + Clients.id(write.client());
    }
}

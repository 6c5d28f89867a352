package io.twinlog.agent.fence;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;

/** The topics and groups that clients use on each direct listener, and on a following one while topics join. They would lose them if it followed a link that lacks them. */
public final class ListenerUse {
    public static final Duration RECENT = Duration.ofMinutes(10);

    private static final int MAX_NAMES = 100_000;
    /** Request threads share the times, so they seldom write one. */
    private static final long GRAIN_NANOS = Duration.ofSeconds(1).toNanos();

    private final LongSupplier nanos;
    private final Map<Use, Long> lastNanos = new ConcurrentHashMap<>();
    private volatile long sweptNanos;

    public record Use(String listener, ResourceType type, String name) {}

    ListenerUse(LongSupplier nanos) {
        this.nanos = nanos;
        sweptNanos = nanos.getAsLong();
    }

    /** Describing is no use, since tools list every name. */
    void saw(String listener, AclOperation operation, ResourceType type, String name) {
        if ((operation != AclOperation.READ && operation != AclOperation.WRITE)
                || (type != ResourceType.TOPIC && type != ResourceType.GROUP)) {
            return;
        }
        long now = nanos.getAsLong();
        if (now - sweptNanos > RECENT.toNanos()) {
            sweep(now);
        }
        Use use = new Use(listener, type, name);
        Long last = lastNanos.get(use);
        if (last == null ? lastNanos.size() < MAX_NAMES : now - last > GRAIN_NANOS) {
            lastNanos.put(use, now);
        }
    }

    public List<Use> recent() {
        sweep(nanos.getAsLong());
        return List.copyOf(lastNanos.keySet());
    }

    private void sweep(long now) {
        sweptNanos = now;
        lastNanos.values().removeIf(last -> now - last > RECENT.toNanos());
    }
}

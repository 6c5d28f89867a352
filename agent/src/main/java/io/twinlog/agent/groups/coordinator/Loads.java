package io.twinlog.agent.groups.coordinator;

import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Ties each of Kafka's coordinators to its own load. Kafka takes the end of any load of a partition for the end of the
 * present one. After a quick resignation and election it then serves a coordinator that is still empty, and the first
 * write there leaves a batch behind that fails every later load.
 */
public final class Loads {
    /** By what is loaded. The keys are weak, and compare by identity. */
    private static final Map<Object, CompletableFuture<Boolean>> SUCCEEDED =
            Collections.synchronizedMap(new WeakHashMap<>());

    private Loads() {}

    /** Returns the load for Kafka to wait on, which ends only once its outcome is noted. */
    public static <T> CompletableFuture<T> began(Object coordinator, CompletableFuture<T> load) {
        CompletableFuture<Boolean> succeeded = new CompletableFuture<>();
        SUCCEEDED.put(coordinator, succeeded);
        return load.whenComplete((summary, failure) -> succeeded.complete(failure == null));
    }

    /** Whether a change of state is the outcome of another load than this coordinator's. */
    public static boolean isAnothersOutcome(@Nullable Object coordinator, Enum<?> from, Enum<?> to) {
        CompletableFuture<Boolean> own = from.name().equals("LOADING") ? SUCCEEDED.get(coordinator) : null;
        if (own == null || to.name().equals("CLOSED")) {
            return false;
        }
        return !own.isDone() || own.join() != to.name().equals("ACTIVE");
    }
}

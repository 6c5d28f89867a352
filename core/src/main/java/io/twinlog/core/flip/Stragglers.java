package io.twinlog.core.flip;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a silent broker from one that is at work, by a greeting beside its first slow step. Kafka takes 9 s to notice, and
 * no later step of the same promotion waits for it again.
 */
final class Stragglers {
    private static final Duration SILENT_AFTER = Duration.ofMillis(1300);

    private static final Duration SLOW_AFTER = Duration.ofMillis(200);

    private final Site site;
    private final Map<Integer, CompletableFuture<?>> greetings = new HashMap<>();

    Stragglers(Site site) {
        this.site = site;
    }

    <R> CompletableFuture<R> unlessSilent(int broker, CompletableFuture<R> answer) {
        CompletableFuture<R> guarded = answer.copy();
        site.sleep(greetings.containsKey(broker) ? Duration.ZERO : SLOW_AFTER).thenRun(() -> {
            if (!answer.isDone()) {
                greet(broker, guarded);
            }
        });
        return guarded;
    }

    CompletableFuture<Boolean> isSilent(int broker) {
        return greetings
                .computeIfAbsent(
                        broker, id -> site.call(new Address.Broker(id), new DriverCalls.GreetCluster(), SILENT_AFTER))
                .handle((greeted, failure) -> failure != null);
    }

    private void greet(int broker, CompletableFuture<?> guarded) {
        isSilent(broker).thenAccept(silent -> {
            if (silent) {
                site.sleep(Duration.ofMillis(100))
                        .thenRun(() -> guarded.completeExceptionally(new NoAnswer("it is silent")));
            }
        });
    }
}

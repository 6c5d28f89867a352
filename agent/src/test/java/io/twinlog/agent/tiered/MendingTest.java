package io.twinlog.agent.tiered;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.call.Threads;
import io.twinlog.agent.tiered.Mending.Step;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class MendingTest {
    private static final Duration LIMIT = Duration.ofMinutes(1);

    /** Their hash codes are equal, so they share threads. */
    private static final String DELETING = "Aa";

    private static final String TRUNCATED = "BB";

    @Test
    void aTruncatedLogIsMendedAndRetriedWhileAnotherDeletesSegments() {
        CompletableFuture<Boolean> deleting = new CompletableFuture<>();
        CompletableFuture<Boolean> deleted = new CompletableFuture<>();
        CompletableFuture<Boolean> readable = new CompletableFuture<>();
        List<Step> attempts = new CopyOnWriteArrayList<>();
        try (Threads threads = new Threads()) {
            Mending<String> mending = new Mending<>(() -> threads.loop("tiers"), (step, log) -> {
                if (step == Step.DELETIONS) {
                    deleting.complete(true);
                    return deleted.join();
                }
                if (log.equals(TRUNCATED)) {
                    attempts.add(step);
                    return step == Step.SEGMENTS ? readable.complete(true) : attempts.size() > 1;
                }
                return true;
            });
            mending.beginSoon(DELETING);
            assertThat(deleting).succeedsWithin(LIMIT);

            mending.beginSoon(TRUNCATED);
            assertThat(readable).succeedsWithin(LIMIT);
            assertThat(attempts).containsExactly(Step.PRODUCERS, Step.PRODUCERS, Step.SEGMENTS);
        } finally {
            deleted.complete(true);
        }
    }
}

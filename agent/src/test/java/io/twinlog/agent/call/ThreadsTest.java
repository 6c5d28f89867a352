package io.twinlog.agent.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class ThreadsTest {
    private static final Duration PAUSE = Duration.ofMillis(1);

    @Test
    void checksThatRunAtDifferentTimesShareThreads() throws Exception {
        Set<Thread> used = ConcurrentHashMap.newKeySet();
        try (Threads threads = new Threads()) {
            for (int check = 0; check < 200; check++) {
                CompletableFuture<Thread> ran = new CompletableFuture<>();
                threads.repeat("rare", Duration.ofHours(1), () -> ran.complete(Thread.currentThread()));
                used.add(ran.get(1, TimeUnit.MINUTES));
            }
        }

        assertThat(used).hasSizeLessThan(100);
    }

    @Test
    void aCheckThatBlocksIsNotRunTwiceAndDelaysNoOtherEvenOneThatThrows() throws Exception {
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        CountDownLatch blocking = new CountDownLatch(1);
        AtomicInteger blockedRuns = new AtomicInteger();
        CountDownLatch otherRuns = new CountDownLatch(5);
        try (Threads threads = new Threads()) {
            threads.repeat("blocked", PAUSE, () -> {
                blockedRuns.incrementAndGet();
                blocking.countDown();
                unblocked.join();
            });
            assertThat(blocking.await(1, TimeUnit.MINUTES)).isTrue();
            threads.repeat("failing", PAUSE, () -> {
                otherRuns.countDown();
                throw new IllegalStateException("planted");
            });

            assertThat(otherRuns.await(1, TimeUnit.MINUTES)).isTrue();
            assertThat(blockedRuns).hasValue(1);
        } finally {
            unblocked.complete(null);
        }
    }

    @Test
    void workersAreRefusedAtTheirLimitWhichStopsNoCheck() throws Exception {
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        try (Threads threads = new Threads()) {
            for (int worker = 0; worker < Threads.MAX_WORKERS; worker++) {
                threads.workers().execute(unblocked::join);
            }
            assertThatThrownBy(() -> threads.workers().execute(() -> {}))
                    .isInstanceOf(RejectedExecutionException.class);

            CountDownLatch checked = new CountDownLatch(1);
            threads.repeat("check", PAUSE, checked::countDown);
            assertThat(checked.await(1, TimeUnit.MINUTES)).isTrue();
        } finally {
            unblocked.complete(null);
        }
    }

    @Test
    void workThatHasEndedDoesNotCountTowardsTheLimit() throws Exception {
        AtomicInteger runs = new AtomicInteger();
        try (Threads threads = new Threads()) {
            for (int task = 0; task <= Threads.MAX_WORKERS; task++) {
                CompletableFuture.runAsync(runs::incrementAndGet, threads.workers())
                        .get(1, TimeUnit.MINUTES);
            }
        }

        assertThat(runs).hasValue(Threads.MAX_WORKERS + 1);
    }
}

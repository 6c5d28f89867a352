package io.twinlog.witness;

import io.twinlog.core.lease.LeaseRules;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Limits the requests that are under way to one witness. Each beyond the open connections costs it a TLS handshake, so
 * brokers that asked on regardless would keep a witness that had fallen behind from ever catching up.
 */
final class CallWindow {
    /** While nothing is answered there is one request at a time, and it lasts this long, whoever still waits for it. */
    static final Duration PATIENCE = Duration.ofSeconds(5);

    /** So that one stalled connection delays no renewal. */
    private static final int LEAST_WHILE_ANSWERED = 3;

    private static final int MOST = 32;

    /** A witness that answered this fast is not behind. Until a lease later, silence more likely means dead connections. */
    private static final Duration PROMPT = Duration.ofMillis(500);

    private record Waiting<T>(
            CompletableFuture<T> answer, Duration timeout, Function<Duration, CompletableFuture<T>> send) {}

    private final Deque<Waiting<?>> queue = new ArrayDeque<>();
    private int size = 1;
    private int underWay;
    private long trustedUntilNanos = System.nanoTime();

    /** @param send is given the request's own time limit */
    <T> CompletableFuture<T> call(Duration timeout, Function<Duration, CompletableFuture<T>> send) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        answer.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
        synchronized (this) {
            queue.add(new Waiting<>(answer, timeout, send));
        }
        sendDue();
        return answer;
    }

    private void sendDue() {
        List<Waiting<?>> due = new ArrayList<>();
        boolean unanswered;
        synchronized (this) {
            queue.removeIf(waiting -> waiting.answer().isDone());
            int allowed = trustedUntilNanos - System.nanoTime() > 0 ? MOST : size;
            for (; underWay < allowed && !queue.isEmpty(); underWay++) {
                due.add(queue.remove());
            }
            unanswered = allowed == 1;
        }
        due.forEach(waiting -> send(waiting, unanswered));
    }

    private <T> void send(Waiting<T> waiting, boolean unanswered) {
        long sentNanos = System.nanoTime();
        Duration limit = unanswered && waiting.timeout().compareTo(PATIENCE) < 0 ? PATIENCE : waiting.timeout();
        CompletableFuture.completedFuture(limit).thenCompose(waiting.send()).whenComplete((value, failure) -> {
            synchronized (this) {
                underWay--;
                if (failure == null && System.nanoTime() - sentNanos < PROMPT.toNanos()) {
                    trustedUntilNanos = System.nanoTime() + LeaseRules.LEASE.toNanos();
                }
                size = failure != null
                        ? 1
                        : Math.max(LEAST_WHILE_ANSWERED, Math.min(MOST, queue.isEmpty() ? size : size + 1));
            }
            if (failure == null) {
                waiting.answer().complete(value);
            } else {
                waiting.answer().completeExceptionally(failure);
            }
            sendDue();
        });
    }
}

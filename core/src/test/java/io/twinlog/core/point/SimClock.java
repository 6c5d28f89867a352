package io.twinlog.core.point;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Simulated time, with a network that delays and loses calls. All randomness comes from one seed. */
final class SimClock implements Loop {
    private record Event(long atNanos, long order, Runnable task) {}

    final Random random;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::order));
    private long nanos;
    private long order;
    boolean faulty;

    SimClock(long seed) {
        random = new Random(seed);
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nanos);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        events.add(new Event(nanos + Math.max(0, delay.toNanos()), order++, task));
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    /** Runs a task after a random time below the limit. */
    void within(int ms, Runnable task) {
        schedule(Duration.ofNanos(random.nextLong(TimeUnit.MILLISECONDS.toNanos(ms))), task);
    }

    void repeatWithin(int ms, Runnable task) {
        within(ms, () -> {
            task.run();
            repeatWithin(ms, task);
        });
    }

    boolean fault(double probability) {
        return faulty && random.nextDouble() < probability;
    }

    <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    UUID uuid() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    void run(Duration time) {
        long until = nanos + time.toNanos();
        while (!events.isEmpty() && events.element().atNanos() <= until) {
            Event event = events.remove();
            nanos = event.atNanos();
            event.task().run();
        }
        nanos = until;
    }

    @SuppressWarnings("unchecked")
    <R> CompletableFuture<R> call(int oneWayMs, Duration timeout, Supplier<CompletableFuture<?>> handler) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        schedule(timeout, () -> reply.completeExceptionally(new NoAnswer("timed out")));
        carry(
                oneWayMs,
                () -> CompletableFuture.completedFuture(handler)
                        .thenCompose(serve -> serve.get().thenApply(Object.class::cast))
                        .whenComplete((answer, failure) -> carry(oneWayMs, () -> {
                            if (failure == null) {
                                reply.complete((R) answer);
                            } else if (Futures.cause(failure) instanceof NoAnswer) {
                                reply.completeExceptionally(failure);
                            } else {
                                throw new AssertionError(failure);
                            }
                        })));
        return reply;
    }

    private void carry(int oneWayMs, Runnable arrive) {
        if (!fault(0.001)) {
            schedule(Duration.ofMillis(oneWayMs), () -> within(fault(0.02) ? 700 : 3, arrive));
        }
    }
}

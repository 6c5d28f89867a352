package io.twinlog.core.sim;

import java.util.PriorityQueue;

/** True time, and everything that is due to happen. */
final class Clock {
    private record Due(long nanos, long sequence, Runnable task) implements Comparable<Due> {
        @Override
        public int compareTo(Due other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Due> queue = new PriorityQueue<>();
    private long nanos;
    private long sequence;

    long millis() {
        return nanos / 1_000_000;
    }

    long nanos() {
        return nanos;
    }

    void after(long millis, Runnable task) {
        afterNanos(millis * 1_000_000, task);
    }

    void afterNanos(long delay, Runnable task) {
        queue.add(new Due(nanos + delay, sequence++, task));
    }

    void runFor(long millis) {
        long end = nanos + millis * 1_000_000;
        while (!queue.isEmpty() && queue.peek().nanos() <= end) {
            Due due = queue.poll();
            nanos = due.nanos();
            due.task().run();
        }
        nanos = end;
    }
}

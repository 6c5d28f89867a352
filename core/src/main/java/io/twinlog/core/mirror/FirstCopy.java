package io.twinlog.core.mirror;

import io.twinlog.core.report.Problem;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** How far one broker has come with the partitions that it copies for the first time. */
public final class FirstCopy {
    public static final String PROBLEM = "first-copy";

    private static final String COPIED = "first_copy_bytes";
    private static final String LEFT = "first_copy_left_bytes";
    private static final String RATE = "first_copy_bytes_per_second";
    private static final String TIME_LEFT = "first_copy_left_ms";
    private static final String LOSING = "first_copy_losing_brokers";

    /** A shorter one is a new topic that is about to be level. */
    private static final long NOTICED_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(30);

    private record Sample(long nanos, long fetched, long copied, long left) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    /**
     * @param fetched the bytes of backlogs that have arrived, which only grows
     * @param copied the size of the unfinished copies
     * @param left the bytes that they lack; 0 if there are none
     */
    public synchronized void sample(long nowNanos, long fetched, long copied, long left) {
        samples.removeIf(old -> left == 0 || nowNanos - old.nanos() > WINDOW_NANOS);
        if (left > 0) {
            samples.add(new Sample(nowNanos, fetched, copied, left));
        }
    }

    /** The time left follows what is lacking and not the rate, since the writer's logs grow meanwhile. */
    public synchronized Map<String, Long> figures() {
        if (samples.isEmpty() || samples.getLast().nanos() - samples.getFirst().nanos() < NOTICED_NANOS) {
            return Map.of();
        }
        Sample first = samples.getFirst();
        Sample last = samples.getLast();
        double ms = (last.nanos() - first.nanos()) / 1e6;
        long rate = Math.round((last.fetched() - first.fetched()) * 1000 / ms);
        long gained = first.left() - last.left();
        return gained > 0
                ? Map.of(
                        COPIED,
                        last.copied(),
                        LEFT,
                        last.left(),
                        RATE,
                        rate,
                        TIME_LEFT,
                        Math.round(ms * last.left() / gained))
                : Map.of(COPIED, last.copied(), LEFT, last.left(), RATE, rate, LOSING, 1L);
    }

    /** @param figures those of all brokers together */
    public static Optional<Problem> problem(Map<String, Long> figures) {
        if (!figures.containsKey(LEFT)) {
            return Optional.empty();
        }
        String end = figures.containsKey(LOSING)
                ? "is not gaining on the writer"
                : "about " + (figures.getOrDefault(TIME_LEFT, 0L) / 1000 + 1) + " s are left";
        String text = String.format(
                Locale.ROOT,
                "A first copy has %.1f MB and lacks about %.1f MB, which a failover would lose; it runs at %.1f MB/s, and %s.",
                figures.getOrDefault(COPIED, 0L) / 1e6,
                figures.getOrDefault(LEFT, 0L) / 1e6,
                figures.getOrDefault(RATE, 0L) / 1e6,
                end);
        return Optional.of(
                new Problem(
                        PROBLEM,
                        true,
                        text,
                        "Wait, or raise 'twinlog link alter --throttle'; to switch the rest over now, take its topics out with --exclude-topics."));
    }
}

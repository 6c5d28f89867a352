package io.twinlog.core.waits;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** Counts waits in fixed buckets, for good and for the last few slices of time. Recording takes no lock. */
public final class Histogram {
    public static final Duration SLICE = Duration.ofSeconds(5);
    public static final int SLICES = 6;

    /** In so many of the slices a wait must have been seen, to count as lasting. */
    public static final int LASTING_SLICES = 4;

    static final int FEWEST_IN_A_SLICE = 10;

    private static final long MILLI = 1_000_000;
    private static final long[] BOUNDS_MS = {
        1, 2, 3, 5, 7, 10, 15, 20, 25, 30, 40, 50, 60, 65, 70, 80, 90, 100, 125, 150, 175, 200, 250, 300, 400, 500, 750,
        1000, 1500, 2000, 3000, 5000, 10_000, 30_000
    };

    /** After the buckets, of which the last has no bound. */
    private static final int SUM = BOUNDS_MS.length + 1;

    private final AtomicLongArray counts = new AtomicLongArray(SUM + 1);

    /** The counts as each slice ended, the oldest first. */
    private final List<long[]> ends = new ArrayList<>(List.of(new long[SUM + 1]));

    public void record(long nanos) {
        long wait = Math.max(0, nanos);
        int found = Arrays.binarySearch(BOUNDS_MS, (wait + MILLI - 1) / MILLI);
        counts.incrementAndGet(found >= 0 ? found : -found - 1);
        counts.addAndGet(SUM, wait / 1000);
    }

    /** Call it once in each {@link #SLICE}. */
    public synchronized void endSlice() {
        ends.add(snapshot());
        if (ends.size() > SLICES + 1) {
            ends.remove(0);
        }
    }

    /** Since the start. */
    public long countUpTo(long boundMs) {
        long count = 0;
        for (int i = 0; i < SUM && (i < BOUNDS_MS.length ? BOUNDS_MS[i] : Long.MAX_VALUE) <= boundMs; i++) {
            count += counts.get(i);
        }
        return count;
    }

    public double totalMs() {
        return counts.get(SUM) / 1000.0;
    }

    /** Empty if nothing was recorded in the slices that are kept. */
    public synchronized Optional<Wait> recent() {
        long[] all = between(ends.get(0), snapshot());
        return count(all) == 0
                ? Optional.empty()
                : Optional.of(new Wait(
                        count(all),
                        meanMs(all),
                        quantileMs(all, 0.5),
                        quantileMs(all, 0.99),
                        quickestMs(),
                        lastingMs()));
    }

    private long quickestMs() {
        int first = 0;
        while (first < BOUNDS_MS.length - 1 && counts.get(first) == 0) {
            first++;
        }
        return BOUNDS_MS[first];
    }

    private @Nullable Double lastingMs() {
        List<Double> means = new ArrayList<>();
        for (int i = 1; i < ends.size(); i++) {
            long[] slice = between(ends.get(i - 1), ends.get(i));
            if (count(slice) >= FEWEST_IN_A_SLICE) {
                means.add(meanMs(slice));
            }
        }
        means.sort(null);
        return means.size() < LASTING_SLICES ? null : means.get(means.size() - LASTING_SLICES);
    }

    private long[] snapshot() {
        long[] now = new long[SUM + 1];
        Arrays.setAll(now, counts::get);
        return now;
    }

    private static long[] between(long[] from, long[] to) {
        long[] added = new long[SUM + 1];
        Arrays.setAll(added, i -> to[i] - from[i]);
        return added;
    }

    private static long count(long[] buckets) {
        return Arrays.stream(buckets, 0, SUM).sum();
    }

    private static double meanMs(long[] buckets) {
        return tenths(buckets[SUM] / 1000.0 / count(buckets));
    }

    /** As Prometheus does, it takes a bucket's waits to be evenly spread. */
    private static double quantileMs(long[] buckets, double share) {
        double rank = share * count(buckets);
        for (int i = 0; i < BOUNDS_MS.length; i++) {
            if (buckets[i] >= rank) {
                long lower = i == 0 ? 0 : BOUNDS_MS[i - 1];
                return tenths(lower + (BOUNDS_MS[i] - lower) * rank / buckets[i]);
            }
            rank -= buckets[i];
        }
        return BOUNDS_MS[BOUNDS_MS.length - 1];
    }

    private static double tenths(double value) {
        return Math.round(value * 10) / 10.0;
    }
}

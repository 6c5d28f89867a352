package io.twinlog.core.receipts;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Leaves room on a full line for the logs that are far behind, on whichever broker. Those that have caught up would otherwise
 * fill it, since it serves connections equally. So a broker that has found the line full writes only a share of that rate
 * until no broker has arrears.
 */
final class LineShare {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Many times the lumps in which a backlog crosses. */
    private static final long WINDOW_NANOS = 10 * SECOND_NANOS;

    private static final long HEARD_FOR_NANOS = 5 * SECOND_NANOS;
    private static final double GROWTH = 1.05;

    private record Heard(Arrears arrears, long nanos) {}

    private final Map<Integer, Heard> brokers = new HashMap<>();
    private long windowNanos;
    private long windowBytes;
    private long fullNanos;
    private double lineBytesPerSecond;
    /** 0 for no limit. */
    private double bytesPerSecond;

    private double balance;

    void heard(int broker, Arrears arrears, long nowNanos) {
        brokers.put(broker, new Heard(arrears, nowNanos));
    }

    /** Of all brokers that have any. */
    Optional<Arrears> arrears() {
        return brokers.values().stream().map(Heard::arrears).reduce(Arrears::plus);
    }

    /**
     * @param full whether most of this broker's logs wait for the line, and some have no room
     * @param limits false to only measure
     */
    void look(long crossedBytes, boolean full, boolean limits, long passedNanos, long nowNanos) {
        brokers.values().removeIf(heard -> nowNanos - heard.nanos() > HEARD_FOR_NANOS);
        // A window in which the line was first idle would make it seem narrower.
        if (full || windowNanos > 0 || lineBytesPerSecond > 0) {
            windowNanos += passedNanos;
            windowBytes += crossedBytes;
            fullNanos += full ? passedNanos : 0;
        }
        if (brokers.isEmpty() || windowNanos >= WINDOW_NANOS) {
            lineBytesPerSecond = brokers.isEmpty() ? 0 : estimate();
            windowNanos = 0;
            windowBytes = 0;
            fullNanos = 0;
        }
        bytesPerSecond =
                limits ? arrears().map(all -> all.share() * lineBytesPerSecond).orElse(0.0) : 0;
        balance = bytesPerSecond == 0
                ? 0
                : Math.min(bytesPerSecond, balance + bytesPerSecond * passedNanos / SECOND_NANOS);
    }

    /** A line that has room may have grown wider, which matters while the limit is used. */
    private double estimate() {
        double measured = (double) windowBytes * SECOND_NANOS / windowNanos;
        if (2 * fullNanos <= windowNanos) {
            return bytesPerSecond > 0 && 2 * measured > bytesPerSecond
                    ? GROWTH * lineBytesPerSecond
                    : lineBytesPerSecond;
        }
        return lineBytesPerSecond == 0 ? measured : (lineBytesPerSecond + measured) / 2;
    }

    /** What the full line carries for this broker; 0 if that is not known. */
    double lineBytesPerSecond() {
        return lineBytesPerSecond;
    }

    /** @param askedBytesPerSecond if every log wrote as much as the one that asks. So a cold log waits for no hot one */
    boolean allows(double askedBytesPerSecond) {
        return bytesPerSecond == 0 || balance > 0 || askedBytesPerSecond <= bytesPerSecond;
    }

    void spend(double bytes) {
        balance -= bytes;
    }
}

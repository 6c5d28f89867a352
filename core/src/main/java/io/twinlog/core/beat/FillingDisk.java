package io.twinlog.core.beat;

import java.time.Duration;

/** Tells when a standby's disk can no longer afford to keep what the writer has deleted. */
public final class FillingDisk {
    private static final Duration PERIOD = Duration.ofSeconds(10);

    /** For the news to reach the driver, and the log starts every replica. */
    private static final Duration MARGIN = Duration.ofMinutes(1);

    private final Duration horizon;
    private long sampledNanos;
    private long sampledBytes = -1;
    private double bytesPerNano;

    /** @param freeing how long Kafka may take to remove the segments below a log's start */
    public FillingDisk(Duration freeing) {
        horizon = freeing.plus(MARGIN);
    }

    /** A burst on a disk with a fifth of its room left is no reason to give anything up. */
    public synchronized boolean isNearlyFull(long usedBytes, long usableBytes, long nowNanos) {
        if (sampledBytes < 0 || nowNanos - sampledNanos >= PERIOD.toNanos()) {
            bytesPerNano = sampledBytes < 0 ? 0 : (double) (sampledBytes - usableBytes) / (nowNanos - sampledNanos);
            sampledBytes = usableBytes;
            sampledNanos = nowNanos;
        }
        return usableBytes < usedBytes / 4 && usableBytes < bytesPerNano * 1e9 * horizon.toSeconds();
    }
}

package io.twinlog.agent.receipts;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Kafka takes many seconds to make a thousand logs. The standby hears of them only once the writer has, and then needs as
 * long again. None of that time makes it late.
 */
public final class SlowMetadata {
    /** Shorter changes fit the standby's usual time, and may never cease. */
    private static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final LongSupplier clock;
    private boolean applying;
    private long beganNanos;
    private long excuseEndNanos;

    SlowMetadata(LongSupplier clock) {
        this.clock = clock;
        excuseEndNanos = clock.getAsLong();
    }

    synchronized void began() {
        applying = true;
        beganNanos = clock.getAsLong();
    }

    synchronized void ended() {
        extend(clock.getAsLong());
        applying = false;
    }

    public synchronized boolean excusesStandby() {
        long now = clock.getAsLong();
        extend(now);
        return excuseEndNanos - now > 0;
    }

    private void extend(long now) {
        long took = now - beganNanos;
        if (applying && took > Math.max(SLOW_NANOS, excuseEndNanos - now)) {
            excuseEndNanos = now + took;
        }
    }
}

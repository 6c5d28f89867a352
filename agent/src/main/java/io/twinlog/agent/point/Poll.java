package io.twinlog.agent.point;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits, on a worker thread, for something that Kafka gives no notice of. */
final class Poll {
    private static final long PAUSE_MS = 4;

    private Poll() {}

    /** False if the time ran out first. */
    static boolean until(Duration limit, BooleanSupplier condition) throws InterruptedException {
        long deadline = System.nanoTime() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (deadline - System.nanoTime() <= 0) {
                return false;
            }
            Thread.sleep(PAUSE_MS);
        }
        return true;
    }
}

package io.twinlog.core.sim;

import java.time.Duration;

/** One process's monotonic clock, with an origin and a rate of its own. */
record NodeClock(Clock truth, long origin, double rate) {
    NodeClock(World world) {
        this(world.clock, world.random.nextLong(), world.random.nextDouble(0.991, 1.009));
    }

    long nanos() {
        return origin + (long) (truth.nanos() * rate);
    }

    long trueNanos(Duration delay) {
        return (long) (delay.toNanos() / rate) + 1;
    }
}

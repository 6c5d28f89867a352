package io.twinlog.core.slowness;

/** By how much a wait must exceed its like on other brokers, both in time and as a multiple, to be more than noise. */
record Yardstick(double leastMs, double times) {
    /** Standing still for half of every 200 ms gives 25. */
    static final Yardstick PAUSES = new Yardstick(15, 4);

    static final Yardstick WORK = new Yardstick(50, 4);

    /** Most of a round trip is distance, which does not vary. */
    static final Yardstick ROUTE = new Yardstick(100, 2);

    /** Against the time that the two ends need themselves. */
    static final Yardstick QUEUE = new Yardstick(100, 8);

    Yardstick above(double noiseMs) {
        return new Yardstick(Math.max(leastMs, noiseMs), times);
    }

    boolean standsOut(double ms, double othersMs) {
        return ms - othersMs >= leastMs && ms >= times * othersMs;
    }
}

package io.twinlog.suite;

/** What all the processes of a job take together. The memory is their peak. */
record Cost(long seconds, long cpuSeconds, long memoryMib) {
    /** At least one, since a job that mostly waits still needs a core when it wakes. */
    double cores() {
        return Math.max(1, (double) cpuSeconds / Math.max(1, seconds));
    }
}

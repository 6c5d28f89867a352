package io.twinlog.suite;

/**
 * How a job ended.
 *
 * @param why what a failed one has to say
 */
record Outcome(Job job, Count count, Cost cost, String why) {
    boolean failed() {
        return count.failed() > 0;
    }
}

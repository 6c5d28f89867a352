package io.twinlog.lab.drill.check;

/**
 * One flip as clients felt it. Times are from the order, or in an outage from the region's death.
 *
 * @param commandStartS how long the command took to start and connect, before the order
 * @param commandS its whole running time
 * @param flipS until the last partition had acknowledged, the last group was reading and the last transactional producer was across
 * @param lastTransaction the last transactional producer to write to the new writer and end that transaction
 * @param lastCommit the last transactional producer to commit on the new writer
 * @param commitWaitS the longest that a commit or abort took
 * @param writeGapS the longest time in which a partition acknowledged nothing
 * @param recordsLost acknowledged records that did not survive
 * @param metadataRequests the busiest client's, in the next minute or until the next flip
 */
public record FlipFigures(
        String step,
        String to,
        double commandStartS,
        double commandS,
        double flipS,
        Last lastWrite,
        Last lastRead,
        Last lastTransaction,
        Last lastCommit,
        double commitWaitS,
        double writeGapS,
        long recordsLost,
        long metadataRequests,
        String busiestClient) {

    /** Who was the last to get across and when, beside the times by which half and 90% had. */
    public record Last(String who, double seconds, double medianSeconds, double p90Seconds) {
        @Override
        public String toString() {
            return "%.2f s (median %.2f), %s".formatted(seconds, medianSeconds, who);
        }
    }
}

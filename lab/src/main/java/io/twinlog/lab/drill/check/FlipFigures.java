package io.twinlog.lab.drill.check;

/**
 * One flip as clients felt it. Times are from the command.
 *
 * @param flipS until the last partition had acknowledged and the last group was reading
 * @param lastCommitS until the last transactional producer had committed on the new writer
 * @param writeGapS the longest time in which a partition acknowledged nothing
 * @param recordsLost acknowledged records that did not survive
 * @param metadataRequests the busiest client's, in the next minute or until the next flip
 */
public record FlipFigures(
        String step,
        String to,
        double commandS,
        double flipS,
        double lastWriteS,
        String slowestPartition,
        double lastReadS,
        String slowestGroup,
        double lastCommitS,
        double writeGapS,
        long recordsLost,
        long metadataRequests,
        String busiestClient) {}

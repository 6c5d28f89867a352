package io.twinlog.core.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Pairs the two clusters' brokers in the order of their IDs, so that a standby broker mirrors from one or two of the
 * writer's, in large answers. If the clusters differ in size, each broker takes its share of the other's row.
 */
record Twins(int writerBrokers, int standbyBrokers) {
    /** Its multiples fill an interval evenly, however few they are. */
    private static final double GOLDEN = 0.6180339887498949;

    /** The ranks of the standby's brokers that should lead a topic of the writer. */
    List<Integer> leaders(TopicSpec source) {
        Map<Integer, Integer> led = new HashMap<>();
        List<Integer> twins = new ArrayList<>();
        for (int rank : source.leaders()) {
            double turn = ((source.id().hashCode() & 0xffff) + led.merge(rank, 1, Integer::sum)) * GOLDEN % 1;
            twins.add((rank * standbyBrokers + (int) (turn * standbyBrokers)) / writerBrokers);
        }
        return twins;
    }
}

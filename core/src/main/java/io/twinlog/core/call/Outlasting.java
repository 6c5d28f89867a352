package io.twinlog.core.call;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The transactions that were open in a topic when it closed for its deletion. Kafka drops their markers for it, so its kept
 * copy learns of their commits from the coordinators' log.
 *
 * @param ends of the writer's partitions, by index
 * @param committed the producers whose transaction is known to have committed
 */
public record Outlasting(int generation, Map<Integer, Long> ends, List<Transaction> open, Set<Long> committed) {
    /**
     * @param coordinator its partition of the transactions' log
     * @param startMs tells it from the others of its ID, which under version 1 share its epoch
     */
    public record Transaction(String id, int coordinator, long producerId, long startMs, int timeoutMs) {}

    public List<Transaction> undecided() {
        return open.stream()
                .filter(each -> !committed.contains(each.producerId()))
                .toList();
    }

    public Outlasting withCommits(Collection<Long> producers) {
        Set<Long> all = new TreeSet<>(committed);
        all.addAll(producers);
        return new Outlasting(generation, ends, open, all);
    }

    /** Of a transaction that is open in a copy. In one that is short it may be an earlier one, or lack records. */
    public boolean commits(int partition, long copyEnd, long producerId, long firstOffset) {
        Long end = ends.get(partition);
        return end != null && firstOffset < end && end <= copyEnd && committed.contains(producerId);
    }
}

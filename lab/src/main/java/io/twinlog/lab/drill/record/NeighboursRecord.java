package io.twinlog.lab.drill.record;

import io.twinlog.lab.drill.plan.Neighbour;
import io.twinlog.lab.drill.record.Event.Ended;
import java.util.List;

/**
 * What a neighbour was told of its transactions, and what its cluster held at the end.
 *
 * @param partitions for each partition, and each copy of one, the transactions that a read-committed consumer got
 * @param committed the transaction that its group's offset names
 */
public record NeighboursRecord(Neighbour neighbour, List<Ended> told, List<List<Long>> partitions, long committed) {}

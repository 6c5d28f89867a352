package io.twinlog.core.link;

import java.util.Objects;
import java.util.Set;

/**
 * Where the previous generation ends on the cluster that was promoted. Stored with the link, when it opens.
 *
 * @param generation the generation that begins here
 * @param lossy whether records may have been lost: true after a failover
 * @param pending partitions that could not be cut yet, and stay closed
 * @param abortedProducers the producer IDs whose transactions the cuts have aborted
 * @param keepsTransactions whether the transactions that were open at the cut go on; otherwise the cut aborted them
 * @param takenBack as {@link Order#takesBack}, for a coordinator that settles after the opening
 * @param starts after a failover, the log starts that may not have waited for the commits before them. Their groups' offsets may have stayed below it
 */
public record Cuts(
        int generation,
        boolean lossy,
        Positions positions,
        Set<PartitionId> pending,
        Set<Long> abortedProducers,
        boolean keepsTransactions,
        boolean takenBack,
        Positions starts) {
    /** The name of the attachment. */
    public static final String KEY = "cuts";

    public Cuts {
        starts = Objects.requireNonNullElse(starts, Positions.NONE);
        abortedProducers = Objects.requireNonNullElse(abortedProducers, Set.of());
    }

    public Cuts(
            int generation,
            boolean lossy,
            Positions positions,
            Set<PartitionId> pending,
            Set<Long> abortedProducers,
            boolean keepsTransactions) {
        this(generation, lossy, positions, pending, abortedProducers, keepsTransactions, false, Positions.NONE);
    }

    public Cuts(int generation, boolean lossy, Positions positions, Set<PartitionId> pending) {
        this(generation, lossy, positions, pending, Set.of(), false);
    }
}

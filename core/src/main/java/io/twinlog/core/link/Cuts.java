package io.twinlog.core.link;

import java.util.Objects;
import java.util.Set;

/**
 * Where the previous generation ends on the cluster that was promoted. Stored with the link, when it opens.
 *
 * @param generation the generation that begins here
 * @param lossy whether records may have been lost: true after a failover that was not lossless
 * @param pending partitions that could not be cut yet, and stay closed
 * @param abortedProducers the producer IDs whose transactions the promotion has aborted
 * @param keepsTransactions whether the transactions that were open at the cut are left to their coordinators; otherwise the cut aborted them
 * @param takenBack as {@link Order#takesBack}, for a coordinator that settles after the opening
 * @param starts after a failover, the log starts that may not have waited for the commits before them. Their groups' offsets may have stayed below it
 * @param abortsOpen whether the coordinators abort those that are undecided, as after a lossless failover
 * @param handedOver whether they do so after a switchover
 */
public record Cuts(
        int generation,
        boolean lossy,
        Positions positions,
        Set<PartitionId> pending,
        Set<Long> abortedProducers,
        boolean keepsTransactions,
        boolean takenBack,
        Positions starts,
        boolean abortsOpen,
        boolean handedOver) {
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
            boolean keepsTransactions,
            boolean takenBack,
            Positions starts) {
        this(
                generation,
                lossy,
                positions,
                pending,
                abortedProducers,
                keepsTransactions,
                takenBack,
                starts,
                false,
                false);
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

    /** Those of a promotion whose coordinators abort what is open. */
    public static Cuts atEnds(
            int generation, Positions ends, Set<PartitionId> pending, Set<Long> abortedProducers, boolean handedOver) {
        return new Cuts(
                generation, false, ends, pending, abortedProducers, true, false, Positions.NONE, true, handedOver);
    }

    /** Whether a lossless failover has kept every log to its end, whatever the point. */
    public boolean keepsAll() {
        return abortsOpen && !handedOver;
    }

    /** Whether the transactions that were open at the cut go on. */
    public boolean carriesOpen() {
        return keepsTransactions && !abortsOpen;
    }
}

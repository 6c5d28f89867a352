package io.twinlog.core.link;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Objects;
import java.util.Set;

/**
 * Where the previous generation ends on the cluster that was promoted. Stored with the link, when it opens.
 *
 * @param generation the generation that begins here
 * @param takenBack as {@link Order#takesBack}, for a coordinator that settles after the opening
 * @param pending partitions that could not be cut yet, and stay closed
 * @param abortedProducers the producer IDs whose transactions the promotion has aborted
 * @param starts after a failover, the log starts that may not have waited for the commits before them. Their groups' offsets may have stayed below it
 */
public record Cuts(
        int generation,
        Ending ending,
        boolean takenBack,
        Positions positions,
        Set<PartitionId> pending,
        Set<Long> abortedProducers,
        Positions starts) {

    /** The name of the attachment. */
    public static final String KEY = "cuts";

    public Cuts(int generation, Ending ending, Positions positions, Set<PartitionId> pending) {
        this(generation, ending, false, positions, pending, Set.of(), Positions.NONE);
    }

    /** Those of a link in PROMOTING, before any log is cut. */
    public static Cuts begun(Link link) {
        Ending ending = Objects.requireNonNull(link.state().ending());
        boolean takenBack = Objects.requireNonNull(link.state().order()).takesBack() && !ending.coordinatorsAbort();
        return new Cuts(link.generation() + 1, ending, takenBack, Positions.NONE, Set.of(), Set.of(), Positions.NONE);
    }

    public Cuts at(Positions cut, Set<PartitionId> uncut, Set<Long> aborted, Positions earlyStarts) {
        return new Cuts(generation, ending, takenBack, cut, uncut, aborted, earlyStarts);
    }

    public Cuts aborting(Set<Long> producers) {
        return at(positions, pending, producers, starts);
    }

    public boolean lossy() {
        return ending.lossy();
    }

    /** The form on disk and on the wire, which spells the ending as flags. Earlier releases lack the later ones. */
    record Stored(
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

        private Ending ending() {
            if (abortsOpen) {
                return handedOver ? Ending.ABORTING_SWITCHOVER : Ending.LOSSLESS_FAILOVER;
            }
            if (keepsTransactions) {
                return takenBack ? Ending.RESUMPTION : Ending.SWITCHOVER;
            }
            return lossy ? Ending.LOSSY_FAILOVER : Ending.CUTTING_SWITCHOVER;
        }
    }

    @JsonValue
    Stored stored() {
        return new Stored(
                generation,
                ending.lossy(),
                positions,
                pending,
                abortedProducers,
                !ending.leadersAbort(),
                takenBack,
                starts,
                ending.coordinatorsAbort(),
                ending == Ending.ABORTING_SWITCHOVER);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Cuts of(Stored stored) {
        return new Cuts(
                stored.generation,
                stored.ending(),
                stored.takenBack,
                stored.positions,
                stored.pending,
                Objects.requireNonNullElse(stored.abortedProducers, Set.of()),
                Objects.requireNonNullElse(stored.starts, Positions.NONE));
    }
}

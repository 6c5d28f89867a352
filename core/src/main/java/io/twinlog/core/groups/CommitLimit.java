package io.twinlog.core.groups;

import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;

/** How far an offset may reach, given the generation in which its consumer read. Beyond that, it read lost records. */
public sealed interface CommitLimit {
    /** It read in this generation, so nothing that it read is lost. */
    record None() implements CommitLimit {}

    record At(Position end) implements CommitLimit {}

    /** The partition has not been cut yet. */
    record Pending() implements CommitLimit {}

    /** Later generations wrote before the cut, or there is no cut: only the leader knows where the band ends. */
    record EndOfBand(PartitionId partition, int band) implements CommitLimit {}

    static CommitLimit of(Cuts cuts, PartitionId partition, int band) {
        if (band >= cuts.generation()) {
            return new None();
        }
        if (cuts.pending().contains(partition)) {
            return new Pending();
        }
        Position cut = cuts.positions().get(partition);
        return cut != null && band >= EpochBands.bandOf(cut.leaderEpoch())
                ? new At(cut)
                : new EndOfBand(partition, band);
    }
}

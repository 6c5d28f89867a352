package io.twinlog.core.beat;

import io.twinlog.core.Call;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Positions;
import io.twinlog.core.point.Marks;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The calls of the stream of positions. Each names the last report that the caller took in, and gets what has changed. */
public interface BeatCalls {
    /** One generation of one link. */
    record Source(String link, UUID linkId, int generation) {}

    /**
     * From the standby's driver to the writer's, which asks each of its brokers and keeps no state.
     *
     * @param after by broker
     */
    record TakeBeat(Source source, Map<Integer, Long> after) implements Call<Beat> {}

    /** @param silent the live brokers that did not report */
    record Beat(Map<Integer, Report> reports, Set<Integer> silent) {
        /** Whether it accounts for all that was acknowledged before it began. A deposed leader's report would not. */
        boolean isComplete() {
            return silent.isEmpty()
                    && reports.values().stream().map(Report::leaders).distinct().count() == 1;
        }
    }

    /** From a new driver of the standby to each of its brokers: what did an earlier one say? */
    record RecallKeptUntil(Source source) implements Call<KeptUntil> {}

    /** To a broker of the writer. */
    record ReportWritten(Source source, @Nullable Long after) implements Call<Report> {}

    /** To a broker of the standby. */
    record ReportCopied(Source source, @Nullable Long after, Safe safe) implements Call<Report> {}

    /**
     * @param leaders a digest of who leads each partition, in the view that the broker reported by
     * @param commitMs for how long the oldest commit that these transaction logs do not complete has been decided
     * @param nearlyFull whether a standby's disk is about to fill; see {@link FillingDisk}
     */
    record Report(Changes changes, long leaders, long commitMs, boolean nearlyFull) {}

    /**
     * @param whole whether it replaces all that the broker reported before
     * @param gone the partitions that it no longer reports on
     */
    record Changes(long number, boolean whole, Extents changed, Set<PartitionId> gone) {}

    /**
     * What may take effect on the standby, since a failover keeps all that was acknowledged before it.
     *
     * @param offsets in the offsets logs
     * @param starts the log starts that the receiver's copies have yet to take
     * @param keptAgeMs as in {@link KeptUntil}, so that the next driver knows it with the writer dead
     * @param restore the last accepted restore of the writer, whose history this speaks of; null from release 0.3.0
     */
    record Safe(
            Marks offsets,
            Positions starts,
            @Nullable Long keptAgeMs,
            @Nullable Long restore) {}
}

package io.twinlog.agent.clone;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.RehearsalReport.Ending;
import io.twinlog.core.report.RehearsalReport.GroupRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls between the standby's driver and its brokers, in the order of a rehearsal's life. */
interface CloneCalls {
    /**
     * Makes the folders, closes the busy segments, and waits for a recovery point that has all that has arrived.
     *
     * @param neighbours the other links of its listeners that are cloned with it
     */
    record PrepareClone(String id, String link, long expiresMs, long keepFreeBytes, List<String> neighbours)
            implements Call<Prepared> {
        public PrepareClone {
            neighbours = Objects.requireNonNullElse(neighbours, List.of());
        }
    }

    /**
     * @param ports every port that the broker binds or advertises
     * @param advertised by listener
     * @param metadataOffset of a view that has such a point
     * @param covered whether that point came in time
     */
    record Prepared(
            String folder, Set<Integer> ports, Map<String, String> advertised, long metadataOffset, boolean covered) {}

    /**
     * Comes for each link before any logs are cloned, so that no offset is past input whose results are missing.
     *
     * @param keepsAll whether to keep every log to its end, as a lossless failover does. None may grow from now on
     */
    record CloneOffsets(
            String id,
            Map<String, StoredPoint.Piece> point,
            boolean keepsAll,
            @Nullable String link) implements Call<ClonedOffsets> {}

    /** @param open the transactions that have no marker in the offsets or in a log, if all is kept */
    record ClonedOffsets(
            Set<Integer> coordinators, List<ClonedShares.ShareStart> shares, Set<AbortedTransaction> open) {
        public ClonedOffsets {
            open = Objects.requireNonNullElse(open, Set.of());
        }
    }

    /** @param outcomes of the open transactions; the others are aborted */
    record CloneLogs(
            String id,
            Set<UUID> topics,
            Outcomes outcomes,
            @Nullable String link) implements Call<ClonedLogs> {
        public CloneLogs {
            outcomes = Objects.requireNonNullElse(outcomes, Outcomes.NONE);
        }
    }

    /**
     * @param starts each log's first offset, with the leader epoch that it is to be led in
     * @param aborted the producers whose transaction was open at the point
     */
    record ClonedLogs(Positions starts, Positions cuts, Set<Long> aborted) {
        ClonedLogs and(ClonedLogs other) {
            return new ClonedLogs(
                    both(starts, other.starts),
                    both(cuts, other.cuts),
                    Stream.concat(aborted.stream(), other.aborted.stream()).collect(Collectors.toSet()));
        }

        private static Positions both(Positions some, Positions more) {
            Map<PartitionId, Position> all = new HashMap<>(some.byPartition());
            all.putAll(more.byPartition());
            return new Positions(all);
        }
    }

    /**
     * @param logs by broker
     * @param coordinators the broker of each partition of the offsets log
     */
    record FinishClone(
            String id,
            String clusterId,
            int portOffset,
            int controller,
            String controllerHost,
            int controllerPort,
            Map<Integer, ClonedLogs> logs,
            Map<Integer, Integer> coordinators,
            List<ClonedShares.ShareStart> shares)
            implements Call<Done> {}

    /** @param ending null only to look */
    record TallyClone(String id, @Nullable Ending ending) implements Call<Tally> {}

    /** @param written by topic and partition */
    record Tally(
            boolean served,
            Map<String, Map<Integer, Long>> written,
            Set<String> deleted,
            List<GroupRun> groups,
            @Nullable Ending ending) {}

    record RemoveClone(String id) implements Call<Done> {}

    /** To the driver, from a broker that has a part. With an ending, the whole rehearsal ends. */
    record ReviewClone(String id, String link, @Nullable Ending ending) implements Call<Review> {}

    record Review(boolean runs) {}
}

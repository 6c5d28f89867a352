package io.twinlog.core.point;

import io.twinlog.core.Call;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls by which recovery points are taken and followed. */
public interface PointCalls {
    /**
     * From the standby's driver to the writer's: runs a round. The standby says what it has, so the writer keeps no
     * state between rounds, and holds no commit for a standby that is away.
     *
     * @param since the coordinators' logs in the standby's newest point; null to ask for a whole point
     * @param also partitions to mark even if no commit wrote them
     * @param sweep whether to mark every partition that answers
     */
    record TakePoint(
            String link,
            UUID linkId,
            int generation,
            @Nullable Marks since,
            Set<PartitionId> also,
            boolean sweep) implements Call<PointDelta> {}

    /**
     * A partition that the receiver must lead in exactly this epoch.
     *
     * @param since for a coordinator's log, where to read it from; null not to read it. In {@link NoteMarks}, an offset
     *     that the mark need not pass
     */
    record Led(
            PartitionId partition,
            int leaderEpoch,
            @Nullable Mark since) {}

    /** To a coordinator: says at once what has completed, and counts all that is in flight as stuck. */
    record SurveyCommits(LinkVersion link, List<Led> logs) implements Call<Commits> {}

    /**
     * To a coordinator: as a survey, but first holds new commit markers and waits for those in flight.
     *
     * @param last whether this is a switchover's final point, which holds markers until the link changes
     */
    record HoldCommits(LinkVersion link, UUID round, List<Led> logs, long patienceMs, boolean last)
            implements Call<Commits> {}

    /**
     * @param marks of the transaction logs, above the record that completes each commit
     * @param completed null if they cannot be told
     * @param stuck those that have been in flight for too long to wait for
     * @param patienceMs how long a hold should wait here, going by recent commits
     * @param busy whether a commit is in flight that a hold would wait for
     * @param inFlightMs for how long the oldest commit has been in flight
     */
    record Commits(
            Marks marks,
            @Nullable List<Commit> completed,
            List<Commit> stuck,
            long patienceMs,
            boolean busy,
            long inFlightMs) {}

    /**
     * @param log the partition of the transaction log that it is in
     * @param nextProducerId in the record that completes it; another only if the commit used up the last epoch
     * @param partitions by topic
     */
    record Commit(int log, long producerId, long nextProducerId, Map<String, List<Integer>> partitions) {
        Commit withoutPartitions() {
            return new Commit(log, producerId, nextProducerId, Map.of());
        }

        Stream<PartitionId> partitionsIn(Layout layout) {
            return partitions.entrySet().stream()
                    .flatMap(topic -> topic.getValue().stream().map(index -> layout.find(topic.getKey(), index)))
                    .filter(Objects::nonNull);
        }
    }

    record ReleaseCommits(UUID round) implements Call<Released> {}

    /** @param unbroken whether no commit was let go before this call */
    record Released(boolean unbroken) {}

    /**
     * To a leader: marks its partitions, leaving out those that it cannot vouch for.
     *
     * @param last whether to mark the log end, once that is replicated
     */
    record NoteMarks(LinkVersion link, List<Led> partitions, boolean last) implements Call<Marks> {}

    /** To a group coordinator: which offsets did transactions commit in these logs? */
    record ListInputs(LinkVersion link, List<Led> logs) implements Call<Inputs> {}

    /** @param inputs null if they cannot be told */
    record Inputs(@Nullable List<Input> inputs) {}

    /**
     * @param log the partition of the offsets log that it is in
     * @param leaderEpoch of the last record read, if the consumer said
     */
    record Input(int log, long producerId, String topic, int partition, long offset, int leaderEpoch) {
        public Input at(long otherOffset) {
            return new Input(log, producerId, topic, partition, otherOffset, -1);
        }
    }

    /** From the driver of a standby on release 0.2 to the writer's, to tell the point's age. Later ones take beats. */
    record ReadLogEnds(String link, UUID linkId, int generation) implements Call<LogEnds> {}

    /** @param inFlightMs for how long the oldest commit that is not in these transaction logs has been in flight */
    record LogEnds(Marks marks, long inFlightMs) {}

    /**
     * To a leader on the standby: reads on from each mark, leaving out the partitions that it does not lead. The epochs
     * are the last of the writer's that may be read.
     */
    record ReadStretches(String link, List<Led> partitions) implements Call<Stretches> {}

    record Stretches(List<Stretch> stretches) {}

    /** To a leader on the standby: returns once all these are replicated, or after a short wait. */
    record AwaitMarks(String link, List<Target> targets) implements Call<Reached> {}

    /** @param position an epoch of -1 matches any record */
    record Target(PartitionId partition, Position position) {}

    /** @param targets indexes into the call's list */
    record Reached(List<Integer> targets) {}
}

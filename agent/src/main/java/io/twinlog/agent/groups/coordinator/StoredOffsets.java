package io.twinlog.agent.groups.coordinator;

import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.CommitLimit;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.jspecify.annotations.Nullable;

/** Holds every offset on a log between that log's start and its cut, whichever link its group is in. Some cuts are made only later. */
public final class StoredOffsets {
    public interface Ends {
        /** Null if the offset is left alone. */
        @Nullable
        Position find(String group, PartitionId partition, Commit commit);
    }

    /** The cuts of the shard's own link, which the driver may not have stored yet. */
    private record Own(Cuts cuts, boolean settling) {}

    private StoredOffsets() {}

    /**
     * Returns the groups that had read lost records.
     *
     * @param settling whether no client has committed in this generation of the shard's link yet
     */
    public static Set<String> clampAll(Shard shard, Cuts cuts, boolean settling, List<CoordinatorRecord> records) {
        Set<String> rewound = new HashSet<>();
        for (String group : cuts.lossy() || shard.anyLinkFailedOver() ? shard.allNames() : List.<String>of()) {
            shard.offsets(group).forEach((slot, commit) -> {
                Own own = new Own(cuts, settling);
                Commit kept = within(shard, own, limit(shard, own, group, slot, commit), slot, commit);
                if (kept.offset() != commit.offset()) {
                    records.add(GroupRecords.offset(group, slot, kept));
                }
                if (kept.offset() < commit.offset()) {
                    rewound.add(ShareOffsets.owner(group));
                }
            });
        }
        return rewound;
    }

    /**
     * For logs that are truncated with no promotion: at a rejoin, and when a copy leaves its link.
     *
     */
    public static void lowerAll(Shard shard, Ends ends, List<CoordinatorRecord> records) {
        for (String group : shard.allNames()) {
            shard.offsets(group).forEach((slot, commit) -> {
                PartitionId partition = shard.covers(slot) ? shard.partition(slot, commit.topicId()) : null;
                Position end = partition == null ? null : ends.find(group, partition, commit);
                if (end != null && commit.offset() > end.offset()) {
                    records.add(GroupRecords.offset(group, slot, commit.loweredTo(end)));
                }
            });
        }
    }

    /** An offset as it will be once {@link #clampAll} has run; null if there is none, or while it awaits its cut. */
    public static @Nullable Commit served(Shard shard, String group, Slot slot) {
        Commit commit = shard.offset(group, slot);
        if (commit == null) {
            return null;
        }
        CommitLimit limit = limit(shard, null, group, slot, commit);
        return limit instanceof CommitLimit.Pending ? null : within(shard, null, limit, slot, commit);
    }

    /** A copy's start can pass an offset whose successor is not safe yet. Out of range, the group would skip to the end. */
    private static Commit within(Shard shard, @Nullable Own own, CommitLimit limit, Slot slot, Commit commit) {
        if (!(limit instanceof CommitLimit.At at)) {
            return commit;
        }
        if (commit.offset() > at.end().offset()) {
            return commit.loweredTo(at.end());
        }
        Cuts cuts = cuts(shard, own, slot);
        PartitionId partition = shard.partition(slot, commit.topicId());
        Position start =
                cuts == null || partition == null ? null : cuts.starts().get(partition);
        return start != null && commit.offset() >= 0 && commit.offset() < start.offset()
                ? new Commit(start, "", commit.timestampMs(), commit.expiresMs(), commit.topicId())
                : commit;
    }

    private static @Nullable Cuts cuts(Shard shard, @Nullable Own own, Slot slot) {
        Shard topics = shard.ofTopic(slot.topic());
        return topics == null ? null : topics == shard && own != null ? own.cuts() : topics.cuts();
    }

    /** A late cut opens its partition before {@link #clampAll} has run, so answers are clamped too. */
    public static void clampAnswer(Shard shard, OffsetFetchResponseGroup answer) {
        for (var topic : answer.topics()) {
            GroupMark.Failover failover = shard.failoverOf(topic.name());
            for (var partition : topic.partitions()) {
                Slot slot = new Slot(topic.name(), partition.partitionIndex());
                Commit commit = shard.offset(answer.groupId(), slot);
                CommitLimit limit =
                        commit == null ? new CommitLimit.None() : limit(shard, null, answer.groupId(), slot, commit);
                if (limit instanceof CommitLimit.Pending) {
                    partition
                            .setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code())
                            .setCommittedOffset(-1)
                            .setCommittedLeaderEpoch(-1);
                } else if (limit instanceof CommitLimit.At at
                        && partition.committedOffset() > at.end().offset()) {
                    partition
                            .setCommittedOffset(at.end().offset())
                            .setCommittedLeaderEpoch(-1)
                            .setMetadata("");
                } else if (commit != null && partition.committedOffset() == commit.offset()) {
                    long raised = within(shard, null, limit, slot, commit).offset();
                    if (raised > commit.offset()) {
                        partition
                                .setCommittedOffset(raised)
                                .setCommittedLeaderEpoch(-1)
                                .setMetadata("");
                    }
                }
                // A client that repeated it in its commits would look stale.
                if (failover != null && EpochBands.bandOf(partition.committedLeaderEpoch()) < failover.generation()) {
                    partition.setCommittedLeaderEpoch(-1);
                }
            }
        }
    }

    private static CommitLimit limit(Shard shard, @Nullable Own own, String group, Slot slot, Commit commit) {
        Shard topics = shard.ofTopic(slot.topic());
        Cuts cuts = cuts(shard, own, slot);
        PartitionId partition = cuts == null || !cuts.lossy() ? null : shard.partition(slot, commit.topicId());
        if (topics == null || cuts == null || partition == null) {
            return new CommitLimit.None();
        }
        boolean old = topics.access() == GroupAccess.CLOSED
                || topics.precedesMark(group, slot)
                || commit.position().leaderEpoch() == uncheckedEpoch(cuts.generation());
        Shard groups = shard.ofGroup(group);
        if (!old && groups != null && !groups.covers(slot)) {
            // It may have come with the later failover of its own link, from a log that had yet to be truncated.
            boolean crossed = (groups == shard && own != null && own.settling())
                    || (groups.cuts() != null && groups.precedesMark(group, slot));
            old = crossed
                    && (commit.hasEpoch()
                            ? EpochBands.bandOf(commit.position().leaderEpoch()) < cuts.generation()
                            : !topics.notes().hasRejoined());
        }
        return old ? CommitLimit.of(cuts, partition, cuts.generation() - 1) : new CommitLimit.None();
    }

    /** Whoever has this epoch with an offset has yet to check it against the cut. */
    public static int uncheckedEpoch(int generation) {
        return EpochBands.firstEpoch(generation) - 1;
    }
}

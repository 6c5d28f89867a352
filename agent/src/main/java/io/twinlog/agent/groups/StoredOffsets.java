package io.twinlog.agent.groups;

import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.CommitLimit;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.PartitionId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;

/** Holds the offsets that a promoted coordinator already has to the cuts, some of which may be made only later. */
final class StoredOffsets {
    private StoredOffsets() {}

    /**
     * Returns the groups that had read lost records.
     *
     * @param allAreOld whether no client has committed in this generation yet
     */
    static Set<String> clampAll(Shard shard, Cuts cuts, boolean allAreOld, List<CoordinatorRecord> records) {
        Set<String> rewound = new HashSet<>();
        for (String group : cuts.lossy() ? shard.names() : List.<String>of()) {
            for (Slot slot : shard.slots(group)) {
                Commit commit = shard.offset(group, slot);
                if (commit != null
                        && limit(shard, cuts, allAreOld, group, slot) instanceof CommitLimit.At at
                        && commit.offset() > at.end().offset()) {
                    records.add(GroupRecords.offset(group, slot, commit.loweredTo(at.end())));
                    rewound.add(ShareOffsets.owner(group));
                }
            }
        }
        return rewound;
    }

    /** A group's offsets as they will be once {@link #clampAll} has run. Fails while one of them awaits its cut. */
    static Map<Slot, Commit> clamped(Shard shard, String group) {
        Cuts cuts = shard.cuts();
        Map<Slot, Commit> offsets = shard.offsets(group);
        offsets.replaceAll((slot, commit) -> {
            CommitLimit limit = cuts == null ? new CommitLimit.None() : limit(shard, cuts, false, group, slot);
            if (limit instanceof CommitLimit.Pending) {
                throw new NoAnswer(slot + " has not been cut yet");
            }
            return limit instanceof CommitLimit.At at
                            && commit.offset() > at.end().offset()
                    ? commit.loweredTo(at.end())
                    : commit;
        });
        return offsets;
    }

    /** A late cut opens its partition before {@link #clampAll} has run, so answers are clamped too. */
    static void clampAnswer(Shard shard, Cuts cuts, OffsetFetchResponseGroup answer) {
        for (var topic : answer.topics()) {
            for (var partition : topic.partitions()) {
                CommitLimit limit =
                        limit(shard, cuts, false, answer.groupId(), new Slot(topic.name(), partition.partitionIndex()));
                if (limit instanceof CommitLimit.Pending) {
                    partition
                            .setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code())
                            .setCommittedOffset(-1)
                            .setCommittedLeaderEpoch(-1);
                } else if (limit instanceof CommitLimit.At at
                        && partition.committedOffset() > at.end().offset()) {
                    partition
                            .setCommittedOffset(at.end().offset())
                            .setCommittedLeaderEpoch(at.end().leaderEpoch())
                            .setMetadata("");
                }
            }
        }
    }

    private static CommitLimit limit(Shard shard, Cuts cuts, boolean old, String group, Slot slot) {
        Commit commit = shard.offset(group, slot);
        PartitionId partition = commit == null ? null : shard.partition(slot, commit.topicId());
        if (commit == null || partition == null || !cuts.lossy() || !(old || shard.precedesMark(group, slot))) {
            return new CommitLimit.None();
        }
        if (shard.covers(slot)) {
            return CommitLimit.of(cuts, partition, cuts.generation() - 1);
        }
        // Another link's topic, which the same disaster may have cut too.
        Cuts theirs = shard.cutsOf(slot);
        return theirs == null
                        || !theirs.lossy()
                        || EpochBands.bandOf(Math.max(0, commit.position().leaderEpoch())) >= theirs.generation()
                ? new CommitLimit.None()
                : CommitLimit.of(theirs, partition, theirs.generation() - 1);
    }
}

package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.CommitLimit;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.Verdict;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the {@link Verdict} to commits that may count records which a failover lost. */
final class StaleCommits {
    private static final Logger LOG = LoggerFactory.getLogger(StaleCommits.class);

    private final BandEnds bandEnds;
    private final Committers committers;

    StaleCommits(Broker broker) {
        bandEnds = new BandEnds(broker);
        committers = new Committers(broker);
    }

    /** Throws to refuse the whole request. */
    void judge(Shard shard, Cuts cuts, String connection, CommitRequest request) {
        GroupMark.Failover failover = Objects.requireNonNull(shard.mark()).failover();
        if (failover == null) {
            return;
        }
        List<BandEnds.Question> unknown = new ArrayList<>();
        boolean recent = failover.isRecent(System.currentTimeMillis());
        List<Slot> refused = new ArrayList<>();
        for (CommitRequest.Entry entry : request.entries()) {
            PartitionId partition = shard.partition(entry.slot(), Commit.NO_TOPIC_ID);
            if (partition == null || !shard.covers(entry.slot())) {
                continue;
            }
            Commit present = shard.offset(request.group(), entry.slot());
            long stored = present == null ? -1 : present.offset();
            Position position = entry.position();
            boolean upToDate = committers.isUpToDate(shard.link(), connection, request, entry);
            boolean member = request.byMember() && !committers.isDoubted(shard.link(), connection, request, entry);
            boolean believed = Verdict.isBelieved(position, stored, member, upToDate, recent);
            Position end = end(cuts, failover, partition, position.leaderEpoch(), believed, unknown);
            Verdict verdict =
                    end == null ? Verdict.STORE : Verdict.of(position, end.offset(), stored, member, upToDate, recent);
            if (verdict != Verdict.STORE && position.leaderEpoch() < 0) {
                committers.doubt(shard.link(), connection, request, entry);
            }
            if (end != null && verdict == Verdict.LOWER) {
                lower(request, entry, end);
            } else if (verdict == Verdict.REFUSE) {
                refused.add(entry.slot());
            }
        }
        if (!unknown.isEmpty()) {
            bandEnds.ask(unknown);
            throw new CoordinatorLoadInProgressException("Looking up where an earlier generation ends.");
        }
        if (!refused.isEmpty()) {
            LOG.info(
                    "Refused group {} a commit past the failover's cut in {}; connection {} must first read the group's offsets",
                    request.group(),
                    refused,
                    connection);
            // What a dismissed member is told, and handled in the same way.
            throw new UnknownMemberIdException("This position may date from before a failover.");
        }
    }

    /** Null if there is no limit, or if it is not known yet and was added to {@code unknown}. */
    private @Nullable Position end(
            Cuts cuts,
            GroupMark.Failover failover,
            PartitionId partition,
            int epoch,
            boolean believed,
            List<BandEnds.Question> unknown) {
        int band = epoch >= 0 ? EpochBands.bandOf(epoch) : failover.generation() - 1;
        if (band >= failover.generation()) {
            return null;
        }
        CommitLimit limit = CommitLimit.of(cuts, partition, band);
        if (limit instanceof CommitLimit.Pending) {
            throw new CoordinatorLoadInProgressException("A partition has not been cut yet.");
        }
        if (limit instanceof CommitLimit.At at) {
            return at.end();
        }
        // Without an epoch there is nothing to ask about a partition that is newer than the last flip.
        if (believed || (epoch < 0 && cuts.positions().get(partition) == null)) {
            return null;
        }
        var question = new BandEnds.Question(partition, band, cuts.generation());
        Position end = bandEnds.get(question);
        if (end == null) {
            unknown.add(question);
        }
        return end;
    }

    private static void lower(CommitRequest request, CommitRequest.Entry entry, Position end) {
        LOG.info(
                "Group {} committed offset {} of {}, past what a failover kept; storing {}",
                request.group(),
                entry.position().offset(),
                entry.slot(),
                end.offset());
        entry.lower().accept(end);
    }
}

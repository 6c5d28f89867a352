package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.groups.coordinator.CommitRequest;
import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.coordinator.StoredOffsets;
import io.twinlog.agent.groups.ends.BandEnds;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.CommitLimit;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.Start;
import io.twinlog.core.groups.Verdict;
import io.twinlog.core.groups.Verdict.Sender;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Position;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.requests.RequestContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the {@link Verdict} to commits that may count records which a failover lost. */
public final class StaleCommits {
    private static final Logger LOG = LoggerFactory.getLogger(StaleCommits.class);

    /**
     * A partition that a failover has cut, by the link of its topic, which need not be the group's.
     *
     * @param cuts null if the other cluster writes it, or it came by a move
     */
    private record Log(
            PartitionId partition, Link link, @Nullable Cuts cuts, GroupMark.Failover failover) {
        static @Nullable Log of(Shard shard, Slot slot) {
            Shard its = shard.ofTopic(slot.topic());
            PartitionId partition = shard.partition(slot, Commit.NO_TOPIC_ID);
            GroupMark.Failover failover = shard.failoverOf(slot.topic());
            if (its == null || partition == null || failover == null) {
                return null;
            }
            // Its log knows where a generation ends only once it has rejoined.
            boolean known = its.followsFlip() || its.link().phase() == Phase.FOLLOWING;
            return known ? new Log(partition, its.link(), its.cuts(), failover) : null;
        }
    }

    private final BandEnds bandEnds;
    private final Committers committers;
    private final Returns returns;

    public StaleCommits(Broker broker, Returns returns) {
        this.returns = returns;
        bandEnds = new BandEnds(broker);
        committers = new Committers(broker);
    }

    /** Throws to refuse the whole request. */
    public void judge(Shard shard, RequestContext client, CommitRequest request) {
        String connection = client.connectionId;
        if (Returns.mayBeOldWork(shard, request)
                || (Returns.leftUnheard(shard, client, request) && !committers.hasRead(shard, connection, request))) {
            LOG.info(
                    "Refused group {} a commit of member {}, which has not polled since a failover dismissed it",
                    request.group(),
                    request.memberId());
            throw stale();
        }
        // An abort sends a transaction's consumer back. And only a following listener's clients cross by themselves.
        if (!request.byMember()
                && !request.transactional()
                && shard.follows(client)
                && !committers.hasRead(shard, connection, request)
                && OwnPositions.refuses(shard, client, request, returns, bandEnds)) {
            LOG.info(
                    "Refused group {} a commit that may pass records whose results a failover lost; connection {} must first read the group's offsets",
                    request.group(),
                    connection);
            throw stale();
        }
        List<BandEnds.Question> unknown = new ArrayList<>();
        List<Slot> refused = new ArrayList<>();
        for (CommitRequest.Entry entry : request.entries()) {
            Log log = Log.of(shard, entry.slot());
            if (log != null && judge(shard, log, client, request, entry, unknown) == Verdict.REFUSE) {
                refused.add(entry.slot());
            }
        }
        bandEnds.require(unknown);
        if (!refused.isEmpty()) {
            LOG.info(
                    "Refused group {} a commit past the failover's cut in {}; connection {} must first read the group's offsets",
                    request.group(),
                    refused,
                    connection);
            throw stale();
        }
    }

    /** What a dismissed member is told, and handled in the same way. */
    private static UnknownMemberIdException stale() {
        return new UnknownMemberIdException("This position may date from before a failover.");
    }

    private Verdict judge(
            Shard shard,
            Log log,
            RequestContext client,
            CommitRequest request,
            CommitRequest.Entry sent,
            List<BandEnds.Question> unknown) {
        String connection = client.connectionId;
        int epoch = sent.position().leaderEpoch();
        boolean misleads = EpochBands.bandOf(epoch) < log.failover().generation()
                && !Clients.commitsEpochOfLastRecord(client, epoch);
        CommitRequest.Entry entry = misleads ? sent.withoutEpoch() : sent;
        Commit present = StoredOffsets.served(shard, request.group(), entry.slot());
        Commit unchecked = present == null ? shard.offset(request.group(), entry.slot()) : null;
        if (unchecked != null && entry.position().offset() <= unchecked.offset()) {
            // Its partition awaits the cut, and must not hold up the others.
            entry.lower()
                    .accept(new Position(
                            entry.position().offset(),
                            StoredOffsets.uncheckedEpoch(log.link().generation())));
            return Verdict.STORE;
        }
        Start start = present == null && request.byMember() ? shard.notes().start(request.group(), entry.slot()) : null;
        boolean kept = start != null && start.state() == Start.State.KEPT;
        if (kept) {
            // What it made of any surviving record may be lost. Its start bounds nothing, since it may have begun at
            // "earliest".
            Position cut = end(log, -1, unknown);
            if (cut != null && Math.min(entry.position().offset(), cut.offset()) > 0) {
                returns.dismissKept(shard, request.group());
                throw stale();
            }
        }
        Sender sender = Sender.STRANGER;
        if (committers.hasRead(shard, connection, request)
                || committers.wentBack(log.link(), connection, request, entry)) {
            sender = Sender.UP_TO_DATE;
        } else if (request.byMember() && !committers.isDoubted(log.link(), connection, request, entry)) {
            // An earlier release's failover left no note of whom it kept.
            sender = kept || (present == null && shard.recentFailover() != null)
                    ? Sender.KEPT_MEMBER
                    : Sender.UP_TO_DATE;
        }
        long stored = present == null ? -1 : present.offset();
        Position position = entry.position();
        Position end = Verdict.isBelieved(position, stored, sender) ? null : end(log, position.leaderEpoch(), unknown);
        if (end != null && present != null && isEcho(position, present.position(), end)) {
            position = new Position(position.offset(), -1);
            end = end(log, -1, unknown);
        }
        Verdict verdict = end == null ? Verdict.STORE : Verdict.of(position, end.offset(), stored, sender);
        if (verdict == Verdict.REFUSE && present != null && isForMember(shard, client, request, entry.slot())) {
            return Verdict.STORE;
        }
        if (verdict != Verdict.STORE && position.leaderEpoch() < 0) {
            committers.doubt(log.link(), connection, request, entry);
        }
        if (end != null && verdict == Verdict.LOWER) {
            lower(request, entry, present != null && stored > end.offset() ? present.position() : end);
        }
        return verdict;
    }

    /**
     * Sarama's transactions name no member. A classic member that holds the partition has fetched its offset since the
     * failover, though perhaps from another coordinator, or before a later switchover.
     */
    private static boolean isForMember(Shard shard, RequestContext client, CommitRequest request, Slot slot) {
        if (!request.transactional() || request.byMember() || Clients.isJava(client) || !shard.covers(slot)) {
            return false;
        }
        String holder = shard.holders(request.group()).get(slot);
        return holder != null && Memberships.isClassic(shard.group(request.group()), holder);
    }

    /** A Sarama that does not give its name is known by repeating an epoch that release 0.3.0 handed out. */
    private static boolean isEcho(Position committed, Position stored, Position end) {
        return committed.leaderEpoch() >= 0
                && committed.leaderEpoch() == stored.leaderEpoch()
                && stored.offset() > end.offset();
    }

    /** Null if there is no limit, or if it is not known yet and was added to {@code unknown}. */
    private @Nullable Position end(Log log, int epoch, List<BandEnds.Question> unknown) {
        int band = epoch >= 0 ? EpochBands.bandOf(epoch) : log.failover().generation() - 1;
        if (band >= log.failover().generation()) {
            return null;
        }
        Cuts cuts = log.cuts();
        CommitLimit limit = cuts == null ? null : CommitLimit.of(cuts, log.partition(), band);
        if (limit instanceof CommitLimit.Pending) {
            throw new CoordinatorLoadInProgressException("A partition has not been cut yet.");
        }
        if (limit instanceof CommitLimit.At at) {
            return at.end();
        }
        // Without an epoch there is nothing to ask about a partition that is newer than the last flip.
        if (epoch < 0
                && cuts != null
                && cuts.positions().get(log.partition()) == null
                && log.link().state().moves() == 0) {
            return null;
        }
        var question = new BandEnds.Question(log.partition(), band, log.link().generation());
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

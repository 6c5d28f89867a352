package io.twinlog.agent.mirror.replicas;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Doubts;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Openings;
import io.twinlog.agent.log.EpochCheckpoints;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.Moves;
import io.twinlog.agent.mirror.lossy.DroppedSuffixes;
import io.twinlog.agent.mirror.writer.ElectedLineages;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.Lineage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.metadata.LeaderRecoveryState;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** What a linked partition needs while Kafka makes this broker its leader. Kafka's metadata thread runs the elections. */
public final class Elections {
    private final Broker broker;
    private final Absences absences;
    public final ElectedLineages lineages;
    private volatile @Nullable Thread electing;

    private boolean newLeader;
    private @Nullable Partition elected;
    private boolean truncated;

    /** Leaders that stay closed until they have aborted what an earlier generation left open. */
    private final Map<TopicPartition, Unfinished> unfinished = new ConcurrentHashMap<>();

    private record Unfinished(Leader leader, long oldGenerationEnd) {}

    public Elections(Broker broker, Absences absences) {
        this.broker = broker;
        this.absences = absences;
        lineages = new ElectedLineages(broker);
    }

    public void begin(Partition partition) {
        electing = Thread.currentThread();
        newLeader = !partition.isLeader();
        elected = partition;
        var log = partition.log();
        if (newLeader && log.isDefined() && !absences.of(log.get()).isEmpty()) {
            Moves.interrupt(broker.server().replicaManager(), partition);
        }
    }

    /** Whether Kafka is recording the start of a local epoch, as opposed to an appended batch's. */
    public boolean isElecting() {
        return electing == Thread.currentThread();
    }

    /**
     * Runs as Kafka records the new epoch: the log exists, the partition is locked, and nobody can read it yet.
     *
     * @return whether the epoch must stay out of the log's history
     */
    public boolean beforeEpoch(UnifiedLog log, int localEpoch) {
        electing = null;
        List<Absences.Note> notes = newLeader ? absences.of(log) : List.of();
        if (!Logs.isMirrored(broker.view(), log.topicPartition().topic()) && notes.isEmpty()) {
            // A start replays the last run's leaders, and Kafka would move that epoch's start to the log's end. Shadows
            // align by it.
            return Shadow.ofSource(log.topicPartition().topic()).isPresent()
                    && !broker.links().isEmpty()
                    && !broker.isCurrent(broker.view());
        }
        if (newLeader) {
            EpochCheckpoints.recoverEarliest(log);
        }
        long keepBelow = notes.isEmpty() || isSpared(log) ? log.logEndOffset() : Absences.keepBelow(log, notes);
        if (newLeader) {
            keepBelow = Math.min(keepBelow, droppedSuffixStart(log));
        }
        Partition partition = Objects.requireNonNull(elected);
        truncated = keepBelow < log.logEndOffset();
        if (truncated) {
            // A copy can get again what compaction removed for the sake of its suffix. Any other log keeps what it has.
            boolean copy = Logs.isCopy(broker.view(), partition.topic());
            long offset = copy ? Truncations.followerOffset(broker, log, keepBelow) : keepBelow;
            broker.service(IntactCopies.class).mayHaveShrunk(partition.topicPartition());
            // A move's log too, which the partition does not know yet after a restart.
            partition.truncateTo(offset, true);
            partition.truncateTo(offset, false);
        }
        if (Logs.isCopy(broker.view(), partition.topic())) {
            lineages.forget(log);
        } else if (newLeader) {
            lineages.elected(log, localEpoch);
        }
        if (!broker.isCurrent(broker.view())) {
            return true;
        }
        findUnfinishedCut(new Leader(broker, partition, LinkView.id(log), localEpoch), notes);
        return truncated
                || Logs.isCopy(broker.view(), partition.topic())
                || broker.service(Openings.class).awaitsCut(log);
    }

    /** An old disk was not absent at the rejoin, so it has no note. A log that holds its generation's cut keeps all below it. */
    private long droppedSuffixStart(UnifiedLog log) {
        Link link = broker.view().linkOfTopic(log.topicPartition().topic());
        Position cut = link == null || !link.state().inOffice()
                ? null
                : broker.view()
                        .cutsOf(link, LinkView.id(log))
                        .map(cuts -> cuts.positions().get(LinkView.id(log)))
                        .orElse(null);
        if (link == null || cut == null || log.isEmpty()) {
            return log.logEndOffset();
        }
        Lineage lineage = Logs.lineage(log);
        Position end = lineage.position(lineage.end());
        if (end.equals(cut) || end.leaderEpoch() < 0 || EpochBands.bandOf(end.leaderEpoch()) >= link.generation()) {
            return lineage.end();
        }
        long start = broker.service(DroppedSuffixes.class).startIn(link, LinkView.id(log), lineage, cut);
        return lineage.lacks(cut) ? start : Math.max(start, cut.offset());
    }

    /** A note takes only records. An empty log may have no epoch to show that it has followed since, but a clean election does. */
    private boolean isSpared(UnifiedLog log) {
        PartitionRegistration state = Logs.registration(broker, log.topicPartition());
        return log.isEmpty() && state != null && state.leaderRecoveryState == LeaderRecoveryState.RECOVERED;
    }

    /** A replica that missed the cut lacks its markers, and no coordinator knows those transactions. */
    private void findUnfinishedCut(Leader leader, List<Absences.Note> notes) {
        Link link = broker.view().linkOfTopic(leader.name().topic());
        long end = link != null
                ? oldGenerationEnd(link, leader.log())
                : notes.stream()
                        .mapToLong(note -> Logs.lineage(leader.log()).startOfBand(note.band()))
                        .max()
                        .orElse(0);
        if (end > 0 && !leader.openBelow(end).isEmpty()) {
            unfinished.put(leader.name(), new Unfinished(leader, end));
        }
    }

    /** Below where open transactions must be aborted. The epochs alone would not do: retention moves their start past live ones. */
    private long oldGenerationEnd(Link link, UnifiedLog log) {
        Cuts cuts = broker.view().cutsOf(link, LinkView.id(log)).orElse(null);
        Position cut = cuts == null ? null : cuts.positions().get(LinkView.id(log));
        if (cuts == null || cut == null) {
            return 0;
        }
        Lineage lineage = Logs.lineage(log);
        long end = Math.min(cut.offset(), lineage.startOfBand(link.generation()));
        if (cuts.ending().leadersAbort()) {
            return end;
        }
        // A switchover aborts nothing, but a replica that missed it may have missed the failover before it too.
        return end < cut.offset() ? lineage.startOfBand(link.generation() - 1) : 0;
    }

    public void end(Partition partition) {
        electing = null;
        elected = null;
        if (truncated) {
            truncated = false;
            Leader leader = new Leader(
                    broker, partition, LinkView.id(partition.localLogOrException()), partition.getLeaderEpoch());
            leader.exclusive(() -> true, leader::lowerEpochStart);
        }
    }

    /** Whether a leader has yet to finish the cut that it missed. */
    public boolean isUnfinished(Partition partition) {
        return !unfinished.isEmpty() && unfinished.containsKey(partition.topicPartition());
    }

    /** Like any write, an abort marker needs the lease, and a log that is not in doubt. */
    public void finishCuts() {
        unfinished.values().removeIf(cut -> {
            Leader leader = cut.leader();
            Link link = broker.view().linkOfTopic(leader.name().topic());
            return Logs.isCopy(broker.view(), leader.name().topic())
                    || leader.partition().getLeaderEpoch() > leader.localEpoch()
                    || leader.partition().log().isEmpty()
                    || leader.exclusive(
                            () -> link == null
                                    || (link.phase().takesWrites()
                                            && broker.service(Leases.class).holds(link)
                                            && !broker.service(Doubts.class).isInDoubt(link, leader.id())),
                            () -> leader.abortBelow(cut.oldGenerationEnd()));
        });
    }
}

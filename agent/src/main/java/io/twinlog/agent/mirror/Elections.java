package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.Openings;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** What a linked partition needs while Kafka makes this broker its leader. Kafka's metadata thread runs the elections. */
final class Elections {
    private final Broker broker;
    private final Absences absences;
    private volatile @Nullable Thread electing;
    private @Nullable Map<PartitionId, List<Absences.Note>> notes;
    private boolean newLeader;
    private @Nullable Partition elected;
    private boolean truncated;

    /** Leaders that stay closed until they have aborted what an earlier generation left open. */
    private final Map<TopicPartition, Leader> unfinished = new ConcurrentHashMap<>();

    Elections(Broker broker, Absences absences) {
        this.broker = broker;
        this.absences = absences;
    }

    void newView() {
        notes = null;
    }

    void begin(Partition partition) {
        electing = Thread.currentThread();
        newLeader = !partition.isLeader();
        elected = partition;
    }

    /** Whether Kafka is recording the start of a local epoch, as opposed to an appended batch's. */
    boolean isElecting() {
        return electing == Thread.currentThread();
    }

    /**
     * Runs as Kafka records the new epoch: the log exists, the partition is locked, and nobody can read it yet.
     *
     * @return whether the epoch must stay out of the log's history
     */
    boolean beforeEpoch(UnifiedLog log, int localEpoch) {
        electing = null;
        if (notes == null) {
            notes = absences.mine(broker.view());
        }
        long keepBelow =
                newLeader ? Absences.keepBelow(log, notes.getOrDefault(Logs.id(log), List.of())) : log.logEndOffset();
        Partition partition = Objects.requireNonNull(elected);
        truncated = keepBelow < log.logEndOffset();
        if (truncated) {
            partition.truncateTo(keepBelow, false);
        }
        if (!Logs.isCurrent(broker, broker.view())) {
            return true;
        }
        findUnfinishedCut(partition, log, localEpoch);
        return truncated
                || Logs.isCopy(broker.view(), partition.topic())
                || broker.service(Openings.class).awaitsCut(log);
    }

    /** A replica that missed the cut lacks its markers, and no coordinator knows those transactions. */
    private void findUnfinishedCut(Partition partition, UnifiedLog log, int localEpoch) {
        Link link = broker.view().linkOfTopic(partition.topic());
        Leader leader = new Leader(broker, partition, Logs.id(log), localEpoch);
        if (link != null
                && oldGenerationEnd(link, log) > 0
                && !leader.openBelow(oldGenerationEnd(link, log)).isEmpty()) {
            unfinished.put(leader.name(), leader);
        }
    }

    /** 0 without a cut. The epochs alone would not do: retention moves their start past transactions that are live. */
    private long oldGenerationEnd(Link link, UnifiedLog log) {
        return Logs.cuts(broker.view(), link)
                .map(cuts -> cuts.positions().get(Logs.id(log)))
                .map(cut -> Math.min(cut.offset(), Logs.lineage(log).startOfBand(link.generation())))
                .orElse(0L);
    }

    void end(Partition partition) {
        electing = null;
        elected = null;
        if (truncated) {
            truncated = false;
            Leader leader =
                    new Leader(broker, partition, Logs.id(partition.localLogOrException()), partition.getLeaderEpoch());
            leader.exclusive(() -> true, leader::lowerEpochStart);
        }
    }

    /** Whether a leader has yet to finish the cut that it missed. */
    boolean isUnfinished(Partition partition) {
        return !unfinished.isEmpty() && unfinished.containsKey(partition.topicPartition());
    }

    /** Like any write, an abort marker needs the lease. */
    void finishCuts() {
        unfinished.values().removeIf(leader -> {
            Link link = broker.view().linkOfTopic(leader.name().topic());
            return link == null
                    || !link.phase().writerSide()
                    || leader.partition().getLeaderEpoch() > leader.localEpoch()
                    || leader.partition().log().isEmpty()
                    || leader.exclusive(
                            () -> link.phase().takesWrites()
                                    && broker.service(Leases.class).holds(link),
                            () -> leader.abortBelow(oldGenerationEnd(link, leader.log())));
        });
    }
}

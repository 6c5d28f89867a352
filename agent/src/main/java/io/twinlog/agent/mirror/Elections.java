package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Openings;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import java.util.List;
import java.util.Map;
import kafka.cluster.Partition;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** What a linked partition needs while Kafka makes this broker its leader. Only Kafka's metadata thread changes it. */
final class Elections {
    private final Broker broker;
    private final Absences absences;
    private volatile @Nullable Thread electing;
    private @Nullable Map<PartitionId, List<Absences.Note>> notes;
    private boolean newLeader;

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
    boolean beforeEpoch(UnifiedLog log) {
        electing = null;
        if (notes == null) {
            notes = absences.mine(broker.view());
        }
        long keepBelow =
                newLeader ? Absences.keepBelow(log, notes.getOrDefault(Logs.id(log), List.of())) : log.logEndOffset();
        if (keepBelow < log.logEndOffset()) {
            Logs.partition(broker, log.topicPartition())
                    .orElseThrow(() -> new IllegalStateException(log.name() + " is not online"))
                    .truncateTo(keepBelow, false);
            return true;
        }
        return Logs.isCopy(broker.view(), log.topicPartition().topic())
                || broker.service(Openings.class).awaitsCut(log);
    }

    void end(Partition partition) {
        electing = null;
        LinkView view = broker.view();
        Link link = view.linkOfTopic(partition.topic());
        if (link == null || !newLeader || partition.log().isEmpty()) {
            return;
        }
        Leader leader =
                new Leader(broker, partition, Logs.id(partition.localLogOrException()), partition.getLeaderEpoch());
        leader.exclusive(() -> true, () -> {
            leader.lowerEpochStart();
            // A replica that missed the cut lacks its markers, and no coordinator knows those transactions.
            if (Logs.cuts(view, link)
                    .filter(cuts -> cuts.positions().get(leader.id()) != null)
                    .isPresent()) {
                leader.abortBelow(Logs.lineage(leader.log()).startOfBand(link.generation()));
            }
        });
    }
}

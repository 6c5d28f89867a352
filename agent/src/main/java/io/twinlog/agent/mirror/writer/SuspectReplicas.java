package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LastRun;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Logs;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;
import org.jspecify.annotations.Nullable;

/**
 * After a start on disks that may have lost the ends of their logs: the replicas that Kafka may elect by itself before they
 * have caught up. Its flag for an unclean election would not do, since it is not set without eligible leader replicas.
 */
public final class SuspectReplicas {
    private final Broker broker;
    private final LastRun lastRun;
    /** Null until the metadata shows this run's registration, which takes the broker out of every ISR that has another. */
    private volatile @Nullable Set<TopicPartition> suspects;

    public SuspectReplicas(Broker broker, LastRun lastRun) {
        this.broker = broker;
        this.lastRun = lastRun;
    }

    /** Before Kafka applies the view's leaders. */
    public void see(LinkView view) {
        Set<TopicPartition> known = suspects;
        var registration = view.image().cluster().broker(broker.brokerId());
        if (known != null) {
            known.removeIf(name -> !mayLeadAsItIs(Logs.registration(broker, name)));
        } else if (registration != null
                && registration.epoch() == broker.server().lifecycleManager().brokerEpoch()) {
            suspects = find(view);
        }
    }

    private Set<TopicPartition> find(LinkView view) {
        Set<TopicPartition> found = ConcurrentHashMap.newKeySet();
        view.image().topics().topicsByName().forEach((name, topic) -> {
            if (Logs.linkOf(view, name) != null
                    || !WrittenLogs.linksOf(view, name).isEmpty()) {
                topic.partitions().forEach((index, state) -> {
                    if (lastRun.mayHaveLostTails() ? mayLeadAsItIs(state) : isOldImage(state)) {
                        found.add(new TopicPartition(name, index));
                    }
                });
            }
        });
        return found;
    }

    /** The controller keeps a broker eligible only if the clean stop that its disks show was that of its last run. */
    private boolean isOldImage(PartitionRegistration state) {
        int self = broker.brokerId();
        return lastRun.stoppedCleanly()
                && Replicas.contains(state.lastKnownElr, self)
                && !Replicas.contains(state.elr, self)
                && !Replicas.contains(state.isr, self);
    }

    private boolean mayLeadAsItIs(@Nullable PartitionRegistration state) {
        int self = broker.brokerId();
        if (state == null) {
            return false;
        }
        if (state.hasLeader() && state.leader != self) {
            return Replicas.contains(state.elr, self);
        }
        return Replicas.contains(state.isr, self)
                || Replicas.contains(state.elr, self)
                || Replicas.contains(state.lastKnownElr, self);
    }

    public boolean contains(TopicPartition name) {
        Set<TopicPartition> known = suspects;
        return known != null && known.contains(name);
    }

    /** Once its doubt is among the {@link Standings}, or with {@code IntactCopies}. */
    public void remove(TopicPartition name) {
        Set<TopicPartition> known = suspects;
        if (known != null) {
            known.remove(name);
        }
    }

    /** Blocks. Until every doubt is in the metadata log, a restart must doubt the disks again. */
    public void releaseDisks(BooleanSupplier allStored) {
        Set<TopicPartition> known = suspects;
        if (known != null && known.isEmpty() && allStored.getAsBoolean()) {
            lastRun.doubtNoted();
        }
    }
}

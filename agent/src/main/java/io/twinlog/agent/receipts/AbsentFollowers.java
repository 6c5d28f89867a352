package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Watermarks;
import io.twinlog.agent.mirror.copy.LinkMirror;
import io.twinlog.core.link.Link;
import java.util.Set;
import java.util.function.IntPredicate;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;

/**
 * Kafka's high watermark also waits for a replica outside the ISR, if that was caught up in the last 30 s and is not fenced.
 * So a standby's broker that came back sooner would stop the receipts of all its copies until it had fetched their backlogs.
 */
final class AbsentFollowers {
    private AbsentFollowers() {}

    /** Forgets when the followers of this broker's copies were caught up, if they are fenced or have just left the ISR. */
    static void forget(Broker broker, LinkView previous, long wallMs) {
        Set<Integer> live = broker.liveBrokers();
        for (Link link : broker.links()) {
            if (link.phase().mirrors() && link.spec().synchronous()) {
                for (Leader leader : Leader.of(broker, view -> LinkMirror.topicsAndShadows(view, link))) {
                    PartitionRegistration before = previous.image()
                            .topics()
                            .getPartition(
                                    LinkView.kafkaId(leader.id().topic()),
                                    leader.id().index());
                    forget(
                            leader,
                            id -> !live.contains(id) || (before != null && Replicas.contains(before.isr, id)),
                            wallMs);
                }
            }
        }
    }

    private static void forget(Leader leader, IntPredicate absent, long wallMs) {
        Set<Integer> inSync = leader.partition().partitionState().maximalIsr();
        Internals.followers(leader.partition()).forEach((id, follower) -> {
            if (!inSync.contains(id) && absent.test(id)) {
                // A new leader's end is not used.
                follower.resetReplicaState(wallMs, 0, true, false);
                Watermarks.raise(leader);
            }
        });
    }
}

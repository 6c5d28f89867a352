package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.mirror.copy.LinkMirror;
import io.twinlog.core.link.Link;
import java.util.Set;

/**
 * Kafka's high watermark also waits for a replica outside the ISR, if that was caught up in the last 30 s and is not fenced.
 * So a standby's broker that came back sooner would stop the receipts of all its copies until it had fetched their backlogs.
 */
final class AbsentFollowers {
    private AbsentFollowers() {}

    /** Forgets when the fenced followers of this broker's copies were caught up, as an election would. */
    static void forget(Broker broker, long wallMs) {
        Set<Integer> live = broker.liveBrokers();
        if (live.containsAll(broker.registeredBrokers())) {
            return;
        }
        for (Link link : broker.links()) {
            if (link.phase().mirrors() && link.spec().synchronous()) {
                Leader.of(broker, view -> LinkMirror.topicsAndShadows(view, link))
                        .forEach(leader -> forget(leader, live, wallMs));
            }
        }
    }

    private static void forget(Leader leader, Set<Integer> live, long wallMs) {
        Set<Integer> inSync = leader.partition().partitionState().maximalIsr();
        Internals.followers(leader.partition()).forEach((id, follower) -> {
            if (!live.contains(id) && !inSync.contains(id)) {
                // A new leader's end is not used.
                follower.resetReplicaState(wallMs, 0, true, false);
            }
        });
    }
}

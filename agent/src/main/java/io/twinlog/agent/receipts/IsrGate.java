package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.LocalMarks;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.gray.Bypasses;
import io.twinlog.core.link.Link;
import kafka.cluster.Partition;
import org.apache.kafka.server.replica.Replica;

/** All that Twinlog adds to Kafka's rules for joining an ISR. It can only keep a follower out, and runs under the partition's lock. */
public final class IsrGate {
    private IsrGate() {}

    /** A follower that joined below the local mark could be elected without records that the standby has. */
    public static boolean hasLocalMark(Partition partition, Replica follower) {
        var log = partition.leaderLogIfLocal();
        return log.isDefined() && follower.stateSnapshot().logEndOffset() >= LocalMarks.of(log.get());
    }

    /** Whether a follower outside the ISR may neither join it nor hold the high watermark back. */
    public static boolean bypasses(Partition partition, int follower) {
        Broker broker = Broker.running();
        return broker != null && bypasses(broker, partition, follower);
    }

    /** A partition that has lost another replica admits it at once, and so does a move that waits for it. */
    public static boolean bypasses(Broker broker, Partition partition, int follower) {
        Link link = Logs.linkOf(broker.view(), partition.topic());
        var log = partition.leaderLogIfLocal();
        return link != null
                && log.isDefined()
                && Bypasses.of(broker, link).has(follower)
                && Bypasses.isEnough(
                        partition.partitionState().isr().size(), log.get().config().minInSyncReplicas)
                && !partition.assignmentState().isAddingReplica(follower);
    }
}

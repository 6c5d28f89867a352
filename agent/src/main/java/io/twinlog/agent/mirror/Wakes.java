package io.twinlog.agent.mirror;

import java.util.Map;
import kafka.cluster.Partition;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.storage.internals.log.FetchPartitionStatus;
import org.jspecify.annotations.Nullable;

/**
 * A waiting fetch looks at all of its partitions whenever one of them wakes it. Mirroring changes many at once, which
 * would take quadratic time. So a fetch that a linked partition wakes first looks at that one alone.
 */
public final class Wakes {
    private static final ThreadLocal<@Nullable Partition> WAKING = new ThreadLocal<>();

    private Wakes() {}

    /** Returns the partition that was waking before, since a request that completes may wake another. */
    public static @Nullable Partition begin(Partition partition) {
        Partition outer = WAKING.get();
        Mirror running = MirrorHooks.mirror;
        WAKING.set(running != null && Logs.linkOf(running.broker.view(), partition.topic()) != null ? partition : null);
        return outer;
    }

    public static void end(@Nullable Partition outer) {
        WAKING.set(outer);
    }

    /** Whether the waking partition is led as the fetch expects, and ends just where the fetch stands. */
    public static boolean bringsNothing(FetchParams fetch, Map<TopicIdPartition, FetchPartitionStatus> partitions) {
        Partition partition = WAKING.get();
        if (partition == null || !partition.isLeader()) {
            return false;
        }
        var log = partition.log();
        var id = partition.topicId();
        FetchPartitionStatus status = log.isDefined() && id.isDefined()
                ? partitions.get(new TopicIdPartition(id.get(), partition.topicPartition()))
                : null;
        return status != null
                && status.fetchInfo().currentLeaderEpoch.orElse(-1) == partition.getLeaderEpoch()
                && status.fetchInfo().fetchOffset
                        == (fetch.isFromFollower()
                                ? log.get().logEndOffset()
                                : log.get().highWatermark());
    }

    static final class Wake {
        @Advice.OnMethodEnter
        static @Nullable Partition enter(@Advice.This Partition partition) {
            return begin(partition);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(@Advice.Enter @Nullable Partition outer) {
            end(outer);
        }
    }

    static final class Look {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(
                @Advice.FieldValue("params") FetchParams fetch,
                @Advice.FieldValue("fetchPartitionStatus") Map<TopicIdPartition, FetchPartitionStatus> partitions) {
            return bringsNothing(fetch, partitions);
        }
    }
}

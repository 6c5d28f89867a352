package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.point.Mark;
import io.twinlog.core.point.PointCalls.Led;
import kafka.cluster.Partition;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** A partition that this broker leads in the epoch that the driver expects. */
record LedLog(Partition partition, UnifiedLog log) {
    static @Nullable LedLog find(Broker broker, ImageLayout layout, Led led) {
        Partition partition = layout.replica(broker.server().replicaManager(), led.partition());
        if (partition == null) {
            return null;
        }
        scala.Option<UnifiedLog> log = partition.leaderLogIfLocal();
        return log.isDefined() && partition.getLeaderEpoch() == led.leaderEpoch()
                ? new LedLog(partition, log.get())
                : null;
    }

    static LedLog require(Broker broker, ImageLayout layout, Led led) {
        LedLog log = find(broker, layout, led);
        if (log == null) {
            throw new NoAnswer("the leader of " + layout.describe(led.partition()) + " is changing");
        }
        return log;
    }

    /**
     * Marks the high watermark, which the standby can reach even if the log's tail is never replicated. Null while a
     * new leader's is below the start of its epoch, since it may then be below markers that were acknowledged.
     */
    @Nullable
    Mark mark() {
        long stable = log.lastStableOffset();
        long offset = log.highWatermark();
        scala.Option<Object> epochStart = partition.leaderEpochStartOffsetOpt();
        if (epochStart.isEmpty() || offset < (Long) epochStart.get()) {
            return null;
        }
        if (offset == 0) {
            return Mark.START;
        }
        // Retention may have removed the last record; the epoch that comes next is then as good.
        int epoch = log.leaderEpochCache()
                .epochForOffset(Math.max(offset - 1, log.logStartOffset()))
                .orElse(partition.getLeaderEpoch());
        return new Mark(offset, epoch, stable);
    }
}

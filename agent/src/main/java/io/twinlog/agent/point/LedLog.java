package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.LocalMarks;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Mark;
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

    /** A new leader's local mark may be below what was acknowledged, until it reaches the start of its epoch. */
    boolean isSettled() {
        return partition.leaderEpochStartOffsetOpt().exists(start -> LocalMarks.of(log) >= (Long) start);
    }

    /** Takes the local mark, which the standby can reach even if the log's tail is never replicated. */
    @Nullable
    Mark mark() {
        return markUpTo(Long.MAX_VALUE);
    }

    /** The same, or an earlier offset. */
    @Nullable
    Mark markUpTo(long limit) {
        if (!isSettled()) {
            return null;
        }
        long stable = LocalMarks.stable(log);
        long offset = Math.min(limit, LocalMarks.of(log));
        if (offset == 0) {
            return Mark.START;
        }
        // Retention may have removed the last record; the epoch that comes next is then as good. Formats 0 and 1 have
        // none.
        long start = log.logStartOffset();
        int epoch = log.leaderEpochCache()
                .epochForOffset(Math.max(offset - 1, start))
                .orElse(offset > start ? -1 : partition.getLeaderEpoch());
        return new Mark(offset, epoch, Math.min(stable, offset));
    }
}

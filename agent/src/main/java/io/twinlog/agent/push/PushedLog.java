package io.twinlog.agent.push;

import java.time.Duration;
import java.util.List;
import kafka.cluster.Partition;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;
import org.apache.kafka.server.purgatory.DelayedOperation;
import org.apache.kafka.server.purgatory.DelayedOperationPurgatory;
import org.apache.kafka.server.purgatory.TopicPartitionOperationKey;
import org.jspecify.annotations.Nullable;

/** One partition that a leader pushes to one follower. Its session's thread changes it, and any thread may look at it. */
final class PushedLog {
    private static final long NOT_UNDER_WAY = -1;

    private final ReplicaManager replicas;
    private final PushedLogs.Wakes wakes;

    /** Its topic is null while this broker does not know the ID. */
    private TopicIdPartition name;

    private PartitionData asked;
    private @Nullable Watch watch;
    private volatile @Nullable Seen seen;

    /** The number of the push that the follower must take before it gets more. */
    private volatile long underWay = NOT_UNDER_WAY;

    private volatile long toldWatermark = -1;
    private volatile long toldStart = -1;

    /** @param end another object after any append, truncation or roll */
    private record Seen(
            Partition partition, int leaderEpoch, @Nullable Object end) {
        static Seen of(Partition partition) {
            return new Seen(partition, partition.getLeaderEpoch(), endOf(partition));
        }

        static @Nullable Object endOf(Partition partition) {
            var log = partition.log();
            return log.isDefined() ? log.get().logEndOffsetMetadata() : null;
        }

        boolean stands() {
            return partition.getLeaderEpoch() == leaderEpoch && endOf(partition) == end;
        }
    }

    PushedLog(ReplicaManager replicas, PushedLogs.Wakes wakes, int index, PartitionData asked) {
        this.replicas = replicas;
        this.wakes = wakes;
        this.asked = asked;
        name = new TopicIdPartition(asked.topicId, new TopicPartition(null, index));
    }

    TopicIdPartition name() {
        return name;
    }

    PartitionData asked() {
        return asked;
    }

    /** The follower drops a push that was read before this, so none is under way, and its marks are untold. */
    void moved(PartitionData position) {
        asked = position;
        underWay = NOT_UNDER_WAY;
        forgetTold();
    }

    private void forgetTold() {
        told(-1, -1);
    }

    /** Before each read, so that whatever the read misses is news. False if the topic is unknown. */
    boolean see(@Nullable String topic) {
        seen = null;
        if (topic == null) {
            return false;
        }
        if (watch == null || watch.isCompleted() || !topic.equals(name.topic())) {
            close();
            name = new TopicIdPartition(name.topicId(), name.partition(), topic);
            watch = watch();
        }
        var partition = replicas.onlinePartition(name.topicPartition());
        seen = partition.isDefined() ? Seen.of(partition.get()) : null;
        return true;
    }

    /** The follower is to get a part of the next push, even if the log does not change. */
    void owe() {
        seen = null;
    }

    boolean hasNews() {
        Seen last = seen;
        return !isUnderWay() && (last == null || !last.stands());
    }

    /** Whether the follower has yet to hear of the high watermark or the log's start. No write waits for that. */
    boolean hasMarks() {
        Seen last = seen;
        var log = last == null || isUnderWay() ? null : last.partition().log();
        return log != null
                && log.isDefined()
                && (log.get().highWatermark() != toldWatermark || log.get().logStartOffset() != toldStart);
    }

    void told(long watermark, long start) {
        toldWatermark = watermark;
        toldStart = start;
    }

    void pushed(long number) {
        underWay = number;
    }

    boolean isUnderWay() {
        return underWay != NOT_UNDER_WAY;
    }

    /** Whether that push was the one under way. */
    boolean taken(long number) {
        boolean awaited = underWay == number;
        if (awaited) {
            underWay = NOT_UNDER_WAY;
        }
        return awaited;
    }

    void notice() {
        if (hasNews()) {
            wakes.news();
        } else if (hasMarks()) {
            wakes.marks();
        }
    }

    void close() {
        if (watch != null) {
            watch.forceComplete();
        }
        underWay = NOT_UNDER_WAY;
    }

    @SuppressWarnings("unchecked")
    private Watch watch() {
        Watch next = new Watch();
        ((DelayedOperationPurgatory<DelayedOperation>) (DelayedOperationPurgatory<?>) replicas.delayedFetchPurgatory())
                .tryCompleteElseWatch(next, List.of(new TopicPartitionOperationKey(name.topicPartition())));
        return next;
    }

    /** Waits among Kafka's fetches, and so hears of all that would wake one. It takes no lock and reads no file. */
    private final class Watch extends DelayedOperation {
        Watch() {
            super(Duration.ofHours(1).toMillis());
        }

        @Override
        public boolean tryComplete() {
            notice();
            return false;
        }

        @Override
        public void onComplete() {}

        @Override
        public void onExpiration() {}
    }
}

package io.twinlog.agent.log;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * A log's local mark is what its high watermark would be if it waited for no standby. Mirroring reads up to there. The
 * two differ only on a leader of a synchronous link's writer. Like the watermark, it is a property of Kafka's log.
 */
public final class LocalMarks {
    private static final Map<TopicPartition, Mark> MARKS = new ConcurrentHashMap<>();
    private static final Map<TopicPartition, List<Runnable>> LISTENERS = new ConcurrentHashMap<>();

    /** It ends with its leader epoch, since the log may then be truncated. */
    private record Mark(Partition partition, int leaderEpoch, long end) {
        boolean stands() {
            return partition.isLeader()
                    && partition.getLeaderEpoch() == leaderEpoch
                    && partition.log().isDefined();
        }
    }

    private LocalMarks() {}

    public static long of(UnifiedLog log) {
        Mark mark = MARKS.get(log.topicPartition());
        return Math.max(
                log.highWatermark(), mark != null && mark.stands() ? Math.min(mark.end(), log.logEndOffset()) : 0);
    }

    /** The last stable offset that goes with it. A transaction counts as open until its marker is below the watermark. */
    public static long stable(UnifiedLog log) {
        long mark = of(log);
        return mark > log.highWatermark()
                ? Math.min(mark, log.firstUnstableOffset().orElse(mark))
                : log.lastStableOffset();
    }

    /** Under the partition's lock, with the high watermark that Kafka has worked out. */
    public static void raise(Partition partition, long end) {
        TopicPartition name = partition.topicPartition();
        Mark next = new Mark(partition, partition.getLeaderEpoch(), end);
        Mark kept = MARKS.merge(name, next, (old, same) -> old.stands() && old.end() >= end ? old : next);
        if (kept == next) {
            LISTENERS.getOrDefault(name, List.of()).forEach(Runnable::run);
        }
    }

    /** Forgets the marks of former leaders. */
    public static void tidy() {
        MARKS.values().removeIf(mark -> !mark.stands());
    }

    /** The listener runs under the partition's lock. Kafka's own listeners hear of the watermark. */
    public static void listen(TopicPartition name, Runnable listener) {
        LISTENERS.merge(
                name,
                List.of(listener),
                (old, added) -> Stream.concat(old.stream(), added.stream()).toList());
    }

    public static void unlisten(TopicPartition name, Runnable listener) {
        LISTENERS.computeIfPresent(name, (same, old) -> {
            List<Runnable> rest = old.stream().filter(each -> each != listener).toList();
            return rest.isEmpty() ? null : rest;
        });
    }
}

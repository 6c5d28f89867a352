package io.twinlog.agent.mirror.fetches;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.link.Link;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;
import org.apache.kafka.server.config.ReplicationConfigs;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.server.storage.log.FetchPartitionData;
import org.jspecify.annotations.Nullable;
import scala.Function1;
import scala.Tuple2;
import scala.collection.Seq;
import scala.collection.mutable.ArrayBuffer;
import scala.runtime.BoxedUnit;

/**
 * On a synchronous link's writer: lets the logs that filled their part of a follower's last answer share half of the next.
 * With Kafka's 1 MiB a fetch, a slow follower caps a hot log, and every connection that writes to it waits in turn.
 * See journal/hot-logs-and-slow-followers.md.
 */
public final class HotLogs {
    /** An operator's own value is left alone. */
    private static final int STOCK_BYTES = ReplicationConfigs.REPLICA_FETCH_MAX_BYTES_DEFAULT;

    private final Predicate<String> awaited;
    private final ToIntBiFunction<TopicPartition, Integer> mostBytes;
    private final Map<Integer, Set<TopicIdPartition>> filledByFollower = new ConcurrentHashMap<>();

    /** @param mostBytes of a log that a follower may get at once */
    HotLogs(Predicate<String> awaited, ToIntBiFunction<TopicPartition, Integer> mostBytes) {
        this.awaited = awaited;
        this.mostBytes = mostBytes;
    }

    /** A move's new replica keeps to Kafka's steps, by which its throttle counts. */
    public static HotLogs of(Broker broker) {
        return new HotLogs(
                topic -> isAwaited(broker.view().linkOfTopic(topic)),
                (name, follower) -> Logs.partition(broker, name)
                        .filter(partition -> partition.partitionState().isr().contains(follower))
                        .map(HotLogs::segmentBytes)
                        .orElse(0));
    }

    private static boolean isAwaited(@Nullable Link link) {
        return link != null && link.spec().synchronous() && link.state().inOffice();
    }

    /** A follower appends no more at once. */
    static int segmentBytes(Partition partition) {
        var log = partition.log();
        return log.isDefined() ? log.get().config().segmentSize() : 0;
    }

    public Seq<Tuple2<TopicIdPartition, PartitionData>> widen(
            FetchParams params, Seq<Tuple2<TopicIdPartition, PartitionData>> all) {
        Set<TopicIdPartition> filled = filledByFollower.getOrDefault(params.replicaId, Set.of());
        if (filled.isEmpty()) {
            return all;
        }
        // A follower's other threads have answers of their own.
        int share = params.maxBytes / 2 / Math.max(1, all.count(wanted -> filled.contains(wanted._1())));
        ArrayBuffer<Tuple2<TopicIdPartition, PartitionData>> widened = new ArrayBuffer<>();
        for (var each = all.iterator(); each.hasNext(); ) {
            var wanted = each.next();
            TopicIdPartition name = wanted._1();
            int room = filled.remove(name) && wanted._2().maxBytes == STOCK_BYTES
                    ? Math.min(share, mostBytes.applyAsInt(name.topicPartition(), params.replicaId))
                    : 0;
            widened.addOne(room == 0 ? wanted : withRoom(name, wanted._2(), room));
        }
        return widened;
    }

    static Tuple2<TopicIdPartition, PartitionData> withRoom(TopicIdPartition name, PartitionData asked, int room) {
        return new Tuple2<>(
                name,
                new PartitionData(
                        asked.topicId,
                        asked.fetchOffset,
                        asked.logStartOffset,
                        Math.max(asked.maxBytes, room),
                        asked.currentLeaderEpoch,
                        asked.lastFetchedEpoch));
    }

    public Function1<Seq<Tuple2<TopicIdPartition, FetchPartitionData>>, BoxedUnit> noting(
            FetchParams params, Function1<Seq<Tuple2<TopicIdPartition, FetchPartitionData>>, BoxedUnit> respond) {
        return answer -> {
            answer.foreach(part -> part._2().records.sizeInBytes() >= STOCK_BYTES
                    && awaited.test(part._1().topic())
                    && filledByFollower
                            .computeIfAbsent(params.replicaId, first -> ConcurrentHashMap.newKeySet())
                            .add(part._1()));
            return respond.apply(answer);
        };
    }

    /** For the logs that have moved away. One that is still hot is noted again by its next answer. */
    public void tidy() {
        filledByFollower.clear();
    }
}

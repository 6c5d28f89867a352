package io.twinlog.agent.mirror.fetches;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.link.Link;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;
import org.apache.kafka.server.config.ReplicationConfigs;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.server.storage.log.FetchPartitionData;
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

    private final Broker broker;
    private final Map<Integer, Set<TopicIdPartition>> filledByFollower = new ConcurrentHashMap<>();

    public HotLogs(Broker broker) {
        this.broker = broker;
    }

    public Seq<Tuple2<TopicIdPartition, PartitionData>> widen(
            FetchParams params, Seq<Tuple2<TopicIdPartition, PartitionData>> all) {
        Set<TopicIdPartition> filled = filledByFollower.getOrDefault(params.replicaId, Set.of());
        if (filled.isEmpty()) {
            return all;
        }
        // Also by this fetch's own, since those of a follower's other threads have their own answers.
        int hot = all.count(wanted -> filled.contains(wanted._1()));
        ArrayBuffer<Tuple2<TopicIdPartition, PartitionData>> widened = new ArrayBuffer<>();
        all.foreach(wanted -> widened.addOne(
                filled.remove(wanted._1()) && wanted._2().maxBytes == STOCK_BYTES
                        ? withRoom(params, wanted, params.maxBytes / 2 / Math.max(1, hot))
                        : wanted));
        return widened;
    }

    /** A move's new replica keeps to Kafka's steps, by which its throttle counts. */
    private Tuple2<TopicIdPartition, PartitionData> withRoom(
            FetchParams params, Tuple2<TopicIdPartition, PartitionData> wanted, int bytes) {
        return Logs.partition(broker, wanted._1().topicPartition())
                .filter(partition -> partition.partitionState().isr().contains(params.replicaId))
                .map(partition -> withRoom(partition, wanted._1(), wanted._2(), bytes))
                .orElse(wanted);
    }

    /** A follower appends a segment's size at most. */
    static Tuple2<TopicIdPartition, PartitionData> withRoom(
            Partition partition, TopicIdPartition name, PartitionData asked, int bytes) {
        var log = partition.log();
        int room = log.isDefined() ? Math.min(bytes, log.get().config().segmentSize()) : 0;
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
                    && isAwaited(part._1())
                    && filledByFollower
                            .computeIfAbsent(params.replicaId, first -> ConcurrentHashMap.newKeySet())
                            .add(part._1()));
            return respond.apply(answer);
        };
    }

    private boolean isAwaited(TopicIdPartition name) {
        Link link = broker.view().linkOfTopic(name.topic());
        return link != null && link.spec().synchronous() && link.state().inOffice();
    }

    /** For the logs that have moved away. One that is still hot is noted again by its next answer. */
    public void tidy() {
        filledByFollower.clear();
    }
}

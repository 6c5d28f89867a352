package io.twinlog.agent.feed;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.PartitionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.storage.log.FetchPartitionData;
import scala.Tuple2;
import scala.collection.mutable.ArrayBuffer;

/** On the writer: the partitions of one {@link ServedStream}, and which of them to read next. It holds the lock. */
final class StreamedLogs {
    /** Kafka tells of a new high watermark, but not of a new log start or leader epoch. */
    private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Broker broker;
    private final Runnable wake;
    private final RemoteReads remoteReads;
    private final Map<PartitionId, StreamedLog> all = new HashMap<>();

    /** Filled by any thread, with each log once at most. */
    private final Queue<StreamedLog> stirred = new ConcurrentLinkedQueue<>();

    /** Those that were level until their news. */
    private final Set<StreamedLog> fresh = new LinkedHashSet<>();

    /** Those that an answer had no room for, in the order of their turns. */
    private final Set<StreamedLog> behind = new LinkedHashSet<>();

    private long sweptNanos = System.nanoTime();
    private boolean awaited;

    StreamedLogs(Broker broker, Runnable wake) {
        this.broker = broker;
        this.wake = wake;
        remoteReads = broker.service(RemoteReads.class);
    }

    /** Takes in the partitions that a request adds, moves and forgets. */
    void change(FetchRequestData request) {
        for (var topic : request.topics()) {
            String name = broker.server().metadataCache().topicIdsToNames().get(topic.topicId());
            for (var wanted : topic.partitions()) {
                forget(topic.topicId(), wanted.partition());
                StreamedLog log = new StreamedLog(
                        broker.server().replicaManager(),
                        new TopicIdPartition(topic.topicId(), wanted.partition(), name),
                        wanted,
                        this::stir,
                        remoteReads,
                        this);
                all.put(id(topic.topicId(), wanted.partition()), log);
                fresh.add(log);
            }
        }
        for (var topic : request.forgottenTopicsData()) {
            topic.partitions().forEach(index -> forget(topic.topicId(), index));
        }
    }

    private void stir(StreamedLog log) {
        stirred.add(log);
        wake.run();
    }

    private void forget(Uuid topic, int index) {
        StreamedLog log = all.remove(id(topic, index));
        if (log != null) {
            log.close();
            fresh.remove(log);
            behind.remove(log);
        }
    }

    void sweep(long nowNanos) {
        if (nowNanos - sweptNanos >= SWEEP_NANOS) {
            sweptNanos = nowNanos;
            all.values().forEach(this::consider);
        }
    }

    private void consider(StreamedLog log) {
        if (log.hasNews() && !behind.contains(log)) {
            fresh.add(log);
        }
    }

    boolean haveNews() {
        for (int left = stirred.size(); left > 0; left--) {
            StreamedLog log = stirred.remove();
            log.settle();
            consider(log);
        }
        return !fresh.isEmpty() || haveBacklog();
    }

    boolean haveBacklog() {
        return !behind.isEmpty();
    }

    /**
     * One backlog goes first, since only the first batch may exceed the room. But it leaves half of that to the logs that
     * keep up, and they come before the other backlogs.
     *
     * @param refused gets the partitions that cannot be read, which leave the stream
     */
    ArrayBuffer<Tuple2<TopicIdPartition, FetchRequest.PartitionData>> toRead(
            RequestContext reader, int maxBytes, Map<TopicIdPartition, FetchResponseData.PartitionData> refused) {
        List<StreamedLog> order = new ArrayList<>(behind);
        StreamedLog sharing = order.isEmpty() || fresh.isEmpty() ? null : order.get(0);
        order.addAll(Math.min(1, order.size()), fresh);
        fresh.clear();
        awaited = false;
        Map<String, Boolean> allowed = new HashMap<>();
        var wanted = new ArrayBuffer<Tuple2<TopicIdPartition, FetchRequest.PartitionData>>();
        for (StreamedLog log : order) {
            TopicIdPartition name = log.name();
            if (name.topic() != null && allowed.computeIfAbsent(name.topic(), topic -> mayRead(reader, topic))) {
                wanted.addOne(new Tuple2<>(name, log.position(log == sharing ? maxBytes / 2 : maxBytes)));
                awaited |= log.isAwaited();
            } else {
                Errors error = name.topic() == null ? Errors.UNKNOWN_TOPIC_ID : Errors.TOPIC_AUTHORIZATION_FAILED;
                refused.put(name, FetchResponse.partitionResponse(name, error));
                forget(name.topicId(), name.partition());
            }
        }
        return wanted;
    }

    /** How far Kafka must read the partitions that {@link #toRead} last gave. */
    FetchIsolation isolation() {
        return awaited ? FetchIsolation.LOG_END : FetchIsolation.HIGH_WATERMARK;
    }

    private boolean mayRead(RequestContext reader, String topic) {
        return broker.requests().apis().authHelper().authorize(reader, AclOperation.READ, ResourceType.TOPIC, topic);
    }

    /**
     * Moves a log past what was read, and returns its part of the answer. An error or a divergence is told once.
     *
     * @param afterOthers whether the answer has records already, and so may have had no room for these
     * @param largestBytes as in {@link StreamField#LARGEST}
     */
    FetchResponseData.PartitionData sent(
            TopicIdPartition name, FetchPartitionData read, boolean afterOthers, long largestBytes) {
        FetchResponseData.PartitionData part = FetchResponse.partitionResponse(name, read.error)
                .setHighWatermark(read.highWatermark)
                .setLogStartOffset(read.logStartOffset)
                .setRecords(read.records);
        read.divergingEpoch.ifPresent(part::setDivergingEpoch);
        StreamedLog log = all.get(id(name.topicId(), name.partition()));
        if (log == null || read.error != Errors.NONE || read.divergingEpoch.isPresent()) {
            forget(name.topicId(), name.partition());
            return part;
        }
        boolean moved = log.pass(part, largestBytes);
        if (moved || !afterOthers || !log.isBehind()) {
            behind.remove(log);
        }
        if (log.isBehind() && (moved || afterOthers)) {
            behind.add(log);
        }
        return part;
    }

    void clear() {
        all.values().forEach(StreamedLog::close);
        all.clear();
        fresh.clear();
        behind.clear();
    }

    private static PartitionId id(Uuid topic, int index) {
        return new PartitionId(LinkView.id(topic), index);
    }
}

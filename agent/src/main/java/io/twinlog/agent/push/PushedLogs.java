package io.twinlog.agent.push;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.SmallReads;
import io.twinlog.core.link.PartitionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.server.quota.ReplicaQuota;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.storage.internals.log.LogReadResult;
import scala.Tuple2;
import scala.collection.mutable.ArrayBuffer;

/**
 * The partitions that a leader pushes to one fetcher of a follower. Several pushes may be under way, but a partition is in
 * one at most. So each is read only from where its follower said that it ends, and by Kafka's own read: that checks the
 * epochs, finds a divergence, throttles, and moves the ISR and the watermark, all as for a fetch.
 *
 * <p>One thread uses it.
 */
public final class PushedLogs {
    /** Records up to these sizes are copied, so that a push is one write to its socket. A backlog goes from its file. */
    private static final int COPIED_PART_BYTES = 64 << 10;

    private static final int COPIED_BYTES = 1 << 20;

    private final ReplicaManager replicas;
    private final Function<Uuid, Optional<String>> topicNames;
    private final ReplicaQuota quota;
    private final Wakes wakes;

    /** In the order in which they last had records, so that a full push starves none. */
    private final Map<PartitionId, PushedLog> logs = new LinkedHashMap<>();

    /** The partitions of each push that the follower has yet to take. */
    private final Deque<List<PushedLog>> underWay = new ArrayDeque<>();

    private long taken;

    /** Called on any thread, under Kafka's locks. */
    public interface Wakes {
        void news();

        void marks();
    }

    public PushedLogs(
            ReplicaManager replicas, Function<Uuid, Optional<String>> topicNames, ReplicaQuota quota, Wakes wakes) {
        this.topicNames = topicNames;
        this.replicas = replicas;
        this.quota = quota;
        this.wakes = wakes;
    }

    /**
     * Tells Kafka where the follower stands.
     *
     * @param takenPushes how many it had taken when it sent this
     * @param all also for the partitions that have not moved, which keeps them in the ISR
     */
    public void hear(FetchParams follower, FetchRequestData request, long takenPushes, boolean all) {
        Set<PushedLog> heard = new LinkedHashSet<>();
        for (var topic : request.forgottenTopicsData()) {
            topic.partitions()
                    .forEach(index -> Optional.ofNullable(logs.remove(id(topic.topicId(), index)))
                            .ifPresent(PushedLog::close));
        }
        for (var topic : request.topics()) {
            topic.partitions().forEach(position -> heard.add(move(topic.topicId(), position)));
        }
        for (; taken < takenPushes && !underWay.isEmpty(); taken++) {
            underWay.remove().stream().filter(log -> log.taken(taken)).forEach(heard::add);
        }
        if (all) {
            logs.values().stream().filter(log -> !log.isUnderWay()).forEach(heard::add);
        }
        read(follower, heard, true, (log, result) -> {
            if (isTrouble(result) || (log.asked().fetchOffset < result.leaderLogEndOffset() && !waits(log, follower))) {
                log.owe();
            }
            log.notice();
        });
    }

    private static PartitionId id(Uuid topic, int index) {
        return new PartitionId(LinkView.id(topic), index);
    }

    private PushedLog move(Uuid topic, FetchRequestData.FetchPartition to) {
        PartitionData position = new PartitionData(
                topic,
                to.fetchOffset(),
                to.logStartOffset(),
                to.partitionMaxBytes(),
                epoch(to.currentLeaderEpoch()),
                epoch(to.lastFetchedEpoch()));
        PushedLog log = logs.computeIfAbsent(
                id(topic, to.partition()), id -> new PushedLog(replicas, wakes, id.index(), position));
        log.moved(position);
        return log;
    }

    private static Optional<Integer> epoch(int number) {
        return number < 0 ? Optional.empty() : Optional.of(number);
    }

    private static boolean isTrouble(LogReadResult result) {
        return result.error() != Errors.NONE || result.divergingEpoch().isPresent();
    }

    /** Whether it waits for a replication quota. */
    private boolean waits(PushedLog log, FetchParams follower) {
        var partition = replicas.onlinePartition(log.name().topicPartition());
        return partition.isDefined() && replicas.shouldLeaderThrottle(quota, partition.get(), follower.replicaId);
    }

    public boolean haveNews() {
        return logs.values().stream().anyMatch(PushedLog::hasNews);
    }

    boolean haveMarks() {
        return logs.values().stream().anyMatch(PushedLog::hasMarks);
    }

    /** Which partitions a push has. */
    public enum Parts {
        NEWS,
        NEWS_AND_MARKS,
        ALL
    }

    /** Reads the next push. */
    public LinkedHashMap<TopicIdPartition, FetchResponseData.PartitionData> push(FetchParams follower, Parts parts) {
        long number = taken + underWay.size();
        List<PushedLog> wanted = new ArrayList<>();
        List<PushedLog> awaited = new ArrayList<>();
        for (PushedLog log : logs.values()) {
            if (log.hasNews()) {
                // Even if it has no records: after a truncation, Kafka needs to hear again where the follower stands.
                log.pushed(number);
                awaited.add(log);
                wanted.add(log);
            } else if (parts == Parts.ALL || (parts == Parts.NEWS_AND_MARKS && log.hasMarks())) {
                wanted.add(log);
            }
        }
        var push = new LinkedHashMap<TopicIdPartition, FetchResponseData.PartitionData>();
        int[] bytes = {0};
        read(follower, wanted, false, (log, result) -> {
            push.put(log.name(), part(log, result, Math.min(COPIED_PART_BYTES, COPIED_BYTES - bytes[0])));
            int size = result.info().records.sizeInBytes();
            bytes[0] += size <= COPIED_PART_BYTES ? size : 0;
            if (!log.isUnderWay() && (isTrouble(result) || log.asked().fetchOffset < result.leaderLogEndOffset())) {
                log.pushed(number);
                awaited.add(log);
            }
            if (size > 0) {
                PartitionId id = id(log.name().topicId(), log.name().partition());
                logs.remove(id);
                logs.put(id, log);
            }
        });
        underWay.add(awaited);
        return push;
    }

    private static FetchResponseData.PartitionData part(PushedLog log, LogReadResult result, int copiedBytes) {
        Records records = result.info().records;
        log.told(result.highWatermark(), result.leaderLogStartOffset());
        var part = FetchResponse.partitionResponse(log.name(), result.error())
                .setHighWatermark(result.highWatermark())
                .setLastStableOffset(result.lastStableOffset().orElse(FetchResponse.INVALID_LAST_STABLE_OFFSET))
                .setLogStartOffset(result.leaderLogStartOffset())
                .setAbortedTransactions(null)
                .setRecords(records.sizeInBytes() <= copiedBytes ? SmallReads.copied(records) : records);
        result.divergingEpoch().ifPresent(part::setDivergingEpoch);
        return part;
    }

    /** @param heard whether the follower has just said where it stands, so that Kafka may rely on that */
    private void read(
            FetchParams follower,
            Collection<PushedLog> some,
            boolean heard,
            BiConsumer<PushedLog, LogReadResult> results) {
        List<PushedLog> known = new ArrayList<>();
        ArrayBuffer<Tuple2<TopicIdPartition, PartitionData>> positions = new ArrayBuffer<>();
        for (PushedLog log : some) {
            if (log.see(topicNames.apply(log.name().topicId()).orElse(null))) {
                known.add(log);
                positions.addOne(new Tuple2<>(log.name(), log.asked()));
            } else {
                results.accept(log, new LogReadResult(Errors.UNKNOWN_TOPIC_ID));
            }
        }
        var read = replicas.readFromLog(follower, positions, quota, !heard).iterator();
        known.forEach(log -> results.accept(log, read.next()._2()));
    }

    public void close() {
        logs.values().forEach(PushedLog::close);
        logs.clear();
    }
}

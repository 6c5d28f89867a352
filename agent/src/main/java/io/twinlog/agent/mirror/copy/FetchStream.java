package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.feed.StreamField;
import io.twinlog.agent.feed.Streams;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.mirror.Lineage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * A fetch session whose requests are pipelined. The writer's broker moves the session's offsets past what it sends
 * ({@link Streams}), so a request need not wait for the answer before it: it only asks for whatever comes next.
 *
 * <p>One thread uses it.
 */
final class FetchStream {
    private static final int PARTITION_BYTES = 8 << 20;
    private static final int THROTTLED_BYTES = 256 << 10;

    /** In the order in which they last had records, so that a full request starves none. */
    private final Map<PartitionId, Slot> slots = new LinkedHashMap<>();

    private final Set<PartitionId> changed = new LinkedHashSet<>();
    private FetchMetadata next = FetchMetadata.INITIAL;
    private long sent;
    private long answered;
    private long lastFull = -1;
    private long lastOfSession = -1;

    private static final class Slot {
        final Tap tap;
        boolean parked;

        /** Answers to earlier requests were read from another offset. */
        long firstRequest = Long.MAX_VALUE;

        /** While it is parked, the request that told the source so. */
        long parkedRequest;

        /** The most that the source sends of it in one answer. */
        int bytes = PARTITION_BYTES;

        Slot(Tap tap) {
            this.tap = tap;
        }

        int wantedBytes() {
            return (int) Math.max(
                    THROTTLED_BYTES, Math.min(PARTITION_BYTES, tap.copy().throttledBytes()));
        }
    }

    void add(Tap tap) {
        slots.put(tap.route().id(), new Slot(tap));
        changed.add(tap.route().id());
    }

    void removeEnded() {
        slots.values().removeIf(slot -> {
            boolean ended = !slot.tap.isLive();
            if (ended) {
                changed.add(slot.tap.route().id());
            }
            return ended;
        });
    }

    /** Takes the partitions that must wait out of the session, and puts back those that need not. */
    int park(Predicate<Tap> mustWait) {
        int parked = 0;
        for (Slot slot : slots.values()) {
            boolean wait = mustWait.test(slot.tap);
            if (wait && !slot.parked) {
                slot.parkedRequest = sent;
                changed.add(slot.tap.route().id());
                slot.parked = true;
            } else if (!wait && slot.parked && answered >= slot.parkedRequest) {
                slot.parked = false;
                seek(slot);
            } else if (!slot.parked && slot.bytes < PARTITION_BYTES && slot.wantedBytes() > 2 * slot.bytes) {
                seek(slot);
            }
            parked += slot.parked ? 1 : 0;
        }
        return parked;
    }

    private void seek(Slot slot) {
        slot.firstRequest = Long.MAX_VALUE;
        changed.add(slot.tap.route().id());
    }

    List<Tap> taps() {
        return slots.values().stream().map(slot -> slot.tap).toList();
    }

    boolean isEmpty() {
        return slots.isEmpty();
    }

    int inFlight() {
        return (int) (sent - answered);
    }

    /** A full request goes alone, since its answer names the session. */
    boolean canSend() {
        return !next.isFull() || (inFlight() == 0 && slots.values().stream().anyMatch(slot -> !slot.parked));
    }

    /** Whether a partition waits to be asked for, or to be forgotten. */
    boolean hasChanges() {
        return !changed.isEmpty();
    }

    /** @param known whether the source is sure to open one of its {@link Streams}, which all have the same name */
    FetchRequestData request(boolean known) {
        FetchRequestData request = new FetchRequestData()
                .setSessionId(next.sessionId())
                .setSessionEpoch(next.epoch())
                .setMinBytes(1);
        for (PartitionId id : next.isFull() ? slots.keySet() : changed) {
            Slot slot = slots.get(id);
            Uuid topic = LinkView.kafkaId(id.topic());
            if (slot != null && !slot.parked) {
                slot.firstRequest = sent;
                slot.bytes = slot.wantedBytes();
                var topics = request.topics();
                if (topics.isEmpty() || !topics.get(topics.size() - 1).topicId().equals(topic)) {
                    topics.add(new FetchRequestData.FetchTopic().setTopicId(topic));
                }
                topics.get(topics.size() - 1).partitions().add(fromEnd(slot.tap).setPartitionMaxBytes(slot.bytes));
            } else if (!next.isFull()) {
                request.forgottenTopicsData()
                        .add(new FetchRequestData.ForgottenTopic()
                                .setTopicId(topic)
                                .setPartitions(List.of(id.index())));
            }
        }
        changed.clear();
        if (next.isFull()) {
            lastFull = sent;
            next = known ? FetchMetadata.newIncremental(Streams.SESSION_ID) : next;
        } else {
            next = next.nextIncremental();
        }
        sent++;
        return request;
    }

    private static FetchRequestData.FetchPartition fromEnd(Tap tap) {
        // A log that is gone has an ended tap, which the next request removes.
        var log = tap.copy().leader.partition().log();
        Position end = new Position(0, -1);
        if (log.isDefined()) {
            Lineage lineage = Logs.lineage(log.get());
            end = lineage.isEmpty() ? new Position(lineage.end(), -1) : lineage.position(lineage.end());
        }
        return new FetchRequestData.FetchPartition()
                .setPartition(tap.route().id().index())
                .setCurrentLeaderEpoch(tap.route().sourceEpoch())
                .setFetchOffset(end.offset())
                .setLastFetchedEpoch(end.leaderEpoch())
                .setLogStartOffset(Streams.STREAMED);
    }

    /** Hands on each partition's part of the answer to the oldest request. */
    void answer(FetchResponseData response, BiConsumer<Tap, FetchResponseData.PartitionData> taker) {
        long request = answered++;
        boolean full = request == lastFull;
        if (request <= lastOfSession) {
            return;
        }
        if (response.errorCode() == Errors.CLUSTER_AUTHORIZATION_FAILED.code()) {
            throw new NoAnswer("this cluster lacks ClusterAction on the writer");
        }
        if (response.errorCode() != Errors.NONE.code() || response.sessionId() == FetchMetadata.INVALID_SESSION_ID) {
            endSession();
        } else if (full && next.isFull()) {
            next = FetchMetadata.newIncremental(response.sessionId());
        }
        long ahead = StreamField.AHEAD.get(response).orElse(0);
        for (var topic : response.responses()) {
            UUID topicId = LinkView.id(topic.topicId());
            for (var partition : topic.partitions()) {
                PartitionId id = new PartitionId(topicId, partition.partitionIndex());
                Slot slot = slots.get(id);
                if (slot == null || request + ahead < slot.firstRequest) {
                    continue;
                }
                taker.accept(slot.tap, partition);
                if (!slot.tap.isLive()) {
                    slots.remove(id);
                    changed.add(id);
                } else if (FetchResponse.recordsSize(partition) > 0) {
                    // Parked partitions return in this order, too.
                    slots.remove(id);
                    slots.put(id, slot);
                    if (full && response.sessionId() != Streams.SESSION_ID) {
                        // A source of release 0.3.1 moves offsets only in a session that exists already.
                        seek(slot);
                    }
                }
            }
        }
    }

    private void endSession() {
        next = next.nextCloseExistingAttemptNew();
        lastOfSession = sent - 1;
    }

    /** The connection is gone, with every answer on it. */
    void disconnected() {
        endSession();
        answered = sent;
        slots.clear();
    }
}

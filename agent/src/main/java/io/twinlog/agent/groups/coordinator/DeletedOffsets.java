package io.twinlog.agent.groups.coordinator;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Batches;
import io.twinlog.agent.records.LogTail;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.beat.BeatCalls.RecallKeptUntil;
import io.twinlog.core.beat.BeatCalls.Source;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.DeletedTopics.GroupOffset;
import io.twinlog.core.call.DeletedTopics.Kept;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.sync.LastOffsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/**
 * Kafka removes a deleted topic's offsets, and the standby follows within milliseconds. But the shadow still holds the
 * commits behind their tombstones, until that segment has been rolled and compacted.
 */
public final class DeletedOffsets {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** How long the writer's coordinators may take to remove a deleted topic's offsets. */
    private static final long REMOVAL_MS = 1000;

    private final Broker broker;

    /** To any broker, best the leader of that partition of the shadow. */
    public record CollectOffsets(String link, int coordinator, List<Kept> topics) implements Call<Collected> {}

    /** By the ID of the kept copy. */
    public record Collected(Map<UUID, List<GroupOffset>> offsets) {}

    /** To the broker of one coordinator. The topic does not exist yet, so that no member starts without them. */
    public record RestoreOffsets(int coordinator, String topic, UUID topicId, List<GroupOffset> offsets)
            implements Call<Done> {}

    public DeletedOffsets(Broker broker) {
        this.broker = broker;
        broker.calls().serve(CollectOffsets.class, Access.NODE, (call, caller) -> collect(call));
        broker.calls().serve(RestoreOffsets.class, Access.NODE, (call, caller) -> restore(call));
    }

    /** The log that has the commits. The copies are all the writer's own, or none is. */
    public static String source(Link link, List<Kept> topics) {
        return topics.stream().anyMatch(Kept::own) ? Shadow.OFFSETS.sourceTopic() : Shadow.OFFSETS.topic(link.spec());
    }

    private Collected collect(CollectOffsets call) {
        Link link = broker.view().chosen(call.link());
        Map<String, List<Kept>> byName = call.topics().stream().collect(Collectors.groupingBy(Kept::topic));
        Map<UUID, LastOffsets> found = new HashMap<>();
        Set<UUID> arrived = arrived(link, call.topics());
        LogTail tail = new LogTail(broker, source(link, call.topics()), call.coordinator());
        LogTail.Chunk chunk;
        do {
            chunk = tail.next(Duration.ZERO);
            if (chunk.restarted()) {
                found.clear();
            }
            for (RecordBatch batch : chunk.batches()) {
                if (batch.isControlBatch()) {
                    found.values().forEach(last -> last.transactionEnded(batch.producerId(), Batches.isCommit(batch)));
                } else {
                    batch.forEach(record -> read(call.coordinator(), batch, record, byName, found));
                }
            }
        } while (!chunk.atEnd());
        Map<UUID, List<GroupOffset>> offsets = new HashMap<>();
        found.forEach((id, last) -> offsets.put(
                id,
                last.offsets(arrived.contains(id)).stream()
                        .filter(offset -> isKept(link, call.topics(), offset.group()))
                        .toList()));
        return new Collected(offsets);
    }

    /** The writer keeps every group's offsets. A standby keeps those of the groups that cross by any link of the pair. */
    private boolean isKept(Link link, List<Kept> topics, String group) {
        Link owner = broker.view().linkOfGroup(group);
        return !GroupMark.isReserved(group)
                && (topics.stream().anyMatch(Kept::own)
                        || (owner != null
                                && owner.spec()
                                        .peerClusterId()
                                        .equals(link.spec().peerClusterId())));
    }

    /** The copies whose deletion, with the removals that follow it, is in the shadow by now. Blocks. */
    public Set<UUID> arrived(Link link, List<Kept> topics) {
        var question = new RecallKeptUntil(new Source(link.name(), link.spec().id(), link.generation()));
        Long keptUntilMs = topics.stream().anyMatch(Kept::own)
                ? Long.valueOf(System.currentTimeMillis())
                : broker.network()
                        .await(new Address.Broker(broker.brokerId()), question, TIMEOUT)
                        .wallMs();
        return topics.stream()
                .filter(kept -> keptUntilMs != null && keptUntilMs > kept.deletedMs() + REMOVAL_MS)
                .map(Kept::id)
                .collect(Collectors.toSet());
    }

    private static void read(
            int coordinator,
            RecordBatch batch,
            Record record,
            Map<String, List<Kept>> byName,
            Map<UUID, LastOffsets> found) {
        CoordinatorRecord decoded = GroupRecords.decode(record);
        if (decoded == null || !(decoded.key() instanceof OffsetCommitKey key)) {
            return;
        }
        for (Kept kept : byName.getOrDefault(key.topic(), List.of())) {
            LastOffsets last =
                    found.computeIfAbsent(kept.id(), id -> new LastOffsets(kept.aliveMs(), kept.deletedMs()));
            if (decoded.value() == null) {
                last.removed(key.group(), key.partition(), record.timestamp());
                continue;
            }
            Commit commit =
                    GroupRecords.commit((OffsetCommitValue) decoded.value().message());
            boolean unnamed = commit.topicId().equals(Commit.NO_TOPIC_ID);
            if (unnamed
                    ? commit.timestampMs() < kept.deletedMs()
                    : commit.topicId().equals(kept.topicId())) {
                last.committed(
                        new GroupOffset(key.group(), coordinator, key.partition(), commit.offset(), commit.metadata()),
                        record.offset(),
                        batch.isTransactional() ? batch.producerId() : -1,
                        !unnamed);
            }
        }
    }

    private Done restore(RestoreOffsets call) {
        long now = System.currentTimeMillis();
        List<CoordinatorRecord> records = call.offsets().stream()
                .map(each -> GroupRecords.offset(
                        each.group(),
                        new Slot(call.topic(), each.partition()),
                        new Commit(new Position(each.offset(), -1), each.metadata(), now, -1, call.topicId())))
                .toList();
        try {
            return Futures.await(CoordinatorInternals.runtime(broker)
                    .scheduleWriteOperation(
                            "twinlog-restore",
                            new TopicPartition(Coordinator.TOPIC, call.coordinator()),
                            shard -> new CoordinatorResult<>(records, Done.DONE, null, true, false)));
        } catch (ApiException e) {
            throw new NoAnswer("the groups' offsets cannot be written yet: " + e.getMessage());
        }
    }
}

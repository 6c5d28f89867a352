package io.twinlog.agent.groups.coordinator;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Effects;
import io.twinlog.agent.broker.LinkView;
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
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.sync.LastOffsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.jspecify.annotations.Nullable;

/**
 * Kafka removes a deleted topic's offsets, and the standby follows within milliseconds. But the shadow still holds the
 * commits behind their tombstones, until that segment has been rolled and compacted.
 */
public final class DeletedOffsets {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** How long the writer's coordinators may take to remove a deleted topic's offsets. */
    private static final long REMOVAL_MS = 1000;

    private final Broker broker;

    /**
     * To any broker, best the leader of that partition of the shadow.
     *
     * @param promoted whether the caller knows that a flip has made this cluster the writer. From release 0.5.1
     */
    public record CollectOffsets(String link, int coordinator, List<Kept> topics, boolean promoted)
            implements Call<Collected> {}

    /** To the broker of one coordinator of a standby, for the groups that do not cross. From release 0.5.1. */
    public record CollectOwnOffsets(int coordinator, List<Kept> topics) implements Call<Collected> {}

    /**
     * By the ID of the kept copy.
     *
     * @param unlinked those of the writer's groups that a standby's copy does not restore on its own cluster
     * @param unsettled the copies that are {@linkplain LastOffsets#isUnsettled unsettled}. From release 0.5.1
     */
    public record Collected(
            Map<UUID, List<GroupOffset>> offsets, Map<UUID, List<GroupOffset>> unlinked, Set<UUID> unsettled) {
        public static final Collected NONE = new Collected(Map.of(), Map.of(), Set.of());

        public Collected {
            unlinked = Objects.requireNonNullElse(unlinked, Map.of());
            unsettled = Objects.requireNonNullElse(unsettled, Set.of());
        }
    }

    /**
     * Which of a log's commits a lossy failover keeps.
     *
     * @param failedOver the groups that have been through one
     * @param markers by producer
     */
    private record Survival(
            Predicate<String> failedOver, Predicate<Position> plain, BiPredicate<Long, Position> markers) {
        static final Survival ALL = new Survival(group -> false, commit -> true, (producerId, marker) -> true);
    }

    /** To the broker of one coordinator. The topic does not exist yet, so that no member starts without them. */
    public record RestoreOffsets(int coordinator, String topic, UUID topicId, List<GroupOffset> offsets)
            implements Call<Done> {}

    /**
     * The same, but only for groups that do not cross. From release 0.5.1.
     *
     * @param wereOwn whether they were this cluster's own at the deletion. Kafka may have removed them since, for want of offsets
     * @param late whether an offset that a group has by now stands. From release 0.6.0
     */
    public record RestoreOwnOffsets(RestoreOffsets offsets, boolean wereOwn, boolean late) implements Call<Done> {}

    public DeletedOffsets(Broker broker) {
        this.broker = broker;
        broker.calls().serve(CollectOffsets.class, Access.NODE, (call, caller) -> collect(call));
        broker.calls().serve(RestoreOffsets.class, Access.NODE, (call, caller) -> restore(call));
        broker.calls().serve(CollectOwnOffsets.class, Access.NODE, (call, caller) -> collectOwn(call));
        broker.calls().serve(RestoreOwnOffsets.class, Access.NODE, (call, caller) -> restoreOwn(call));
    }

    /** The log that has the commits. The copies are all the writer's own, or none is. */
    public static String source(Link link, List<Kept> topics) {
        return topics.stream().anyMatch(Kept::own) ? Shadow.OFFSETS.sourceTopic() : Shadow.OFFSETS.topic(link.spec());
    }

    private Collected collect(CollectOffsets call) {
        Link link = broker.view().chosen(call.link());
        Set<UUID> arrived = arrived(link, call.topics());
        Collected collected = new Collected(new HashMap<>(), new HashMap<>(), new HashSet<>());
        Map<UUID, LastOffsets> found = scan(
                source(link, call.topics()), call.coordinator(), call.topics(), Kept::aliveMs, survival(link, call));
        boolean endsHere = call.promoted()
                && broker.view()
                        .cuts(link)
                        .filter(cuts -> !cuts.ending().leadersAbort())
                        .isPresent();
        if (endsHere && found.values().stream().anyMatch(LastOffsets::hasOpen)) {
            readLaterMarkers(call, found);
        }
        found.forEach((id, last) -> {
            var kept = last.offsets(arrived.contains(id)).stream()
                    .collect(Collectors.partitioningBy(offset -> isKept(link, call.topics(), offset.group())));
            collected.offsets().put(id, kept.getOrDefault(true, List.of()));
            collected.unlinked().put(id, kept.getOrDefault(false, List.of()));
            if (call.promoted() ? endsHere && last.hasOpen() : last.isUnsettled()) {
                collected.unsettled().add(id);
            }
        });
        return collected;
    }

    /**
     * A transaction that was open at the flip gets its marker in this cluster's own log. It is its producer's first there since
     * the deletion, when this cluster was the standby.
     */
    private void readLaterMarkers(CollectOffsets call, Map<UUID, LastOffsets> found) {
        LogTail tail = new LogTail(broker, Coordinator.TOPIC, call.coordinator());
        LogTail.Chunk chunk;
        do {
            chunk = tail.next(Duration.ZERO);
            for (RecordBatch batch : chunk.batches()) {
                for (Kept kept : batch.isControlBatch() ? call.topics() : List.<Kept>of()) {
                    LastOffsets last = found.get(kept.id());
                    if (last != null && batch.maxTimestamp() >= kept.deletedMs()) {
                        last.transactionEnded(batch.producerId(), Batches.isCommit(batch));
                    }
                }
            }
        } while (!chunk.atEnd());
    }

    /** As for the offsets of topics that still exist. */
    private Survival survival(Link link, CollectOffsets call) {
        LinkView view = broker.view();
        if (call.promoted() && view.cuts(link).isEmpty()) {
            throw new NoAnswer("broker " + broker.brokerId() + " has yet to hear of the flip");
        }
        if (call.topics().stream().anyMatch(Kept::own) || view.losesNothing(link)) {
            return Survival.ALL;
        }
        Coverage coverage = broker.service(Coverage.class);
        PartitionId shadow = new PartitionId(Shadow.OFFSETS.pointId(), call.coordinator());
        return new Survival(
                group -> call.promoted() && view.hasGroup(link.spec(), group),
                broker.service(Effects.class).safeOffsets(link, shadow),
                (producerId, marker) -> coverage.covers(link, shadow, marker.offset(), marker.leaderEpoch())
                        && coverage.coversCommit(link, shadow, producerId, marker.offset(), marker.leaderEpoch()));
    }

    private Collected collectOwn(CollectOwnOffsets call) {
        Map<UUID, List<GroupOffset>> all = new HashMap<>();
        scan(Coordinator.TOPIC, call.coordinator(), call.topics(), Kept::deletedMs, Survival.ALL)
                .forEach((id, last) -> all.put(id, last.offsets(false)));
        if (all.isEmpty()) {
            return Collected.NONE;
        }
        TopicPartition log = new TopicPartition(Coordinator.TOPIC, call.coordinator());
        return await(CoordinatorInternals.runtime(broker).scheduleReadOperation("twinlog", log, (shard, committed) -> {
            all.replaceAll((id, offsets) ->
                    offsets.stream().filter(each -> isOwn(shard, each.group())).toList());
            return new Collected(all, Map.of(), Set.of());
        }));
    }

    private boolean isOwn(GroupCoordinatorShard loaded, String group) {
        Shard shard = ofGroup(loaded, group);
        return !Leftovers.isReserved(group) && (shard == null || shard.isLocal(group));
    }

    private @Nullable Shard ofGroup(GroupCoordinatorShard loaded, String group) {
        LinkView view = broker.view();
        Link link = view.linkOfGroup(group);
        return link == null ? null : new Shard(loaded, view, link);
    }

    private Map<UUID, LastOffsets> scan(
            String log, int coordinator, List<Kept> topics, ToLongFunction<Kept> aliveMs, Survival survival) {
        Map<String, List<Kept>> byName = topics.stream().collect(Collectors.groupingBy(Kept::topic));
        Map<UUID, LastOffsets> found = new HashMap<>();
        Function<Kept, LastOffsets> lastOf = kept ->
                found.computeIfAbsent(kept.id(), id -> new LastOffsets(aliveMs.applyAsLong(kept), kept.deletedMs()));
        LogTail tail = new LogTail(broker, log, coordinator);
        LogTail.Chunk chunk;
        do {
            chunk = tail.next(Duration.ZERO);
            if (chunk.restarted()) {
                found.clear();
            }
            for (RecordBatch batch : chunk.batches()) {
                if (batch.isControlBatch()) {
                    Position marker = new Position(batch.baseOffset(), batch.partitionLeaderEpoch());
                    if (Batches.isCommit(batch) && !survival.markers().test(batch.producerId(), marker)) {
                        found.values()
                                .forEach(last -> last.commitsUncovered(batch.producerId(), survival.failedOver()));
                    }
                    found.values().forEach(last -> last.transactionEnded(batch.producerId(), Batches.isCommit(batch)));
                } else {
                    batch.forEach(record -> read(coordinator, batch, record, byName, lastOf, survival));
                    forgetDeletedGroups(batch, byName, lastOf);
                }
            }
        } while (!chunk.atEnd());
        found.values().removeIf(last -> !last.hasSeenCommit());
        return found;
    }

    /** The copy of another link's group is removed with its last offset, whatever took that. */
    private void forgetDeletedGroups(
            RecordBatch batch, Map<String, List<Kept>> byName, Function<Kept, LastOffsets> lastOf) {
        for (OffsetCommitKey key : DeletedGroups.offsetsIn(batch)) {
            Link owner = broker.view().linkOfGroup(key.group());
            for (Kept kept : byName.getOrDefault(key.topic(), List.of())) {
                if (owner == null || owner.name().equals(kept.link())) {
                    long beganMs = batch.iterator().next().timestamp();
                    lastOf.apply(kept).removedWithGroup(key.group(), key.partition(), beganMs);
                }
            }
        }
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
            Function<Kept, LastOffsets> lastOf,
            Survival survival) {
        CoordinatorRecord decoded = GroupRecords.decode(record);
        if (decoded == null || !(decoded.key() instanceof OffsetCommitKey key)) {
            return;
        }
        for (Kept kept : byName.getOrDefault(key.topic(), List.of())) {
            LastOffsets last = lastOf.apply(kept);
            if (decoded.value() == null) {
                last.removed(key.group(), key.partition(), record.timestamp());
                continue;
            }
            Commit commit =
                    GroupRecords.commit((OffsetCommitValue) decoded.value().message());
            boolean unnamed = commit.topicId().equals(Commit.NO_TOPIC_ID);
            if (unnamed
                    ? commit.timestampMs() >= kept.deletedMs()
                    : !commit.topicId().equals(kept.topicId())) {
                continue;
            }
            if (!batch.isTransactional()
                    && !survival.plain().test(new Position(record.offset(), batch.partitionLeaderEpoch()))
                    && survival.failedOver().test(key.group())) {
                last.lostCommit();
            } else {
                last.committed(
                        new GroupOffset(key.group(), coordinator, key.partition(), commit.offset(), commit.metadata()),
                        record.offset(),
                        batch.isTransactional() ? batch.producerId() : -1,
                        !unnamed);
            }
        }
    }

    private Done restore(RestoreOffsets call) {
        return write(call.coordinator(), (shard, records) -> {
            call.offsets().forEach(each -> records.add(recordOf(call, each)));
        });
    }

    private Done restoreOwn(RestoreOwnOffsets call) {
        var byGroup = call.offsets().offsets().stream().collect(Collectors.groupingBy(GroupOffset::group));
        return write(call.offsets().coordinator(), (loaded, records) -> {
            byGroup.forEach((group, offsets) -> {
                Shard shard = ofGroup(loaded, group);
                if (call.wereOwn() && shard != null && shard.group(group) == null) {
                    records.add(shard.markingLocal(group));
                } else if (!isOwn(loaded, group)) {
                    return;
                }
                offsets.stream()
                        .filter(each -> !call.late()
                                || !hasOffset(loaded, call.offsets().topic(), each))
                        .forEach(each -> records.add(recordOf(call.offsets(), each)));
            });
        });
    }

    private static boolean hasOffset(GroupCoordinatorShard loaded, String topic, GroupOffset at) {
        Slot slot = new Slot(topic, at.partition());
        return CoordinatorInternals.offset(CoordinatorInternals.offsets(loaded), at.group(), slot) != null;
    }

    private static CoordinatorRecord recordOf(RestoreOffsets call, GroupOffset offset) {
        long now = System.currentTimeMillis();
        return GroupRecords.offset(
                offset.group(),
                new Slot(call.topic(), offset.partition()),
                new Commit(new Position(offset.offset(), -1), offset.metadata(), now, -1, call.topicId()));
    }

    private Done write(int coordinator, BiConsumer<GroupCoordinatorShard, List<CoordinatorRecord>> operation) {
        return await(CoordinatorInternals.runtime(broker)
                .scheduleWriteOperation(
                        "twinlog-restore", new TopicPartition(Coordinator.TOPIC, coordinator), shard -> {
                            List<CoordinatorRecord> records = new ArrayList<>();
                            operation.accept(shard, records);
                            return new CoordinatorResult<>(records, Done.DONE, null, true, false);
                        }));
    }

    private static <T> T await(CompletableFuture<T> operation) {
        try {
            return Futures.await(operation);
        } catch (ApiException e) {
            throw new NoAnswer("the groups' coordinator is not ready yet: " + e.getMessage());
        }
    }
}

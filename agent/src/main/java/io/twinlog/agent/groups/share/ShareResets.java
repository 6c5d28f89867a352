package io.twinlog.agent.groups.share;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.CoordinatorInternals;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.coordinator.StoredOffsets;
import io.twinlog.agent.log.SyncedLogs;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.ShareState;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData.AlterShareGroupOffsetsRequestPartition;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData.AlterShareGroupOffsetsRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.modern.share.ShareGroup;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/** Sets a share group's state in Kafka anew: to what a flip has brought, or back to where its logs are cut. */
final class ShareResets {
    /** A restore that has not made its topic by then has failed. */
    private static final long RESTORING_MS = 60_000;

    private static final Duration SYNC_LIMIT = Duration.ofSeconds(3);

    private final Broker broker;

    /** To each broker. */
    record SyncShareState() implements Call<Done> {}

    /**
     * @param uncut the offsets in partitions that are still closed
     * @param slots where the group may have gone on as the standby's own
     */
    private record Crossed(
            Map<Slot, Commit> cut,
            Map<Slot, Commit> uncut,
            Map<PartitionId, ShareState> states,
            Map<PartitionId, Slot> slots,
            @Nullable Cuts cuts) {
        /** What Kafka is to be given. */
        Given given() {
            Map<Slot, Long> starts = new HashMap<>();
            cut.forEach((slot, start) -> starts.put(slot, start.offset()));
            uncut.keySet().forEach(slot -> starts.put(slot, ShareGroups.NO_START));
            return new Given(Map.copyOf(starts), Map.copyOf(states));
        }
    }

    private record Given(Map<Slot, Long> starts, Map<PartitionId, ShareState> states) {}

    ShareResets(Broker broker) {
        this.broker = broker;
        broker.calls().serve(SyncShareState.class, Access.NODE, (call, caller) -> {
            SyncedLogs.sync(broker, SyncedLogs.replicas(broker, Stream.of(Topic.SHARE_GROUP_STATE_TOPIC_NAME)));
            return Done.DONE;
        });
    }

    /** Blocks, but not long for a silent broker. After a loss of power, nothing would install again what counts as in force. */
    void sync() {
        Futures.await(Futures.all(broker.liveBrokers().stream()
                .map(id -> broker.network()
                        .call(new Address.Broker(id), new SyncShareState(), SYNC_LIMIT)
                        .exceptionally(silence -> Done.DONE))
                .toList()));
    }

    /** Gives Kafka the state that has crossed. Returns what puts that in force, which must wait for {@link #sync}. */
    Runnable install(Coordinator coordinator, String name, int generation) {
        String holder = ShareOffsets.holder(name);
        Crossed crossed = ShareGroups.write(coordinator, generation, (shard, records) -> {
            Crossed found = crossed(shard, holder);
            found.cut().forEach(this::awaitTopic);
            if (shard.group(name) instanceof ShareGroup group) {
                dismiss(shard, group, records);
            }
            return found;
        });
        Given given = crossed.given();
        Map<Slot, Long> offsets = new HashMap<>(given.starts());
        Map<Slot, ShareState> own = ownStates(name, crossed, generation);
        own.entrySet().removeIf(each -> each.getValue().start() < offsets.getOrDefault(each.getKey(), Long.MAX_VALUE));
        offsets.keySet().removeAll(own.keySet());
        crossed.states().keySet().removeIf(id -> own.containsKey(crossed.slots().get(id)));
        alter(name, offsets);
        writeRuns(name, crossed.states());
        return () -> ShareGroups.write(coordinator, generation, (shard, records) -> {
            // Another link's lossy failover may have opened since, and Kafka would count new records as acknowledged.
            if (!crossed(shard, holder).given().equals(given)) {
                throw new NoAnswer("the state of share group " + name + " changed while it was installed");
            }
            crossed.uncut().forEach((slot, start) -> ShareStarts.defer(shard, name, slot, start, records));
            // Its members may have died with their region, after they had begun in another topic.
            Note returned = Note.on(Note.Kind.RETURNED, name);
            if (shard.takesNotes()
                    && shard.recentFailover() != null
                    && shard.notes().get(returned) == null) {
                shard.notes().put(returned, records);
            }
            crossed.cut()
                    .forEach((slot, start) -> ShareNotes.write(
                            shard,
                            name,
                            slot,
                            start.topicId(),
                            own.getOrDefault(slot, ShareNotes.read(shard, name, slot, start)),
                            records));
            return Done.DONE;
        });
    }

    private static Map<PartitionId, Slot> ownSlots(Shard shard, String name) {
        boolean goesOn = shard.cuts() != null && shard.isLocal(name);
        Map<PartitionId, Slot> slots = shard.sharePartitions(name);
        slots.values().removeIf(slot -> !goesOn || !shard.covers(slot));
        return slots;
    }

    /** What crosses of such a group is where it stood at an earlier flip. A standby's leaders are in the next band already. */
    private Map<Slot, ShareState> ownStates(String name, Crossed crossed, int generation) {
        Map<PartitionId, Slot> slots = crossed.slots();
        Set<PartitionId> used = ShareGroups.await(StoredStarts.usedSince(
                CoordinatorInternals.persister(broker), name, slots.keySet(), EpochBands.firstEpoch(generation)));
        Map<Slot, ShareState> own = new HashMap<>();
        ShareGroups.await(StoredStarts.readWhole(broker, name, used)).forEach((id, state) -> {
            if (survives(state, id, crossed.cuts())) {
                own.put(slots.get(id), state);
            }
        });
        return own;
    }

    private static boolean survives(ShareState state, PartitionId id, @Nullable Cuts cuts) {
        if (cuts == null || !cuts.lossy()) {
            return true;
        }
        Position cut = cuts.positions().get(id);
        return cut != null
                && state.start() <= cut.offset()
                && state.runs().stream().allMatch(run -> run.last() < cut.offset());
    }

    /** A restored topic's offsets come just before the topic, and Kafka would not take them yet. */
    private void awaitTopic(Slot slot, Commit start) {
        if (start.metadata().isEmpty()
                && !exists(slot)
                && System.currentTimeMillis() - start.timestampMs() < RESTORING_MS) {
            throw new NoAnswer(slot.topic() + " is being restored");
        }
    }

    private boolean exists(Slot slot) {
        TopicImage topic = broker.view().image().topics().getTopic(slot.topic());
        return topic != null && topic.partitions().containsKey(slot.partition());
    }

    private void alter(String name, Map<Slot, Long> offsets) {
        var request = new AlterShareGroupOffsetsRequestData().setGroupId(name);
        offsets.forEach((slot, offset) -> {
            if (request.topics().find(slot.topic()) == null) {
                request.topics().add(new AlterShareGroupOffsetsRequestTopic().setTopicName(slot.topic()));
            }
            request.topics()
                    .find(slot.topic())
                    .partitions()
                    .add(new AlterShareGroupOffsetsRequestPartition()
                            .setPartitionIndex(slot.partition())
                            .setStartOffset(offset));
        });
        var answer = ShareGroups.await(broker.server().groupCoordinator().alterShareGroupOffsets(null, name, request));
        Errors.forCode(answer.errorCode()).maybeThrow();
        for (var topic : answer.responses()) {
            for (var partition : topic.partitions()) {
                Errors error = Errors.forCode(partition.errorCode());
                // The coordinators hear of a new topic last, so their word does not show that one is gone.
                if (error != Errors.UNKNOWN_TOPIC_OR_PARTITION
                        || exists(new Slot(topic.topicName(), partition.partitionIndex()))) {
                    error.maybeThrow();
                }
            }
        }
    }

    /** Sets the chosen share groups, of any link or of none, back to where these logs are cut. Returns the partitions of each. */
    Map<String, Set<PartitionId>> lower(Coordinator coordinator, Positions ends, BiPredicate<Shard, String> chosen) {
        Map<String, Set<PartitionId>> changed = new HashMap<>();
        for (String name : coordinator.read(shard -> shard.allNames().stream()
                .filter(group -> shard.isShareGroup(group) && chosen.test(shard, group))
                .toList())) {
            Map<PartitionId, Slot> partitions = coordinator.read(shard -> shard.sharePartitions(name));
            Map<PartitionId, ShareState> states = lowered(name, partitions.keySet(), ends);
            if (!states.isEmpty()) {
                coordinator.run((shard, records) -> {
                    if (shard.group(name) instanceof ShareGroup group) {
                        dismiss(shard, group, records);
                    }
                    return Done.DONE;
                });
                Map<Slot, Long> offsets = new HashMap<>();
                states.forEach((id, state) -> offsets.put(partitions.get(id), state.start()));
                alter(name, offsets);
                changed.put(name, Set.copyOf(states.keySet()));
                states.values().removeIf(state -> state.runs().isEmpty());
                writeRuns(name, states);
            }
        }
        return changed;
    }

    /** A start offset below the cut is set anew too, since records past the cut may count as acknowledged. */
    private Map<PartitionId, ShareState> lowered(String name, Set<PartitionId> partitions, Positions ends) {
        List<PartitionId> cut =
                partitions.stream().filter(id -> ends.get(id) != null).toList();
        var states = new HashMap<>(ShareGroups.await(StoredStarts.readWhole(broker, name, cut)));
        states.replaceAll(
                (id, state) -> state.below(Objects.requireNonNull(ends.get(id)).offset()));
        return states;
    }

    private void writeRuns(String name, Map<PartitionId, ShareState> states) {
        ShareGroups.await(StoredStarts.writeRuns(broker, name, states).thenApply(written -> Done.DONE));
    }

    private static Crossed crossed(Shard shard, String holder) {
        Crossed crossed = new Crossed(
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>(),
                ownSlots(shard, ShareOffsets.owner(holder)),
                shard.cuts());
        shard.offsets(holder).forEach((slot, stored) -> {
            Commit cut = StoredOffsets.served(shard, holder, slot);
            if (cut != null) {
                crossed.cut().put(slot, cut);
                ShareState state = ShareNotes.read(shard, ShareOffsets.owner(holder), slot, cut);
                PartitionId id = shard.partition(slot, cut.topicId());
                if (id != null && !state.runs().isEmpty()) {
                    crossed.states().put(id, state);
                }
            } else if (Note.start(holder, slot).fits()) {
                crossed.uncut().put(slot, stored);
            } else {
                throw new NoAnswer(slot + " has not been cut yet");
            }
        });
        return crossed;
    }

    /** Kafka resets only an empty group. The new epoch fences what leaders still hold from this cluster's last turn. */
    static void dismiss(Shard shard, ShareGroup group, List<CoordinatorRecord> records) {
        String name = group.groupId();
        shard.sessions().end(group);
        for (String member : group.members().keySet()) {
            records.add(GroupCoordinatorRecordHelpers.newShareGroupCurrentAssignmentTombstoneRecord(name, member));
            records.add(GroupCoordinatorRecordHelpers.newShareGroupTargetAssignmentTombstoneRecord(name, member));
            records.add(GroupCoordinatorRecordHelpers.newShareGroupMemberSubscriptionTombstoneRecord(name, member));
        }
        records.add(GroupCoordinatorRecordHelpers.newShareGroupEpochRecord(name, group.groupEpoch() + 1, 0));
    }
}

package io.twinlog.agent.groups.share;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.CoordinatorInternals;
import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.coordinator.StoredOffsets;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.ShareState;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData.AlterShareGroupOffsetsRequestPartition;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData.AlterShareGroupOffsetsRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.modern.share.ShareGroup;
import org.slf4j.LoggerFactory;

/**
 * On the writer, keeps a copy of each share group's start offsets where they cross, and after a flip gives those that
 * crossed to Kafka's share coordinator. What was acknowledged beyond a start offset goes with it, unless the flip was lossy.
 */
public final class ShareGroups {
    /** A partition that Kafka has just been given is not described until it has stored that. */
    private static final long SETTLING_MS = 10_000;

    /** A restore that has not made its topic by then has failed. */
    private static final long RESTORING_MS = 60_000;

    private static final long TIMEOUT_SECONDS = 5;

    /** Tells Kafka that a partition has no start offset. */
    private static final long NO_START = -1;

    private final Broker broker;
    private final ShareLeaders leaders;
    private final ShareStarts starts;
    private final ShareBeginnings beginnings;
    private final Map<Coordinator, Flush> flushes = Collections.synchronizedMap(new WeakHashMap<>());

    /** @param held the offsets of its holder */
    private record Known(int generation, boolean exists, Map<PartitionId, Slot> partitions, Map<Slot, Commit> held) {}

    /**
     * @param began where the group began, in the partitions that had no start offset so far
     * @param unfetched the topic ID of each partition where it has yet to begin
     * @param complete false if a leader that may know a beginning was silent
     */
    private record Described(
            Map<Slot, Commit> starts,
            Map<Slot, ShareState> states,
            Map<Slot, Long> began,
            Map<Slot, UUID> unfetched,
            boolean complete) {}

    private record Flush(LinkVersion fence, CompletableFuture<Void> done) {
        boolean serves(LinkVersion asked) {
            return fence.equals(asked) && !done.isCompletedExceptionally();
        }
    }

    /** @param uncut the offsets in partitions that are still closed */
    private record Crossed(Map<Slot, Commit> cut, Map<Slot, Commit> uncut, Map<PartitionId, ShareState> states) {}

    public ShareGroups(Broker broker, Coordinator.Finder coordinators) {
        this.broker = broker;
        leaders = new ShareLeaders(broker);
        starts = new ShareStarts(broker, coordinators);
        beginnings = new ShareBeginnings(broker, coordinators);
        new ShareFetches(broker, leaders);
        new ShareAcknowledgements(broker, coordinators);
        new ShareChanges(broker, coordinators);
    }

    /** What a leader's advice calls as it loads a share partition. Returns the start offset. */
    public static long begin(Object share, String group, TopicIdPartition partition, long stored, long byKafka) {
        ShareGroups groups = Objects.requireNonNull(Broker.running()).service(ShareGroups.class);
        long start = stored == NO_START
                ? groups.beginnings.begin(group, partition, () -> groups.starts.begin(group, partition, byKafka))
                : byKafka;
        groups.leaders.began(share, group, start);
        return start;
    }

    /** Whether the group's members must wait for the start offsets that a flip brought. */
    public static boolean awaitsOffsets(Shard shard, String name) {
        return shard.cuts() != null
                && (isOutlived(shard, name)
                        || !isInForce(
                                shard.offsets(ShareOffsets.holder(name)),
                                shard.link().generation()));
    }

    private static boolean isOutlived(Shard shard, String name) {
        return shard.notes().get(Note.on(Note.Kind.OUTLIVED, name)) != null;
    }

    /** Deletes the share groups that this cluster kept from its last turn, and whose offsets the writer has deleted since. */
    public void dropOutlived(Coordinator coordinator) {
        attempt(() -> coordinator
                .read(shard -> shard.names().stream()
                        .filter(name -> shard.isShareGroup(name) && isOutlived(shard, name))
                        .toList())
                .forEach(name -> attempt(() -> drop(coordinator, name))));
    }

    private void drop(Coordinator coordinator, String name) {
        coordinator.run((shard, records) -> {
            // On a standby they are its own readers, and are left alone.
            if (isWriters(shard) && shard.group(name) instanceof ShareGroup group && !group.isEmpty()) {
                dismiss(shard, group, records);
            }
            return Done.DONE;
        });
        await(CoordinatorInternals.delete(broker, name))
                .forEach(result -> Errors.forCode(result.errorCode()).maybeThrow());
    }

    private static boolean isInForce(Map<Slot, Commit> held, int generation) {
        return held.values().stream().allMatch(commit -> ShareOffsets.isInForce(commit, generation));
    }

    static boolean isServed(Shard shard, String name, int generation) {
        return isWriters(shard) && shard.link().generation() == generation && !awaitsOffsets(shard, name);
    }

    /** Fails until the group may be served in this generation. */
    public static Done requireInForce(Coordinator coordinator, String name, int generation) {
        if (!coordinator.read(shard -> isServed(shard, name, generation))) {
            throw new NoAnswer("share group " + name + " awaits its start offsets");
        }
        return Done.DONE;
    }

    /** A group that fails is tried again the next time, and holds up no other. For one thread. */
    public void sync(Coordinator coordinator) {
        attempt(() -> coordinator
                .read(ShareGroups::list)
                .forEach((name, group) -> attempt(() -> {
                    if (isInForce(group.held(), group.generation())) {
                        note(coordinator, name, group);
                    } else {
                        install(coordinator, name, group.generation());
                    }
                })));
    }

    /**
     * For a fenced writer. Fails unless each of the coordinator's share groups has been noted since the fence: without a
     * note a group would begin anew, and with an old one it would get acknowledged records again. Many groups can take
     * longer than the driver waits, so its next call joins the same work.
     */
    public CompletableFuture<Void> flush(Coordinator coordinator, LinkVersion fence) {
        return flushes.compute(
                        coordinator,
                        (same, last) -> last != null && last.serves(fence)
                                ? last
                                : new Flush(
                                        fence,
                                        CompletableFuture.runAsync(
                                                () -> noteAll(coordinator),
                                                broker.threads().workers())))
                .done();
    }

    /** Offsets that are not in force yet have not moved, and cross as they came. */
    private void noteAll(Coordinator coordinator) {
        for (String name : coordinator.read(ShareGroups::list).keySet()) {
            try {
                Known group;
                do {
                    group = coordinator.read(shard -> known(shard, name));
                } while (isInForce(group.held(), group.generation()) && !note(coordinator, name, group));
            } catch (NoAnswer | ApiException e) {
                throw new NoAnswer("group " + name + ": " + e.getMessage());
            }
        }
    }

    private static void attempt(Runnable work) {
        try {
            work.run();
        } catch (NoAnswer | ApiException e) {
            LoggerFactory.getLogger(ShareGroups.class).debug("Could not keep a share group: {}", e.getMessage());
        }
    }

    private static Map<String, Known> list(Shard shard) {
        Map<String, Known> found = new HashMap<>();
        for (String name : isWriters(shard) ? shard.names() : List.<String>of()) {
            String owner = ShareOffsets.owner(name);
            if ((ShareOffsets.isHolder(name) || shard.isShareGroup(name)) && !isOutlived(shard, owner)) {
                found.put(owner, known(shard, owner));
            }
        }
        return found;
    }

    private static Known known(Shard shard, String name) {
        return new Known(
                shard.link().generation(),
                shard.isShareGroup(name),
                shard.sharePartitions(name),
                shard.offsets(ShareOffsets.holder(name)));
    }

    private static boolean isWriters(Shard shard) {
        return shard.access() == GroupAccess.OPEN || shard.access() == GroupAccess.FROZEN;
    }

    /** Returns false, and notes nothing, if the holder's offsets have changed meanwhile. */
    private boolean note(Coordinator coordinator, String name, Known group) {
        Described described =
                group.exists() ? describe(name, group) : new Described(Map.of(), Map.of(), Map.of(), Map.of(), true);
        Map<Slot, Commit> now = described.starts();
        Set<Slot> gone = new HashSet<>(group.held().keySet());
        group.held().forEach((slot, held) -> {
            if (now.containsKey(slot)
                    || (group.exists() && System.currentTimeMillis() - held.timestampMs() < SETTLING_MS)) {
                gone.remove(slot);
            }
        });
        boolean noted = write(coordinator, group.generation(), (shard, records) -> {
            String holder = ShareOffsets.holder(name);
            // An operator's change may have come since Kafka described it.
            if (!shard.offsets(holder).equals(group.held())) {
                return false;
            }
            now.forEach((slot, start) -> {
                Commit held = shard.offset(holder, slot);
                ShareState state = described.states().get(slot);
                if (shard.carries(slot)
                        && (held == null || (state != null && !ShareNotes.has(shard, name, slot, state)))) {
                    long began = Math.min(start.offset(), described.began().getOrDefault(slot, Long.MAX_VALUE));
                    ShareStarts.noteBeginning(shard, name, slot, began, start.topicId(), records);
                    ShareNotes.write(
                            shard,
                            name,
                            slot,
                            start.topicId(),
                            state == null ? new ShareState(start.offset(), List.of()) : state,
                            records);
                }
            });
            described.unfetched().forEach((slot, topicId) -> ShareStarts.keepOwed(shard, name, slot, topicId, records));
            for (Slot slot : gone) {
                records.add(GroupRecords.deletion(holder, slot));
                shard.notes().delete(Note.start(holder, slot), records);
            }
            if (!group.exists() && gone.size() == group.held().size()) {
                shard.remove(holder, records);
            }
            return true;
        });
        if (!described.complete()) {
            throw new NoAnswer("a leader has not said where the group began");
        }
        return noted;
    }

    private Described describe(String name, Known group) {
        Map<Slot, Commit> starts = new HashMap<>();
        Map<PartitionId, Slot> unnoted = new HashMap<>();
        Map<PartitionId, Slot> linked = new HashMap<>(group.partitions());
        linked.values()
                .removeIf(
                        slot -> !group.held().containsKey(slot) && broker.view().linkOfTopic(slot.topic()) == null);
        Map<PartitionId, ShareState> stored = await(StoredStarts.readWhole(broker, name, linked.keySet()));
        Map<Slot, ShareState> states = new HashMap<>();
        long now = System.currentTimeMillis();
        linked.forEach((id, slot) -> {
            ShareState state = stored.get(id);
            Commit held = group.held().get(slot);
            if (state != null) {
                states.put(slot, state);
                starts.put(slot, ShareOffsets.noted(state.start(), id.topic(), group.generation(), now));
            } else if (held != null) {
                starts.put(slot, held);
            }
            if (held == null) {
                unnoted.put(id, slot);
            }
        });
        ShareLeaders.Heard heard = leaders.ask(name, List.copyOf(unnoted.keySet()));
        Map<Slot, Long> began = new HashMap<>();
        Map<Slot, UUID> unfetched = new HashMap<>();
        unnoted.forEach((id, slot) -> {
            Long offset = heard.starts().get(id);
            if (offset != null) {
                began.put(slot, offset);
                starts.putIfAbsent(slot, ShareOffsets.noted(offset, id.topic(), group.generation(), now));
            } else if (!starts.containsKey(slot)) {
                unfetched.put(slot, id.topic());
            }
        });
        return new Described(starts, states, began, unfetched, heard.fromAll());
    }

    private void install(Coordinator coordinator, String name, int generation) {
        String holder = ShareOffsets.holder(name);
        Crossed crossed = write(coordinator, generation, (shard, records) -> {
            Crossed found = crossed(shard, holder);
            found.cut().forEach(this::awaitTopic);
            if (shard.group(name) instanceof ShareGroup group) {
                dismiss(shard, group, records);
            }
            return found;
        });
        Map<Slot, Long> offsets = new HashMap<>();
        crossed.cut().forEach((slot, start) -> offsets.put(slot, start.offset()));
        crossed.uncut().keySet().forEach(slot -> offsets.put(slot, NO_START));
        alter(name, offsets);
        await(StoredStarts.writeRuns(broker, name, crossed.states()).thenApply(written -> Done.DONE));
        write(coordinator, generation, (shard, records) -> {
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
                            shard, name, slot, start.topicId(), ShareNotes.read(shard, name, slot, start), records));
            return Done.DONE;
        });
    }

    /** A restored topic's offsets come just before the topic, and Kafka would not take them yet. */
    private void awaitTopic(Slot slot, Commit start) {
        if (start.metadata().isEmpty()
                && !broker.server().metadataCache().contains(slot.topic())
                && System.currentTimeMillis() - start.timestampMs() < RESTORING_MS) {
            throw new NoAnswer(slot.topic() + " is being restored");
        }
    }

    private Map<PartitionId, Long> stored(String name, Collection<PartitionId> partitions) {
        return await(StoredStarts.read(CoordinatorInternals.persister(broker), name, partitions));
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
        var answer = await(broker.server().groupCoordinator().alterShareGroupOffsets(null, name, request));
        Errors.forCode(answer.errorCode()).maybeThrow();
        answer.responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .map(partition -> Errors.forCode(partition.errorCode()))
                .filter(error -> error != Errors.UNKNOWN_TOPIC_OR_PARTITION)
                .forEach(Errors::maybeThrow);
    }

    /** Sets the share groups of every link, and of none, back to where these logs are cut. */
    public void lower(Coordinator coordinator, Positions ends) {
        for (String name : coordinator.read(
                shard -> shard.allNames().stream().filter(shard::isShareGroup).toList())) {
            Map<Slot, Long> offsets = lowered(name, coordinator.read(shard -> shard.sharePartitions(name)), ends);
            if (!offsets.isEmpty()) {
                coordinator.run((shard, records) -> {
                    if (shard.group(name) instanceof ShareGroup group) {
                        dismiss(shard, group, records);
                    }
                    return Done.DONE;
                });
                alter(name, offsets);
            }
        }
    }

    /** A start offset below the cut is set anew too, since records past the cut may count as acknowledged. */
    private Map<Slot, Long> lowered(String name, Map<PartitionId, Slot> partitions, Positions ends) {
        List<PartitionId> cut =
                partitions.keySet().stream().filter(id -> ends.get(id) != null).toList();
        Map<Slot, Long> offsets = new HashMap<>();
        stored(name, cut).forEach((id, start) -> {
            Position end = Objects.requireNonNull(ends.get(id));
            offsets.put(partitions.get(id), Math.min(start, end.offset()));
        });
        return offsets;
    }

    public void forget(Set<PartitionId> partitions) {
        leaders.forget(partitions);
    }

    private static Crossed crossed(Shard shard, String holder) {
        Crossed crossed = new Crossed(new HashMap<>(), new HashMap<>(), new HashMap<>());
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
    private static void dismiss(Shard shard, ShareGroup group, List<CoordinatorRecord> records) {
        String name = group.groupId();
        shard.sessions().end(group);
        for (String member : group.members().keySet()) {
            records.add(GroupCoordinatorRecordHelpers.newShareGroupCurrentAssignmentTombstoneRecord(name, member));
            records.add(GroupCoordinatorRecordHelpers.newShareGroupTargetAssignmentTombstoneRecord(name, member));
            records.add(GroupCoordinatorRecordHelpers.newShareGroupMemberSubscriptionTombstoneRecord(name, member));
        }
        records.add(GroupCoordinatorRecordHelpers.newShareGroupEpochRecord(name, group.groupEpoch() + 1, 0));
    }

    private static <T> T write(Coordinator coordinator, int generation, Coordinator.Operation<T> operation) {
        return coordinator.run((shard, records) -> {
            if (!isWriters(shard) || shard.link().generation() != generation) {
                throw new NoAnswer("this cluster no longer writes generation " + generation);
            }
            return operation.run(shard, records);
        });
    }

    private static <T> T await(CompletableFuture<T> answer) {
        return Futures.await(
                answer.copy().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).exceptionally(failure -> {
                    throw new NoAnswer(Futures.message(failure));
                }));
    }
}

package io.twinlog.agent.groups.share;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.fence.SuffixAnswers;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.CoordinatorInternals;
import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.ShareState;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Positions;
import java.util.ArrayList;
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

    private static final long TIMEOUT_SECONDS = 5;

    /** Tells Kafka that a partition has no start offset. */
    static final long NO_START = -1;

    private final Broker broker;
    private final ShareLeaders leaders;
    private final ShareStarts starts;
    private final ShareResets resets;
    private final ShareBeginnings beginnings;
    private final Map<Coordinator, Flush> flushes = Collections.synchronizedMap(new WeakHashMap<>());

    /** @param held the offsets of its holder */
    private record Known(
            int generation,
            boolean exists,
            boolean inForce,
            Map<PartitionId, Slot> partitions,
            Map<Slot, Commit> held) {}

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

    public ShareGroups(Broker broker, Coordinator.Finder coordinators) {
        this.broker = broker;
        leaders = new ShareLeaders(broker);
        resets = new ShareResets(broker);
        starts = new ShareStarts(broker, coordinators);
        beginnings = new ShareBeginnings(broker, coordinators);
        new ShareFetches(broker, leaders);
        new ShareAcknowledgements(broker, coordinators);
        new ShareChanges(broker, coordinators);
    }

    /** What a leader's advice calls as it loads a share partition. Returns the start offset. */
    public static long begin(Object share, String group, TopicIdPartition partition, long stored, long byKafka) {
        ShareGroups groups = Objects.requireNonNull(Broker.running()).service(ShareGroups.class);
        Link link = groups.broker.view().linkOfTopic(partition.topic());
        if (SuffixAnswers.awaitsTruncation(groups.broker, link, partition.topicPartition())) {
            // A group that the rejoin has set back would read the lost records again.
            throw ShareStarts.notYet(partition);
        }
        long start = stored == NO_START
                ? groups.beginnings.begin(
                        group,
                        partition,
                        () -> groups.starts.begin(
                                group, partition, DeletedPlaces.begin(groups.broker, group, partition, byKafka)))
                : byKafka;
        groups.leaders.began(share, group, start);
        return start;
    }

    /** Whether the group's members must wait for the start offsets that a flip brought. */
    public static boolean awaitsOffsets(Shard shard, String name) {
        return isCut(shard, name) || (shard.followsFlip() && (isOutlived(shard, name) || !isInForce(shard, name)));
    }

    /** At a promotion: makes each group whose start offsets have crossed, so that nobody is told that it does not exist. */
    public static void arrive(Shard shard, List<CoordinatorRecord> records) {
        shard.names().stream()
                .filter(name ->
                        ShareOffsets.isHolder(name) && !shard.slots(name).isEmpty())
                .map(ShareOffsets::owner)
                .filter(name -> shard.group(name) == null)
                .forEach(name -> records.add(GroupCoordinatorRecordHelpers.newShareGroupEpochRecord(name, 1, 0)));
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
                ShareResets.dismiss(shard, group, records);
            }
            return Done.DONE;
        });
        await(CoordinatorInternals.delete(broker, name))
                .forEach(result -> Errors.forCode(result.errorCode()).maybeThrow());
    }

    private static boolean isInForce(Shard shard, String name) {
        return !isCut(shard, name)
                && shard.offsets(ShareOffsets.holder(name)).values().stream()
                        .allMatch(commit ->
                                ShareOffsets.isInForce(commit, shard.link().generation()));
    }

    private static boolean isCut(Shard shard, String name) {
        return shard.slots(ShareOffsets.holder(name)).stream().anyMatch(slot -> ShareNotes.isCut(shard, name, slot));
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
    public void sync(List<Coordinator> coordinators) {
        List<Runnable> installed = new ArrayList<>();
        coordinators.forEach(coordinator -> attempt(() -> coordinator
                .read(ShareGroups::list)
                .forEach((name, group) -> attempt(() -> {
                    if (group.inForce()) {
                        note(coordinator, name, group);
                    } else {
                        installed.add(resets.install(coordinator, name, group.generation()));
                    }
                }))));
        if (!installed.isEmpty()) {
            resets.sync();
            installed.forEach(ShareGroups::attempt);
        }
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
                } while (group.inForce() && !note(coordinator, name, group));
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
                isInForce(shard, name),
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
            if (!shard.offsets(holder).equals(group.held()) || isCut(shard, name)) {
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

    /** See {@link ShareResets#lower}. */
    public void lower(Coordinator coordinator, Positions ends) {
        resets.lower(coordinator, ends, (shard, name) -> true);
    }

    /** At a rejoin, for those that may read on here. The others get their state from the next flip. */
    public void lowerOwn(Coordinator coordinator, Positions cuts) {
        try {
            resets.lower(
                            coordinator,
                            cuts,
                            (shard, name) -> broker.view().linkOfGroup(name) == null || shard.isLocal(name))
                    .forEach(leaders::forgetEverywhere);
        } catch (ApiException e) {
            throw new NoAnswer("a share group cannot be set back yet: " + e.getMessage());
        }
    }

    /** Does not wait. What a removed group leaves with Kafka's share coordinator would fence a later one of its name. */
    public void dropState(String name, Set<PartitionId> partitions) {
        StoredStarts.delete(broker, name, partitions).exceptionally(failure -> {
            LoggerFactory.getLogger(ShareGroups.class)
                    .warn("Could not delete the state of share group {}: {}", name, Futures.message(failure));
            return null;
        });
    }

    public void forget(Set<PartitionId> partitions) {
        leaders.forget(partitions);
    }

    static <T> T write(Coordinator coordinator, int generation, Coordinator.Operation<T> operation) {
        return coordinator.run((shard, records) -> {
            if (!isWriters(shard) || shard.link().generation() != generation) {
                throw new NoAnswer("this cluster no longer writes generation " + generation);
            }
            return operation.run(shard, records);
        });
    }

    static <T> T await(CompletableFuture<T> answer) {
        return Futures.await(
                answer.copy().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).exceptionally(failure -> {
                    throw new NoAnswer(Futures.message(failure));
                }));
    }
}

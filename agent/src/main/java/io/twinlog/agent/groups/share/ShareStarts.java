package io.twinlog.agent.groups.share;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.Notes;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.ends.BandEnds;
import io.twinlog.agent.groups.ends.LostStarts;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.OwedResets;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.Start;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.producers.Recent;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.jspecify.annotations.Nullable;

/**
 * Where a share group begins in a partition for which a flip gave Kafka no start offset: that had not crossed, or the
 * partition was still closed. The group's coordinator keeps a {@link Start} for it, and the leader asks before it begins.
 */
final class ShareStarts {
    private static final int MAX_REMEMBERED = 100_000;

    /** To the group's coordinator. */
    record FindOwedShareStart(UUID link, int generation, String group, Slot slot, UUID topicId) implements Call<Owed> {}

    /**
     * @param place null if the group begins anew
     * @param exact false if it may have begun earlier, as its {@code share.auto.offset.reset} tells
     */
    record Owed(OwedResets.@Nullable Place place, boolean exact) {}

    private record Asked(CompletableFuture<Owed> answer, long nanos) {
        /** An answer must last until the consumer polls again. */
        boolean isUsable() {
            return !answer.isCompletedExceptionally()
                    && System.nanoTime() - nanos < TimeUnit.MILLISECONDS.toNanos(Notes.WINDOW_MS);
        }
    }

    private final Broker broker;
    private final Recent<FindOwedShareStart, Asked> asked = new Recent<>(MAX_REMEMBERED);

    ShareStarts(Broker broker, Coordinator.Finder coordinators) {
        this.broker = broker;
        broker.calls().serveAsync(FindOwedShareStart.class, Access.NODE, (call, caller) -> {
            Link link = broker.view().linkOfGroup(call.group());
            Coordinator coordinator = link == null ? null : coordinators.of(link, call.group());
            if (coordinator == null) {
                throw new NoAnswer("this broker does not coordinate " + call.group());
            }
            return coordinator.ask(shard -> owed(shard, call));
        });
    }

    /** On the leader. Throws what makes the consumer fetch again, since Kafka holds a lock here. */
    long begin(String group, TopicIdPartition partition, long byKafka) {
        LinkView view = broker.view();
        Link link = view.linkOfGroup(group);
        Link topics = view.linkOfTopic(partition.topic());
        if (link == null || topics == null || !view.followsFlip(link)) {
            return byKafka;
        }
        PartitionId id = new PartitionId(LinkView.id(partition.topicId()), partition.partition());
        var replica = broker.server().replicaManager().onlinePartition(partition.topicPartition());
        if (replica.isEmpty() || view.awaitsCut(topics, id)) {
            throw notYet(partition);
        }
        var question = new FindOwedShareStart(
                link.spec().id(), link.generation(), group, new Slot(partition.topic(), id.index()), id.topic());
        Asked before = asked.get(question);
        if (before == null || !before.isUsable()) {
            asked.put(question, new Asked(ShareFetches.askCoordinator(broker, group, question), System.nanoTime()));
            throw notYet(partition);
        }
        if (!before.answer().isDone() || !before.isUsable()) {
            throw notYet(partition);
        }
        asked.remove(question);
        Owed owed = before.answer().join();
        OwedResets.Place place = owed.place();
        if (place == null) {
            return byKafka;
        }
        Position end = BandEnds.of(replica.get(), place.generation());
        if (end == null) {
            throw notYet(partition);
        }
        long began = broker.service(LostStarts.class).earliest(topics, place, id);
        long stood = Math.max(
                Math.min(began, end.offset()),
                replica.get().localLogOrException().logStartOffset());
        return owed.exact() ? stood : Math.min(stood, byKafka);
    }

    static OffsetNotAvailableException notYet(TopicIdPartition partition) {
        return new OffsetNotAvailableException("The group's start in " + partition + " is not known yet.");
    }

    private static Owed owed(Shard shard, FindOwedShareStart call) {
        if (!ShareGroups.isServed(shard, call.group(), call.generation())) {
            throw new NoAnswer("share group " + call.group() + " awaits its start offsets");
        }
        String holder = ShareOffsets.holder(call.group());
        Commit held = shard.offset(holder, call.slot());
        if (held != null) {
            // An earlier leader began, and went before the first acknowledgement was stored.
            boolean owed = mayBeReturning(shard, call.group(), call.slot());
            return new Owed(owed ? new OwedResets.Place(call.generation(), held.offset(), 0) : null, false);
        }
        Start start = shard.notes().start(holder, call.slot());
        if (start == null) {
            start = unheardOf(shard, call.group(), call.slot(), call.topicId());
        }
        return start == null
                ? new Owed(null, false)
                : new Owed(
                        new OwedResets.Place(
                                start.generation(),
                                start.offset(),
                                start.notedMs(),
                                OwedResets.Holder.RETURNING,
                                shard.notes().isReturning(call.group())),
                        start.offset() != Start.UNKNOWN);
    }

    /** A group that was lost with all its members looks like a new one. */
    private static boolean mayBeReturning(Shard shard, String group, Slot slot) {
        return shard.covers(slot)
                && (shard.recentFailover() != null || shard.notes().isReturning(group));
    }

    private static @Nullable Start unheardOf(Shard shard, String group, Slot slot, UUID topicId) {
        var failover = shard.failover();
        return failover != null
                        && mayBeReturning(shard, group, slot)
                        && shard.notes().get(Note.cleared(group, slot.topic(), failover.generation())) == null
                ? Start.unknown(failover.firstMissed(), topicId, System.currentTimeMillis())
                : null;
    }

    /** For a partition that the group has yet to fetch. It may stay closed for longer than the group counts as returning. */
    static void keepOwed(Shard shard, String group, Slot slot, UUID topicId, List<CoordinatorRecord> records) {
        Start start = unheardOf(shard, group, slot, topicId);
        if (start != null) {
            putIfAbsent(shard, group, slot, start, records);
        }
    }

    /** Goes with a partition's first start offset, which counts on the standby only once its results are safe. */
    static void noteBeginning(
            Shard shard, String group, Slot slot, long offset, UUID topicId, List<CoordinatorRecord> records) {
        Shard topics = shard.ofTopic(slot.topic());
        if (topics != null) {
            putIfAbsent(shard, group, slot, at(offset, topics.link().generation(), topicId), records);
        }
    }

    /** Turns a start offset that awaits its partition's cut into a start that the leader holds to that cut. */
    static void defer(Shard shard, String group, Slot slot, Commit crossed, List<CoordinatorRecord> records) {
        String holder = ShareOffsets.holder(group);
        Shard topics = Objects.requireNonNull(shard.ofTopic(slot.topic()));
        Start start = at(crossed.offset(), topics.link().generation() - 1, crossed.topicId());
        shard.notes().put(Note.start(holder, slot), start.toCommit(), records);
        records.add(GroupRecords.deletion(holder, slot));
    }

    private static Start at(long offset, int generation, UUID topicId) {
        return new Start(offset, generation, Start.State.OWED, 0, topicId, System.currentTimeMillis());
    }

    private static void putIfAbsent(
            Shard shard, String group, Slot slot, Start start, List<CoordinatorRecord> records) {
        String holder = ShareOffsets.holder(group);
        if (shard.offset(holder, slot) == null && shard.notes().start(holder, slot) == null) {
            shard.notes().put(Note.start(holder, slot), start.toCommit(), records);
        }
    }
}

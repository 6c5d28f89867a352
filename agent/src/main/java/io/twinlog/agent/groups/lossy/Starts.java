package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.agent.groups.coordinator.Notes;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.ends.LostStarts.End;
import io.twinlog.agent.groups.lossy.Resets.Debt;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.OwedResets;
import io.twinlog.core.groups.OwedResets.Holder;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.Start;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Holds the answer that tells a member "no offset". Ordinarily that is to note its {@link Start}. After a flip it may be
 * to tell the partition's replicas, so that {@code auto.offset.reset=latest} leads back there and skips nothing.
 */
public final class Starts {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** A session may have begun that long before the outage. */
    private static final long HEARTBEAT_MS = 5000;

    private final Broker broker;
    private final Coordinator.Finder coordinators;
    private final ClosedPartitions closed;
    private final Announcements announcements;
    private final Set<Request> failed = ConcurrentHashMap.newKeySet();

    /**
     * @param turn tells this assignment from the group's earlier ones
     * @param owed where the member stood, in each partition whose replicas must know
     * @param unnoted the partitions whose end must be noted
     */
    private record Needs(int generation, String turn, int holder, List<Debt> owed, Map<PartitionId, Unnoted> unnoted) {}

    /** @param generation its topic's */
    private record Unnoted(Note note, int generation) {}

    public Starts(Broker broker, Coordinator.Finder coordinators) {
        this.broker = broker;
        this.coordinators = coordinators;
        closed = new ClosedPartitions(broker);
        announcements = new Announcements(broker);
        broker.requests().hold(ApiKeys.OFFSET_FETCH, this::prepare);
        broker.requests()
                .after(
                        ApiKeys.OFFSET_FETCH,
                        (request, response) -> failed.remove(request)
                                ? request.body().getErrorResponse(0, Errors.COORDINATOR_LOAD_IN_PROGRESS.exception())
                                : response);
    }

    private CompletableFuture<?> prepare(Request request, AbstractResponse response) {
        return CompletableFuture.completedFuture((OffsetFetchResponse) response)
                .thenCompose(answers -> CompletableFuture.allOf(request.body(OffsetFetchRequest.class).groups().stream()
                        .map(group -> prepareGroup(request, answers, group))
                        .toArray(CompletableFuture<?>[]::new)))
                .whenComplete((done, failure) -> {
                    if (failure != null) {
                        failed.add(request);
                    }
                });
    }

    private CompletableFuture<?> prepareGroup(
            Request request, OffsetFetchResponse response, OffsetFetchRequestGroup asked) {
        LinkView view = broker.view();
        String group = asked.groupId();
        OffsetFetchResponseGroup answer = response.group(group);
        Link link = answer.errorCode() == Errors.NONE.code() ? view.linkOfGroup(group) : null;
        if (link == null || !link.phase().writerSide()) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        List<Slot> slots = answered(view, link, answer, offset -> offset < 0);
        Coordinator coordinator =
                slots.isEmpty() && !Shard.readsCutLogs(view, link) ? null : coordinators.of(link, group);
        if (coordinator == null) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        OwedResets.Client client = Resets.client(request);
        return outageMs(request, view, link, slots)
                .thenCompose(outageMs -> coordinator.submitIfNeeded((shard, records) -> {
                    closed.amend(shard, request, response, answer);
                    Returns.fetchedOffsets(shard, group, asked.memberId(), client.clientId(), records);
                    List<String> ids = Memberships.idsOf(shard.group(group), client.clientId());
                    // A listing names no partition, or takes offsets that are not stable.
                    if (ids.isEmpty()
                            && asked.topics() != null
                            && request.body(OffsetFetchRequest.class).requireStable()
                            && shard.follows(request.context())
                            && shard.takesNotes()) {
                        OwnPositions.resumed(
                                shard, request.context(), group, answered(view, link, answer, any -> true), records);
                    }
                    Needs needs = needs(
                            shard,
                            group,
                            asked.memberId() != null && ids.contains(asked.memberId())
                                    ? List.of(asked.memberId())
                                    : ids,
                            slots,
                            outageMs,
                            records);
                    // What it is owed, or is no longer refused, would not cross with it.
                    if (!shard.takesNotes()
                            && !(records.isEmpty() && needs.owed().isEmpty())) {
                        throw new NoAnswer("this cluster does not write");
                    }
                    return needs;
                }))
                .thenComposeAsync(
                        needs -> CompletableFuture.allOf(
                                announcements.send(new Resets.ExpectResets(
                                        client.principal(),
                                        client.clientId(),
                                        request.context().connectionId + " " + group + " " + needs.turn(),
                                        needs.owed())),
                                note(coordinator, needs)),
                        broker.threads().workers());
    }

    /**
     * librdkafka forgets its member ID once it has gone a session without a coordinator, and then looks like a newcomer.
     * Gives how long that may have been; 0 for other clients.
     */
    private CompletableFuture<Long> outageMs(Request request, LinkView view, Link link, List<Slot> slots) {
        if (slots.isEmpty()
                || !Clients.isLibrdkafka(request.context())
                || view.cuts(link).filter(Cuts::lossy).isEmpty()) {
            return CompletableFuture.completedFuture(0L);
        }
        return broker.network()
                .call(Address.DRIVER, new KeptUntil.AskKeptUntil(link.name()), TIMEOUT)
                .handle((kept, failure) ->
                        failure != null || kept.ageMs() == null ? Long.MAX_VALUE : kept.ageMs() + HEARTBEAT_MS);
    }

    static String name(LinkView view, OffsetFetchResponseTopics topic) {
        TopicImage byId = view.image().topics().getTopic(topic.topicId());
        return byId == null ? topic.name() : byId.name();
    }

    private static List<Slot> answered(
            LinkView view, Link link, OffsetFetchResponseGroup answer, LongPredicate offsets) {
        List<Slot> slots = new ArrayList<>();
        for (var topic : answer.topics()) {
            String name = name(view, topic);
            for (var partition : topic.partitions()) {
                if (partition.errorCode() == Errors.NONE.code()
                        && offsets.test(partition.committedOffset())
                        && Shard.reaches(view, link, name)) {
                    slots.add(new Slot(name, partition.partitionIndex()));
                }
            }
        }
        return slots;
    }

    /** @param askers the members that the request may be from */
    private Needs needs(
            Shard shard,
            String group,
            List<String> askers,
            List<Slot> slots,
            long outageMs,
            List<CoordinatorRecord> records) {
        Group members = shard.group(group);
        boolean returning = shard.notes().isReturning(group)
                || (shard.recentFailover() != null && Memberships.mayHaveTimedOut(members, outageMs));
        boolean commits = !slots.isEmpty() && !shard.slots(group).isEmpty();
        Needs needs = new Needs(
                shard.link().generation(),
                turn(shard, group),
                askers.isEmpty() ? 0 : askers.get(0).hashCode(),
                new ArrayList<>(),
                new HashMap<>());
        for (Slot slot : askers.isEmpty() ? List.<Slot>of() : slots) {
            PartitionId partition = shard.partition(slot, Commit.NO_TOPIC_ID);
            if (partition == null || registration(partition) == null) {
                continue;
            }
            Note note = Note.start(group, slot);
            Start known = shard.notes().start(group, slot);
            Start owed = owed(shard, note, known, returning, partition.topic());
            if (owed != null) {
                needs.owed()
                        .add(new Debt(
                                partition,
                                shard.covers(slot)
                                        ? place(shard, group, owed, returning, commits)
                                        : neighboursPlace(shard, group, owed)));
                if (known == null || known.state() == Start.State.OWED) {
                    shard.notes()
                            .put(
                                    note,
                                    owed.resumedBy(needs.holder(), System.currentTimeMillis())
                                            .toCommit(),
                                    records);
                }
            } else if (isUnnoted(shard, note)) {
                needs.unnoted().put(partition, new Unnoted(note, shard.generationOf(slot)));
            }
        }
        return needs;
    }

    /** A dismissal removes the group, and so its epochs begin again. It comes with a flip, or notes the group's return. */
    private static String turn(Shard shard, String group) {
        Commit returned = shard.notes().get(Note.on(Note.Kind.RETURNED, group));
        return shard.link().generation() + " " + (returned == null ? 0 : returned.timestampMs()) + " "
                + Memberships.epoch(shard.group(group));
    }

    /** A successor begins anew. A member that only looks its offset up again does not. */
    private static boolean isUnnoted(Shard shard, Note note) {
        Start known = shard.notes().start(note.group(), note.subject());
        return known == null
                || (known.state() != Start.State.OWED
                        && !Memberships.hasHolder(shard.group(note.group()), known.holder()));
    }

    /** Where "latest" must lead a member that takes its position now; null for the log's end. */
    private static @Nullable Start owed(
            Shard shard, Note note, @Nullable Start known, boolean returning, UUID topicId) {
        if (known == null) {
            return returning ? lostStart(shard, note, topicId) : null;
        }
        return switch (known.state()) {
            case HELD -> null;
            case KEPT -> shard.recentFailover() == null ? null : known;
            case OWED -> known;
            case RESUMED -> shard.notes().isYoungerThan(note, Notes.WINDOW_MS) ? known : null;
        };
    }

    /** For a member whose start has no note. Only a failover of the group's own link can have lost one. */
    private static @Nullable Start lostStart(Shard shard, Note note, UUID topicId) {
        GroupMark.Failover own = shard.failover();
        long now = System.currentTimeMillis();
        if (own == null || !(own.isRecent(now) || own.equals(shard.dismissal()))) {
            return null;
        }
        if (shard.covers(note.subject())) {
            return Start.unknown(own.firstMissed(), topicId, now);
        }
        // A neighbour's leaders have no sample from before this link's loss.
        if (shard.notes().isReturning(note.group())) {
            return Start.anywhere(topicId, now);
        }
        GroupMark.Failover its = shard.failoverOf(note.subject().topic());
        return its != null && its.isRecent(now) ? Start.unknown(its.firstMissed(), topicId, now) : null;
    }

    /** In another link's topic, nothing moves a place up. */
    private static OwedResets.Place neighboursPlace(Shard shard, String group, Start owed) {
        return new OwedResets.Place(
                owed.generation(),
                owed.offset(),
                owed.notedMs(),
                Holder.RETURNING,
                shard.notes().isReturning(group));
    }

    /** @param returning whether the member may be back */
    private static OwedResets.Place place(Shard shard, String group, Start owed, boolean returning, boolean commits) {
        GroupMark.Failover failover = shard.failover();
        boolean lastFlip =
                failover != null && failover.generation() == shard.link().generation();
        boolean kept = owed.state() == Start.State.KEPT;
        boolean keptLong = kept && !CarriedMembers.mayHaveLostCommit(shard, group, owed);
        if (failover != null && keptLong && !lastFlip) {
            return new OwedResets.Place(failover.generation() - 1, Start.UNKNOWN, 0);
        }
        boolean gone = lastFlip
                && !kept
                && !returning
                && !commits
                && owed.generation() == shard.link().generation() - 1;
        Holder holder = keptLong ? Holder.KEPT : gone ? Holder.GONE : Holder.RETURNING;
        return new OwedResets.Place(
                owed.generation(),
                owed.offset(),
                owed.notedMs(),
                holder,
                shard.notes().isReturning(group));
    }

    /** A leader that is silent must not keep the member from its other partitions. A failover then takes the cut. */
    private CompletableFuture<?> note(Coordinator coordinator, Needs needs) {
        Map<Integer, List<PartitionId>> byLeader = new HashMap<>();
        for (PartitionId id : needs.unnoted().keySet()) {
            PartitionRegistration partition = registration(id);
            if (partition != null && partition.leader >= 0) {
                byLeader.computeIfAbsent(partition.leader, same -> new ArrayList<>())
                        .add(id);
            }
        }
        return CompletableFuture.allOf(byLeader.entrySet().stream()
                .map(led -> broker.network()
                        .call(new Address.Broker(led.getKey()), new Resets.FindStableEnds(led.getValue()), TIMEOUT)
                        .handle((found, silent) -> silent == null ? found.ends() : List.<End>of())
                        .thenCompose(ends -> coordinator.submit(storing(needs, ends))))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static Coordinator.Operation<Done> storing(Needs needs, List<End> ends) {
        return (shard, records) -> {
            boolean open = shard.takesNotes() && shard.link().generation() == needs.generation();
            if (!open && shard.link().phase() != Phase.DEPOSED) {
                throw new NoAnswer("the member's start would not cross with it");
            }
            for (End end : open ? ends : List.<End>of()) {
                Unnoted unnoted = Objects.requireNonNull(needs.unnoted().get(end.partition()));
                Note note = unnoted.note();
                if (isUnnoted(shard, note)) {
                    Start start = new Start(
                            end.offset(),
                            unnoted.generation(),
                            Start.State.HELD,
                            needs.holder(),
                            end.partition().topic(),
                            System.currentTimeMillis());
                    shard.notes().put(note, start.toCommit(), records);
                }
            }
            return Done.DONE;
        };
    }

    private @Nullable PartitionRegistration registration(PartitionId id) {
        return broker.view().image().topics().getPartition(LinkView.kafkaId(id.topic()), id.index());
    }
}

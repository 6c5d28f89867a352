package io.twinlog.agent.groups.share;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AlterShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.AlterShareGroupOffsetsResponse;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.DeleteGroupsResponse;
import org.apache.kafka.common.requests.DeleteShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.DeleteShareGroupOffsetsResponse;
import org.apache.kafka.common.requests.DescribeShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.ShareGroupDescribeRequest;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.network.Request;

/** Lets an operator's reset or deletion of a share group's offsets stand through a flip. It is answered once it is among the offsets that cross. */
final class ShareChanges {
    /** A running member has come back within this many. A description does not wait out a dead one's session. */
    private static final int HEARTBEATS = 3;

    private final Broker broker;
    private final Coordinator.Finder coordinators;
    private final Set<Request> admitted = ConcurrentHashMap.newKeySet();

    /** The view in which each change began. The keys are weak. */
    private final Map<Request, LinkView> began = Collections.synchronizedMap(new WeakHashMap<>());

    ShareChanges(Broker broker, Coordinator.Finder coordinators) {
        this.broker = broker;
        this.coordinators = coordinators;
        broker.requests()
                .before(
                        ApiKeys.ALTER_SHARE_GROUP_OFFSETS,
                        request -> awaitOffsets(
                                request,
                                request.body(AlterShareGroupOffsetsRequest.class)
                                        .data()
                                        .groupId()));
        broker.requests()
                .before(ApiKeys.DELETE_SHARE_GROUP_OFFSETS, request -> awaitOffsets(request, deletedIn(request)));
        broker.requests().hold(ApiKeys.DELETE_SHARE_GROUP_OFFSETS, this::deleted);
        broker.requests().hold(ApiKeys.ALTER_SHARE_GROUP_OFFSETS, this::reset);
        broker.requests().hold(ApiKeys.DELETE_GROUPS, this::removed);
        broker.requests()
                .before(
                        ApiKeys.DELETE_GROUPS,
                        request -> awaitGroups(
                                request,
                                request.body(DeleteGroupsRequest.class).data().groupsNames()));
        broker.requests()
                .before(ApiKeys.DESCRIBE_SHARE_GROUP_OFFSETS, request -> awaitGroups(request, listedIn(request)));
        broker.requests().before(ApiKeys.SHARE_GROUP_DESCRIBE, this::awaitDescribed);
        for (ApiKeys change :
                List.of(ApiKeys.ALTER_SHARE_GROUP_OFFSETS, ApiKeys.DELETE_SHARE_GROUP_OFFSETS, ApiKeys.DELETE_GROUPS)) {
            broker.requests().before(change, request -> {
                began.put(request, broker.view());
                return false;
            });
        }
    }

    private static List<String> listedIn(Request request) {
        return request.body(DescribeShareGroupOffsetsRequest.class).data().groups().stream()
                .map(group -> group.groupId())
                .toList();
    }

    private static String deletedIn(Request request) {
        return request.body(DeleteShareGroupOffsetsRequest.class).data().groupId();
    }

    /** The start offsets that crossed would be put on top of the change. */
    private boolean awaitOffsets(Request request, String group) {
        LinkView view = broker.view();
        Link link = view.linkOfGroup(group);
        if (admitted.remove(request) || link == null || !view.followsFlip(link)) {
            return false;
        }
        return admitAfter(
                request,
                ShareFetches.askCoordinator(
                                broker,
                                group,
                                new ShareFetches.AwaitShareGroup(link.spec().id(), link.generation(), group))
                        .thenCompose(served -> awaitMembers(link, group)));
    }

    /** Until a member has joined again, Kafka describes a running group as empty. */
    private boolean awaitDescribed(Request request) {
        LinkView view = broker.view();
        if (admitted.remove(request)) {
            return false;
        }
        int limitMs = HEARTBEATS * broker.server().config().getInt("group.share.heartbeat.interval.ms");
        List<CompletableFuture<Done>> ready = new ArrayList<>();
        for (String group : request.body(ShareGroupDescribeRequest.class).data().groupIds()) {
            Link link = view.linkOfGroup(group);
            if (link != null && isPromoted(view, link)) {
                ready.add(awaitMembers(link, group, limitMs));
            }
        }
        return !ready.isEmpty() && admitAfter(request, Futures.all(ready));
    }

    private static boolean isPromoted(LinkView view, Link link) {
        return link.state().inOffice() && view.cuts(link).isPresent();
    }

    private CompletableFuture<Done> awaitMembers(Link link, String group) {
        return awaitMembers(link, group, broker.server().config().getInt("group.share.session.timeout.ms"));
    }

    private CompletableFuture<Done> awaitMembers(Link link, String group, int limitMs) {
        Coordinator coordinator = coordinators.of(link, group);
        return coordinator == null
                ? CompletableFuture.completedFuture(Done.DONE)
                : coordinator.ask(shard -> ExpectedMembers.requireNone(shard, group, limitMs));
    }

    /** Until then Kafka lacks a share group that has crossed, or has it as in this cluster's last turn. */
    private boolean awaitGroups(Request request, List<String> groups) {
        LinkView view = broker.view();
        if (admitted.remove(request)) {
            return false;
        }
        List<CompletableFuture<Done>> ready = new ArrayList<>();
        for (String group : groups) {
            Link link = view.linkOfGroup(group);
            boolean promoted = link != null && isPromoted(view, link);
            Coordinator coordinator = link != null && promoted ? coordinators.of(link, group) : null;
            if (coordinator != null) {
                ready.add(coordinator.ask(shard -> requireArrived(shard, group)));
            }
            if (link != null && promoted && request.header().apiKey() == ApiKeys.DELETE_GROUPS) {
                ready.add(awaitMembers(link, group));
            }
            if (request.header().apiKey() == ApiKeys.DELETE_GROUPS
                    && link != null
                    && link.state().inOffice()) {
                Optional.ofNullable(coordinators.of(link, group))
                        .ifPresent(own ->
                                ready.add(own.submitIfNeeded((shard, records) -> announce(shard, group, records))));
            }
        }
        return !ready.isEmpty() && admitAfter(request, Futures.all(ready));
    }

    /** Kafka deletes in steps. If a fence comes between them, the deletion may cross although it is refused. */
    private static Done announce(Shard shard, String group, List<CoordinatorRecord> records) {
        if (shard.isShareGroup(group)) {
            if (shard.access() != GroupAccess.OPEN) {
                throw new NoAnswer("the deletion would not cross");
            }
            shard.notes().put(Note.on(Note.Kind.DELETING, group), records);
        }
        return Done.DONE;
    }

    private static Done requireArrived(Shard shard, String group) {
        if ((shard.group(group) == null || shard.isShareGroup(group))
                && (shard.access() == GroupAccess.CLOSED || ShareGroups.awaitsOffsets(shard, group))) {
            throw new NoAnswer("share group " + group + " awaits its start offsets");
        }
        return Done.DONE;
    }

    private boolean admitAfter(Request request, CompletableFuture<?> ready) {
        ready.whenCompleteAsync(
                (done, failure) -> {
                    if (failure == null) {
                        admitted.add(request);
                        broker.requests().resume(request);
                    } else {
                        broker.requests().fail(request, Errors.COORDINATOR_LOAD_IN_PROGRESS.exception());
                    }
                },
                broker.threads().workers());
        return true;
    }

    private CompletableFuture<?> deleted(Request request, AbstractResponse response) {
        String group = deletedIn(request);
        var answer = ((DeleteShareGroupOffsetsResponse) response).data();
        Set<String> topics = answer.responses().stream()
                .filter(topic -> topic.errorCode() == Errors.NONE.code())
                .map(topic -> topic.topicName())
                .collect(Collectors.toSet());
        return answer.errorCode() != Errors.NONE.code() || topics.isEmpty()
                ? CompletableFuture.completedFuture(Done.DONE)
                : carry(
                        request,
                        group,
                        (shard, records) -> forget(shard, group, topics, records),
                        answer::setErrorCode);
    }

    private CompletableFuture<?> reset(Request request, AbstractResponse response) {
        var asked = request.body(AlterShareGroupOffsetsRequest.class).data();
        var answer = ((AlterShareGroupOffsetsResponse) response).data();
        Set<Slot> done = new HashSet<>();
        answer.responses()
                .forEach(topic -> topic.partitions().stream()
                        .filter(each -> each.errorCode() == Errors.NONE.code())
                        .forEach(each -> done.add(new Slot(topic.topicName(), each.partitionIndex()))));
        Map<Slot, Long> starts = new HashMap<>();
        asked.topics()
                .forEach(topic -> topic.partitions()
                        .forEach(each ->
                                starts.put(new Slot(topic.topicName(), each.partitionIndex()), each.startOffset())));
        starts.keySet().retainAll(done);
        return answer.errorCode() != Errors.NONE.code()
                ? CompletableFuture.completedFuture(Done.DONE)
                : carry(
                        request,
                        asked.groupId(),
                        (shard, records) -> set(shard, asked.groupId(), starts, records),
                        answer::setErrorCode);
    }

    private CompletableFuture<?> removed(Request request, AbstractResponse response) {
        return Futures.all(((DeleteGroupsResponse) response)
                .data().results().stream().map(each -> removed(request, each)).toList());
    }

    private CompletableFuture<Done> removed(Request request, DeletableGroupResult result) {
        String group = result.groupId();
        return isRetry(result).thenCompose(retry -> {
            if (retry) {
                result.setErrorCode(Errors.NONE.code());
            }
            return result.errorCode() == Errors.NONE.code()
                    ? carry(request, group, (shard, records) -> remove(shard, group, records), result::setErrorCode)
                    : CompletableFuture.completedFuture(Done.DONE);
        });
    }

    /** Whether a group is not found because a deletion that was refused has taken effect. */
    private CompletableFuture<Boolean> isRetry(DeletableGroupResult result) {
        Link link = result.errorCode() == Errors.GROUP_ID_NOT_FOUND.code()
                ? broker.view().linkOfGroup(result.groupId())
                : null;
        Coordinator coordinator = link == null ? null : coordinators.of(link, result.groupId());
        return coordinator == null
                ? CompletableFuture.completedFuture(false)
                : coordinator
                        .ask(shard -> shard.notes().get(Note.on(Note.Kind.DELETING, result.groupId())) != null)
                        .exceptionally(failure -> false);
    }

    /** Repeats a change of the writer where it crosses. If it is too late for that, the client must make it again. */
    private CompletableFuture<Done> carry(
            Request request, String group, Coordinator.Operation<Done> change, Consumer<Short> refuse) {
        Link link = began.getOrDefault(request, broker.view()).linkOfGroup(group);
        if (link == null || !link.phase().writerSide()) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        Coordinator coordinator = coordinators.of(link, group);
        CompletableFuture<Done> written = coordinator == null
                ? CompletableFuture.failedFuture(new NoAnswer("its coordinator has moved"))
                : coordinator.submitIfNeeded((shard, records) -> {
                    change.run(shard, records);
                    if (!records.isEmpty()
                            && (shard.access() != GroupAccess.OPEN
                                    || shard.link().generation() != link.generation())) {
                        throw new NoAnswer("the change would not cross");
                    }
                    return Done.DONE;
                });
        return written.exceptionally(failure -> {
            refuse.accept(Errors.COORDINATOR_NOT_AVAILABLE.code());
            return Done.DONE;
        });
    }

    static Done set(Shard shard, String group, Map<Slot, Long> starts, List<CoordinatorRecord> records) {
        String holder = ShareOffsets.holder(group);
        starts.forEach((slot, start) -> {
            PartitionId partition = shard.carries(slot) ? shard.partition(slot, Commit.NO_TOPIC_ID) : null;
            if (partition != null && start >= 0) {
                ShareStarts.noteBeginning(shard, group, slot, start, partition.topic(), records);
                Commit noted = ShareOffsets.noted(
                        start, partition.topic(), shard.link().generation(), System.currentTimeMillis());
                records.add(GroupRecords.offset(holder, slot, noted));
            }
        });
        return Done.DONE;
    }

    /** Offsets that are still awaited were not those of the deleted group, which only had their name. */
    private static Done remove(Shard shard, String group, List<CoordinatorRecord> records) {
        shard.notes().delete(Note.on(Note.Kind.DELETING, group), records);
        String holder = ShareOffsets.holder(group);
        if (!ShareGroups.awaitsOffsets(shard, group)) {
            shard.slots(holder).forEach(slot -> records.add(GroupRecords.deletion(holder, slot)));
        }
        return Done.DONE;
    }

    /** The group stays a returning one, since it may have begun unheard in another topic. */
    private static Done forget(Shard shard, String group, Set<String> topics, List<CoordinatorRecord> records) {
        String holder = ShareOffsets.holder(group);
        shard.slots(holder).stream()
                .filter(slot -> topics.contains(slot.topic()))
                .forEach(slot -> records.add(GroupRecords.deletion(holder, slot)));
        shard.notes().all().stream()
                .filter(note -> note.group().equals(holder)
                        && topics.contains(note.subject().topic()))
                .forEach(note -> shard.notes().delete(note, records));
        var failover = shard.failover();
        if (failover != null) {
            topics.forEach(topic -> shard.notes().put(Note.cleared(group, topic, failover.generation()), records));
        }
        return Done.DONE;
    }
}

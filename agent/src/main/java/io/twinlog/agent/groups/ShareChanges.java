package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.link.Link;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AlterShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.DeleteShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.DeleteShareGroupOffsetsResponse;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.network.Request;

/** Lets an operator's reset or deletion of a share group's offsets stand after a flip, whatever had crossed or was owed. */
final class ShareChanges {
    private final Broker broker;
    private final Coordinator.Finder coordinators;
    private final Set<Request> admitted = ConcurrentHashMap.newKeySet();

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
    }

    private static String deletedIn(Request request) {
        return request.body(DeleteShareGroupOffsetsRequest.class).data().groupId();
    }

    /** The start offsets that crossed would be put on top of the change. */
    private boolean awaitOffsets(Request request, String group) {
        LinkView view = broker.view();
        Link link = view.linkOfGroup(group);
        if (admitted.remove(request)
                || link == null
                || view.cuts(link).isEmpty()
                || view.protocol() < ProtocolVersion.THIRD) {
            return false;
        }
        ShareFetches.askCoordinator(
                        broker,
                        group,
                        new ShareFetches.AwaitShareGroup(link.spec().id(), link.generation(), group))
                .whenCompleteAsync(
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
        Link link = broker.view().linkOfGroup(group);
        Coordinator coordinator = link == null ? null : coordinators.of(link, group);
        return coordinator == null || answer.errorCode() != Errors.NONE.code() || topics.isEmpty()
                ? CompletableFuture.completedFuture(Done.DONE)
                : coordinator.submitIfNeeded((shard, records) -> forget(shard, group, topics, records));
    }

    /** The group stays a returning one, since it may have begun unheard in another topic. */
    private static Done forget(Shard shard, String group, Set<String> topics, List<CoordinatorRecord> records) {
        if (shard.takesNotes()) {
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
        }
        return Done.DONE;
    }
}

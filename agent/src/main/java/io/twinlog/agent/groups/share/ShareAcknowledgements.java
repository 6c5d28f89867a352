package io.twinlog.agent.groups.share;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.ShareState;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ShareAcknowledgeRequest;
import org.apache.kafka.common.requests.ShareAcknowledgeResponse;
import org.apache.kafka.common.requests.ShareFetchRequest;
import org.apache.kafka.common.requests.ShareFetchResponse;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * On a synchronous link, answers a share consumer's acknowledgements only once the standby has them. Kafka's own log of them does not
 * cross, so the group's coordinator reads them from there and notes them.
 */
final class ShareAcknowledgements {
    /** Within a consumer's default request timeout. */
    private static final Duration LIMIT = Duration.ofSeconds(20);

    private static final int PAUSE_MS = 20;
    private static final int LEASE_LOOK_MS = 500;

    /** To the group's coordinator. */
    record NoteAcknowledged(int generation, String group, Set<PartitionId> partitions) implements Call<Done> {}

    private final Broker broker;
    private final Coordinator.Finder coordinators;

    ShareAcknowledgements(Broker broker, Coordinator.Finder coordinators) {
        this.broker = broker;
        this.coordinators = coordinators;
        broker.calls().serveAsync(NoteAcknowledged.class, Access.NODE, (call, caller) -> cross(call));
        broker.requests().gate(ApiKeys.SHARE_FETCH, this::fetched);
        broker.requests().gate(ApiKeys.SHARE_ACKNOWLEDGE, this::acknowledged);
    }

    private CompletableFuture<AbstractResponse> fetched(Request request, AbstractResponse response) {
        var fetch = request.body(ShareFetchRequest.class).data();
        Set<PartitionId> acknowledging = new HashSet<>();
        fetch.topics()
                .forEach(topic -> topic.partitions().stream()
                        .filter(each -> !each.acknowledgementBatches().isEmpty())
                        .forEach(each -> acknowledging.add(id(topic.topicId(), each.partitionIndex()))));
        Map<PartitionId, Consumer<Short>> taken = new HashMap<>();
        ((ShareFetchResponse) response)
                .data()
                .responses()
                .forEach(topic -> topic.partitions().stream()
                        .filter(each -> each.acknowledgeErrorCode() == Errors.NONE.code())
                        .forEach(each ->
                                taken.put(id(topic.topicId(), each.partitionIndex()), each::setAcknowledgeErrorCode)));
        taken.keySet().retainAll(acknowledging);
        return pass(fetch.groupId(), taken, response);
    }

    private CompletableFuture<AbstractResponse> acknowledged(Request request, AbstractResponse response) {
        Map<PartitionId, Consumer<Short>> taken = new HashMap<>();
        ((ShareAcknowledgeResponse) response)
                .data()
                .responses()
                .forEach(topic -> topic.partitions().stream()
                        .filter(each -> each.errorCode() == Errors.NONE.code())
                        .forEach(each -> taken.put(id(topic.topicId(), each.partitionIndex()), each::setErrorCode)));
        return pass(request.body(ShareAcknowledgeRequest.class).data().groupId(), taken, response);
    }

    private static PartitionId id(Uuid topic, int index) {
        return new PartitionId(LinkView.id(topic), index);
    }

    /** @param taken what gives each partition's acknowledgements an error. A timeout says that their outcome is unknown. */
    private CompletableFuture<AbstractResponse> pass(
            @Nullable String group, Map<PartitionId, Consumer<Short>> taken, AbstractResponse response) {
        LinkView view = broker.view();
        Link link = group == null ? null : view.linkOfGroup(group);
        taken.keySet().removeIf(id -> view.links().stream().allMatch(any -> view.topic(any, id.topic()) == null));
        if (group == null
                || link == null
                || taken.isEmpty()
                || !link.spec().synchronous()
                || !link.phase().takesWrites()) {
            return CompletableFuture.completedFuture(response);
        }
        var call = new NoteAcknowledged(link.generation(), group, Set.copyOf(taken.keySet()));
        return ask(call, System.nanoTime() + LIMIT.toNanos()).handle((done, failure) -> {
            if (failure != null) {
                taken.values().forEach(refuse -> refuse.accept(Errors.REQUEST_TIMED_OUT.code()));
            }
            return response;
        });
    }

    private CompletableFuture<Done> ask(NoteAcknowledged call, long deadline) {
        CompletableFuture<Done> answer =
                ShareFetches.askCoordinator(broker, call.group(), call).copy();
        failWithoutLease(call.group(), answer);
        return answer.exceptionallyCompose(failure -> !mayCross(call.group()) || System.nanoTime() - deadline > 0
                ? CompletableFuture.failedFuture(failure)
                : CompletableFuture.completedFuture(call)
                        .thenComposeAsync(again -> ask(again, deadline), after(PAUSE_MS)));
    }

    /** The consumer looks for the new writer only once it has an answer. */
    private void failWithoutLease(String group, CompletableFuture<Done> answer) {
        after(LEASE_LOOK_MS).execute(() -> {
            if (!mayCross(group)) {
                answer.completeExceptionally(new NoAnswer("this cluster may no longer be the writer"));
            } else if (!answer.isDone()) {
                failWithoutLease(group, answer);
            }
        });
    }

    private boolean mayCross(String group) {
        Link link = broker.view().linkOfGroup(group);
        return link != null
                && link.phase().takesWrites()
                && broker.service(Leases.class).holds(link);
    }

    private Executor after(int millis) {
        return CompletableFuture.delayedExecutor(
                millis, TimeUnit.MILLISECONDS, broker.threads().workers());
    }

    private CompletableFuture<Done> cross(NoteAcknowledged call) {
        return ShareBeginnings.onceCrossed(broker, coordinators, call.group(), coordinator -> note(coordinator, call));
    }

    /** A reading is void if the offsets change meanwhile, since it could then undo a later one. */
    private CompletableFuture<Done> note(Coordinator coordinator, NoteAcknowledged call) {
        String holder = ShareOffsets.holder(call.group());
        return coordinator
                .ask(shard -> shard.offsets(holder))
                .thenCompose(before -> StoredStarts.readWhole(broker, call.group(), call.partitions())
                        .thenCompose(states ->
                                coordinator.submit((shard, records) -> write(shard, call, before, states, records))))
                .thenCompose(left -> left.isEmpty()
                        ? CompletableFuture.completedFuture(Done.DONE)
                        : note(coordinator, new NoteAcknowledged(call.generation(), call.group(), left)));
    }

    /** Returns the partitions that must be read again. */
    private static Set<PartitionId> write(
            Shard shard,
            NoteAcknowledged call,
            Map<Slot, Commit> before,
            Map<PartitionId, ShareState> states,
            List<CoordinatorRecord> records) {
        String group = call.group();
        if (!ShareGroups.isServed(shard, group, call.generation())) {
            throw new NoAnswer("share group " + group + " is changing clusters");
        }
        Set<PartitionId> left = new HashSet<>();
        shard.sharePartitions(group).forEach((id, slot) -> {
            ShareState state = states.get(id);
            if (state == null || !shard.carries(slot) || ShareNotes.has(shard, group, slot, state)) {
                return;
            }
            if (Objects.equals(before.get(slot), shard.offset(ShareOffsets.holder(group), slot))) {
                ShareStarts.noteBeginning(shard, group, slot, state.start(), id.topic(), records);
                ShareNotes.write(shard, group, slot, id.topic(), state, records);
            } else {
                left.add(id);
            }
        });
        return left;
    }
}

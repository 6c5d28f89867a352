package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.Resets.Place;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.OwedResets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.Start;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Holds the answer that tells a member "no offset". Ordinarily that is to note its {@link Start}. After a failover it is
 * to tell the partition's replicas, so that {@code auto.offset.reset=latest} leads back there and skips nothing.
 */
final class Starts {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Broker broker;
    private final BiFunction<Link, String, @Nullable Coordinator> coordinators;
    private final Set<Request> failed = ConcurrentHashMap.newKeySet();

    /**
     * @param owed where the member stood, in each partition whose replicas must know
     * @param unnoted the partitions whose end must be noted
     */
    private record Needs(int generation, int groupEpoch, List<Place> owed, Map<PartitionId, Start.Key> unnoted) {}

    Starts(Broker broker, BiFunction<Link, String, @Nullable Coordinator> coordinators) {
        this.broker = broker;
        this.coordinators = coordinators;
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
                        .map(group -> prepareGroup(request, answers.group(group.groupId())))
                        .toArray(CompletableFuture<?>[]::new)))
                .whenComplete((done, failure) -> {
                    if (failure != null) {
                        failed.add(request);
                    }
                });
    }

    private CompletableFuture<?> prepareGroup(Request request, OffsetFetchResponseGroup answer) {
        LinkView view = broker.view();
        String group = answer.groupId();
        Link link = view.linkOfGroup(group);
        if (link == null || !link.phase().writerSide() || view.protocol() < ProtocolVersion.FOURTH) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        List<Slot> slots = withoutOffset(view, link, answer);
        Coordinator coordinator = slots.isEmpty() ? null : coordinators.apply(link, group);
        if (coordinator == null) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        OwedResets.Client client = Resets.client(request);
        return coordinator
                .submit((shard, records) -> needs(shard, group, client.clientId(), slots, records))
                .thenComposeAsync(
                        needs -> CompletableFuture.allOf(
                                announce(client, request.context().connectionId + " " + group, needs),
                                note(coordinator, needs)),
                        broker.threads().workers());
    }

    private static List<Slot> withoutOffset(LinkView view, Link link, OffsetFetchResponseGroup answer) {
        List<Slot> slots = new ArrayList<>();
        for (var topic : answer.topics()) {
            TopicImage byId = view.image().topics().getTopic(topic.topicId());
            String name = byId == null ? topic.name() : byId.name();
            for (var partition : topic.partitions()) {
                if (partition.errorCode() == Errors.NONE.code()
                        && partition.committedOffset() < 0
                        && link.spec().coversTopic(name)) {
                    slots.add(new Slot(name, partition.partitionIndex()));
                }
            }
        }
        return slots;
    }

    private Needs needs(Shard shard, String group, String clientId, List<Slot> slots, List<CoordinatorRecord> records) {
        int generation = shard.link().generation();
        int epoch = Memberships.epochOf(shard.group(group), clientId);
        Needs needs = new Needs(generation, epoch, new ArrayList<>(), new HashMap<>());
        Cuts cuts = shard.cuts();
        // A group that began within the loss looks like a new one, so a new one is treated alike.
        Cuts recent = cuts != null && cuts.lossy() && shard.recentFailover() != null ? cuts : null;
        for (Slot slot : epoch < 0 || shard.access() != GroupAccess.OPEN ? List.<Slot>of() : slots) {
            PartitionId partition = shard.partition(slot, Commit.NO_TOPIC_ID);
            if (partition == null || registration(partition) == null) {
                continue;
            }
            Start.Key key = new Start.Key(group, slot);
            Start known = StoredStarts.get(shard, key);
            if (known == null && recent == null) {
                needs.unnoted().put(partition, key);
                continue;
            }
            Start start = new Start(known == null ? Long.MAX_VALUE : known.offset(), generation, partition.topic());
            if (recent != null) {
                start = StoredStarts.withinCut(recent, key, start);
                needs.owed().add(new Place(partition, start.offset()));
            }
            if (!start.equals(known)) {
                StoredStarts.put(shard, key, start, records);
            }
        }
        return needs;
    }

    /** Fails unless each leader has heard. */
    private CompletableFuture<?> announce(OwedResets.Client client, String member, Needs needs) {
        Map<Integer, List<Place>> byReplica = new HashMap<>();
        List<Integer> leaders = new ArrayList<>();
        for (Place place : needs.owed()) {
            PartitionRegistration partition = Objects.requireNonNull(registration(place.partition()));
            leaders.add(partition.leader);
            for (int replica : partition.replicas) {
                byReplica.computeIfAbsent(replica, same -> new ArrayList<>()).add(place);
            }
        }
        String assignment = member + " " + needs.groupEpoch();
        List<CompletableFuture<?>> heard = new ArrayList<>();
        byReplica.forEach((replica, places) -> {
            var call = new Resets.ExpectResets(client.principal(), client.clientId(), assignment, places);
            CompletableFuture<Done> answer = broker.network().call(new Address.Broker(replica), call, TIMEOUT);
            if (leaders.contains(replica)) {
                heard.add(answer);
            }
        });
        return CompletableFuture.allOf(heard.toArray(CompletableFuture<?>[]::new));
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
                        .thenCompose(found -> coordinator.submit(storing(needs, found.ends())))
                        .exceptionally(silent -> Done.DONE))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static Coordinator.Operation<Done> storing(Needs needs, List<Place> ends) {
        return (shard, records) -> {
            boolean open = shard.access() == GroupAccess.OPEN && shard.link().generation() == needs.generation();
            for (Place end : open ? ends : List.<Place>of()) {
                Start.Key key = Objects.requireNonNull(needs.unnoted().get(end.partition()));
                if (StoredStarts.get(shard, key) == null) {
                    Start start = new Start(
                            end.offset(), needs.generation(), end.partition().topic());
                    StoredStarts.put(shard, key, start, records);
                }
            }
            return Done.DONE;
        };
    }

    private @Nullable PartitionRegistration registration(PartitionId id) {
        return broker.view().image().topics().getPartition(LinkView.kafkaId(id.topic()), id.index());
    }
}

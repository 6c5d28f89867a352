package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.GroupCoordinators;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.agent.groups.coordinator.Notes;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.Call;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Lists the members that this broker's coordinators have dismissed, until they join again or their sessions would have run
 * out. Many have died with their region, so it also lists the client IDs that are known to be another's too.
 * {@link OldPositions} asks for the list. Nothing is durable.
 */
public final class AwayMembers implements Component {
    record ListAwayMembers() implements Call<Away> {}

    /** @param present the client IDs of members that have joined, or that were kept */
    record Away(Set<Reader> readers, Set<String> present) {}

    /** All that a partition's leader knows of a member. */
    record Reader(String clientId, String topic) {}

    /** librdkafka's default. Java's names the group. */
    private static final String COMMON_ID = "rdkafka";

    private static final int MAX_PRESENT = 50_000;

    private record Client(String group, String clientId) {}

    /** Of a group's members that share a client ID. */
    private record Absence(Set<String> topics, long untilNanos, int members) {
        @Nullable
        Absence lessOne() {
            return members == 1 ? null : new Absence(topics, untilNanos, members - 1);
        }
    }

    private final Broker broker;
    private final Map<Client, Absence> away = new ConcurrentHashMap<>();
    private final Set<String> present = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> formerSizes = new ConcurrentHashMap<>();
    private volatile long watchUntilNanos = System.nanoTime();

    public AwayMembers(Broker broker) {
        this.broker = broker;
        broker.calls().serve(ListAwayMembers.class, Access.NODE, (call, caller) -> list());
        broker.requests().before(ApiKeys.JOIN_GROUP, request -> {
            var join = request.body(JoinGroupRequest.class).data();
            if (join.memberId().isEmpty()) {
                joins(request, join.groupId());
            }
            return false;
        });
        broker.requests().before(ApiKeys.CONSUMER_GROUP_HEARTBEAT, request -> {
            var beat = request.body(ConsumerGroupHeartbeatRequest.class).data();
            if (beat.memberEpoch() <= 0) {
                joins(request, beat.groupId());
            }
            return false;
        });
    }

    @Override
    public void beforeMetadata(LinkView previous, LinkView view) {
        if (isPromoting(view) && !isPromoting(previous)) {
            present.clear();
        }
        if (isPromoting(view) || isPromoting(previous)) {
            watchUntilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Notes.WINDOW_MS);
        }
    }

    private static boolean isPromoting(LinkView view) {
        return view.links().stream().anyMatch(link -> link.phase() == Phase.PROMOTING);
    }

    /** At a failover's settlement. */
    public void cut(String group, List<CoordinatorRecord> membership, boolean kept) {
        Map<String, List<Integer>> sessionsMs = new HashMap<>();
        for (CoordinatorRecord record : membership) {
            ApiMessage value = record.value().message();
            if (value instanceof GroupMetadataValue classic) {
                formerSizes.put(group, classic.members().size());
                classic.members()
                        .forEach(member -> sessionsMs
                                .computeIfAbsent(member.clientId(), same -> new ArrayList<>())
                                .add(member.sessionTimeout()));
            } else if (value instanceof ConsumerGroupMemberMetadataValue member) {
                sessionsMs
                        .computeIfAbsent(member.clientId(), same -> new ArrayList<>())
                        .add(modernSessionMs());
            }
        }
        sessionsMs.remove(COMMON_ID);
        if (kept) {
            present.addAll(sessionsMs.keySet());
            return;
        }
        await(
                group,
                Memberships.read(membership, broker.view().image().topics()).assigned(),
                sessionsMs);
    }

    /** For a group that is running here. */
    void dismiss(Shard shard, String group) {
        formerSizes.put(group, Memberships.ids(shard.group(group)).size());
        Map<String, List<Integer>> sessionsMs =
                new HashMap<>(Memberships.sessionsMs(shard.group(group), modernSessionMs()));
        sessionsMs.remove(COMMON_ID);
        // They may have joined since the first of two links was promoted.
        present.removeAll(sessionsMs.keySet());
        await(group, shard.holders(group).keySet(), sessionsMs);
    }

    private int modernSessionMs() {
        return broker.server().config().getInt("group.consumer.session.timeout.ms");
    }

    private void await(String group, Set<Slot> assigned, Map<String, List<Integer>> sessionsMs) {
        Set<String> topics = assigned.stream().map(Slot::topic).collect(Collectors.toSet());
        sessionsMs.forEach((clientId, each) -> {
            long longestMs = Math.min(each.stream().reduce(0, Math::max), Notes.WINDOW_MS);
            away.put(
                    new Client(group, clientId),
                    new Absence(topics, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(longestMs), each.size()));
        });
    }

    /** How many members a classic group had at the last failover; 1 if this broker did not settle it. */
    public int formerSize(String group) {
        return Math.max(1, formerSizes.getOrDefault(group, 1));
    }

    private void joins(Request request, String group) {
        String clientId = Clients.id(request.context());
        away.computeIfPresent(new Client(group, clientId), (same, absence) -> absence.lessOne());
        if (System.nanoTime() - watchUntilNanos < 0 && present.size() < MAX_PRESENT) {
            present.add(clientId);
        }
    }

    /** Otherwise its members join elsewhere. */
    private boolean coordinates(String group) {
        return GroupCoordinators.of(broker, group) == broker.brokerId();
    }

    private Away list() {
        away.values().removeIf(absence -> System.nanoTime() - absence.untilNanos() > 0);
        away.keySet().removeIf(client -> !coordinates(client.group()));
        return new Away(
                away.entrySet().stream()
                        .flatMap(each -> each.getValue().topics().stream()
                                .map(topic -> new Reader(each.getKey().clientId(), topic)))
                        .collect(Collectors.toSet()),
                Set.copyOf(present));
    }
}

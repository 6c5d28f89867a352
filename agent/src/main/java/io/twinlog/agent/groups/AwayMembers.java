package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.producers.SequenceGaps;
import io.twinlog.core.call.Call;
import io.twinlog.core.groups.Slot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;

/**
 * Lists the members that this broker's coordinators have dismissed, until they join again or their sessions would have run
 * out. {@link OldPositions} asks for it. Nothing is durable.
 */
public final class AwayMembers implements Component {
    record ListAwayMembers() implements Call<Away> {}

    /** @param readers as {@link #reader} makes them */
    record Away(Set<Integer> readers) {}

    private record Client(String group, String clientId) {}

    private record Absence(int members, Set<String> topics, long untilNanos) {}

    private final Broker broker;
    private final Map<Client, Absence> away = new ConcurrentHashMap<>();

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

    /** All that a partition's leader knows of a member. */
    static int reader(String clientId, String topic) {
        return (topic + " " + clientId).hashCode();
    }

    void dismissed(String group, List<CoordinatorRecord> membership) {
        Map<String, List<Integer>> sessionsMs = new HashMap<>();
        for (CoordinatorRecord record : membership) {
            ApiMessage value = record.value().message();
            if (value instanceof GroupMetadataValue classic) {
                classic.members()
                        .forEach(member -> sessionsMs
                                .computeIfAbsent(member.clientId(), same -> new ArrayList<>())
                                .add(member.sessionTimeout()));
            } else if (value instanceof ConsumerGroupMemberMetadataValue member) {
                sessionsMs
                        .computeIfAbsent(member.clientId(), same -> new ArrayList<>())
                        .add(broker.server().config().getInt("group.consumer.session.timeout.ms"));
            }
        }
        Set<String> topics = Memberships.read(membership, broker.view().image().topics()).assigned().stream()
                .map(Slot::topic)
                .collect(Collectors.toSet());
        sessionsMs.forEach((clientId, each) -> {
            long longestMs = Math.min(each.stream().reduce(0, Math::max), Returns.WINDOW_MS);
            away.put(
                    new Client(group, clientId),
                    new Absence(each.size(), topics, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(longestMs)));
        });
    }

    /** Java's members could not read on while a dead one of their name is awaited. librdkafka's can, and most share one. */
    private void joins(Request request, String group) {
        away.computeIfPresent(
                new Client(group, Objects.requireNonNullElse(request.header().clientId(), "")),
                (client, absence) -> absence.members() == 1 || SequenceGaps.isJava(request.context())
                        ? null
                        : new Absence(absence.members() - 1, absence.topics(), absence.untilNanos()));
    }

    /** Otherwise its members join elsewhere. */
    private boolean coordinates(String group) {
        TopicImage log = broker.view().image().topics().getTopic(Coordinator.TOPIC);
        var partition = log == null
                ? null
                : log.partitions().get(broker.server().groupCoordinator().partitionFor(group));
        return partition != null && partition.leader == broker.brokerId();
    }

    private Away list() {
        away.values().removeIf(absence -> System.nanoTime() - absence.untilNanos() > 0);
        away.keySet().removeIf(client -> !coordinates(client.group()));
        return new Away(away.entrySet().stream()
                .flatMap(each -> each.getValue().topics().stream()
                        .map(topic -> reader(each.getKey().clientId(), topic)))
                .collect(Collectors.toSet()));
    }
}

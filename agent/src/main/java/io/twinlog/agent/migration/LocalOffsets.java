package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.sync.Intake;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.migration.Migration;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.coordinator.group.GroupCoordinator;

/** Makes this cluster's offsets for the migrated topics those of the source. Each broker does the groups that it coordinates. */
final class LocalOffsets {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final Broker broker;

    /** @param logs the partitions of the offsets topic that the broker must lead */
    record TakeOffsets(
            Migration.Version at, long metadataOffset, Set<Integer> logs, Map<String, List<GroupOffset>> groups)
            implements Call<Untaken> {}

    /** @param live the groups that were left alone, since they have members here */
    record Untaken(Set<String> live) {}

    LocalOffsets(Broker broker, Intake intake) {
        this.broker = broker;
        broker.calls().serve(TakeOffsets.class, Access.NODE, (call, caller) -> {
            intake.reach(call.metadataOffset());
            return take(call);
        });
    }

    /** On the driver. Blocks, and returns the groups that have members here. */
    Set<String> spread(Migration migration, Map<String, List<GroupOffset>> groups) {
        LinkView view = broker.view();
        Map<Integer, TakeOffsets> calls = new TreeMap<>();
        Map<Integer, TakeOffsets> byLog = new HashMap<>();
        view.partitions(Topic.GROUP_METADATA_TOPIC_NAME).forEach((log, partition) -> {
            TakeOffsets call = calls.computeIfAbsent(
                    partition.leader,
                    leader -> new TakeOffsets(migration.at(), view.image().offset(), new TreeSet<>(), new TreeMap<>()));
            call.logs().add(log);
            byLog.put(log, call);
        });
        if (calls.isEmpty() || calls.containsKey(-1)) {
            throw new NoAnswer("a partition of this cluster's " + Topic.GROUP_METADATA_TOPIC_NAME + " has no leader");
        }
        groups.forEach((group, offsets) -> Objects.requireNonNull(
                        byLog.get(coordinator().partitionFor(group)))
                .groups()
                .put(group, offsets));
        return Futures.await(Futures.all(calls.entrySet().stream()
                        .map(call -> broker.network().call(new Address.Broker(call.getKey()), call.getValue(), TIMEOUT))
                        .toList()))
                .stream()
                .flatMap(untaken -> untaken.live().stream())
                .collect(Collectors.toSet());
    }

    /** One at a time, and only for the present state, so that a late call cannot undo a newer one. */
    private synchronized Untaken take(TakeOffsets call) {
        LinkView view = broker.view();
        Migration migration = view.migration();
        if (migration == null
                || !migration.at().equals(call.at())
                || !view.ledBy(broker.brokerId(), Topic.GROUP_METADATA_TOPIC_NAME)
                        .keySet()
                        .containsAll(call.logs())) {
            throw new NoAnswer("broker " + broker.brokerId() + " has moved on");
        }
        var listed = Futures.await(coordinator().listGroups(context(ApiKeys.LIST_GROUPS), new ListGroupsRequestData()));
        check("its groups", listed.errorCode());
        Set<String> groups = new TreeSet<>(call.groups().keySet());
        Set<String> live = new TreeSet<>();
        for (var group : listed.groups()) {
            if (!Set.of(GroupState.EMPTY, GroupState.DEAD).contains(GroupState.parse(group.groupState()))) {
                live.add(group.groupId());
            } else if (migration.spec().choice().groups().matches(group.groupId())
                    && GroupType.parse(group.groupType()) != GroupType.SHARE
                    && call.logs().contains(coordinator().partitionFor(group.groupId()))) {
                groups.add(group.groupId());
            }
        }
        live.retainAll(groups);
        groups.removeAll(live);
        Futures.await(Futures.all(groups.stream()
                .map(group -> match(migration, group, call.groups().getOrDefault(group, List.of())))
                .toList()));
        return new Untaken(live);
    }

    private CompletableFuture<Void> match(Migration migration, String group, List<GroupOffset> wanted) {
        var answer = Futures.await(
                coordinator().fetchOffsets(context(ApiKeys.OFFSET_FETCH), SourceGroups.everyTopic(group), false));
        check("group " + group, answer.errorCode());
        Set<GroupOffset> present = Set.copyOf(GroupOffset.in(answer));
        Set<TopicPartition> named = wanted.stream().map(GroupOffset::name).collect(Collectors.toSet());
        List<GroupOffset> changed =
                wanted.stream().filter(offset -> !present.contains(offset)).toList();
        List<GroupOffset> gone = present.stream()
                .filter(offset -> migration.copies(offset.topic()) && !named.contains(offset.name()))
                .toList();
        return CompletableFuture.allOf(
                changed.isEmpty() ? CompletableFuture.allOf() : commit(migration, group, changed),
                gone.isEmpty() ? CompletableFuture.allOf() : delete(group, gone));
    }

    private CompletableFuture<Void> commit(Migration migration, String group, List<GroupOffset> offsets) {
        OffsetCommitRequestData request = new OffsetCommitRequestData().setGroupId(group);
        byTopic(offsets)
                .forEach((topic, some) -> request.topics()
                        .add(new OffsetCommitRequestTopic()
                                .setName(topic)
                                .setTopicId(LinkView.kafkaId(Objects.requireNonNull(
                                                migration.topics().get(topic))
                                        .localId()))
                                .setPartitions(some.stream()
                                        .map(offset -> new OffsetCommitRequestPartition()
                                                .setPartitionIndex(offset.partition())
                                                .setCommittedOffset(offset.offset())
                                                .setCommittedLeaderEpoch(offset.leaderEpoch())
                                                .setCommittedMetadata(offset.metadata()))
                                        .toList())));
        return coordinator()
                .commitOffsets(context(ApiKeys.OFFSET_COMMIT), request, BufferSupplier.NO_CACHING)
                .thenAccept(answer -> answer.topics()
                        .forEach(topic -> topic.partitions()
                                .forEach(partition -> check("group " + group, partition.errorCode()))));
    }

    private CompletableFuture<Void> delete(String group, List<GroupOffset> offsets) {
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId(group);
        byTopic(offsets)
                .forEach((topic, some) -> request.topics()
                        .add(new OffsetDeleteRequestTopic()
                                .setName(topic)
                                .setPartitions(some.stream()
                                        .map(offset -> new OffsetDeleteRequestPartition()
                                                .setPartitionIndex(offset.partition()))
                                        .toList())));
        return coordinator()
                .deleteOffsets(context(ApiKeys.OFFSET_DELETE), request, BufferSupplier.NO_CACHING)
                .thenAccept(answer -> check("group " + group, answer.errorCode()));
    }

    private static Map<String, List<GroupOffset>> byTopic(List<GroupOffset> offsets) {
        return offsets.stream().collect(Collectors.groupingBy(GroupOffset::topic));
    }

    private static void check(String what, short errorCode) {
        if (errorCode != Errors.NONE.code()) {
            throw new NoAnswer("this cluster answers " + Errors.forCode(errorCode) + " for " + what);
        }
    }

    private GroupCoordinator coordinator() {
        return broker.server().groupCoordinator();
    }

    private RequestContext context(ApiKeys api) {
        return new RequestContext(
                new RequestHeader(api, api.latestVersion(false), KafkaConnection.CLIENT_ID, 0),
                KafkaConnection.CLIENT_ID,
                InetAddress.getLoopbackAddress(),
                KafkaPrincipal.ANONYMOUS,
                broker.server().config().interBrokerListenerName(),
                broker.server().config().interBrokerSecurityProtocol(),
                ClientInformation.EMPTY,
                true);
    }
}

package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.groups.coordinator.Leftovers;
import io.twinlog.agent.sync.Intake;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.migration.MigratedAccess;
import io.twinlog.core.migration.Migration;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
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

    /**
     * @param logs the partitions of the offsets topic that the broker must lead
     * @param groups one that is not named is left alone
     * @param renew whether to commit unchanged offsets too, since their retention runs from the commit
     */
    record TakeOffsets(
            Migration.Version at,
            long metadataOffset,
            Set<Integer> logs,
            Map<String, List<GroupOffset>> groups,
            boolean renew)
            implements Call<Untaken> {}

    /** @param live the groups that were left alone, since they have members here */
    record Untaken(Set<String> live) {}

    /** Its answer has, as migrated, the groups with an offset for one of these topics, whoever committed it. */
    record SortGroups(Set<Integer> logs, Set<String> topics) implements Call<MigratedAccess.Split> {}

    LocalOffsets(Broker broker, Intake intake) {
        this.broker = broker;
        broker.calls().serve(SortGroups.class, Access.NODE, (call, caller) -> sort(call));
        broker.calls().serve(TakeOffsets.class, Access.NODE, (call, caller) -> {
            intake.reach(call.metadataOffset());
            return take(call);
        });
    }

    /** On the driver. Blocks, and returns the groups that have members here. */
    Set<String> spread(Migration migration, Map<String, List<GroupOffset>> groups, boolean renew) {
        long offset = broker.view().image().offset();
        return onCoordinators(logs -> {
                    Map<String, List<GroupOffset>> its = new TreeMap<>(groups);
                    its.keySet().removeIf(group -> !logs.contains(coordinator().partitionFor(group)));
                    return new TakeOffsets(migration.at(), offset, logs, its, renew);
                })
                .stream()
                .flatMap(untaken -> untaken.live().stream())
                .collect(Collectors.toSet());
    }

    /** On the driver. Blocks, and returns all of this cluster's groups. */
    MigratedAccess.Split groups(Set<String> copies) {
        MigratedAccess.Split all = new MigratedAccess.Split(new HashSet<>(), new HashSet<>());
        for (MigratedAccess.Split some : Attempts.briefly(() -> onCoordinators(logs -> new SortGroups(logs, copies)))) {
            all.migrated().addAll(some.migrated());
            all.own().addAll(some.own());
        }
        return all;
    }

    /** @param call for the leader of some partitions of the offsets topic */
    private <R> List<R> onCoordinators(Function<Set<Integer>, Call<R>> call) {
        Map<Integer, Set<Integer>> logs = new TreeMap<>();
        broker.view()
                .partitions(Topic.GROUP_METADATA_TOPIC_NAME)
                .forEach((log, partition) -> logs.computeIfAbsent(partition.leader, leader -> new TreeSet<>())
                        .add(log));
        if (logs.isEmpty() || logs.containsKey(-1)) {
            throw new NoAnswer("a partition of this cluster's " + Topic.GROUP_METADATA_TOPIC_NAME + " has no leader");
        }
        return Futures.await(Futures.all(logs.entrySet().stream()
                .map(led ->
                        broker.network().call(new Address.Broker(led.getKey()), call.apply(led.getValue()), TIMEOUT))
                .toList()));
    }

    /** Without Twinlog's own. */
    private List<ListedGroup> list(Set<Integer> logs) {
        if (!broker.view()
                .ledBy(broker.brokerId(), Topic.GROUP_METADATA_TOPIC_NAME)
                .keySet()
                .containsAll(logs)) {
            throw movedOn();
        }
        var listed = Futures.await(coordinator().listGroups(context(ApiKeys.LIST_GROUPS), new ListGroupsRequestData()));
        check("its groups", listed.errorCode());
        return listed.groups().stream()
                .filter(group -> !Leftovers.isReserved(group.groupId())
                        && logs.contains(coordinator().partitionFor(group.groupId())))
                .toList();
    }

    private NoAnswer movedOn() {
        return new NoAnswer("broker " + broker.brokerId() + " has moved on");
    }

    private MigratedAccess.Split sort(SortGroups call) {
        Map<String, CompletableFuture<List<GroupOffset>>> offsets = new HashMap<>();
        for (ListedGroup group : list(call.logs())) {
            offsets.put(
                    group.groupId(),
                    GroupType.parse(group.groupType()) == GroupType.SHARE
                            ? CompletableFuture.completedFuture(List.of())
                            : committed(group.groupId()));
        }
        MigratedAccess.Split groups = new MigratedAccess.Split(new HashSet<>(), new HashSet<>());
        offsets.forEach((group, committed) -> {
            boolean migrated = Futures.await(committed).stream()
                    .anyMatch(offset -> call.topics().contains(offset.topic()));
            (migrated ? groups.migrated() : groups.own()).add(group);
        });
        return groups;
    }

    private CompletableFuture<List<GroupOffset>> committed(String group) {
        return coordinator()
                .fetchOffsets(context(ApiKeys.OFFSET_FETCH), SourceGroups.everyTopic(group), false)
                .thenApply(answer -> {
                    check("group " + group, answer.errorCode());
                    return GroupOffset.in(answer);
                });
    }

    /** One at a time, and only for the present state, so that a late call cannot undo a newer one. */
    private synchronized Untaken take(TakeOffsets call) {
        Migration migration = broker.view().migration();
        if (migration == null || !migration.at().equals(call.at())) {
            throw movedOn();
        }
        Set<String> live = list(call.logs()).stream()
                .filter(group ->
                        !Set.of(GroupState.EMPTY, GroupState.DEAD).contains(GroupState.parse(group.groupState())))
                .map(ListedGroup::groupId)
                .collect(Collectors.toCollection(TreeSet::new));
        Map<String, CompletableFuture<List<GroupOffset>>> present = call.groups().keySet().stream()
                .filter(group -> !live.contains(group))
                .collect(Collectors.toMap(group -> group, this::committed));
        Futures.await(Futures.all(List.copyOf(present.values())));
        Futures.await(Futures.all(present.entrySet().stream()
                .map(group -> match(
                        migration,
                        call,
                        group.getKey(),
                        Set.copyOf(group.getValue().join())))
                .toList()));
        live.removeIf(group -> call.groups().getOrDefault(group, List.of()).isEmpty());
        return new Untaken(live);
    }

    private CompletableFuture<Void> match(
            Migration migration, TakeOffsets call, String group, Set<GroupOffset> present) {
        List<GroupOffset> wanted = call.groups().getOrDefault(group, List.of());
        Set<TopicPartition> named = wanted.stream().map(GroupOffset::name).collect(Collectors.toSet());
        List<GroupOffset> changed = wanted.stream()
                .filter(offset -> call.renew() || !present.contains(offset))
                .toList();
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

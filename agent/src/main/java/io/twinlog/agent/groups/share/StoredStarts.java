package io.twinlog.agent.groups.share;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.coordinator.CoordinatorInternals;
import io.twinlog.core.Futures;
import io.twinlog.core.groups.ShareState;
import io.twinlog.core.link.PartitionId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.FencedLeaderEpochException;
import org.apache.kafka.common.message.DeleteShareGroupStateRequestData;
import org.apache.kafka.common.message.ReadShareGroupStateRequestData;
import org.apache.kafka.common.message.ReadShareGroupStateSummaryRequestData;
import org.apache.kafka.common.message.ReadShareGroupStateSummaryRequestData.PartitionData;
import org.apache.kafka.common.message.ReadShareGroupStateSummaryRequestData.ReadStateSummaryData;
import org.apache.kafka.common.message.WriteShareGroupStateRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.server.share.fetch.RecordState;
import org.apache.kafka.server.share.persister.DeleteShareGroupStateParameters;
import org.apache.kafka.server.share.persister.PartitionStateSummaryData;
import org.apache.kafka.server.share.persister.Persister;
import org.apache.kafka.server.share.persister.ReadShareGroupStateParameters;
import org.apache.kafka.server.share.persister.ReadShareGroupStateSummaryParameters;
import org.apache.kafka.server.share.persister.ReadShareGroupStateSummaryResult;
import org.apache.kafka.server.share.persister.WriteShareGroupStateParameters;

/**
 * Reads and writes start offsets, and what lies beyond them, in Kafka's share coordinators. Kafka's own description of a group shows a failure to read them as
 * "no offset". It also asks each leader for the lag, and its first request on a connection always waits out a backoff.
 */
final class StoredStarts {
    private StoredStarts() {}

    /** Those whose state a leader of this epoch, or a later one, has read or written. */
    static CompletableFuture<Set<PartitionId>> usedSince(
            Persister persister, String group, Collection<PartitionId> partitions, int leaderEpoch) {
        return summarize(persister, group, partitions)
                .thenApply(all -> all.entrySet().stream()
                        .filter(each -> each.getValue().leaderEpoch() >= leaderEpoch)
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet()));
    }

    /** Each start offset, with what lies beyond it. Leaves out the partitions that have none. */
    static CompletableFuture<Map<PartitionId, ShareState>> readWhole(
            Broker broker, String group, Collection<PartitionId> partitions) {
        Map<PartitionId, ShareState> states = new ConcurrentHashMap<>();
        // A reading under a later epoch than the leader's fences it. The summary's is refused only if no leader has
        // read since a reset.
        return forEach(
                        broker,
                        group,
                        partitions,
                        (id, summary) -> readOne(broker, group, id, Math.max(0, summary.leaderEpoch()))
                                .exceptionallyCompose(
                                        failure -> Futures.cause(failure) instanceof FencedLeaderEpochException
                                                ? readOne(broker, group, id, leaderEpoch(broker, id))
                                                : CompletableFuture.failedFuture(failure))
                                .thenAccept(state -> states.put(id, state)))
                .thenApply(all -> {
                    states.values().removeIf(state -> state.start() < 0);
                    return states;
                });
    }

    /** For partitions whose start offsets have just been set. */
    static CompletableFuture<?> writeRuns(Broker broker, String group, Map<PartitionId, ShareState> states) {
        return forEach(
                broker,
                group,
                states.keySet(),
                (id, summary) ->
                        writeOne(broker, group, id, summary.stateEpoch(), Objects.requireNonNull(states.get(id))));
    }

    static CompletableFuture<Void> delete(Broker broker, String group, Collection<PartitionId> partitions) {
        var request = new DeleteShareGroupStateRequestData().setGroupId(group);
        partitions.stream()
                .collect(Collectors.groupingBy(PartitionId::topic))
                .forEach((topic, its) -> request.topics()
                        .add(new DeleteShareGroupStateRequestData.DeleteStateData()
                                .setTopicId(LinkView.kafkaId(topic))
                                .setPartitions(its.stream()
                                        .map(id -> new DeleteShareGroupStateRequestData.PartitionData()
                                                .setPartition(id.index()))
                                        .toList())));
        return partitions.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : CoordinatorInternals.persister(broker)
                        .deleteState(DeleteShareGroupStateParameters.from(request))
                        .thenAccept(answer -> answer.topicsData()
                                .forEach(topic -> topic.partitions()
                                        .forEach(each ->
                                                Errors.forCode(each.errorCode()).maybeThrow())));
    }

    private static CompletableFuture<?> forEach(
            Broker broker,
            String group,
            Collection<PartitionId> partitions,
            BiFunction<PartitionId, PartitionStateSummaryData, CompletableFuture<Void>> step) {
        return summarize(CoordinatorInternals.persister(broker), group, partitions)
                .thenCompose(all -> CompletableFuture.allOf(all.entrySet().stream()
                        .map(each -> step.apply(each.getKey(), each.getValue()))
                        .toArray(CompletableFuture[]::new)));
    }

    private static CompletableFuture<ShareState> readOne(Broker broker, String group, PartitionId id, int leaderEpoch) {
        var partition = new ReadShareGroupStateRequestData.PartitionData()
                .setPartition(id.index())
                .setLeaderEpoch(leaderEpoch);
        var topic = new ReadShareGroupStateRequestData.ReadStateData()
                .setTopicId(LinkView.kafkaId(id.topic()))
                .setPartitions(List.of(partition));
        var request = new ReadShareGroupStateRequestData().setGroupId(group).setTopics(List.of(topic));
        return CoordinatorInternals.persister(broker)
                .readState(ReadShareGroupStateParameters.from(request))
                .thenApply(answer -> {
                    var state = answer.topicsData().get(0).partitions().get(0);
                    Errors.forCode(state.errorCode()).maybeThrow();
                    return new ShareState(
                            state.startOffset(),
                            state.stateBatches().stream()
                                    .sorted()
                                    .map(run -> new ShareState.Run(
                                            run.firstOffset(),
                                            run.lastOffset(),
                                            run.deliveryState(),
                                            run.deliveryCount()))
                                    .toList());
                });
    }

    private static CompletableFuture<Void> writeOne(
            Broker broker, String group, PartitionId id, int stateEpoch, ShareState state) {
        var partition = new WriteShareGroupStateRequestData.PartitionData()
                .setPartition(id.index())
                .setStateEpoch(stateEpoch)
                .setLeaderEpoch(leaderEpoch(broker, id))
                .setStartOffset(state.start())
                .setDeliveryCompleteCount((int) state.runs().stream()
                        .filter(run -> run.state() == RecordState.ACKNOWLEDGED.id()
                                || run.state() == RecordState.ARCHIVED.id())
                        .mapToLong(run -> run.last() - run.first() + 1)
                        .sum())
                .setStateBatches(state.runs().stream()
                        .map(run -> new WriteShareGroupStateRequestData.StateBatch()
                                .setFirstOffset(run.first())
                                .setLastOffset(run.last())
                                .setDeliveryState(run.state())
                                .setDeliveryCount(run.deliveries()))
                        .toList());
        var topic = new WriteShareGroupStateRequestData.WriteStateData()
                .setTopicId(LinkView.kafkaId(id.topic()))
                .setPartitions(List.of(partition));
        var request = new WriteShareGroupStateRequestData().setGroupId(group).setTopics(List.of(topic));
        return CoordinatorInternals.persister(broker)
                .writeState(WriteShareGroupStateParameters.from(request))
                .thenAccept(answer -> Errors.forCode(
                                answer.topicsData().get(0).partitions().get(0).errorCode())
                        .maybeThrow());
    }

    private static int leaderEpoch(Broker broker, PartitionId id) {
        var partition = broker.view().image().topics().getPartition(LinkView.kafkaId(id.topic()), id.index());
        return partition == null ? 0 : partition.leaderEpoch;
    }

    private static CompletableFuture<Map<PartitionId, PartitionStateSummaryData>> summarize(
            Persister persister, String group, Collection<PartitionId> partitions) {
        if (partitions.isEmpty()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        var request = new ReadShareGroupStateSummaryRequestData().setGroupId(group);
        partitions.stream()
                .collect(Collectors.groupingBy(PartitionId::topic))
                .forEach((topic, its) -> request.topics()
                        .add(new ReadStateSummaryData()
                                .setTopicId(LinkView.kafkaId(topic))
                                .setPartitions(its.stream()
                                        .map(id -> new PartitionData().setPartition(id.index()))
                                        .toList())));
        return persister
                .readSummary(ReadShareGroupStateSummaryParameters.from(request))
                .thenApply(StoredStarts::starts);
    }

    private static Map<PartitionId, PartitionStateSummaryData> starts(ReadShareGroupStateSummaryResult summary) {
        Map<PartitionId, PartitionStateSummaryData> starts = new HashMap<>();
        for (var topic : summary.topicsData()) {
            for (var partition : topic.partitions()) {
                Errors.forCode(partition.errorCode()).maybeThrow();
                if (partition.startOffset() >= 0) {
                    starts.put(new PartitionId(LinkView.id(topic.topicId()), partition.partition()), partition);
                }
            }
        }
        return starts;
    }
}

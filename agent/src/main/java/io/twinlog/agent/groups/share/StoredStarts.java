package io.twinlog.agent.groups.share;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.PartitionId;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.ReadShareGroupStateSummaryRequestData;
import org.apache.kafka.common.message.ReadShareGroupStateSummaryRequestData.PartitionData;
import org.apache.kafka.common.message.ReadShareGroupStateSummaryRequestData.ReadStateSummaryData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.server.share.persister.Persister;
import org.apache.kafka.server.share.persister.ReadShareGroupStateSummaryParameters;
import org.apache.kafka.server.share.persister.ReadShareGroupStateSummaryResult;

/**
 * Reads start offsets from Kafka's share coordinators. Kafka's own description of a group shows a failure to read them as
 * "no offset". It also asks each leader for the lag, and its first request on a connection always waits out a backoff.
 */
final class StoredStarts {
    private StoredStarts() {}

    /** Leaves out the partitions that have none. */
    static CompletableFuture<Map<PartitionId, Long>> read(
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

    private static Map<PartitionId, Long> starts(ReadShareGroupStateSummaryResult summary) {
        Map<PartitionId, Long> starts = new HashMap<>();
        for (var topic : summary.topicsData()) {
            for (var partition : topic.partitions()) {
                Errors.forCode(partition.errorCode()).maybeThrow();
                if (partition.startOffset() >= 0) {
                    starts.put(
                            new PartitionId(LinkView.id(topic.topicId()), partition.partition()),
                            partition.startOffset());
                }
            }
        }
        return starts;
    }
}

package io.twinlog.agent.migration;

import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.migration.Migration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Reads how transactions ended from their markers. One that the source is told to abort may commit first. */
record SourceMarkers(SourceCluster source) {

    private static final int FETCH_BYTES = 1 << 20;

    /** By transactional ID, whether it committed. Those without a marker are left out. */
    Map<String, Boolean> outcomes(Map<String, Migration.Undecided> transactions) {
        Map<TopicPartition, Map<String, Migration.Undecided>> byLog = new HashMap<>();
        transactions.forEach((id, one) -> byLog.computeIfAbsent(
                        new TopicPartition(one.topic(), one.partition()), log -> new HashMap<>())
                .put(id, one));
        SourceLayout layout =
                source.whole(byLog.keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet()));
        Map<Endpoint, List<SourceLayout.Route>> byLeader = layout.byLeader(route -> byLog.containsKey(route.name()));
        Map<String, Boolean> outcomes = new TreeMap<>();
        source.onEach(
                        byLeader.keySet(),
                        leader -> byLeader.getOrDefault(leader.endpoint(), List.of()).stream()
                                .map(route -> read(leader, route, byLog.getOrDefault(route.name(), Map.of())))
                                .toList())
                .forEach(logs -> logs.forEach(outcomes::putAll));
        return outcomes;
    }

    /** Whether anything but markers follows that offset. The fence lets a super user's aborted transactions end. */
    boolean hasRecords(SourceLayout layout, TopicPartition log, long from, long end) {
        var led = layout.byLeader(route -> route.name().equals(log))
                .entrySet()
                .iterator()
                .next();
        return source.on(led.getKey(), leader -> {
            long next = from;
            for (long asked = -1; asked < next && next < end; ) {
                asked = next;
                for (RecordBatch batch :
                        SourceCluster.batches(leader, led.getValue().get(0).topicId(), log, asked, FETCH_BYTES)) {
                    // A gap is what compaction has removed.
                    if (!batch.isControlBatch() || batch.baseOffset() > next) {
                        return true;
                    }
                    next = batch.nextOffset();
                }
            }
            return next < end;
        });
    }

    private static Map<String, Boolean> read(
            KafkaConnection leader, SourceLayout.Route log, Map<String, Migration.Undecided> transactions) {
        Map<String, Boolean> outcomes = new HashMap<>();
        long next = transactions.values().stream()
                .mapToLong(Migration.Undecided::fromOffset)
                .min()
                .orElse(0);
        for (long from = -1; from < next && outcomes.size() < transactions.size(); ) {
            from = next;
            for (RecordBatch batch : SourceCluster.batches(leader, log.topicId(), log.name(), from, FETCH_BYTES)) {
                next = batch.nextOffset();
                if (batch.isControlBatch() && batch.iterator().hasNext()) {
                    boolean committed =
                            ControlRecordType.parse(batch.iterator().next().key()) == ControlRecordType.COMMIT;
                    transactions.forEach((id, one) -> {
                        if (one.producerId() == batch.producerId() && one.fromOffset() <= batch.baseOffset()) {
                            outcomes.putIfAbsent(id, committed);
                        }
                    });
                }
            }
        }
        return outcomes;
    }
}

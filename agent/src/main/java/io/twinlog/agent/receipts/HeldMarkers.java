package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.receipts.SlowMarkers.Marker;
import io.twinlog.core.link.Link;
import java.util.HashMap;
import java.util.Optional;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceResponse.PartitionResponse;
import org.apache.kafka.server.LogAppendResult;
import org.jspecify.annotations.Nullable;
import scala.Function1;
import scala.collection.Map;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/** Joins Kafka's append of one transaction's markers to each log's {@link SlowMarkers}. */
final class HeldMarkers {
    private final Broker broker;
    private final Ledgers ledgers;

    HeldMarkers(Broker broker, Ledgers ledgers) {
        this.broker = broker;
        this.ledgers = ledgers;
    }

    Function1<java.util.Map<TopicIdPartition, PartitionResponse>, BoxedUnit> answering(
            Map<TopicIdPartition, MemoryRecords> markers,
            Function1<java.util.Map<TopicIdPartition, PartitionResponse>, BoxedUnit> stock) {
        return answers -> {
            java.util.Map<TopicIdPartition, Ledger> held = ledgers(markers);
            answers.forEach((name, answer) -> Optional.ofNullable(held.get(name))
                    .ifPresent(ledger -> ledger.markers.answered(Marker.of(markers.apply(name)), answer.error)));
            return stock.apply(answers);
        };
    }

    ReceiptHooks.@Nullable MarkerAppend appending(Map<TopicIdPartition, MemoryRecords> markers) {
        java.util.Map<TopicIdPartition, Ledger> held = ledgers(markers);
        if (held.isEmpty()) {
            return null;
        }
        java.util.Map<TopicIdPartition, LogAppendResult> earlier = new HashMap<>();
        held.forEach((name, ledger) -> ledger.partition.log().foreach(log -> {
            LogAppendResult place = ledger.markers.placeOf(Marker.of(markers.apply(name)), log);
            return place == null ? null : earlier.put(name, place);
        }));
        return new ReceiptHooks.MarkerAppend(without(markers, earlier), appended -> {
            var all = new HashMap<>(CollectionConverters.asJava(appended));
            all.forEach((name, place) -> Optional.ofNullable(held.get(name))
                    .ifPresent(ledger -> ledger.markers.appended(Marker.of(markers.apply(name)), place)));
            all.putAll(earlier);
            return CollectionConverters.asScala(all);
        });
    }

    private static Map<TopicIdPartition, MemoryRecords> without(
            Map<TopicIdPartition, MemoryRecords> markers, java.util.Map<TopicIdPartition, ?> earlier) {
        var rest = new HashMap<>(CollectionConverters.asJava(markers));
        rest.keySet().removeAll(earlier.keySet());
        return CollectionConverters.asScala(rest);
    }

    private java.util.Map<TopicIdPartition, Ledger> ledgers(Map<TopicIdPartition, MemoryRecords> markers) {
        java.util.Map<TopicIdPartition, Ledger> held = new HashMap<>();
        for (TopicIdPartition name : CollectionConverters.asJava(markers).keySet()) {
            Link link = broker.view().linkOfTopic(name.topic());
            if (link != null && markers.apply(name).firstBatch().isControlBatch()) {
                Logs.partition(broker, name.topicPartition())
                        .map(partition -> ledgers.find(link, partition))
                        .ifPresent(ledger -> held.put(name, ledger));
            }
        }
        return held;
    }
}

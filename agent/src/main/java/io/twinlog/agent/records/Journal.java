package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.store.Packet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;

/** A replicated map of small records, in one partition: the history, and the index of the quarantine. */
final class Journal {
    private final Broker broker;
    private final OwnTopic topic;

    Journal(Broker broker, OwnTopic topic) {
        this.broker = broker;
        this.topic = topic;
    }

    void put(String key, Object value) {
        topic.append(0, List.of(new LogCalls.Entry(key, Packet.write(value))));
    }

    void remove(String key) {
        topic.append(0, List.of(new LogCalls.Entry(key, null)));
    }

    /** The current values whose keys start with a prefix, in the order in which the keys first appeared. */
    <T> List<T> values(String prefix, Class<T> type) {
        if (!topic.exists()) {
            return List.of();
        }
        Map<String, byte[]> values = new LinkedHashMap<>();
        LogTail tail = new LogTail(broker, topic.name(), 0);
        LogTail.Chunk chunk;
        do {
            chunk = OwnTopic.retrying(() -> tail.next(Duration.ZERO));
            if (chunk.restarted()) {
                values.clear();
            }
            for (var batch : chunk.batches()) {
                for (Record record : batch) {
                    String key = Utils.utf8(record.key());
                    if (key.startsWith(prefix)) {
                        values.compute(key, (same, old) -> Utils.toNullableArray(record.value()));
                    }
                }
            }
        } while (!chunk.atEnd());
        return values.values().stream().map(bytes -> Packet.read(bytes, type)).toList();
    }
}

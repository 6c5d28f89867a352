package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.store.Packet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A replicated map of small records, in one partition: the history, and the index of the quarantine. */
final class Journal {
    private final Broker broker;
    private final OwnTopic topic;
    private final Map<String, JournalSection<?>> sections = new ConcurrentHashMap<>();

    Journal(Broker broker, OwnTopic topic) {
        this.broker = broker;
        this.topic = topic;
    }

    void put(String key, Object value) {
        topic.append(0, new LogCalls.Entry(key, Packet.write(value)));
    }

    void remove(String key) {
        topic.append(0, List.of(new LogCalls.Entry(key, null)));
    }

    /** The current values whose keys start with a prefix, in the order in which the keys first appeared. */
    <T> List<T> values(String prefix, Class<T> type) {
        return new JournalSection<>(broker, topic, prefix, type).values();
    }

    <T> Map<String, T> entries(String prefix, Class<T> type) {
        return new JournalSection<>(broker, topic, prefix, type).entries();
    }

    /** For a prefix that is read again and again. It must always be given the same type. */
    @SuppressWarnings("unchecked")
    <T> JournalSection<T> section(String prefix, Class<T> type) {
        return (JournalSection<T>)
                sections.computeIfAbsent(prefix, absent -> new JournalSection<>(broker, topic, prefix, type));
    }

    void tidy() {
        sections.values().forEach(JournalSection::forgetIfRested);
    }
}

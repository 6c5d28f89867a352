package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.call.DeletedTopics.Kept;
import io.twinlog.core.store.Packet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** What is known of each copy that was set aside. It is stored beside the history, and every method blocks. */
public final class KeptTopics {
    private static final String PREFIX = "deleted/";
    private static final int BATCH_BYTES = 1 << 20;

    private final OwnTopic topic;
    private final JournalSection<Kept> notes;

    public KeptTopics(Broker broker) {
        topic = new OwnTopic(broker, "history", 1);
        notes = new JournalSection<>(broker, topic, PREFIX, Kept.class);
    }

    public List<Kept> all() {
        return notes.values();
    }

    public void put(Collection<Kept> kept) {
        append(kept.stream()
                .map(each -> new LogCalls.Entry(PREFIX + each.id(), Packet.write(each)))
                .toList());
    }

    public void remove(Collection<Kept> kept) {
        append(kept.stream()
                .map(each -> new LogCalls.Entry(PREFIX + each.id(), null))
                .toList());
    }

    private void append(List<LogCalls.Entry> entries) {
        List<LogCalls.Entry> batch = new ArrayList<>();
        int bytes = 0;
        for (int i = 0; i < entries.size(); i++) {
            batch.add(entries.get(i));
            bytes += entries.get(i).bytes();
            if (bytes >= BATCH_BYTES || i == entries.size() - 1) {
                topic.append(0, List.copyOf(batch));
                batch.clear();
                bytes = 0;
            }
        }
    }
}

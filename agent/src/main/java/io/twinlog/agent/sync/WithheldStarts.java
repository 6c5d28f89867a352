package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Leader;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/** The {@link TimedOutStarts} in the writer's metadata, where followers and later leaders find them. */
final class WithheldStarts {
    private static final String PREFIX = "withheld.";

    private final Broker broker;
    private volatile Map<TopicPartition, Withheld> stored = Map.of();

    /** @param start with the leader epoch of the record before it */
    record Withheld(PartitionId log, int generation, Position start) {
        static Withheld of(Link link, Leader leader, long offset) {
            int epoch =
                    leader.log().leaderEpochCache().epochForOffset(offset - 1).orElse(-1);
            return new Withheld(leader.id(), link.generation(), new Position(offset, epoch));
        }

        /** After an unclean election, those offsets may hold other records. */
        boolean isOwedBy(Link link, Leader leader) {
            long offset = start.offset();
            return leader.log().logStartOffset() < offset
                    && offset <= leader.log().logEndOffset()
                    && equals(of(link, leader, offset));
        }

        String name() {
            return PREFIX + generation + "." + log.topic() + "-" + log.index();
        }

        /** Null once a flip, a deletion or a change of the link has ended it. */
        @Nullable
        TopicPartition partition(LinkView view, Link link) {
            TopicImage topic = view.topic(link, log.topic());
            return topic != null && link.phase().writerSide() && link.generation() == generation
                    ? new TopicPartition(topic.name(), log.index())
                    : null;
        }
    }

    WithheldStarts(Broker broker) {
        this.broker = broker;
    }

    /** Before Kafka makes this broker a leader. */
    void see(LinkView view) {
        Map<TopicPartition, Withheld> now = new HashMap<>();
        for (Link link : view.links()) {
            for (Withheld note :
                    Attachments.all(view, link, PREFIX, Withheld.class).values()) {
                TopicPartition name = note.partition(view, link);
                if (name != null) {
                    now.put(name, note);
                }
            }
        }
        stored = now;
    }

    Map<TopicPartition, Withheld> all() {
        return stored;
    }

    /** Blocks. The driver also removes the notes that have ended. */
    void change(Link link, Iterable<Withheld> added, Iterable<Withheld> removed) {
        LinkView view = broker.view();
        Map<String, String> changes = new HashMap<>();
        if (broker.isDriver()) {
            Attachments.all(view, link, PREFIX, Withheld.class).values().stream()
                    .filter(note -> note.partition(view, link) == null)
                    .forEach(note -> changes.put(note.name(), ""));
        }
        removed.forEach(note -> changes.put(note.name(), ""));
        added.forEach(note -> changes.put(note.name(), Json.write(note)));
        Attachments.store(broker, link, changes);
    }
}

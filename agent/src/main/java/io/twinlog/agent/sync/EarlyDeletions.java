package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.Attachments;
import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Suffix;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.TopicSpec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Remembers the topics that a writer deleted before its standby had them whole, until a failover would keep all that came
 * before. A failover in between loses transactions of which neither cluster has every part in a topic.
 */
final class EarlyDeletions {
    private static final String PREFIX = "deleted-early.";
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    /** The note comes before the deletion, and from another broker's clock. */
    private static final Duration SLACK = Duration.ofSeconds(5);

    private final Broker broker;
    private final LongSupplier wallMillis;

    record EarlyDeletion(int generation, String topic, int partitions, long atMillis) {}

    EarlyDeletions(Broker broker, LongSupplier wallMillis) {
        this.broker = broker;
        this.wallMillis = wallMillis;
    }

    /** Blocks. */
    void note(Link link, List<TopicSpec> topics) {
        Map<String, String> notes = new HashMap<>();
        topics.forEach(topic -> notes.put(
                PREFIX + topic.id(),
                Json.write(new EarlyDeletion(
                        link.generation(), topic.name(), topic.partitions(), wallMillis.getAsLong()))));
        Attachments.store(broker, link, notes);
    }

    /** On an old writer. */
    List<Suffix> partitions(Link link) {
        return all(link).values().stream()
                .flatMap(note ->
                        IntStream.range(0, note.partitions()).mapToObj(index -> new Suffix(note.topic(), index, 0, 0)))
                .toList();
    }

    /** Blocks. An old writer keeps them until it has rejoined. */
    void tidy() {
        for (Link link : broker.isDriver() ? broker.links() : List.<Link>of()) {
            Map<String, EarlyDeletion> notes = all(link);
            if (notes.isEmpty() || (link.phase() != Phase.WRITING && link.phase() != Phase.FOLLOWING)) {
                continue;
            }
            long keptMillis = link.phase() == Phase.WRITING ? keptUntilMillis(link) : Long.MIN_VALUE;
            Map<String, String> removals = new HashMap<>();
            notes.forEach((key, note) -> {
                if (note.generation() < link.generation() || note.atMillis() + SLACK.toMillis() < keptMillis) {
                    removals.put(key, "");
                }
            });
            Attachments.store(broker, link, removals);
        }
    }

    private long keptUntilMillis(Link link) {
        long asked = wallMillis.getAsLong();
        Long ageMs = broker.network()
                .call(Address.peer(link.spec()), new KeptUntil.AskKeptUntil(link.name()), TIMEOUT)
                .exceptionally(away -> KeptUntil.UNKNOWN)
                .join()
                .ageMs();
        return ageMs == null ? Long.MIN_VALUE : asked - ageMs;
    }

    private Map<String, EarlyDeletion> all(Link link) {
        return Attachments.all(broker.view(), link, PREFIX, EarlyDeletion.class);
    }
}

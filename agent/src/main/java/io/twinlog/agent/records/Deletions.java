package io.twinlog.agent.records;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Suffix;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.image.TopicImage;

/**
 * Remembers the topics that a writer has deleted, until its standby keeps all from before then. After a failover in that
 * time nothing else may show that a lost transaction had written to one.
 */
final class Deletions {
    private static final String FILE = "twinlog-deleted";

    private final Disks disks;
    private final CatchUps catchUps;

    /** With the moment of each, which for those of an earlier run is this one's start. */
    private final Map<Deleted, Long> topics = new HashMap<>();

    record Deleted(UUID link, String topic, int partitions) {}

    record Stored(Set<Deleted> topics) {}

    Deletions(Disks disks, CatchUps catchUps) {
        this.disks = disks;
        this.catchUps = catchUps;
        Stored none = new Stored(Set.of());
        disks.read(FILE, Stored.class, none, none)
                .forEach(stored -> stored.topics().forEach(topic -> topics.put(topic, catchUps.now())));
    }

    /** Before Kafka removes their logs. */
    void observe(LinkView previous, LinkView view) {
        if (previous.image().topics() == view.image().topics()) {
            return;
        }
        for (Link link : previous.links()) {
            List<TopicImage> gone = previous.topics(link).stream()
                    .filter(topic ->
                            link.phase().writerSide() && view.image().topics().getTopic(topic.id()) == null)
                    .toList();
            if (!gone.isEmpty()) {
                add(link, gone);
            }
        }
    }

    private synchronized void add(Link link, List<TopicImage> gone) {
        gone.forEach(topic -> topics.put(
                new Deleted(link.spec().id(), topic.name(), topic.partitions().size()), catchUps.now()));
        store();
    }

    /** Their partitions, as empty ranges. */
    synchronized List<Suffix> of(Link link) {
        return topics.keySet().stream()
                .filter(deleted -> deleted.link().equals(link.spec().id()))
                .flatMap(deleted -> IntStream.range(0, deleted.partitions())
                        .mapToObj(index -> new Suffix(deleted.topic(), index, 0, 0)))
                .distinct()
                .sorted(Comparator.comparing(Suffix::topic).thenComparingInt(Suffix::partition))
                .toList();
    }

    /** Forgets those that a link's standby has passed, and those of any other link. */
    synchronized void keepOnly(Map<UUID, Link> links) {
        Predicate<Map.Entry<Deleted, Long>> settled = entry -> {
            Link link = links.get(entry.getKey().link());
            return link == null || catchUps.hasPassed(link, entry.getValue());
        };
        if (topics.entrySet().removeIf(settled)) {
            store();
        }
    }

    private void store() {
        disks.store(FILE, topics.isEmpty() ? null : new Stored(topics.keySet()));
    }
}

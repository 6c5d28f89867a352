package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.mirror.Alignment;
import io.twinlog.core.mirror.Lineage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.metadata.LeaderRecoveryState;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * On the writer: each log's epochs as they were when this broker began to lead it. Kafka erases the epochs of records that it
 * deletes, and with them the sign that an election had discarded what a copy still holds there. Those of an unclean election
 * are stored too, for later leaders.
 */
public final class ElectedLineages {
    public static final Duration EVERY = Duration.ofMillis(250);
    private static final String PREFIX = "elected.";

    /** Of more notes or logs in one generation, the oldest go. */
    private static final int MOST_NOTES = 1000;

    static final int MOST_LOGS = 30_000;

    /** An election parts a log from its copy near the end. A compacted log keeps every epoch that it ever had. */
    private static final int STORED_ERAS = 4;

    private final Broker broker;
    private final Map<UnifiedLog, Elected> byLog = Collections.synchronizedMap(new WeakHashMap<>());
    private final Queue<Unstored> unstored = new ConcurrentLinkedQueue<>();
    private volatile @Nullable Index index;

    public record Elected(PartitionId partition, int leaderEpoch, Lineage lineage) {
        public Elected brief() {
            List<Lineage.Era> eras = lineage.eras();
            List<Lineage.Era> last = eras.subList(Math.max(0, eras.size() - STORED_ERAS), eras.size());
            return new Elected(partition, leaderEpoch, new Lineage(lineage.start(), lineage.end(), last));
        }
    }

    record Stored(List<Elected> logs) {}

    private record Unstored(String topic, Elected elected) {}

    private record Index(Object settings, Map<PartitionId, List<Elected>> byPartition, boolean full) {}

    public ElectedLineages(Broker broker) {
        this.broker = broker;
    }

    public void elected(UnifiedLog log, int leaderEpoch) {
        Elected elected = new Elected(LinkView.id(log), leaderEpoch, Logs.lineage(log));
        byLog.put(log, elected);
        PartitionRegistration state = Logs.registration(broker, log.topicPartition());
        if (state != null && state.leaderRecoveryState == LeaderRecoveryState.RECOVERING) {
            unstored.add(new Unstored(log.topicPartition().topic(), elected.brief()));
        }
    }

    /** For a log that has become a copy, and so changes without an election. */
    public void forget(UnifiedLog log) {
        byLog.remove(log);
    }

    /** Blocks. The driver also removes those of earlier generations. */
    public void store() {
        LinkView view = broker.view();
        unstored.removeIf(each -> view.linkOfTopic(each.topic()) == null);
        for (Link link : view.links()) {
            List<Unstored> own = unstored.stream()
                    .filter(each -> link.equals(view.linkOfTopic(each.topic())))
                    .toList();
            Map<String, String> changes = new HashMap<>();
            if (!own.isEmpty() && link.phase().writerSide()) {
                for (String json :
                        Attachments.notes(own.stream().map(Unstored::elected).toList(), Stored::new)) {
                    changes.put(prefix(link) + System.currentTimeMillis() + "." + UUID.randomUUID(), json);
                }
            }
            if (broker.isDriver()) {
                names(view, link, PREFIX)
                        .filter(name -> !name.startsWith(prefix(link)))
                        .forEach(name -> changes.put(name, ""));
                surplus(
                                names(view, link, prefix(link)).toList(),
                                name -> view.attachment(link.name(), name, Stored.class)
                                        .map(stored -> stored.logs().size())
                                        .orElse(0))
                        .forEach(name -> changes.put(name, ""));
            }
            Attachments.store(broker, link, changes);
            unstored.removeAll(Set.copyOf(own));
        }
    }

    /** @param names oldest first */
    public static List<String> surplus(List<String> names, ToIntFunction<String> logs) {
        int first = names.size();
        int kept = 0;
        while (first > 0 && names.size() - first < MOST_NOTES && kept < MOST_LOGS) {
            kept += logs.applyAsInt(names.get(--first));
        }
        return names.subList(0, first);
    }

    /**
     * Where a copy parts from a log, if that lies among its deleted records; NO_CONFLICT otherwise.
     *
     * @param chosenBelow the last unclean election may have discarded records of earlier epochs than this
     */
    long deletedConflict(UnifiedLog log, Lineage copy, int chosenBelow) {
        List<Elected> elections = new ArrayList<>();
        // A later election may have brought the records back, so a copy that the log's own epochs can judge goes by
        // those.
        int lastEpoch = copy.position(copy.end()).leaderEpoch();
        if (!copy.eras().isEmpty()
                && copy.eras().get(0).start() < log.logStartOffset()
                && Logs.lineage(log).eras().stream().noneMatch(era -> era.leaderEpoch() == lastEpoch)) {
            Index notes = stored();
            if (notes.full() && lastEpoch < chosenBelow) {
                // The note that would tell may be gone.
                return copy.eras().get(0).start();
            }
            elections.addAll(notes.byPartition().getOrDefault(LinkView.id(log), List.of()));
        }
        Stream.ofNullable(byLog.get(log)).forEach(elections::add);
        return elections.stream()
                .filter(elected -> lastEpoch < elected.leaderEpoch())
                .mapToLong(elected -> copy.sharedEnd(elected.lineage()))
                .filter(shared -> shared < Math.min(copy.end(), log.logStartOffset()))
                .min()
                .orElse(Alignment.Log.NO_CONFLICT);
    }

    private Index stored() {
        LinkView view = broker.view();
        Index known = index;
        if (known == null || known.settings() != view.image().configs()) {
            List<Stored> notes = view.links().stream()
                    .flatMap(link -> names(view, link, prefix(link))
                            .flatMap(name -> view.attachment(link.name(), name, Stored.class).stream()))
                    .toList();
            List<Elected> logs =
                    notes.stream().flatMap(stored -> stored.logs().stream()).toList();
            known = new Index(
                    view.image().configs(),
                    logs.stream().collect(Collectors.groupingBy(Elected::partition)),
                    notes.size() >= MOST_NOTES || logs.size() >= MOST_LOGS);
            index = known;
        }
        return known;
    }

    private static String prefix(Link link) {
        return PREFIX + link.generation() + ".";
    }

    private static Stream<String> names(LinkView view, Link link, String prefix) {
        return view.attachmentNames(link.name()).stream().filter(name -> name.startsWith(prefix));
    }
}

package io.twinlog.agent.mirror.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Losses;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.agent.mirror.writer.NoteKeys;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsImage;
import org.jspecify.annotations.Nullable;

/** Remembers where the writer's history leaves the suffixes that copies have dropped, for a disk that comes back with one. */
public final class DroppedSuffixes {

    private final Broker broker;

    /** The version of each link at this driver's last folding. New cuts and generations raise it. */
    private final Map<String, LinkVersion> folded = new HashMap<>();

    /** @param ends from each offset on, the writer then had no record of that epoch or an earlier one */
    record Stored(int generation, Positions ends) {}

    public DroppedSuffixes(Broker broker) {
        this.broker = broker;
    }

    /** Blocks. Must come before the copies drop anything. */
    public void note(Link link, List<Plan> plans) {
        Map<PartitionId, Position> ends = new HashMap<>();
        for (Plan plan : plans) {
            if (plan.hasSuffix() && plan.copy().shadow == null) {
                int epoch = plan.own().position(plan.own().end()).leaderEpoch();
                Lineage source = EpochBands.bandOf(epoch) < link.generation()
                        ? plan.source().past(link.generation())
                        : plan.source().log().lineage();
                // Otherwise the writer may yet add records of that epoch.
                if (epoch < plan.route().sourceEpoch()) {
                    ends.put(plan.copy().leader.id(), new Position(source.endOf(epoch), epoch));
                }
            }
        }
        if (!ends.isEmpty()) {
            Stored stored = new Stored(link.generation(), new Positions(ends));
            Attachments.store(broker, link, Map.of(NoteKeys.DROPPED + UUID.randomUUID(), Json.write(stored)));
        }
    }

    /** Where the suffix begins that a log still has; its end if none is known. */
    public long startIn(Link link, PartitionId id, Lineage own, @Nullable Position mark) {
        long start = own.end();
        for (Stored stored : stored(link).values()) {
            Position suffix = stored.ends().get(id);
            if (suffix != null && isStillIn(own, suffix) && !(isPast(link, stored) && cameBack(suffix, mark))) {
                start = Math.min(start, suffix.offset());
            }
        }
        return start;
    }

    /** Whether a later generation's mark shows that the writer has those records after all. */
    private static boolean cameBack(Position suffix, @Nullable Position mark) {
        return mark != null
                && mark.leaderEpoch() >= 0
                && mark.leaderEpoch() <= suffix.leaderEpoch()
                && mark.offset() > suffix.offset();
    }

    /** A log with a later epoch has followed the writer since, whose next election may have brought those records back. */
    static boolean isStillIn(Lineage own, Position suffix) {
        return suffix.offset() < own.end() && own.position(own.end()).leaderEpoch() <= suffix.leaderEpoch();
    }

    /** Blocks. The driver folds the notes of earlier generations together, with what this cluster's own failover has cut. */
    public void tidy(Link link) {
        if (!broker.isDriver() || link.at().equals(folded.get(link.name()))) {
            return;
        }
        Map<String, Stored> past = stored(link);
        past.values().removeIf(stored -> !isPast(link, stored));
        List<Positions> notes =
                new ArrayList<>(past.values().stream().map(Stored::ends).toList());
        broker.view()
                .attachment(link.name(), Cuts.KEY, Cuts.class)
                .filter(Cuts::lossy)
                .ifPresent(cuts -> notes.add(cutBy(cuts)));
        if (!past.containsKey(NoteKeys.DROPPED_PAST + 0)) {
            Losses.truncations(broker, link).stream()
                    .filter(event -> event.generation() <= link.generation())
                    .forEach(event ->
                            notes.add(droppedIn(event, broker.view().image().topics())));
        }
        List<Positions> layers = PastSuffixes.fold(notes);
        Map<String, String> changes = new LinkedHashMap<>();
        for (int i = 0; i < Math.max(1, layers.size()); i++) {
            Stored layer = new Stored(-1, layers.isEmpty() ? Positions.NONE : layers.get(i));
            if (!layer.equals(past.remove(NoteKeys.DROPPED_PAST + i))) {
                changes.put(NoteKeys.DROPPED_PAST + i, Json.write(layer));
            }
        }
        past.keySet().forEach(name -> changes.put(name, ""));
        Attachments.store(broker, link, changes);
        folded.put(link.name(), link.at());
    }

    static Positions cutBy(Cuts cuts) {
        Map<PartitionId, Position> ends = new HashMap<>();
        cuts.positions().byPartition().forEach((id, cut) -> ends.put(id, before(cuts.generation(), cut.offset())));
        return new Positions(ends);
    }

    /** Release 0.3.0 left no notes, only these events. */
    static Positions droppedIn(Event truncation, TopicsImage topics) {
        Map<PartitionId, Position> ends = new HashMap<>();
        for (Suffix range : truncation.ranges()) {
            TopicImage topic = topics.getTopic(range.topic());
            if (topic != null) {
                ends.put(
                        new PartitionId(LinkView.id(topic.id()), range.partition()),
                        before(truncation.generation(), range.suffixStart()));
            }
        }
        return new Positions(ends);
    }

    private static Position before(int generation, long offset) {
        return new Position(offset, EpochBands.firstEpoch(generation) - 1);
    }

    /** A partition that is cut late belongs to the generation before the one that its link writes. */
    private static boolean isPast(Link link, Stored stored) {
        return stored.generation() < link.state().localBand() - 1;
    }

    private Map<String, Stored> stored(Link link) {
        return Attachments.all(broker.view(), link, NoteKeys.DROPPED, Stored.class);
    }
}

package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.writer.NoteKeys;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.store.Json;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a copy holds its mark in the recovery point. A mark never goes down, but the writer can lose the records below
 * it in an election. The standby then stores the place at which that history ended, and requires only that.
 */
public final class LostMarks {

    private final Broker broker;
    private volatile @Nullable Index index;

    /** The writer no longer has what lay between a place and the marks of one epoch above it. */
    record Lost(PartitionId partition, int markEpoch, Position place) {}

    record Stored(int generation, List<Lost> marks) {}

    private record Index(Object settings, String link, Map<PartitionId, List<Lost>> byPartition) {}

    public LostMarks(Broker broker) {
        this.broker = broker;
    }

    public boolean isHeld(Link link, Leader leader) {
        return isHeld(link, leader, leader.log().logStartOffset(), Logs.end(leader.log()));
    }

    /** The same for another copy of the leader's partition. */
    public boolean isHeld(Link link, Leader leader, long start, Position end) {
        return isHeld(link, leader.name().topic(), leader.id(), start, end);
    }

    /** The same for what was read of a partition. */
    public boolean isHeld(Link link, String topic, PartitionId id, long start, Position end) {
        Position mark = mark(link, topic, id);
        return mark == null
                || Lineage.reaches(start, end, mark)
                || Lineage.reaches(start, end, required(link, id, mark));
    }

    /** Null if the point has none. */
    public @Nullable Position mark(Link link, Leader leader) {
        return mark(link, leader.name().topic(), leader.id());
    }

    private @Nullable Position mark(Link link, String topic, PartitionId id) {
        Shadow shadow = Logs.shadowNamed(link, topic);
        return broker.service(Coverage.class)
                .marked(link, shadow == null ? id : new PartitionId(shadow.pointId(), id.index()));
    }

    /** Blocks until it is stored which marks the sources have lost. Must come before the copies drop anything. */
    public void note(Link link, List<Plan> plans) {
        List<Lost> lost =
                plans.stream().flatMap(plan -> lost(link, plan).stream()).toList();
        if (!lost.isEmpty()) {
            Attachments.store(
                    broker,
                    link,
                    Map.of(NoteKeys.LOST_MARKS + UUID.randomUUID(), Json.write(new Stored(link.generation(), lost))));
        }
    }

    private Optional<Lost> lost(Link link, Plan plan) {
        Leader leader = plan.copy().leader;
        Position mark = mark(link, leader);
        Lineage source = plan.source().log().lineage();
        // A source whose epoch is not above the mark's may be a deposed leader.
        if (mark == null
                || !(plan.hasSuffix() || (mark.leaderEpoch() < plan.route().sourceEpoch() && source.lacks(mark)))) {
            return Optional.empty();
        }
        Position required = required(link, leader.id(), mark);
        long kept = plan.hasSuffix() ? plan.alignment().keepBelow() : Long.MAX_VALUE;
        if (kept >= required.offset() && !source.lacks(required)) {
            return Optional.empty();
        }
        long place = Math.min(kept, Math.min(required.offset(), source.endOf(required.leaderEpoch())));
        Position instead = source.position(place);
        return instead.equals(required)
                ? Optional.empty()
                : Optional.of(new Lost(leader.id(), mark.leaderEpoch(), instead));
    }

    private Position required(Link link, PartitionId partition, Position mark) {
        return Stream.concat(
                        Stream.of(mark),
                        index(link).getOrDefault(partition, List.of()).stream()
                                .filter(lost -> lost.markEpoch() == mark.leaderEpoch())
                                .map(Lost::place))
                .min(Comparator.comparingLong(Position::offset).thenComparingInt(Position::leaderEpoch))
                .orElseThrow();
    }

    private Map<PartitionId, List<Lost>> index(Link link) {
        LinkView view = broker.view();
        Index known = index;
        if (known == null
                || known.settings() != view.image().configs()
                || !known.link().equals(link.name())) {
            known = new Index(
                    view.image().configs(),
                    link.name(),
                    stored(view, link).values().stream()
                            .filter(stored -> isFollowed(link, stored))
                            .flatMap(stored -> stored.marks().stream())
                            .collect(Collectors.groupingBy(Lost::partition)));
            index = known;
        }
        return known.byPartition();
    }

    private static Map<String, Stored> stored(LinkView view, Link link) {
        return Attachments.all(view, link, NoteKeys.LOST_MARKS, Stored.class);
    }

    /** A partition that is cut late belongs to the generation before the one that its link writes. */
    private static boolean isFollowed(Link link, Stored stored) {
        return stored.generation() == link.state().localBand() - 1;
    }

    /** Blocks. The driver removes what later marks have made needless. */
    public void tidy(Link link, Collection<Copy> copies) {
        for (Copy copy : copies) {
            // A piece of the point that was on its way at the last alignment may have brought a lost mark.
            Tap tap = copy.tap();
            if (tap != null && copy.leader.leads() && !copy.isBehind() && !isHeld(link, copy.leader)) {
                tap.release(null);
            }
        }
        LinkView view = broker.view();
        Map<String, String> removals = new HashMap<>();
        (broker.isDriver() ? stored(view, link) : Map.<String, Stored>of()).forEach((name, stored) -> {
            if (stored.generation() < link.state().localBand() - 1
                    || stored.marks().stream().allMatch(lost -> isPassed(view, link, lost))) {
                removals.put(name, "");
            }
        });
        Attachments.store(broker, link, removals);
    }

    private boolean isPassed(LinkView view, Link link, Lost lost) {
        TopicImage topic =
                view.image().topics().getTopic(LinkView.kafkaId(lost.partition().topic()));
        Position mark = topic == null ? null : mark(link, topic.name(), lost.partition());
        return mark == null || mark.leaderEpoch() > lost.markEpoch();
    }
}

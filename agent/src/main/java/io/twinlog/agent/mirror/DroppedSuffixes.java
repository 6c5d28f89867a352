package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/** Remembers where the writer's history leaves the suffixes that copies have dropped, for a disk that comes back with one. */
final class DroppedSuffixes {
    static final String PREFIX = "dropped.";

    private final Broker broker;

    /** @param ends from each offset on, the writer then had no record of that epoch or an earlier one */
    record Stored(int generation, Positions ends) {}

    DroppedSuffixes(Broker broker) {
        this.broker = broker;
    }

    /** Blocks. Must come before the copies drop anything. */
    void note(Link link, List<Plan> plans) {
        Map<PartitionId, Position> ends = new HashMap<>();
        for (Plan plan : plans) {
            if (plan.hasSuffix() && plan.copy().shadow == null) {
                int epoch = plan.own().position(plan.own().end()).leaderEpoch();
                Lineage source = EpochBands.bandOf(epoch) < link.generation()
                        ? Reconciler.past(plan.source(), link.generation())
                        : plan.source().log().lineage();
                // Otherwise the writer may yet add records of that epoch.
                if (epoch < plan.route().sourceEpoch()) {
                    ends.put(plan.copy().leader.id(), new Position(source.endOf(epoch), epoch));
                }
            }
        }
        if (!ends.isEmpty()) {
            Stored stored = new Stored(link.generation(), new Positions(ends));
            Attachments.store(broker, link, Map.of(PREFIX + UUID.randomUUID(), Json.write(stored)));
        }
    }

    /** Where the suffix begins that a log still has; its end if none is known. */
    long startIn(Link link, PartitionId id, Lineage own) {
        LinkView view = broker.view();
        return names(view, link)
                .flatMap(name -> view.attachment(link.name(), name, Stored.class).stream())
                .map(stored -> stored.ends().get(id))
                .filter(Objects::nonNull)
                .filter(end -> isStillIn(own, end))
                .mapToLong(Position::offset)
                .min()
                .orElse(own.end());
    }

    /** A log with a later epoch has followed the writer since, whose next election may have brought those records back. */
    static boolean isStillIn(Lineage own, Position suffix) {
        return suffix.offset() < own.end() && own.position(own.end()).leaderEpoch() <= suffix.leaderEpoch();
    }

    /** Blocks. The driver removes those of generations that no partition waits to cut. */
    void tidy(Link link) {
        LinkView view = broker.view();
        Map<String, String> removals = new HashMap<>();
        for (String name : broker.isDriver() ? names(view, link).toList() : List.<String>of()) {
            view.attachment(link.name(), name, Stored.class)
                    .filter(stored -> stored.generation() < link.state().localBand() - 1)
                    .ifPresent(stored -> removals.put(name, ""));
        }
        Attachments.store(broker, link, removals);
    }

    private static Stream<String> names(LinkView view, Link link) {
        return view.attachmentNames(link.name()).stream().filter(name -> name.startsWith(PREFIX));
    }
}

package io.twinlog.agent.mirror.align;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Remembers where consumers must go on that read what a copy got while it was out of its link. The writer's epoch goes on
 * below that of those records, so once they are dropped the log no longer shows where they began.
 */
public final class ReaderRewinds {
    private static final String PREFIX = "rewinds.";

    private final Broker broker;

    /** @param places each with the last epoch that was dropped */
    record Stored(int generation, Positions places) {}

    public ReaderRewinds(Broker broker) {
        this.broker = broker;
    }

    /** Blocks. Must come before the copies drop anything. */
    void note(Link link, List<Plan> plans) {
        Map<PartitionId, Position> places = new HashMap<>();
        for (Plan plan : plans) {
            if (plan.hasSuffix()
                    && plan.copy().shadow == null
                    && !link.state().hasRejoinOrder()
                    && EpochBands.bandOf(plan.lastEpoch()) != link.generation()) {
                places.put(plan.copy().leader.id(), new Position(place(plan), plan.lastEpoch()));
            }
        }
        if (!places.isEmpty()) {
            Stored stored = new Stored(link.generation(), new Positions(places));
            Attachments.store(broker, link, Map.of(PREFIX + UUID.randomUUID(), Json.write(stored)));
        }
    }

    /** Consumers have passed over the transactions that the suffix aborts, which the writer may commit. */
    public static long place(Plan plan) {
        long keepBelow = plan.alignment().keepBelow();
        UnifiedLog log = plan.copy().leader.log();
        return Internals.abortedAcross(log, keepBelow).values().stream()
                .map(first -> Math.max(first, log.logStartOffset()))
                .reduce(keepBelow, Math::min);
    }

    /** For a consumer whose last record has an epoch that the log lacks; {@code Long.MAX_VALUE} if there is no such place. */
    long offset(Link link, PartitionId id, int epoch) {
        long offset = Long.MAX_VALUE;
        for (Stored stored : stored(link).values()) {
            Position place = stored.places().get(id);
            if (place != null
                    && epoch <= place.leaderEpoch()
                    && EpochBands.bandOf(epoch) == EpochBands.bandOf(place.leaderEpoch())) {
                offset = Math.min(offset, place.offset());
            }
        }
        return offset;
    }

    /** Blocks. The driver removes the notes of earlier generations. */
    public void tidy(Link link) {
        Map<String, String> removals = new HashMap<>();
        (broker.isDriver() ? stored(link) : Map.<String, Stored>of()).forEach((name, stored) -> {
            if (stored.generation() < link.generation()) {
                removals.put(name, "");
            }
        });
        Attachments.store(broker, link, removals);
    }

    private Map<String, Stored> stored(Link link) {
        return Attachments.all(broker.view(), link, PREFIX, Stored.class);
    }
}

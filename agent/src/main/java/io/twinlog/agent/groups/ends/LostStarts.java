package io.twinlog.agent.groups.ends;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.beat.BeatCalls.RecallKeptUntil;
import io.twinlog.core.beat.BeatCalls.Source;
import io.twinlog.core.call.Address;
import io.twinlog.core.groups.EarlierEnds;
import io.twinlog.core.groups.OwedResets;
import io.twinlog.core.groups.Start;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/** Bounds where a member began whose {@link Start} had not crossed, by this broker's {@link EarlierEnds}. */
public final class LostStarts {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** The file is kept on a healthy link too, since a loss may begin while this broker is down. */
    private static final long SAVE_EVERY_MS = 3000;

    /**
     * @param widths how many partitions each topic had
     * @param restored whether the ends were read from the file
     */
    private record Ends(long wallMs, Map<UUID, Integer> widths, Map<PartitionId, Long> stable, boolean restored) {
        long of(PartitionId partition) {
            boolean existed = partition.index() < widths.getOrDefault(partition.topic(), 0);
            return existed ? stable.getOrDefault(partition, Start.UNKNOWN) : 0;
        }
    }

    private record Followed(int generation, EarlierEnds<Ends> ends) {
        /** No other sample is saved. */
        boolean precedesLoss() {
            Ends earliest = ends.get();
            return earliest != null && (earliest.restored() || ends.areEarlyEnough());
        }
    }

    private final Broker broker;
    private final Map<UUID, Followed> byLink = new ConcurrentHashMap<>();

    /** The time of the sample in each known link's file, or 0 if it has none. */
    private final Map<UUID, Long> savedMs = new ConcurrentHashMap<>();

    public LostStarts(Broker broker) {
        this.broker = broker;
    }

    /** For one thread. */
    public void sample() {
        LinkView view = broker.view();
        if (!broker.isCurrent(view)) {
            return;
        }
        for (UUID id : List.copyOf(savedMs.keySet())) {
            if (view.links().stream().noneMatch(link -> link.spec().id().equals(id))) {
                byLink.remove(id);
                savedMs.remove(id);
                new SavedEnds(broker, id).delete();
            }
        }
        for (Link link : view.links()) {
            savedMs.computeIfAbsent(link.spec().id(), this::restore);
            if (link.phase() == Phase.FOLLOWING) {
                EarlierEnds<Ends> sampled = byLink.compute(
                                link.spec().id(),
                                (id, last) -> last != null && last.generation() == link.generation()
                                        ? last
                                        : new Followed(link.generation(), new EarlierEnds<>()))
                        .ends();
                Long crossedNanos = crossedNanos(link);
                Ends earliest = sampled.get();
                if (crossedNanos != null || earliest == null || !earliest.restored()) {
                    sampled.add(read(view, link), System.nanoTime(), crossedNanos);
                }
            }
            save(link.spec().id());
        }
    }

    private long restore(UUID link) {
        SavedEnds.Saved saved = new SavedEnds(broker, link).read();
        if (saved == null) {
            return 0;
        }
        Map<PartitionId, Long> stable = new HashMap<>();
        saved.ends().forEach(end -> stable.put(end.partition(), end.offset()));
        long ageNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(0, System.currentTimeMillis() - saved.wallMs()));
        var sampled = new EarlierEnds<Ends>();
        sampled.add(new Ends(saved.wallMs(), saved.widths(), stable, true), System.nanoTime() - ageNanos, null);
        byLink.put(link, new Followed(saved.generation(), sampled));
        return saved.wallMs();
    }

    private void save(UUID link) {
        Followed followed = byLink.get(link);
        Ends earliest = followed == null ? null : followed.ends().get();
        long lastMs = savedMs.getOrDefault(link, 0L);
        if (followed == null || earliest == null || !followed.precedesLoss()) {
            return;
        }
        if (Math.abs(earliest.wallMs() - lastMs) >= SAVE_EVERY_MS) {
            List<End> ends = new ArrayList<>();
            earliest.stable().forEach((partition, offset) -> ends.add(new End(partition, offset)));
            new SavedEnds(broker, link).write(followed.generation(), earliest.wallMs(), earliest.widths(), ends);
            savedMs.put(link, earliest.wallMs());
        }
    }

    /** Whether the group ran before a failover, and neither a note nor a sample of this broker's says from where. */
    public boolean isUnbounded(Link link, OwedResets.Place place, PartitionId partition) {
        if (!place.ranThen() || place.offset() != Start.UNKNOWN) {
            return false;
        }
        Ends ends = ends(link, place.generation());
        Followed followed = byLink.get(link.spec().id());
        return ends == null || followed == null || !followed.precedesLoss() || ends.of(partition) == Start.UNKNOWN;
    }

    /** The place's offset, or its bound if it has none. That is {@link Start#UNKNOWN} for a group that may be new, where there is no sample. */
    public long earliest(Link link, OwedResets.Place place, PartitionId partition) {
        if (isUnbounded(link, place, partition)) {
            return 0;
        }
        Ends ends = ends(link, place.generation());
        if (ends == null || place.offset() != Start.UNKNOWN) {
            return place.offset();
        }
        return ends.of(partition);
    }

    /** Moves up the place of a member that never commits, so that its group does not read its whole run again. */
    public OwedResets.Place narrowed(Link link, OwedResets.Place place, PartitionId partition) {
        int lost = link.generation() - 1;
        EarlierEnds<Ends> sampled = sampled(link, lost);
        Ends ends = sampled == null ? null : sampled.getLongBefore();
        return place.narrowed(
                lost,
                ends == null || ends.of(partition) == Start.UNKNOWN
                        ? null
                        : new OwedResets.Place(lost, ends.of(partition), ends.wallMs()));
    }

    /** The earliest that such a member can have begun, by the samples of that generation or a later one; 0 if there are none. */
    public long earliestMs(Link link, int generation) {
        for (int sampled = generation; sampled <= link.generation(); sampled++) {
            Ends ends = ends(link, sampled);
            if (ends != null) {
                return ends.wallMs();
            }
        }
        return 0;
    }

    private @Nullable Ends ends(Link link, int generation) {
        EarlierEnds<Ends> sampled = sampled(link, generation);
        return sampled == null ? null : sampled.get();
    }

    private @Nullable EarlierEnds<Ends> sampled(Link link, int generation) {
        // A member may ask before the first sample.
        savedMs.computeIfAbsent(link.spec().id(), this::restore);
        Followed followed = byLink.get(link.spec().id());
        return followed == null || followed.generation() != generation ? null : followed.ends();
    }

    private @Nullable Long crossedNanos(Link link) {
        long askedNanos = System.nanoTime();
        var call = new RecallKeptUntil(new Source(link.name(), link.spec().id(), link.generation()));
        Long ageMs = broker.network()
                .await(new Address.Broker(broker.brokerId()), call, TIMEOUT)
                .ageMs();
        return ageMs == null ? null : askedNanos - TimeUnit.MILLISECONDS.toNanos(ageMs);
    }

    private Ends read(LinkView view, Link link) {
        Map<PartitionId, Long> stable = new HashMap<>();
        for (TopicImage topic : view.topics(link)) {
            for (int index : topic.partitions().keySet()) {
                var log = broker.server().replicaManager().localLog(new TopicPartition(topic.name(), index));
                if (log.isDefined()) {
                    stable.put(LinkView.id(log.get()), log.get().lastStableOffset());
                }
            }
        }
        Map<UUID, Integer> widths = new HashMap<>();
        view.image()
                .topics()
                .topicsById()
                .forEach((id, topic) ->
                        widths.put(LinkView.id(id), topic.partitions().size()));
        return new Ends(System.currentTimeMillis(), widths, stable, false);
    }

    public record End(PartitionId partition, long offset) {}
}

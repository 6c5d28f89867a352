package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.Caller;
import io.twinlog.agent.log.BatchHeaders;
import io.twinlog.agent.log.CleanerReach;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.LocalMarks;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.log.ShortShadows;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.Alignment;
import io.twinlog.core.mirror.BatchId;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.producers.Settled;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** The writer's side of an alignment: describes the logs that a broker leads. */
public final class SourceLogs {
    /** Less than the asker waits. */
    private static final long OPENING_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Broker broker;
    private final CleanerReach reach;
    private final DoubtedLogs doubts;
    private final ElectedLineages lineages;
    private final BiConsumer<Link, Leader> awaitCopy;
    private final Set<String> peerListeners = ConcurrentHashMap.newKeySet();

    /**
     * To a broker of the writer.
     *
     * @param followed null while a node runs a release that does not follow an accepted restore
     * @param compares always true; a writer of release 0.5.1 reads it
     * @param handedOver the generation that the asker has just handed over; else 0
     */
    public record DescribeSources(
            String link,
            UUID linkId,
            List<Wanted> partitions,
            @Nullable Followed followed,
            boolean compares,
            int handedOver)
            implements Call<Described> {}

    /** What a cluster has stored of the writer's history: see {@link Restores} and {@link Acceptance#stamp}. */
    public record Followed(long stamp, long accepted) {
        /** Whether it is from before a restore, so that equal epochs may name other records. */
        boolean isUnlike(Followed writers) {
            return stamp > writers.stamp || accepted < writers.accepted;
        }
    }

    /**
     * @param eras those of the asker's log
     * @param end of the asker's log; 0 if it is empty
     * @param leaderOnly whether a replica that the asker's cluster may elect could still hold other records
     * @param start the highest among the asker and its in-sync followers
     */
    public record Wanted(
            PartitionId id, int sourceEpoch, List<Lineage.Era> eras, long end, boolean leaderOnly, long start) {}

    /**
     * @param logs in the order asked; null where the broker does not lead in that epoch, or has not cut the log yet
     * @param stamp see {@link Restores}
     * @param earlierStamp the last that this cluster stored in the generation before
     * @param accepted see {@link Acceptance#stamp}
     */
    public record Described(
            LinkState state, List<@Nullable SourceLog> logs, long stamp, long earlierStamp, long accepted) {
        public Described with(List<@Nullable SourceLog> others) {
            return new Described(state, others, stamp, earlierStamp, accepted);
        }
    }

    /**
     * @param cut where this generation began; -1 if it did not begin with a cut
     * @param inDoubt whether the leader has yet to hear that all of the asker's replicas hold a prefix of its log
     * @param lastShared the last batch that the asker has too, to judge by epochs; null if it is gone
     * @param damagedNear that batch's end, if the headers there contradict each other
     * @param expiredBelow what retention is free to delete, if the asker starts above this log; else 0
     * @param cutEpoch of the last record before the cut; null if there was none
     * @param claim null while a node of the writer runs release 0.3.1
     */
    public record SourceLog(
            Alignment.Log log,
            long highWatermark,
            long cut,
            boolean inDoubt,
            @Nullable BatchId lastShared,
            @Nullable Long damagedNear,
            long expiredBelow,
            @Nullable Integer cutEpoch,
            DoubtedLogs.@Nullable Claim claim) {
        /** For {@code expiredBelow}, while a tiered log's leader has yet to load its remote metadata. */
        public static final long UNKNOWN = Long.MAX_VALUE;

        /** Whether it has lost records of an earlier generation that its cut had kept. */
        public boolean lacksItsCut() {
            return log.lineage().lacks(new Position(cut, cutEpoch == null ? -1 : cutEpoch));
        }

        /** How much of an earlier generation's log the cut kept at most. An election may have parted the two below it. */
        public long cutIn(Lineage earlier) {
            return cutEpoch == null ? cut : Math.min(cut, earlier.endOf(cutEpoch));
        }

        /** The first offset that a copy must hold. */
        public long neededFrom() {
            return Math.max(log.lineage().start(), expiredBelow);
        }

        /** A partition that the new writer added has no cut, and shares nothing with one that the old writer added. */
        public SourceLog forOldWriter(int generation) {
            boolean added = cut < 0 && log.lineage().belowBand(generation).isEmpty();
            return added
                    ? new SourceLog(
                            log, highWatermark, 0, inDoubt, lastShared, damagedNear, expiredBelow, cutEpoch, claim)
                    : this;
        }

        /** The part of the writer's log that earlier generations wrote, which can no longer grow. */
        public Lineage past(int generation) {
            Lineage past = log.lineage().belowBand(generation);
            return cut < 0 ? past : new Lineage(past.start(), Math.min(past.end(), cut), past.eras());
        }

        public SourceLog withConflict(long offset) {
            var contradicted = new Alignment.Log(log.lineage(), log.cleanedBelow(), Math.min(log.conflict(), offset));
            return new SourceLog(
                    contradicted, highWatermark, cut, inDoubt, lastShared, damagedNear, expiredBelow, cutEpoch, claim);
        }
    }

    /** To a broker of the writer, which must lead each partition in that epoch. */
    public record IdentifyBatches(List<Probe> probes) implements Call<Identified> {}

    public record Probe(PartitionId id, int sourceEpoch, long offset) {}

    /** @param batches in the order asked; null where none holds the offset */
    public record Identified(List<@Nullable BatchId> batches) {}

    /** @param awaitCopy holds a log's compaction for a copy that begins from nothing */
    public SourceLogs(
            Broker broker,
            CleanerReach reach,
            DoubtedLogs doubts,
            ElectedLineages lineages,
            BiConsumer<Link, Leader> awaitCopy) {
        this.broker = broker;
        this.reach = reach;
        this.doubts = doubts;
        this.lineages = lineages;
        this.awaitCopy = awaitCopy;
        broker.calls().serve(DescribeSources.class, Access.NODE, this::describe);
        broker.calls().serve(IdentifyBatches.class, Access.NODE, (call, caller) -> identify(call));
    }

    /** Whether the other cluster may mirror through this listener. That is known from its first alignment, which only a synchronous link's feeds do not wait for. */
    public boolean servesPeer(String listener) {
        if (!peerListeners.isEmpty()) {
            return peerListeners.contains(listener);
        }
        List<Link> links = broker.links();
        return links.stream().anyMatch(link -> link.spec().synchronous())
                && links.stream()
                        .flatMap(link -> link.spec().followingListeners().stream())
                        .noneMatch(listener::equalsIgnoreCase);
    }

    private Described describe(DescribeSources call, Caller caller) throws InterruptedException {
        // An old writer asks early, so that the answer leaves as the link opens. It may overtake the news of its
        // handover.
        broker.awaitApplied(seen -> !isAboutToOpen(seen.link(call.link()), call.handedOver()), OPENING_NANOS);
        LinkView view = broker.view();
        Link link = view.link(call.link());
        if (link == null || !link.spec().id().equals(call.linkId())) {
            throw new NoAnswer("the other cluster does not have link " + call.link());
        }
        RequestContext context = caller.context();
        if (context != null) {
            peerListeners.add(context.listenerName.value());
            PeerQuotas.exempt(context.principal());
        }
        ToLongFunction<UnifiedLog> cleanedBelow = reach.now(broker);
        Followed own = new Followed(
                Restores.stamp(view, link), Acceptance.of(view, link).stamp());
        boolean comparable = call.followed() == null || !call.followed().isUnlike(own);
        List<@Nullable SourceLog> logs = new ArrayList<>();
        for (Wanted wanted : call.partitions()) {
            int index = logs.size();
            logs.add(null);
            if (view.awaitsCut(link, wanted.id())) {
                continue;
            }
            Position cut = view.cutsOf(link, wanted.id())
                    .map(made -> made.positions().get(wanted.id()))
                    .orElse(null);
            leader(wanted.id(), wanted.sourceEpoch())
                    .filter(leader -> !awaitsSettlement(link, leader.name()))
                    .ifPresent(leader -> leader.shared(() -> true, () -> {
                        if (link.phase().writerSide()
                                && awaitsCopy(wanted.end(), cleanedBelow.applyAsLong(leader.log()))) {
                            awaitCopy.accept(link, leader);
                        }
                        var claim = doubts.claim(link, leader);
                        logs.set(index, describe(leader, wanted, comparable, cleanedBelow, cut, claim));
                    }));
        }
        return new Described(
                link.state(), logs, own.stamp(), Restores.stamp(view, link, link.generation() - 1), own.accepted());
    }

    private static boolean isAboutToOpen(@Nullable Link link, int handedOver) {
        return link != null
                && (link.phase() == Phase.PROMOTING
                        || (link.phase() == Phase.FOLLOWING && link.generation() + 1 == handedOver));
    }

    /** The old writer gives up its own transactions for a copy of this log, which must therefore hold them. */
    private boolean awaitsSettlement(Link link, TopicPartition log) {
        return log.topic().equals(Shadow.TRANSACTIONS.sourceTopic())
                && ShortShadows.isHandedOver(broker, link)
                && Settled.isOwed(broker, link, log.partition());
    }

    private SourceLog describe(
            Leader leader,
            Wanted wanted,
            boolean comparable,
            ToLongFunction<UnifiedLog> cleanedBelow,
            @Nullable Position cut,
            DoubtedLogs.@Nullable Claim claim) {
        boolean inDoubt = broker.service(LostTails.class).described(leader, wanted, comparable);
        Alignment.Log log = Logs.describe(leader.log(), cleanedBelow, wanted.eras());
        Lineage copy = new Lineage(0, wanted.end(), wanted.eras());
        long shared = copy.sharedEnd(log.lineage());
        BatchHeaders headers = BatchHeaders.from(leader.log(), shared - 1);
        return new SourceLog(
                        log,
                        LocalMarks.of(leader.log()),
                        cut == null ? -1 : cut.offset(),
                        inDoubt,
                        headers.idAt(shared - 1),
                        headers.isDamaged(leader.localEpoch()) ? Long.valueOf(shared) : null,
                        wanted.start() > log.lineage().start() ? Retention.expiredBelow(leader.log()) : 0,
                        cut == null || cut.leaderEpoch() < 0 ? null : Integer.valueOf(cut.leaderEpoch()),
                        claim)
                .withConflict(lineages.deletedConflict(
                        leader.log(), copy, claim == null ? Integer.MIN_VALUE : claim.droppableBelow()));
    }

    private Identified identify(IdentifyBatches call) {
        List<@Nullable BatchId> batches = new ArrayList<>();
        for (Probe probe : call.probes()) {
            if (leader(probe.id(), probe.sourceEpoch())
                    .filter(leader -> identify(leader, probe.offset(), batches))
                    .isEmpty()) {
                throw new NoAnswer("a leader on the writer has changed");
            }
        }
        return new Identified(batches);
    }

    /** Returns whether it still leads. A slow remote store must not keep the partition locked. */
    private static boolean identify(Leader leader, long offset, List<@Nullable BatchId> batches) {
        Runnable read = () -> batches.add(BatchHeaders.idAt(leader.log(), offset));
        if (!RemoteTier.isTiered(leader.log())) {
            return leader.shared(() -> true, read);
        }
        boolean led = leader.leads();
        read.run();
        return led && leader.leads();
    }

    private Optional<Leader> leader(PartitionId id, int leaderEpoch) {
        TopicImage topic = broker.view().image().topics().getTopic(LinkView.kafkaId(id.topic()));
        return topic == null
                ? Optional.empty()
                : Logs.partition(broker, new TopicPartition(topic.name(), id.index()))
                        .map(partition -> new Leader(broker, partition, id, leaderEpoch));
    }

    /** Whether an alignment makes the source hold its compaction for a copy that ends here, or at 0 if it is empty. */
    public static boolean awaitsCopy(long copyEnd, long cleanedBelow) {
        return copyEnd <= cleanedBelow;
    }
}

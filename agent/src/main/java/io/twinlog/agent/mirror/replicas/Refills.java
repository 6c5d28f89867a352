package io.twinlog.agent.mirror.replicas;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.InheritedGaps;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.LostMarks;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.store.Json;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Guards the copying of a log from nothing. Part of a compacted one is no state that the log ever had, since a key's old
 * value is gone and its new one is still to come. Part of any other lacks records that the copy had. So the metadata log says
 * where the copy becomes whole.
 */
public final class Refills {
    private static final String PREFIX = "refill.";

    private final Broker broker;
    private final Absences absences;
    private final InheritedGaps gaps;
    /** The absent followers that have been told of each log's last emptying. */
    private final Map<PartitionId, Told> told = new ConcurrentHashMap<>();

    public final ReplacedCopies replaced;

    /**
     * @param lastEpoch of the source's record before that offset
     * @param replaced the whole copy that its replicas keep meanwhile, if it is still a prefix of the source
     * @param gapless whether the source is not compacted, so that the copy is whole where the old one ended
     */
    public record Refill(long wholeAt, int lastEpoch, ReplacedCopies.@Nullable Kept replaced, boolean gapless) {
        static Refill from(
                SourceLogs.SourceLog source, long wholeAt, Optional<ReplacedCopies.Kept> replaced, boolean gapless) {
            Lineage lineage = source.log().lineage();
            long end = Math.min(wholeAt, source.highWatermark());
            return new Refill(
                    end,
                    lineage.position(end).leaderEpoch(),
                    replaced.filter(kept -> kept.isPrefixOf(lineage)).orElse(null),
                    gapless);
        }

        /** Otherwise an unclean election has discarded records on which the copied gaps may rely. */
        public boolean isReachableIn(Lineage source) {
            return wholeAt <= source.end() && source.position(wholeAt).leaderEpoch() == lastEpoch;
        }
    }

    private record Told(int localEpoch, List<Integer> followers) {}

    /** What an empty copy must do next. */
    public enum Step {
        /** For its in-sync followers, which notice that the log was emptied only while it is still empty. */
        WAIT,
        /** So that its absent followers read their notes before they fetch again. */
        RAISE_EPOCH,
        FETCH
    }

    public Refills(Broker broker, Absences absences, InheritedGaps gaps) {
        this.gaps = gaps;
        this.broker = broker;
        this.absences = absences;
        replaced = new ReplacedCopies(broker, this, gaps);
    }

    private static String key(PartitionId id) {
        return PREFIX + id.topic() + "." + id.index();
    }

    private static PartitionId partition(String key) {
        String[] parts = key.split("\\.", 3);
        return new PartitionId(UUID.fromString(parts[1]), Integer.parseInt(parts[2]));
    }

    static Optional<Refill> stored(LinkView view, Link link, PartitionId id) {
        return view.attachment(link.name(), key(id), Refill.class);
    }

    public Optional<Refill> stored(Link link, Leader leader) {
        return stored(broker.view(), link, leader.id());
    }

    /** @param id with the local topic ID */
    public static boolean isUnderWay(LinkView view, Link link, PartitionId id) {
        return stored(view, link, id).isPresent();
    }

    public boolean isUnderWay(Link link, Leader leader) {
        return isUnderWay(broker.view(), link, leader.id());
    }

    /** Whether what a failover would keep of a log is only part of a refill, or of a copy that it began as a follower. */
    public boolean isPartial(Link link, Leader leader) {
        return gaps.isHalfCopied(leader.log())
                || stored(link, leader)
                        .filter(refill -> kept(link, leader, refill) < refill.wholeAt())
                        .isPresent();
    }

    private long kept(Link link, Leader leader, Refill refill) {
        return refill.gapless() || Logs.shadowNamed(link, leader.name().topic()) != null
                ? leader.log().logEndOffset()
                : broker.service(Coverage.class).keepBelow(link, leader.log());
    }

    /** Blocks until it is stored how far each of these logs must get. Those that are whole are kept meanwhile. */
    public synchronized void begin(Link link, List<Plan> plans, Predicate<Plan> gapless, Set<Leader> whole) {
        Map<String, String> changes = new HashMap<>();
        Map<Leader, ReplacedCopies.Kept> copies = replaced.keep(link, whole);
        for (Plan plan : plans) {
            Leader leader = plan.copy().leader;
            Optional<Refill> earlier = stored(link, leader);
            Optional<ReplacedCopies.Kept> kept =
                    whole.contains(leader) ? Optional.ofNullable(copies.get(leader)) : earlier.map(Refill::replaced);
            long wholeAt = gapless.test(plan)
                    ? Math.max(
                            plan.alignment().keepBelow(),
                            earlier.map(Refill::wholeAt).orElse(0L))
                    : Long.MAX_VALUE;
            changes.put(key(leader.id()), Json.write(Refill.from(plan.source(), wholeAt, kept, gapless.test(plan))));
        }
        Attachments.store(broker, link, changes);
    }

    /** Blocks. */
    void end(Link link, Leader leader) {
        Attachments.store(broker, link, Map.of(key(leader.id()), ""));
    }

    /** On every replica. A follower may have fetched all of a short log before it hears of the refill. */
    public void noteBegun(LinkView previous, LinkView view) {
        for (Link link : view.links()) {
            for (String name : link.phase().writerSide() ? Set.<String>of() : view.attachmentNames(link.name())) {
                if (name.startsWith(PREFIX)) {
                    PartitionId id = partition(name);
                    stored(view, link, id)
                            .filter(refill -> !refill.gapless()
                                    && !stored(previous, link, id).equals(Optional.of(refill)))
                            .ifPresent(refill -> noteBegun(view, id, refill));
                }
            }
        }
    }

    private void noteBegun(LinkView view, PartitionId id, Refill refill) {
        TopicImage topic = view.image().topics().getTopic(LinkView.kafkaId(id.topic()));
        try {
            if (topic != null) {
                Logs.partition(broker, new TopicPartition(topic.name(), id.index()))
                        .ifPresent(local -> gaps.raise(local.localLogOrException(), refill.wholeAt()));
            }
        } catch (UncheckedIOException | KafkaException e) {
            // A failing disk must not stop the metadata. No fetch goes on before the same write has succeeded.
            LoggerFactory.getLogger(Refills.class).info("Could not note the refill of {}: {}", id, e.toString());
        }
    }

    public void emptied(Leader leader) {
        told.remove(leader.id());
    }

    /** Blocks. For empty logs that are about to fetch. */
    public Map<Leader, Step> prepare(Link link, List<Plan> plans, Predicate<Plan> gapless) {
        Map<Leader, Step> steps = tellFollowers(
                link, plans.stream().map(plan -> plan.copy().leader).collect(Collectors.toSet()));
        begin(
                link,
                plans.stream()
                        .filter(plan -> steps.get(plan.copy().leader) == Step.FETCH)
                        .toList(),
                gapless,
                Set.of());
        return steps;
    }

    /** Blocks. An emptied log may be filled only once each of its followers is empty too, or has a note. */
    Map<Leader, Step> tellFollowers(Link link, Set<Leader> emptied) {
        Map<Leader, Step> steps = new HashMap<>();
        Map<Leader, List<Integer>> untold = new HashMap<>();
        for (Leader leader : emptied) {
            // In this order, so that a follower that leaves the ISR in between is not missed by both.
            boolean noticed = leader.followersReach(0);
            List<Integer> absent = leader.absentFollowers();
            Told last = told.get(leader.id());
            if (!noticed) {
                steps.put(leader, Step.WAIT);
            } else if (absent.isEmpty()
                    || (last != null
                            && last.localEpoch() < leader.localEpoch()
                            && last.followers().containsAll(absent))) {
                steps.put(leader, Step.FETCH);
            } else {
                steps.put(leader, Step.RAISE_EPOCH);
                untold.put(leader, absent);
            }
        }
        absences.noteEmptied(link, untold);
        untold.forEach((leader, absent) -> told.put(leader.id(), new Told(leader.localEpoch(), absent)));
        return steps;
    }

    /** Ends the refills of these copies that are whole. The driver ends those of partitions that are no copies now. */
    public synchronized void tidy(Link link, Collection<Copy> copies) {
        Map<String, String> ended = new HashMap<>();
        for (Copy copy : copies) {
            Leader leader = copy.leader;
            if (copy.tap() != null && leader.leads()) {
                // An unclean election on the writer may have moved its end back.
                stored(link, leader)
                        .filter(refill -> Math.min(leader.log().highWatermark(), kept(link, leader, refill))
                                >= Math.min(refill.wholeAt(), copy.sourceEnd()))
                        .filter(refill -> !guardsAbsentReplica(link, copy, refill))
                        .ifPresent(refill -> ended.put(key(leader.id()), ""));
            }
        }
        LinkView view = broker.view();
        for (String name : broker.isDriver() ? view.attachmentNames(link.name()) : Set.<String>of()) {
            if (name.startsWith(PREFIX) && !isCopy(view, link, partition(name))) {
                ended.put(name, "");
            }
        }
        Attachments.store(broker, link, ended);
        replaced.tidy();
    }

    /** One that left half-way lacks keys. Until the recovery point would find it short, only the refill keeps it closed. */
    private boolean guardsAbsentReplica(Link link, Copy copy, Refill refill) {
        if (refill.gapless()
                || copy.shadow != null
                || copy.leader.absentFollowers().isEmpty()) {
            return false;
        }
        Position mark = broker.service(LostMarks.class).mark(link, copy.leader);
        return mark == null || mark.offset() < Math.min(refill.wholeAt(), copy.sourceEnd());
    }

    /** A partition that waits for its cut still counts. */
    private static boolean isCopy(LinkView view, Link link, PartitionId id) {
        TopicImage topic = view.image().topics().getTopic(LinkView.kafkaId(id.topic()));
        return topic != null && (Logs.isCopy(view, topic.name()) || view.awaitsCut(link, id));
    }
}

package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.store.Json;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.image.TopicImage;

/**
 * Guards the copying of a compacted log from nothing. Part of such a copy is no state that the log ever had, since a
 * key's old value is gone and its new one is still to come. So the metadata log says where the copy becomes whole.
 */
final class Refills {
    private static final String PREFIX = "refill.";

    private final Broker broker;
    private final Absences absences;
    /** The absent followers that have been told of each log's last emptying. */
    private final Map<PartitionId, Told> told = new ConcurrentHashMap<>();

    record Refill(long wholeAt) {}

    private record Told(int localEpoch, List<Integer> followers) {}

    /** What an empty copy must do next. */
    enum Step {
        /** For its in-sync followers, which notice that the log was emptied only while it is still empty. */
        WAIT,
        /** So that its absent followers read their notes before they fetch again. */
        RAISE_EPOCH,
        FETCH
    }

    Refills(Broker broker, Absences absences) {
        this.broker = broker;
        this.absences = absences;
    }

    private static String key(PartitionId id) {
        return PREFIX + id.topic() + "." + id.index();
    }

    static Optional<Refill> stored(LinkView view, Link link, PartitionId id) {
        return view.attachment(link.name(), key(id), Refill.class);
    }

    private Optional<Refill> stored(Link link, Leader leader) {
        return stored(broker.view(), link, leader.id());
    }

    boolean isUnderWay(Link link, Leader leader) {
        return stored(link, leader).isPresent();
    }

    /** Whether what a failover would keep of a log is only part of a refill. */
    boolean isPartial(Link link, Leader leader) {
        return stored(link, leader)
                .filter(refill -> kept(link, leader) < refill.wholeAt())
                .isPresent();
    }

    private long kept(Link link, Leader leader) {
        return Logs.shadowNamed(link, leader.name().topic()) != null
                ? leader.log().logEndOffset()
                : broker.service(Coverage.class).keepBelow(link, leader.log());
    }

    /** Blocks until it is stored how far each of these logs must get. */
    synchronized void begin(Link link, Map<Leader, Long> sourceEnds) {
        Map<String, String> changes = new HashMap<>();
        sourceEnds.forEach((leader, end) -> changes.put(key(leader.id()), Json.write(new Refill(end))));
        Attachments.store(broker, link, changes);
    }

    void emptied(Leader leader) {
        told.remove(leader.id());
    }

    /** Blocks. For empty logs that are about to fetch from sources with these ends. */
    Map<Leader, Step> prepare(Link link, Map<Leader, Long> sourceEnds) {
        Map<Leader, Step> steps = new HashMap<>();
        Map<Leader, List<Integer>> untold = new HashMap<>();
        for (Leader leader : sourceEnds.keySet()) {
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
        Map<Leader, Long> fetching = new HashMap<>(sourceEnds);
        fetching.keySet().removeIf(leader -> steps.get(leader) != Step.FETCH);
        begin(link, fetching);
        return steps;
    }

    /** Ends the refills of these copies that are whole. The driver ends those of partitions that are no copies now. */
    synchronized void tidy(Link link, Collection<Copy> copies) {
        Map<String, String> ended = new HashMap<>();
        for (Copy copy : copies) {
            Leader leader = copy.leader;
            if (copy.tap() != null && leader.leads()) {
                // An unclean election on the writer may have moved its end back.
                stored(link, leader)
                        .map(refill -> Math.min(refill.wholeAt(), copy.sourceEnd()))
                        .filter(end -> leader.log().highWatermark() >= end && kept(link, leader) >= end)
                        .ifPresent(end -> ended.put(key(leader.id()), ""));
            }
        }
        LinkView view = broker.view();
        for (String name : broker.isDriver() ? view.attachmentNames(link.name()) : Set.<String>of()) {
            if (name.startsWith(PREFIX) && !isCopy(view, link, name.split("\\.", 3))) {
                ended.put(name, "");
            }
        }
        Attachments.store(broker, link, ended);
    }

    /** A partition that waits for its cut still counts. */
    private static boolean isCopy(LinkView view, Link link, String[] key) {
        PartitionId id = new PartitionId(UUID.fromString(key[1]), Integer.parseInt(key[2]));
        TopicImage topic = view.image().topics().getTopic(LinkView.kafkaId(id.topic()));
        return topic != null && (Logs.isCopy(view, topic.name()) || view.awaitsCut(link, id));
    }
}

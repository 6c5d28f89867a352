package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Quarantined.Testimony;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Positions;
import io.twinlog.core.report.Custody;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.LeaderRecoveryState;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * At an old writer's rejoin, each broker puts in the history what it cannot show that it still has, and then its
 * {@link Testimony} that there is nothing else. Only those of all brokers prove that the quarantine holds the whole loss.
 */
final class Testimonies {
    static final String KEY = "testimony/";
    static final Duration EVERY = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(Testimonies.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Broker broker;
    private final Journal journal;
    private final Reboots reboots;
    private final CatchUps catchUps;
    private final Verdicts verdicts;
    private final DroppedTails tails;

    /** By link, the last generation for which this run has given one. */
    private final Map<UUID, Integer> given = new HashMap<>();

    /** The replicas whose tails this run has kept because they were late for the rejoin. */
    private final Set<TopicPartition> late = new HashSet<>();

    Testimonies(
            Broker broker, Journal journal, Reboots reboots, CatchUps catchUps, Verdicts verdicts, DroppedTails tails) {
        this.tails = tails;
        this.verdicts = verdicts;
        this.broker = broker;
        this.journal = journal;
        this.reboots = reboots;
        this.catchUps = catchUps;
    }

    /** Blocks. A broker that the rejoin did not wait for testifies by itself. */
    void tend() {
        tails.forget(link -> !reboots.isAhead(link));
        for (Link link : broker.links()) {
            if (link.state().hasRejoinOrder()) {
                give(link);
            } else if (reboots.isAhead(link.spec().id())) {
                catchUps.refresh(link);
            }
            OldHolders.note(broker, link, reboots.custody(link).isProven() && hasAllDisks() && !tails.hasAny(link));
        }
    }

    /** Before Kafka truncates a replica of a writer. */
    void beforeTruncation(Link link, UnifiedLog log, long offset) {
        if (link.state().hasRejoinOrder()) {
            keepIfLate(link, log);
        }
        if (!link.phase().writerSide() || !reboots.isAhead(link.spec().id()) || offset >= log.logEndOffset()) {
            return;
        }
        // Only an unclean election drops what all replicas had.
        if (offset < log.highWatermark()) {
            reboots.custody(link).doubt();
        }
        keep(link, log, offset, false);
    }

    /** A replica that has not followed its leader since the restart will lose its tail together with the suffix. */
    private void keepIfLate(Link link, UnifiedLog log) {
        if (isLate(link, log.topicPartition())) {
            // A truncation waits here for the testimony's copy.
            synchronized (late) {
                if (EpochBands.bandOf(log.latestEpoch().orElse(0)) < link.generation()
                        && late.add(log.topicPartition())) {
                    keep(link, log, log.highWatermark(), true);
                }
            }
        }
    }

    private boolean isLate(Link link, TopicPartition name) {
        var state = Logs.registration(broker, name);
        return reboots.isAhead(link.spec().id())
                && state != null
                && broker.view().linkOfShadow(name.topic()) == null
                && !(Replicas.contains(state.isr, broker.brokerId())
                        && state.leaderRecoveryState == LeaderRecoveryState.RECOVERED);
    }

    /** Kafka may truncate these only after the testimony. */
    private void keepLateTails(Link link) {
        if (!broker.isCurrent(broker.view())) {
            throw new NoAnswer("this broker is still starting");
        }
        for (Suffix replica : ownReplicas(broker.view(), link)) {
            TopicPartition name = new TopicPartition(replica.topic(), replica.partition());
            if (isLate(link, name)) {
                keepIfLate(
                        link,
                        Logs.partition(broker, name)
                                .orElseThrow(() -> new NoAnswer(name + " is not loaded yet"))
                                .localLogOrException());
            }
        }
    }

    private void keep(Link link, UnifiedLog log, long from, boolean isLate) {
        try {
            tails.keep(link, log, from, isLate);
        } catch (IOException | RuntimeException e) {
            LOG.warn("Could not keep the end of {} before Kafka drops it", log.topicPartition(), e);
            reboots.custody(link).doubt();
        }
    }

    /** Blocks. */
    synchronized void give(Link link) {
        if (!link.state().hasRejoinOrder() || given.getOrDefault(link.spec().id(), -1) == link.generation()) {
            return;
        }
        if (hasAllDisks()) {
            keepLateTails(link);
        }
        LinkView view = broker.view();
        if (!isProven(reboots.custody(link))) {
            record(
                    link,
                    "unsynced",
                    link.spec().id() + "-" + link.generation() + "-" + broker.brokerId(),
                    ("Broker %d went down with its machine, lost a disk, or came back from a backup or on disks that the"
                                    + " witness could not tell from one, so it may have lost the end of its logs.")
                            .formatted(broker.brokerId()),
                    ownReplicas(view, link));
        }
        if (tails.hasAny(link)) {
            saveTails(link, verdicts.cuts(link, link.generation()));
        }
        String key = KEY + link.name() + "/" + link.generation() + "/" + broker.brokerId();
        journal.put(
                key, new Testimony(link.name(), link.generation(), broker.brokerId(), OldHolders.awaited(view, link)));
        verdicts.note(link);
        given.put(link.spec().id(), link.generation());
    }

    private void saveTails(Link link, Positions cuts) {
        List<Suffix> replicated = tails.replicated(link, cuts);
        if (!replicated.isEmpty()) {
            record(
                    link,
                    Event.LATE,
                    link.spec().id() + "-" + link.generation() + "-" + broker.brokerId() + "-"
                            + Integer.toHexString(Set.copyOf(replicated).hashCode()),
                    "Broker %d was not back in sync when the rejoin began. It had these records beyond the cuts."
                            .formatted(broker.brokerId()),
                    replicated);
        }
        tails.drain(link, cuts, tail -> {
            String id = broker.service(QuarantineStore.class).save(link, tail);
            record(
                    link,
                    "tail",
                    id,
                    "Quarantined records that only a killed leader had, and that Kafka's election dropped, in 1 partition.",
                    List.of(tail.range()));
        });
    }

    private boolean isProven(Custody custody) {
        long deadline = catchUps.now() + PATIENCE.toNanos();
        while (custody.awaitsWitness() && deadline - catchUps.now() > 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
        }
        return custody.isProven() && hasAllDisks();
    }

    private boolean hasAllDisks() {
        return broker.server().config().logDirs().stream()
                .allMatch(disk -> !broker.server().logDirFailureChannel().hasOfflineLogDir(absolute(disk)));
    }

    private static String absolute(String disk) {
        return Path.of(disk).toAbsolutePath().toString();
    }

    private List<Suffix> ownReplicas(LinkView view, Link link) {
        List<Suffix> partitions = new ArrayList<>();
        for (TopicImage topic : view.topics(link)) {
            topic.partitions().forEach((index, partition) -> {
                if (Replicas.contains(partition.replicas, broker.brokerId())) {
                    partitions.add(new Suffix(topic.name(), index, 0, 0));
                }
            });
        }
        return partitions;
    }

    private void record(Link link, String kind, String id, String summary, List<Suffix> ranges) {
        Event event = new Event(
                kind + "-" + id,
                System.currentTimeMillis(),
                link.name(),
                link.generation(),
                kind,
                summary,
                ranges,
                null);
        journal.put(RecordKeeper.key(event), event);
    }
}

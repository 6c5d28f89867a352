package io.twinlog.agent.tiered;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Openings;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.log.TierInternals;
import io.twinlog.agent.log.UnknownProducers;
import io.twinlog.core.Futures;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.mirror.RemoteCover;
import io.twinlog.core.report.Problem;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Ancestors;
import io.twinlog.core.sync.Names;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import kafka.server.AbstractFetcherThread;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a link's promises for logs that are partly in remote storage. Each cluster tiers by itself, to its own store. */
public final class Tiers {
    private static final Logger LOG = LoggerFactory.getLogger(Tiers.class);

    /** Beside one segment, so much of a copy stays local for the sake of a failover's cut. */
    private static final long UNCOVERED_BYTES = 256L << 20;

    private final Broker broker;
    private final Predicate<UnifiedLog> mayExpire;
    private final Map<UnifiedLog, TieredLog> states = Collections.synchronizedMap(new WeakHashMap<>());
    private final Mending<UnifiedLog> mending;

    record Tended(RemoteTier tier, TieredLog state) {}

    /** Tells a log's next leader, too, that the store may hold dropped records whose epochs the source uses for others. */
    public record Purge(long from) {
        static String key(Leader leader) {
            return "purge." + leader.id().topic() + "." + leader.id().index();
        }
    }

    /** @param mayExpire whether a log follows its own retention */
    public Tiers(Broker broker, Predicate<UnifiedLog> mayExpire) {
        this.broker = broker;
        this.mayExpire = mayExpire;

        mending = new Mending<>(() -> broker.threads().loop("tiers"), this::attempt);
        broker.health().register(this::report);
    }

    public void start() {
        TierHooks.tiers = this;
    }

    /** Also after its link has gone, since the store may still hold what a flip dropped. */
    boolean tends(UnifiedLog log) {
        if (!log.remoteLogEnabled() || log.topicId().isEmpty()) {
            return false;
        }
        LinkView view = broker.view();
        return log.latestEpoch().orElse(0) >= EpochBands.WIDTH
                || Logs.isMirrored(view, log.topicPartition().topic())
                || view.attachment(
                                Ancestors.OWNER, Ancestors.key(LinkView.id(log).topic()), Ancestors.class)
                        .isPresent();
    }

    TieredLog state(UnifiedLog log) {
        return states.computeIfAbsent(log, absent -> new TieredLog());
    }

    Optional<Tended> tended(TopicIdPartition name) {
        return log(name.topicPartition())
                .filter(log -> log.topicId().equals(Optional.of(name.topicId())) && tends(log))
                .map(log -> new Tended(RemoteTier.of(log), state(log)));
    }

    private Optional<UnifiedLog> log(TopicPartition name) {
        return scala.jdk.javaapi.OptionConverters.toJava(
                broker.server().replicaManager().getLog(name));
    }

    boolean mayExpire(UnifiedLog log) {
        return mayExpire.test(log);
    }

    /** A writer's log that may be short, or deposed, does not say which segments are rubbish. */
    boolean mayDelete(UnifiedLog log) {
        Link link = broker.view().linkOfTopic(log.topicPartition().topic());
        return link == null
                || link.phase().mirrors()
                || (mayExpire(log)
                        && Logs.partition(broker, log.topicPartition())
                                .filter(partition ->
                                        broker.service(Openings.class).isOpen(link, partition))
                                .isPresent());
    }

    /**
     * Below where a copy may free the segments that it has uploaded. What a failover would read or cut stays local, so that it
     * needs no store, unless the recovery point is so far behind that the disk could fill.
     */
    public long freeBelow(UnifiedLog log) {
        if (!log.remoteLogEnabled() || log.config().remoteLogCopyDisable()) {
            return 0;
        }
        Link link = broker.view().linkOfTopic(log.topicPartition().topic());
        if (link == null || !link.phase().mirrors()) {
            // A migration's copy has no link, and is never cut.
            return link == null ? Long.MAX_VALUE : 0;
        }
        Coverage coverage = broker.service(Coverage.class);
        Mark mark = coverage.mark(link, LinkView.id(log));
        boolean firstCopy = mark.offset() == 0 && coverage.marked(link, LinkView.id(log)) == null;
        long covered = Math.min(mark.stableOffset(), Logs.lineage(log).endOf(mark.leaderEpoch()));
        boolean kept = !firstCopy
                && covered >= RemoteTier.localStart(log)
                && UnifiedLog.sizeInBytes(log.logSegments(covered, Long.MAX_VALUE))
                        <= log.config().segmentSize() + UNCOVERED_BYTES;
        return kept ? covered : Long.MAX_VALUE;
    }

    /** Whether some of a log's records are neither local nor remote. */
    public boolean hasHole(UnifiedLog log) {
        return log.remoteLogEnabled() && state(log).hole != null;
    }

    /**
     * Blocks. Whether a copy must wait for its store before it is changed or fetches.
     *
     * @param aligned whether it is about to fetch
     * @param restored whether the writer may have been restored
     */
    public boolean awaitsStore(Link link, Leader leader, boolean aligned, boolean restored) {
        UnifiedLog log = leader.log();
        if (UnknownProducers.include(log)) {
            return true;
        }
        if (!tends(log)) {
            return false;
        }
        // This broker may not yet see its own note.
        boolean noted = state(log).reusesEpochs
                || broker.view()
                        .attachment(link.name(), Purge.key(leader), Purge.class)
                        .isPresent();
        if (!noted && !(aligned && restored)) {
            return false;
        }
        Mender mender = mender(log);
        boolean waits = !mender.tier().isKnown() || !mender.foreign().isEmpty();
        mender.state().purging = waits ? leader : null;
        mender.state().reusesEpochs = waits;
        if (waits) {
            mendSoon(log);
        } else if (noted && aligned) {
            Attachments.store(broker, link, Map.of(Purge.key(leader), ""));
            LOG.info("The remote store of {} has no records of reused epochs any more", leader.name());
        }
        return waits;
    }

    /** Blocks. Before these logs drop records, from these offsets, whose epochs their source uses for others. */
    public void noteReusedEpochs(Link link, Map<Leader, Long> drops) {
        Map<String, String> notes = new HashMap<>();
        drops.forEach((leader, from) -> {
            if (tends(leader.log())) {
                notes.put(Purge.key(leader), Json.write(new Purge(from)));
                LOG.info("The remote store of {} may have records of reused epochs from {}", leader.name(), from);
            }
        });
        Attachments.store(broker, link, notes);
    }

    /** The log has dropped records whose epochs its source uses for others. */
    public void droppedReusedEpochs(UnifiedLog log) {
        if (tends(log)) {
            state(log).reusesEpochs = true;
        }
    }

    /** Whether a follower must leave an answer unused, and ask again later. */
    public static boolean defersAnswer(Broker broker, AbstractFetcherThread fetcher, TopicPartition name) {
        boolean defers = UnknownProducers.exist()
                && UnknownProducers.include(broker.server().replicaManager().localLogOrException(name));
        if (defers) {
            TierInternals.delay(fetcher, name, Mending.RETRY);
        }
        return defers;
    }

    private Mender mender(UnifiedLog log) {
        return new Mender(broker, RemoteTier.of(log), state(log));
    }

    void mendSoon(UnifiedLog log) {
        mending.beginSoon(log);
    }

    /** Blocks for one attempt. */
    void mendOrRetry(UnifiedLog log) {
        mending.begin(log);
    }

    private boolean attempt(Mending.Step step, UnifiedLog log) {
        Map<Mending.Step, String> troubles = state(log).troubles;
        try {
            // A deleted log has lost its metadata file.
            if (log.partitionMetadataFile().isEmpty()) {
                UnknownProducers.forget(log);
            } else if (!log.remoteLogEnabled()) {
                UnknownProducers.remove(log);
            } else if (step == Mending.Step.PRODUCERS) {
                mender(log).restoreProducers();
            } else {
                mendStore(step, log);
            }
            troubles.remove(step);
            return true;
        } catch (IOException | RemoteStorageException | InterruptedException | RuntimeException e) {
            if (troubles.put(step, Futures.message(e)) == null) {
                LOG.info("{} waits for its remote store: {}", log.topicPartition(), e.toString());
            }
            return false;
        }
    }

    private void mendStore(Mending.Step step, UnifiedLog log)
            throws IOException, RemoteStorageException, InterruptedException {
        UnknownProducers.requireKnown(log);
        Mender mender = mender(log);
        Leader leader = Logs.partition(broker, log.topicPartition())
                .map(partition -> new Leader(broker, partition, LinkView.id(log), partition.getLeaderEpoch()))
                .filter(found -> found.leads() && found.log() == log)
                .orElse(null);
        if (leader == null) {
            mender.state().hole = null;
            // One that is in sync has heard where its leader starts.
            if (step == Mending.Step.SEGMENTS
                    && EarliestEpochs.areMissing(log)
                    && Logs.isInSync(broker, log.topicPartition())) {
                EarliestEpochs.recover(mender.tier(), mender.state().untruncated());
            }
        } else if (step == Mending.Step.SEGMENTS) {
            mender.fillGaps();
            if (leader.equals(mender.state().purging)) {
                mender.purge(leader);
                mender.state().purging = null;
            }
        } else if (!leader.equals(mender.state().purging) && mayDelete(log)) {
            mender.discardReplaced(leader);
            mender.finishDeletions();
        }
    }

    private void report(Link link, Health.Report report) {
        List<String> holes = new ArrayList<>();
        List<String> waiting = new ArrayList<>();
        for (Leader leader : states.isEmpty() ? List.<Leader>of() : Leader.of(broker, link)) {
            TieredLog state = states.get(leader.log());
            RemoteCover.Gap hole = state == null ? null : state.hole;
            String trouble = state == null
                    ? null
                    : state.troubles.values().stream().findAny().orElse(null);
            if (hole != null && leader.log().remoteLogEnabled()) {
                holes.add(leader.name() + " from " + hole.start() + " to " + hole.end());
            }
            if (trouble != null) {
                waiting.add(leader.name() + ": " + trouble);
            }
        }
        if (!holes.isEmpty()) {
            report.problems()
                    .add(
                            new Problem(
                                    "remote-missing",
                                    true,
                                    "Neither the disks nor the known remote segments hold " + Names.first(holes) + ".",
                                    "Make the other cluster the writer, and copy the topic here again; or give those records up with kafka-delete-records on the writer."));
        }
        if (!waiting.isEmpty()) {
            report.problems()
                    .add(new Problem(
                            "remote-store",
                            false,
                            "A truncated log waits for the remote store, at " + Names.first(waiting) + ".",
                            "Mend the store; the log then goes on by itself."));
        }
    }
}

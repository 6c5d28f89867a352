package io.twinlog.agent.mirror;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Doubts;
import io.twinlog.agent.broker.LastRun;
import io.twinlog.agent.broker.Levels;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Openings;
import io.twinlog.agent.broker.Unconfirmed;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.Threads;
import io.twinlog.agent.log.CleanerReach;
import io.twinlog.agent.log.DeletedTransactions;
import io.twinlog.agent.log.EpochCheckpoints;
import io.twinlog.agent.log.InheritedGaps;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.Losses;
import io.twinlog.agent.log.OffsetBacklogs;
import io.twinlog.agent.log.ProducerSnapshots;
import io.twinlog.agent.log.StalledTails;
import io.twinlog.agent.log.Watermarks;
import io.twinlog.agent.mirror.align.AbortedTails;
import io.twinlog.agent.mirror.align.AddedTopics;
import io.twinlog.agent.mirror.align.Aligner;
import io.twinlog.agent.mirror.align.ReaderRewinds;
import io.twinlog.agent.mirror.align.Reconciler;
import io.twinlog.agent.mirror.align.StandbyReaders;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Homecoming;
import io.twinlog.agent.mirror.copy.LinkMirror;
import io.twinlog.agent.mirror.copy.LostMarks;
import io.twinlog.agent.mirror.copy.Sources;
import io.twinlog.agent.mirror.copy.Stalls;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.agent.mirror.cut.Cutter;
import io.twinlog.agent.mirror.cut.Rehearsal;
import io.twinlog.agent.mirror.fetches.NewEpochs;
import io.twinlog.agent.mirror.fetches.RestingCopies;
import io.twinlog.agent.mirror.fetches.TornAnswers;
import io.twinlog.agent.mirror.fetches.WaitingConsumers;
import io.twinlog.agent.mirror.lossy.DeletedSuffixes;
import io.twinlog.agent.mirror.lossy.DroppedSuffixes;
import io.twinlog.agent.mirror.replicas.Absences;
import io.twinlog.agent.mirror.replicas.Assurances;
import io.twinlog.agent.mirror.replicas.Cleaning;
import io.twinlog.agent.mirror.replicas.CompactedFollowers;
import io.twinlog.agent.mirror.replicas.Elections;
import io.twinlog.agent.mirror.replicas.IntactCopies;
import io.twinlog.agent.mirror.replicas.Refills;
import io.twinlog.agent.mirror.writer.Acceptance;
import io.twinlog.agent.mirror.writer.Choices;
import io.twinlog.agent.mirror.writer.ClosedReads;
import io.twinlog.agent.mirror.writer.DoubtedLogs;
import io.twinlog.agent.mirror.writer.EarlierAcceptances;
import io.twinlog.agent.mirror.writer.ElectedLineages;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.agent.mirror.writer.ShortWriters;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.agent.mirror.writer.Standings;
import io.twinlog.agent.mirror.writer.SuspectReplicas;
import io.twinlog.agent.mirror.writer.UncleanSettings;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Cleaned;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What the parts of a {@link Mirror} do by the clock. */
final class MirrorChores {
 private final Mirror mirror;
 private final Broker broker;

 MirrorChores(Mirror mirror) { this.mirror = mirror; broker = mirror.broker; }

 void start() {
        broker.threads().repeat("epoch-files", Duration.ofSeconds(5), mirror.checkpoints::writeOld);
        broker.threads().repeat("missed-cuts", Duration.ofMillis(100), mirror.elections::finishCuts);
        broker.threads()
                .repeat(
                        "producer-snapshots",
                        ProducerSnapshots.EVERY,
                        () -> mirror.snapshots.renew(Logs.standbyReplicas(broker)));
        StalledTails tails = new StalledTails(broker);
        broker.threads().repeat("segments", StalledTails.EVERY, () -> {
            tails.roll();
            OffsetBacklogs.roll(broker);
        });
        broker.threads()
                .repeat("deleted-transactions", DeletedTransactions.EVERY, new DeletedTransactions(broker)::forget);
        broker.threads().repeat("homecoming", Homecoming.EVERY, new Homecoming(broker)::claim);
        broker.threads().repeat("resting-copies", Duration.ofSeconds(30), () -> {
            mirror.resting.tidy();
            mirror.epochs.tidy();
        });
        broker.threads().repeat("absences", Duration.ofSeconds(5), mirror.absences::tidy);
        broker.threads().repeat("stamps", Restores.EVERY, () -> {
            forEachConfirmedLink(mirror.restores::advance);
            forEachLink(mirror.shortWriters::ask);
        });
        broker.threads().repeat("stalled-stamps", Restores.EVERY, () -> forEachConfirmedLink(mirror.restores::standIn));
        broker.threads().repeat("lost-marks", Duration.ofSeconds(2), () -> {
            forEachLink(this::compareClosedAgain);
            forEachLink(link -> mirror.marks.tidy(link, mirror.copies(link)));
        });
        broker.threads()
                .repeat(
                        "unclean-settings",
                        UncleanSettings.EVERY,
                        () -> forEachLink(link -> UncleanSettings.note(broker, link)));
        EarlierAcceptances acceptances = new EarlierAcceptances(broker);
        broker.threads().repeat("earlier-acceptances", Duration.ofSeconds(2), () -> forEachLink(acceptances::store));
        Stalls stalls = new Stalls(broker);
        broker.threads().repeat("stalls", Stalls.EVERY, () -> forEachLink(link -> stalls.inspect(link, mirror.copies(link))));
        broker.threads().repeat("dropped-suffixes", Duration.ofSeconds(10), () -> {
            forEachLink(mirror.dropped::tidy);
            forEachLink(mirror.rewinds::tidy);
        });
        broker.threads().repeat("added-topics", AddedTopics.EVERY, () -> forEachLink(mirror.added::tend));
        broker.threads().repeat("elected-lineages", ElectedLineages.EVERY, mirror.elections.lineages::store);
        broker.threads().repeat("standings", Standings.EVERY, () -> {
            forEachLink(mirror.standings::store);
            forEachLink(mirror.intact::store);
            mirror.suspects.releaseDisks(() -> mirror.standings.isAllStored() && mirror.intact.isAllStored());
        });
        broker.threads().repeat("watermarks", Watermarks.EVERY, () -> Watermarks.raise(broker));
        broker.threads()
                .repeat(
                        "refills",
                        Duration.ofSeconds(2),
                        () -> broker.links().forEach(link -> mirror.refills.tidy(link, mirror.copies(link))));
        broker.threads()
                .repeat(
                        "assurances",
                        Assurances.EVERY,
                        () -> broker.links().forEach(link -> Assurances.send(broker, link, mirror.copies(link))));
        broker.threads()
                .repeat(
                        "cleaning",
                        Cleaning.ANNOUNCE_EVERY,
                        () -> broker.links().forEach(link -> mirror.cleaning.announce(link, mirror.copies(link))));
    }

    /** A closed topic refuses the mirror, which then compares it again. A coordinator's log serves on, so its shadow must ask. */
    private void compareClosedAgain(Link link) {
        List<Tap> shadows = mirror.copies(link).stream()
                .filter(copy -> copy.shadow != null)
                .flatMap(copy -> Stream.ofNullable(copy.tap()))
                .toList();
        if (!shadows.isEmpty()) {
            mirror.shortWriters
                    .closedCoordinators(link)
                    .thenAccept(closed -> shadows.stream()
                            .filter(tap -> closed.contains(tap.copy().sharedId()))
                            .forEach(tap -> tap.release(null)));
        }
    }

    /** A restored standby that took the writer's stamp would pass for new, with its old permissions. */
    private void forEachConfirmedLink(Consumer<Link> task) {
        forEachLink(link -> {
            if (!mirror.unconfirmed.includes(link)) {
                task.accept(link);
            }
        });
    }

    /** One link's silent peer must not keep the others from their turn. */
    private void forEachLink(Consumer<Link> task) {
        for (Link link : broker.links()) {
            try {
                task.accept(link);
            } catch (NoAnswer | Refusal e) {
                LoggerFactory.getLogger(Mirror.class).debug("Link {} will try again: {}", link.name(), e.getMessage());
            }
        }
    }

}

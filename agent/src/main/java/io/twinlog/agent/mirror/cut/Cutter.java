package io.twinlog.agent.mirror.cut;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Openings;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.DroppedMarkers;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.Losses;
import io.twinlog.agent.log.OwedParts;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.log.UndoneCommits;
import io.twinlog.agent.mirror.align.AddedTopics;
import io.twinlog.agent.mirror.copy.LostMarks;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.agent.mirror.lossy.DroppedSuffixes;
import io.twinlog.agent.mirror.replicas.Absences;
import io.twinlog.agent.mirror.replicas.IntactCopies;
import io.twinlog.agent.mirror.replicas.Refills;
import io.twinlog.agent.mirror.replicas.ReplacedCopies;
import io.twinlog.agent.mirror.writer.UncleanSettings;
import io.twinlog.agent.records.ProducerNotes;
import io.twinlog.agent.tiered.Tiers;
import io.twinlog.agent.tiered.Uploads;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.point.Bases;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.Suffix;
import io.twinlog.core.sync.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the old generation in the partitions that this broker leads. The log itself shows a finished cut, so a new
 * leader repeats it and gets the same answer.
 */
public final class Cutter {
    private static final Logger LOG = LoggerFactory.getLogger(Cutter.class);
    private static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** A little less than the driver waits for a broker. */
    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final Broker broker;
    private final Absences absences;
    private final Refills refills;
    private final LostMarks marks;
    private final Rehearsal rehearsal;
    private final Uploads uploads;
    private final Executor inspections;
    private final Executor saves;
    private final Executor repairs;

    /** The cuts under way or made, for as long as their leader lasts. */
    private final Map<Attempt, CompletableFuture<Optional<Suffix>>> cutting = new ConcurrentHashMap<>();

    private final Map<Leader, String> stuck = new ConcurrentHashMap<>();

    /** @param releasedAt tells the cut of a topic that left the link from one after it came back; 0 in a flip */
    private record Attempt(Leader leader, long releasedAt) {}

    public Cutter(
            Broker broker,
            Absences absences,
            Refills refills,
            LostMarks marks,
            Rehearsal rehearsal,
            Executor inspections,
            Executor saves,
            Executor repairs) {
        this.rehearsal = rehearsal;
        uploads = broker.service(Tiers.class).uploads;
        this.marks = marks;
        this.refills = refills;
        this.broker = broker;
        this.absences = absences;
        this.inspections = inspections;
        this.saves = saves;
        this.repairs = repairs;
        broker.calls().serve(Steps.CutPartitions.class, Access.NODE, (call, caller) -> serve(call));
        broker.calls()
                .serve(Steps.ListCopies.class, Access.NODE, (call, caller) -> list(broker.awaitLink(call.link())));
        broker.health().register(this::report);
    }

    private Steps.Copies list(Link link) {
        return rehearsal.list(
                link,
                leader -> refills.replaced.needed(link, leader).isEmpty()
                        && shortfall(link, leader, Logs.lineage(leader.log())).isEmpty());
    }

    private Steps.Cut serve(Steps.CutPartitions call) throws InterruptedException {
        Link link = broker.awaitLink(call.link());
        Set<PartitionId> only = call.only();
        List<Leader> leaders = Leader.of(broker, link).stream()
                .filter(leader -> only == null || only.contains(leader.id()))
                .toList();
        if (call.dryRun()) {
            Map<String, String> unfit = call.rehearsal() ? rehearsal.unfit(link) : Map.of();
            Steps.Cut foreseen = foresee(link, leaders, call.lossless(), !call.lossless() && !call.rehearsal());
            return new Steps.Cut(foreseen.positions(), foreseen.aborted(), foreseen.suffixes(), unfit, Positions.NONE);
        }
        if (link.phase().mirrors() && !link.state().releasing()) {
            throw new Refusal("Link " + link.name() + " is still mirroring; only a flip may cut it.");
        }
        UnappliedStarts.beforeCut(broker, link, leaders);
        cutting.entrySet()
                .removeIf(
                        cut -> !cut.getKey().leader().leads() || cut.getValue().isCompletedExceptionally());
        stuck.keySet().removeIf(leader -> !leader.leads());
        int band = link.state().localBand();
        long releasedAt = link.state().releasing() ? link.state().version() : 0;
        Map<Leader, CompletableFuture<Optional<Suffix>>> cuts = new HashMap<>();
        leaders.stream()
                .filter(leader -> EpochBands.bandOf(leader.localEpoch()) >= band)
                .forEach(leader -> cuts.put(
                        leader, cutting.computeIfAbsent(new Attempt(leader, releasedAt), absent -> cut(link, leader))));
        long deadline = System.nanoTime() + ANSWER_NANOS;
        List<Leader> durable = awaitDurable(cuts);
        // An earlier leader may have died with a later cut, whose markers are in the new band already.
        absences.note(
                link,
                band,
                durable,
                leader -> new Plan.Past(leader.id(), Logs.lineage(leader.log()), leader.localEpoch()));
        Steps.Cut cut = outcome(link, durable, cuts, only != null);
        if (cut.suffixes().isEmpty() || isRecorded(link, cut, deadline)) {
            return cut;
        }
        // The history is out of reach, which must hold up only those that have something to record.
        durable.removeIf(leader -> cut.suffixes().stream().anyMatch(suffix -> isOf(suffix, leader)));
        return outcome(link, durable, cuts, false);
    }

    private boolean isRecorded(Link link, Steps.Cut cut, long deadlineNanos) {
        return Losses.record(broker, link, Losses.Kind.CUT, cut.suffixes(), List.of())
                .handle((done, failure) -> failure == null)
                .completeOnTimeout(
                        false, Math.max(WAIT_NANOS / 2, deadlineNanos - System.nanoTime()), TimeUnit.NANOSECONDS)
                .join();
    }

    private CompletableFuture<Optional<Suffix>> cut(Link link, Leader leader) {
        // A wait for the quarantine must not hold up the partitions that drop nothing, so those use other threads.
        return CompletableFuture.supplyAsync(
                        () -> refills.replaced.needed(link, leader).filter(kept -> wouldOpen(link, leader, kept)),
                        inspections)
                .thenCompose(kept -> kept.isEmpty()
                        ? CompletableFuture.<Void>completedFuture(null)
                        : CompletableFuture.runAsync(
                                () -> refills.replaced.putBack(link, leader, kept.get(), () -> !isOpen(link, leader)),
                                saves))
                .thenApplyAsync(ready -> findCut(link, leader), inspections)
                .thenCompose(range -> range.suffixStart() < range.suffixEnd()
                        ? CompletableFuture.supplyAsync(
                                        () -> leader.save(link, range.suffixStart(), range.suffixEnd(), List.of()),
                                        saves)
                                .thenApplyAsync(saved -> finish(link, leader, Optional.of(saved)), repairs)
                        : CompletableFuture.completedFuture(finish(link, leader, Optional.empty())))
                .whenComplete((suffix, failure) -> {
                    if (failure == null) {
                        stuck.remove(leader);
                    } else if (leader.leads()
                            && !isOpen(link, leader)
                            && stuck.put(leader, Futures.message(failure)) == null) {
                        LOG.warn("{} stays closed: {}", leader.name(), Futures.message(failure));
                    }
                });
    }

    /** Putting back a copy that stays closed would only destroy the newer one, which another replica may hold whole. */
    private boolean wouldOpen(Link link, Leader leader, ReplacedCopies.Kept kept) {
        return acceptsLoss(link, leader) || marks.isHeld(link, leader, kept.start(), kept.end());
    }

    /** The range to drop, which may be empty. */
    private Suffix findCut(Link link, Leader leader) {
        // Waits out an append that began before the link stopped mirroring.
        leader.exclusive(() -> true, () -> {});
        Lineage lineage = Logs.lineage(leader.log());
        boolean isCut = lineage.startOfBand(link.state().localBand()) < lineage.end();
        // A copy that once left the link has that cut's markers in this band.
        if ((isCut && !isUncompared(link, leader, lineage)) || isOpen(link, leader)) {
            return leader.range(lineage.end(), lineage.end());
        }
        requireBases(link, leader);
        shortfall(link, leader, lineage)
                .or(() -> uploadedEarly(link, leader, lineage))
                .ifPresent(reason -> {
                    // The order may have come since this attempt looked for an earlier copy.
                    if (!acceptsLoss(link, leader)
                            || refills.replaced.needed(link, leader).isPresent()) {
                        throw new IllegalStateException(reason);
                    }
                    LOG.warn("{} is opened although {}", leader.name(), reason);
                    // Without a wait: the history may be out of reach, which must not keep it closed.
                    Losses.record(
                            broker,
                            link,
                            Losses.Kind.SHORT,
                            List.of(leader.range(lineage.start(), lineage.end())),
                            List.of());
                });
        long cut = isCut ? lineage.end() : Math.max(keepBelow(link, leader, lineage), uploads.lowestCut(leader.log()));
        return leader.range(cut, lineage.end());
    }

    /** They come by themselves, so a copy that leaves its link waits for them, although it accepts any other loss. */
    private void requireBases(Link link, Leader leader) {
        Bases bases = broker.view().basesInForce(link).orElse(null);
        if (bases != null
                && !link.spec().isJoining(leader.name().topic())
                && ((bases.lack(leader.id()) && !UncleanSettings.ordersOpening(link, leader))
                        || (link.state().releasing() && !bases.judged()))) {
            throw new NoAnswer("it is not stored yet where the copies ended when the standby stopped being level");
        }
    }

    /** The point's marks lie above all that earlier generations left to the writer, so more of theirs is an old disk's suffix. */
    private long keepBelow(Link link, Leader leader, Lineage lineage) {
        long covered = Math.min(broker.service(Coverage.class).keepBelow(link, leader.log()), lineage.end());
        Position mark = marks.mark(link, leader);
        boolean followed = lineage.isEmpty() || lineage.startOfBand(link.state().localBand() - 1) < lineage.end();
        long shared = mark == null || followed ? lineage.end() : mark.offset();
        if (!marks.isHeld(link, leader)) {
            shared = Math.min(shared, broker.service(DroppedSuffixes.class).startIn(link, leader.id(), lineage, mark));
        }
        if (shared >= covered) {
            return covered;
        }
        // A cut inside a batch would leave the log ending in a gap.
        RecordBatch first = Batches.from(leader.log(), Math.max(shared, lineage.start()));
        return Math.max(lineage.start(), first == null ? shared : Math.min(shared, first.baseOffset()));
    }

    private boolean isOpen(Link link, Leader leader) {
        Link now = broker.view().link(link.name());
        return now == null
                || (now.phase().mirrors() && !now.releases(leader.name().topic()))
                || (now.phase().writerSide() && !broker.service(Openings.class).awaitsCut(leader.log()));
    }

    /** A copy that leaves its link has no way to get the rest. */
    private static boolean acceptsLoss(Link link, Leader leader) {
        return link.state().releasing() || UncleanSettings.ordersOpening(link, leader);
    }

    private boolean isUncompared(Link link, Leader leader, Lineage lineage) {
        return !lineage.isEmpty() && AddedTopics.isUncompared(broker.view(), link, leader);
    }

    /** An operator who opens such a copy gets all that it has uploaded. */
    private Optional<String> uploadedEarly(Link link, Leader leader, Lineage lineage) {
        return RemoteTier.isTiered(leader.log())
                ? uploads.forbidCut(leader.log(), keepBelow(link, leader, lineage))
                : Optional.empty();
    }

    /** Why a log is not fit to be opened. */
    private Optional<String> shortfall(Link link, Leader leader, Lineage lineage) {
        if (isUncompared(link, leader, lineage)) {
            return Optional.of("its topic was joining the link, and this copy has not been compared with the writer's");
        }
        if (refills.isPartial(link, leader)) {
            return Optional.of(
                    leader.log().config().compact
                            ? "it is only part of a copy of a compacted log, and may lack keys"
                            : "it is only part of a new copy, and lacks records that the old one had");
        }
        // A log that lost covered records would tear transactions.
        if (!marks.isHeld(link, leader)) {
            return Optional.of("it ends at " + lineage.end() + ", short of the recovery point");
        }
        if (broker.service(IntactCopies.class).beliesVerdict(link, leader.name())) {
            return Optional.of("its replica may have lost acknowledged records since the failover was judged lossless");
        }
        // A switchover's rehearsal asks too, whose final point makes the bases needless.
        Optional<String> ofBases =
                link.phase().mirrors() && !link.state().releasing() ? Optional.empty() : shortfallOfBases(link, leader);
        if (ofBases.isPresent()) {
            return ofBases;
        }
        return broker.service(AddedTopics.class)
                .mayTearWith(link, leader)
                .map(other ->
                        "its topic was joining the link, and its transactions may be torn, since the first copy of "
                                + other + " had not ended");
    }

    /** A failover would first take the bases that are missing. */
    private boolean wouldDoubtBases(Link link, Leader leader) {
        LinkView view = broker.view();
        return view.basesInForce(link).filter(Bases::judged).isPresent()
                ? shortfallOfBases(link, leader).isPresent()
                : view.mayLackOrdered(link, leader.name().topic(), leader.id().index());
    }

    private Optional<String> shortfallOfBases(Link link, Leader leader) {
        LinkView view = broker.view();
        if (view.basesInForce(link).isEmpty()) {
            return Optional.empty();
        }
        if (view.mayLackOrdered(link, leader.name().topic(), leader.id().index())) {
            return Optional.of(
                    "its replica may have lost records while the standby was level, and no recovery point shows which");
        }
        return OwedParts.doubt(view, link, leader.log(), keepBelow(link, leader, Logs.lineage(leader.log())));
    }

    private Optional<Suffix> finish(Link link, Leader leader, Optional<Suffix> suffix) {
        Map<Long, Integer> decided =
                new HashMap<>(broker.service(ProducerNotes.class).commitsToComplete(link, leader.log()));
        if (abortsOpen(link)) {
            unmarked(
                            link,
                            leader,
                            suffix.map(Suffix::suffixStart).orElse(leader.log().logEndOffset()))
                    .forEach(commit -> decided.put(commit.producerId(), commit.producerEpoch()));
        }
        boolean finished = leader.exclusive(() -> !isOpen(link, leader), () -> {
            suffix.ifPresent(range -> leader.truncate(range.suffixStart()));
            if (!abortsOpen(link) || broker.view().ends(link, Ending::coordinatorsAbort)) {
                ConfirmedStarts.take(broker.view(), link, leader);
            }
            if (abortsOpen(link)) {
                leader.endBelow(
                        Logs.lineage(leader.log()).startOfBand(link.state().localBand()), decided);
            }
        });
        if (!finished) {
            throw new NoAnswer("its leader changed, or it is open already");
        }
        return suffix;
    }

    private Set<AbortedTransaction> unmarked(Link link, Leader leader, long cut) {
        LinkView view = broker.view();
        Set<AbortedTransaction> commits = new HashSet<>(OwedParts.toCommit(view, link, leader.log(), cut));
        commits.addAll(DroppedMarkers.toCommit(view, broker.service(Coverage.class), link, leader.log(), cut));
        return commits;
    }

    /** A copy that leaves its link keeps no transaction. */
    private boolean abortsOpen(Link link) {
        return link.state().releasing() || !broker.view().ends(link, ending -> !ending.leadersAbort());
    }

    /** Until the whole ISR has the cut, a new leader could bring the suffix back or end lower. */
    private static List<Leader> awaitDurable(Map<Leader, CompletableFuture<Optional<Suffix>>> cuts) {
        long deadline = System.nanoTime() + WAIT_NANOS;
        List<Leader> durable = new ArrayList<>();
        Set<Leader> waiting = new HashSet<>(cuts.keySet());
        while (true) {
            waiting.removeIf(leader -> {
                var cut = Objects.requireNonNull(cuts.get(leader));
                return !leader.leads()
                        || cut.isCompletedExceptionally()
                        || (cut.isDone() && leader.shared(() -> isReplicated(leader), () -> durable.add(leader)));
            });
            if (waiting.isEmpty() || System.nanoTime() - deadline > 0) {
                return durable;
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
    }

    private static boolean isReplicated(Leader leader) {
        long end = leader.log().logEndOffset();
        return leader.log().highWatermark() >= end && leader.followersReach(end);
    }

    private Steps.Cut outcome(
            Link link, List<Leader> durable, Map<Leader, CompletableFuture<Optional<Suffix>>> cuts, boolean repeated) {
        Map<PartitionId, Position> positions = new HashMap<>();
        List<AbortedTransaction> aborted = new ArrayList<>();
        List<Suffix> suffixes = new ArrayList<>();
        Map<PartitionId, Position> starts = new HashMap<>();
        // An earlier leader may have made the cut, and only the quarantine then knows what it dropped.
        List<Suffix> earlier = repeated && !durable.isEmpty() ? savedByCuts(link) : List.of();
        for (Leader leader : durable) {
            UnifiedLog log = leader.log();
            Lineage lineage = Logs.lineage(log);
            long cut = lineage.startOfBand(link.state().localBand());
            positions.put(leader.id(), lineage.position(cut));
            if (lineage.start() > 0) {
                starts.put(leader.id(), new Position(Math.min(lineage.start(), cut), -1));
            }
            Objects.requireNonNull(cuts.get(leader))
                    .join()
                    .or(() -> earlier.stream()
                            .filter(suffix -> isOf(suffix, leader) && suffix.suffixStart() == cut)
                            .findFirst())
                    .ifPresent(suffixes::add);
            if (broker.view().ends(link, Ending::coordinatorsAbort)) {
                leader.openBelow(cut)
                        .forEach(open -> aborted.add(
                                leader.aborted(open.producerId(), open.producerEpoch(), open.currentTxnStartOffset())));
            } else if (cut < lineage.end() && abortsOpen(link)) {
                Map<Long, Integer> producerEpochs = new HashMap<>();
                log.activeProducers()
                        .forEach(producer -> producerEpochs.put(producer.producerId(), producer.producerEpoch()));
                Internals.abortedAcross(log, cut)
                        .forEach((producer, first) -> aborted.add(
                                leader.aborted(producer, producerEpochs.getOrDefault(producer, -1), first)));
            }
        }
        return new Steps.Cut(new Positions(positions), aborted, suffixes, Map.of(), new Positions(starts));
    }

    /** @param byBases false if the flip would need none */
    private Steps.Cut foresee(Link link, List<Leader> leaders, boolean lossless, boolean byBases) {
        Map<PartitionId, Position> positions = new HashMap<>();
        List<AbortedTransaction> aborted = new ArrayList<>();
        List<Suffix> suffixes = new ArrayList<>();
        for (Leader leader : leaders) {
            Lineage lineage = Logs.lineage(leader.log());
            ReplacedCopies.Kept replaced = refills.replaced.needed(link, leader).orElse(null);
            if (replaced != null) {
                if (wouldOpen(link, leader, replaced)) {
                    positions.put(leader.id(), replaced.end());
                }
                continue;
            }
            if (!acceptsLoss(link, leader)
                    && (shortfall(link, leader, lineage).isPresent()
                            || (byBases
                                    && (wouldDoubtBases(link, leader)
                                            || uploadedEarly(link, leader, lineage)
                                                    .isPresent())))) {
                continue;
            }
            long cut = lossless
                    ? lineage.end()
                    : Math.max(keepBelow(link, leader, lineage), uploads.lowestCut(leader.log()));
            List<AbortedTransaction> ended = new ArrayList<>(UndoneCommits.of(leader.log(), cut));
            Map<Long, Long> open = Internals.abortedAcross(leader.log(), cut);
            for (var producer : leader.log().activeProducers()) {
                long first = open.getOrDefault(producer.producerId(), producer.currentTxnStartOffset());
                if (first >= 0 && first < cut) {
                    ended.add(leader.aborted(producer.producerId(), producer.producerEpoch(), first));
                }
            }
            // The cut and its markers must pass the high watermark, which stands still below the minimum.
            if (leader.partition().isUnderMinIsr()
                    && (!ended.isEmpty() || leader.log().highWatermark() < cut)) {
                continue;
            }
            positions.put(leader.id(), lineage.position(cut));
            if (cut < lineage.end()) {
                suffixes.add(leader.range(cut, lineage.end()));
            }
            ended.removeAll(lossless ? Set.of() : unmarked(link, leader, cut));
            aborted.addAll(ended);
        }
        return new Steps.Cut(new Positions(positions), aborted, suffixes);
    }

    /** What was quarantined in the generation that is ending. A pending partition is cut after the next has begun. */
    private Stream<Suffix> saved(Link link) {
        Quarantine quarantine = broker.service(Quarantine.class);
        return Stream.of(link.state().localBand() - 1, link.state().localBand())
                .flatMap(generation -> quarantine.saved(link.name(), generation).stream());
    }

    /** The rest was dropped to follow the writer's unclean election, and can begin at the cut too. */
    private List<Suffix> savedByCuts(Link link) {
        List<Suffix> saved = saved(link).toList();
        if (saved.isEmpty()) {
            return saved;
        }
        Set<Suffix> followed = Losses.recorded(broker, link, link.state().localBand() - 1, Losses.Kind.TRUNCATION)
                .flatMap(event -> event.ranges().stream())
                .collect(Collectors.toSet());
        return saved.stream().filter(suffix -> !followed.contains(suffix)).toList();
    }

    static boolean isOf(Suffix suffix, Leader leader) {
        return suffix.partition() == leader.name().partition()
                && suffix.topic().equals(leader.name().topic());
    }

    private void report(Link link, Health.Report report) {
        List<String> reasons = new ArrayList<>();
        stuck.forEach((leader, reason) -> {
            if (leader.leads() && link.spec().coversTopic(leader.name().topic())) {
                reasons.add(leader.name() + ": " + reason);
            }
        });
        if (!reasons.isEmpty()) {
            report.problems()
                    .add(
                            new Problem(
                                    "cut-stuck",
                                    true,
                                    "The cut is stuck at " + Names.first(reasons) + ".",
                                    "Remove the cause; to open a short partition and accept its loss, set unclean.leader.election.enable=true on its topic (if it is true already, set it to false for a few seconds first)."));
        }
    }
}

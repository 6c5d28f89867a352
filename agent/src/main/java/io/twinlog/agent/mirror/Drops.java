package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.LocalBroker;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.feed.Copy;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Losses;
import io.twinlog.agent.log.UndoneCommits;
import io.twinlog.agent.replica.Absences;
import io.twinlog.agent.source.Restores;
import io.twinlog.core.Futures;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.mirror.Alignment.Restart;
import io.twinlog.core.receipts.Shortfall;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** What comes before a copy drops records: the check for a restored writer, the quarantine, the history and the notes for followers. */
final class Drops {
    private final LocalBroker broker;
    private final Restores restores;
    private final Quarantine quarantine;
    private final Losses losses;
    private final Absences absences;
    private final Executor saves;

    Drops(
            LocalBroker broker,
            Restores restores,
            Quarantine quarantine,
            Losses losses,
            Absences absences,
            Executor saves) {
        this.broker = broker;
        this.restores = restores;
        this.quarantine = quarantine;
        this.losses = losses;
        this.absences = absences;
        this.saves = saves;
    }

    /** Blocks. Returns the plans that may be applied, and postpones the others. */
    List<Plan> prepare(Link link, long writersStamp, List<Plan> plans) {
        List<Plan> changes = new ArrayList<>(plans);
        holdIfRestored(link, writersStamp, changes);
        changes.removeIf(plan -> keepsReceipted(link, plan));
        changes.removeIf(Drops::awaitsCauses);
        Map<Plan, List<AbortedTransaction>> undone = new ConcurrentHashMap<>();
        List<Plan> saved = Attempts.inParallel(changes, saves, plan -> undone.put(plan, quarantine(link, plan)));
        record(link, saved, undone.values().stream().flatMap(List::stream).toList());
        noteForFollowers(link, saved);
        return saved;
    }

    /** Takes out the plans that would drop records for a writer whose metadata has gone back. */
    private void holdIfRestored(Link link, long writersStamp, List<Plan> changes) {
        List<Plan> dropping =
                changes.stream().filter(plan -> !plan.own().isEmpty()).toList();
        Set<PartitionId> ids =
                dropping.stream().map(plan -> plan.copy().sharedId()).collect(Collectors.toSet());
        if (!ids.isEmpty() && !restores.mayDrop(link, writersStamp, ids)) {
            changes.removeIf(plan -> !plan.own().isEmpty());
            dropping.forEach(plan -> plan.copy()
                    .postpone(new Copy.Trouble(
                            Copy.Trouble.Kind.RESTORED,
                            "the restored writer lacks offsets "
                                    + plan.alignment().keepBelow() + " to "
                                    + plan.own().end())));
        }
    }

    private static boolean keepsReceipted(Link link, Plan plan) {
        Copy copy = plan.copy();
        long shared = plan.alignment().keepBelow();
        boolean keeps = copy.shadow == null
                && Shortfall.exists(
                        link,
                        copy.sourceTopic(),
                        plan.own(),
                        shared,
                        plan.source().cut());
        if (keeps) {
            copy.postpone(new Copy.Trouble(
                    Copy.Trouble.Kind.RECEIPTED,
                    "offsets " + shared + " to " + plan.own().end()));
        }
        return keeps;
    }

    /** Emptying a copy that the writer's deletions have overtaken waits as raising its start would. */
    private static boolean awaitsCauses(Plan plan) {
        long deletesBelow = Math.min(plan.alignment().keepBelow(), plan.sourceStart());
        boolean waits = plan.alignment().restart() != Restart.NONE
                && deletesBelow > Math.max(plan.own().start(), plan.copy().startLimit());
        if (waits) {
            plan.copy().postpone(null);
        }
        return waits;
    }

    /** Returns the transactions that lose their commit. */
    private List<AbortedTransaction> quarantine(Link link, Plan plan) {
        if (!plan.hasSuffix() || plan.copy().shadow != null) {
            return List.of();
        }
        Leader leader = plan.copy().leader;
        List<AbortedTransaction> undone =
                UndoneCommits.of(leader.log(), plan.alignment().keepBelow());
        try {
            quarantine.save(
                    link, leader.log(), plan.alignment().keepBelow(), plan.own().end(), undone);
        } catch (RuntimeException e) {
            throw new IllegalStateException("its suffix cannot be quarantined (" + Futures.message(e) + ")", e);
        }
        return undone;
    }

    private void record(Link link, List<Plan> plans, List<AbortedTransaction> undone) {
        Map<Losses.Kind, List<Suffix>> ranges = new TreeMap<>();
        BiConsumer<Losses.Kind, Suffix> add = (kind, range) ->
                ranges.computeIfAbsent(kind, key -> new ArrayList<>()).add(range);
        for (Plan plan : plans) {
            Leader leader = plan.copy().leader;
            long keepBelow = plan.alignment().keepBelow();
            if (plan.copy().shadow != null) {
                continue;
            }
            if (plan.hasSuffix()) {
                add.accept(
                        Losses.Kind.TRUNCATION,
                        leader.range(keepBelow, plan.own().end()));
            }
            if (reportsGap(link, plan)) {
                add.accept(Losses.Kind.GAP, leader.range(keepBelow, plan.sourceStart()));
            } else if (plan.copiesAgain()) {
                add.accept(Losses.Kind.RECOPY, leader.range(plan.own().start(), keepBelow));
            }
        }
        ranges.forEach((kind, lost) ->
                Futures.await(losses.record(link, kind, lost, kind == Losses.Kind.TRUNCATION ? undone : List.of())));
    }

    /** What the writer had deleted before the link was made is no gap. */
    private static boolean reportsGap(Link link, Plan plan) {
        return plan.passesGap() && (plan.own().end() > 0 || link.phase() == Phase.FOLLOWING || Plan.isRejoin(link));
    }

    /** A follower that misses a truncation must not bring back what it dropped.  */
    private void noteForFollowers(Link link, List<Plan> plans) {
        if (broker.protocolWith(link) >= ProtocolVersion.THIRD) {
            Map<Leader, Absences.Past> sources = plans.stream()
                    .filter(plan -> plan.hasSuffix() && !plan.isNotedByRejoin(link))
                    .collect(Collectors.toMap(plan -> plan.copy().leader, Plan::sourcesPast));
            absences.noteTruncated(link, sources);
        }
    }
}

package io.twinlog.agent.mirror.align;

import io.twinlog.agent.log.InheritedGaps;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.UndoneCommits;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.agent.mirror.copy.Sources;
import io.twinlog.agent.mirror.replicas.Refills;
import io.twinlog.agent.mirror.writer.DoubtedLogs;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.core.link.Link;
import io.twinlog.core.mirror.Alignment;
import io.twinlog.core.mirror.Alignment.Restart;
import io.twinlog.core.mirror.Lineage;

/** Decides what a copy must do to become a prefix of its source, with all of the source's head. It changes nothing. */
final class Planner {
    private final Refills refills;
    private final InheritedGaps gaps;

    Planner(Refills refills, InheritedGaps gaps) {
        this.refills = refills;
        this.gaps = gaps;
    }

    /** @param highestStart among the copy's in-sync replicas, before the source was asked */
    Plan plan(
            Link link,
            Copy.Attempt attempt,
            Sources.Route route,
            SourceLogs.SourceLog source,
            Alignment.Log own,
            long highestStart) {
        Copy copy = attempt.copy();
        Alignment.Log theirs = new Alignment.Log(
                source.log().lineage(),
                copy.compaction.cleanedBelow(route.leader(), source.log()),
                source.log().conflict());
        Alignment alignment = Alignment.of(own, theirs, link.generation(), source.cutIn(own.lineage()));
        Plan plan = new Plan(attempt, route, source, own.lineage(), highestStart, alignment);
        // The copy is aligned again once its suffix is gone, and what is left can then be kept while it is copied
        // again.
        boolean suffixFirst = plan.hasSuffix() && copy.shadow == null;
        if (alignment.restart() != Restart.NONE && !(alignment.restart() == Restart.SOURCE_CLEANED && suffixFirst)) {
            return plan;
        }
        if (alignment.keepBelow() > own.lineage().start()
                && isSpoilt(link, copy.leader, own, source, alignment.keepBelow())) {
            return plan.with(Restart.COPY_CLEANED);
        }
        if (endsUnvouched(plan)) {
            return plan.with(Restart.EMPTY);
        }
        return plan.with(!suffixFirst && lacksHead(plan) ? Restart.HEAD : Restart.NONE);
    }

    /**
     * What the source's retention has expired is excused, or every flip would copy logs again. An empty copy has no record to
     * show that it belongs to the source's history, unless it ends within the cut.
     */
    private static boolean lacksHead(Plan plan) {
        boolean shared =
                !plan.own().isEmpty() || plan.own().end() <= plan.source().cut();
        return plan.highestStart() > (shared ? plan.source().neededFrom() : plan.sourceStart());
    }

    /**
     * Whether a copy ends just where its source starts, and the source goes on in another epoch. It may then hold records
     * that an election discarded, and a log start alone would hide those only until a crash.
     */
    private static boolean endsUnvouched(Plan plan) {
        Lineage own = plan.own();
        Lineage source = plan.source().log().lineage();
        int next = source.isEmpty()
                ? plan.route().sourceEpoch()
                : source.position(source.start() + 1).leaderEpoch();
        return !own.isEmpty()
                && own.end() == source.start()
                && own.position(own.end()).leaderEpoch() != next;
    }

    /** Whether the copy's gaps may rely on what the source has lost, be it in the copy or still to come. */
    private boolean isSpoilt(Link link, Leader leader, Alignment.Log own, SourceLogs.SourceLog source, long keepBelow) {
        return refills.stored(link, leader)
                        .filter(refill -> keepBelow < refill.wholeAt()
                                && !refill.isReachableIn(source.log().lineage()))
                        .isPresent()
                || (gaps.isHalfCopied(leader.log()) && source.log().lineage().end() < gaps.below(leader.log()))
                || (keepBelow < own.lineage().end()
                        && (gaps.below(leader.log()) > keepBelow
                                || UndoneCommits.spoil(leader.log(), own.cleanedBelow(), keepBelow)
                                || leavesOpenWhatTheSourceLacks(leader, source, keepBelow)));
    }

    /** A source that was copied from a compacted log may have neither the records of a transaction nor its marker. */
    private static boolean leavesOpenWhatTheSourceLacks(Leader leader, SourceLogs.SourceLog source, long keepBelow) {
        DoubtedLogs.Claim claim = source.claim();
        return claim != null
                && claim.gapsBelow() > keepBelow
                && !UndoneCommits.openAt(leader.log(), keepBelow).isEmpty();
    }

    /** Whether the copy that is about to be emptied could serve a failover meanwhile. */
    boolean replacesWholeCopy(Link link, Plan plan) {
        Restart restart = plan.alignment().restart();
        return (restart == Restart.SOURCE_CLEANED || restart == Restart.HEAD)
                && !plan.hasSuffix()
                && plan.copy().shadow == null
                && refills.stored(link, plan.copy().leader)
                        .filter(refill -> !refill.gapless() || plan.own().end() < refill.wholeAt())
                        .isEmpty()
                && !gaps.isHalfCopied(plan.copy().leader.log());
    }

    /** Whether the copy holds nothing of its source once it is aligned. */
    static boolean startsFromNothing(Plan plan) {
        return plan.alignment().restart() != Restart.NONE
                || plan.alignment().keepBelow() <= Math.max(plan.own().start(), plan.sourceStart());
    }

    /** Whether a copy from nothing would take over the gaps of the source's compaction. */
    boolean takesGaps(Link link, Plan plan) {
        long cleanedBelow = Math.max(
                plan.source().log().cleanedBelow(), plan.copy().compaction.overtakenAt());
        return cleanedBelow > plan.sourceStart()
                || refills.stored(link, plan.copy().leader)
                        .filter(refill -> !refill.gapless())
                        .isPresent();
    }
}
